package dev.lockstep.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.gateway.feed.FakeFeedSource.Row;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Integrates its feed across reconnections, and compares the result with the source after every event. */
final class CheckingSubscriber {
    private final FeedHub hub;
    private final FakeFeedSource source;
    private final List<FeedView> views;
    private final long intervalMillis;
    private final Map<Integer, Map<Row, Long>> contentsByViewIndex = new HashMap<>();
    private FeedService.Feed feed;
    private boolean isWritable = true;
    private boolean isResumable;

    /** Whether the sink becomes unwritable after each part of a snapshot. */
    boolean blocksInSnapshot;

    /** Whether it takes a new snapshot if a cursor within an error is refused. */
    boolean restartsInError = true;

    FeedFormat format = ColumnarFormat.INSTANCE;
    Runnable eventListener = () -> {};
    Long cursor;
    List<Integer> suspendedViewIds = List.of();
    LockstepException failure;
    LockstepException revocation;
    int eventCount;
    int snapshotCount;

    CheckingSubscriber(FeedHub hub, FakeFeedSource source, List<FeedView> views, long intervalMillis) {
        this.hub = hub;
        this.source = source;
        this.views = views;
        this.intervalMillis = intervalMillis;
    }

    void connect() {
        disconnect();
        isWritable = true;
        FeedRequest request = new FeedRequest(
                "reader",
                views,
                cursor == null
                        ? null
                        : new Cursor(cursor, source.getLineageId(cursor), isResumable, suspendedViewIds, Map.of()),
                intervalMillis);
        feed = hub.openFeed(request, new Sink(request));
    }

    void disconnect() {
        if (feed != null) {
            feed.close();
        }
    }

    void setWritable(boolean isWritable) {
        this.isWritable = isWritable;
        if (isWritable) {
            feed.resume();
        }
    }

    private void applyEvent(FeedEvent event, List<FeedEvent.Part> parts) {
        assertThat(event.isSnapshot()).isEqualTo(cursor == null);
        if (event.isSnapshot()) {
            snapshotCount++;
            contentsByViewIndex.clear();
        } else {
            checkOrder(event);
        }
        for (int viewIndex = 0; viewIndex < views.size(); viewIndex++) {
            checkView(event, parts, viewIndex);
        }
        cursor = event.timestamp();
        suspendedViewIds =
                Cursor.parseText("cursor", event.getCursor().toString()).suspendedViewIds();
        isResumable = event.isResumable();
        eventCount++;
        eventListener.run();
    }

    private void checkOrder(FeedEvent event) {
        assertThat(event.timestamp()).isGreaterThan(cursor);
        if (intervalMillis == 0) {
            assertThat(source.getPreviousTimestamp(event.timestamp())).isEqualTo(cursor);
        } else if (event.timestamp() - cursor < intervalMillis) {
            assertThat(source.isFollowedByNewError(views, event.timestamp()))
                    .as("only a new error of its own views ends an interval early")
                    .isTrue();
        }
    }

    private void checkView(FeedEvent event, List<FeedEvent.Part> parts, int viewIndex) {
        FeedView view = views.get(viewIndex);
        Map<Row, Long> delta = decodeRows(
                parts.stream().filter(part -> part.viewIndex() == viewIndex).toList());
        boolean isInError = source.isInError(view.id(), event.timestamp());
        assertThat(event.errors().stream().anyMatch(error -> error.viewIndex() == viewIndex))
                .isEqualTo(isInError);
        if (isInError) {
            assertThat(delta).isEmpty();
            return;
        }
        Map<Row, Long> contents = contentsByViewIndex.computeIfAbsent(viewIndex, _ -> new HashMap<>());
        delta.forEach((row, weight) -> FakeFeedSource.addWeight(contents, row, weight));
        Map<Row, Long> expected = new HashMap<>(source.getContents(view.id(), event.timestamp()));
        expected.keySet().removeIf(row -> !FakeFeedSource.matchesFilter(view, row));
        assertThat(contents).isEqualTo(expected);
    }

    private static Map<Row, Long> decodeRows(List<FeedEvent.Part> parts) {
        Batch batch = new Batch(FakeFeedSource.COLUMNS.size());
        ValuePool pool = new ValuePool();
        new RowPage(parts.stream().map(FeedEvent.Part::bytes).toList(), null).appendTo(batch, pool);
        Map<Row, Long> rows = new HashMap<>();
        for (int index = 0; index < batch.getRowCount(); index++) {
            Row row = new Row(
                    batch.getWord(0, index),
                    TextWords.toString(batch.getWord(1, index), pool),
                    batch.getWord(2, index));
            assertThat(batch.getWeight(index)).isNotZero();
            assertThat(rows.put(row, batch.getWeight(index)))
                    .as("a delta is consolidated")
                    .isNull();
        }
        return rows;
    }

    private final class Sink implements FeedSink {
        private final List<FeedEvent.Part> pendingParts = new ArrayList<>();
        private final FeedRequest request;

        Sink(FeedRequest request) {
            this.request = request;
        }

        @Override
        public FeedFormat getFormat() {
            return format;
        }

        @Override
        public boolean isWritable() {
            return isWritable;
        }

        @Override
        public void handleStart() {
            failure = null;
        }

        @Override
        public void handleEvent(FeedEvent event) {
            pendingParts.addAll(event.parts());
            isWritable &= !(blocksInSnapshot && event.isSnapshot());
            if (event.isComplete()) {
                applyEvent(event, List.copyOf(pendingParts));
                pendingParts.clear();
            }
        }

        @Override
        public void handleRevocation(LockstepException refusal) {
            revocation = refusal;
        }

        @Override
        public void handleFailure(LockstepException cause) {
            failure = cause;
            if (restartsInError
                    && cause.getCode() == ErrorCode.CURSOR_EXPIRED
                    && views.stream().anyMatch(view -> source.isInError(view.id(), cursor))) {
                assertThat(request.cursor().isResumable())
                        .as("a resumable cursor is not refused within an error")
                        .isFalse();
                cursor = null;
                connect();
            }
        }
    }
}
