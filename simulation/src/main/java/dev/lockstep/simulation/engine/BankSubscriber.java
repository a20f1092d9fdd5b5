package dev.lockstep.simulation.engine;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.feed.ColumnarFormat;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Integrates a feed of several views across reconnects, and now and then stops reading for a while. */
final class BankSubscriber extends BankClient {
    private static final List<ErrorCode> TRANSIENT_VIEW_CODES =
            List.of(ErrorCode.VIEW_DROPPED, ErrorCode.UNDEFINED_TABLE, ErrorCode.CURSOR_EXPIRED);

    /** All that a subscriber needs in order to resume. */
    record Position(
            List<Selection> selections,
            List<FeedView> views,
            List<RowMultiset> contents,
            Cursor cursor,
            boolean hasSeenSuspension) {}

    private final long minIntervalMillis;
    private final List<BankOracle.MoveExpiry> uncheckedExpiries = new ArrayList<>();
    private List<Selection> selections = List.of();
    private List<FeedView> views = List.of();
    private List<RowMultiset> contents = List.of();
    private @Nullable Cursor cursor;

    private boolean hasSeenSuspension;
    private @Nullable Connection connection;

    private final class Connection implements FeedSink {
        final long minSnapshotTimestamp = oracle.getSeenTimestamp(Duration.ZERO);
        final List<FeedEvent.Part> parts = new ArrayList<>();
        final FeedService.Feed feed;
        boolean isReading = true;

        Connection(Gateway gateway) {
            feed = gateway.getFeeds()
                    .openFeed(new FeedRequest(Gateway.SUPERUSER_NAME, views, cursor, minIntervalMillis), this);
        }

        @Override
        public FeedFormat getFormat() {
            return ColumnarFormat.INSTANCE;
        }

        @Override
        public boolean isWritable() {
            return isReading;
        }

        @Override
        public void handleStart() {}

        @Override
        public void handleEvent(FeedEvent event) {
            deliver(() -> {
                parts.addAll(event.parts());
                if (connection == this && event.isComplete()) {
                    applyEvent(event, this);
                    parts.clear();
                }
            });
        }

        /** A feed survives neither the rebuild of its pool, nor a move while an error withholds changes, which the next snapshot checks. */
        private boolean acceptExpiry(LockstepException failure) {
            long timestamp = cursor == null ? minSnapshotTimestamp : cursor.timestamp();
            if ((cursor != null && !cursor.isResumable())
                    || !oracle.pools.isBuilt(timestamp)
                    || selections.getLast().relation().isTransient()) {
                return true;
            }
            if (!String.valueOf(failure.getMessage()).contains("changed its pool")
                    || selections.stream().noneMatch(selection -> selection.relation() == BankRelation.QUOTIENTS)) {
                return false;
            }
            uncheckedExpiries.add(new BankOracle.MoveExpiry(
                    selections, views.stream().map(FeedView::id).toList(), timestamp));
            return true;
        }

        @Override
        public void handleFailure(LockstepException failure) {
            deliver(() -> {
                if (connection == this) {
                    boolean isExpected = failure.getCode() == ErrorCode.CURSOR_EXPIRED && acceptExpiry(failure);
                    if (!isExpected) {
                        checkFailure(
                                failure,
                                selections.getLast().relation().isTransient() ? TRANSIENT_VIEW_CODES : List.of());
                    }
                    cursor = failure.getCode().isRetryable() ? cursor : null;
                    disconnect();
                }
            });
        }
    }

    BankSubscriber(Simulation simulation, BankOracle oracle, Supplier<Gateway> gateways, long minIntervalMillis) {
        super(simulation, oracle, gateways, 100);

        this.minIntervalMillis = minIntervalMillis;
    }

    @Override
    void connect(Gateway gateway) {
        closeConnection();
        if (cursor == null) {
            chooseViews(gateway.getCachedCatalog());
        }
        connection = new Connection(gateway);
    }

    Optional<Position> savePosition() {
        return Optional.ofNullable(cursor)
                .map(saved -> new Position(
                        selections,
                        views,
                        contents.stream().map(RowMultiset::copyRows).toList(),
                        saved,
                        hasSeenSuspension));
    }

    void restorePosition(Position position) {
        selections = position.selections;
        views = position.views;
        contents = position.contents;
        cursor = position.cursor;
        hasSeenSuspension = position.hasSeenSuspension;
    }

    /** Starts over with a snapshot of a random set of views. */
    private void chooseViews(Catalog catalog) {
        selections = BankRelation.VIEWS.stream()
                .filter(view -> view == BankRelation.TOTAL
                        || (random.nextInt(3) == 0 && catalog.findRelation(view.getSqlName()) != null))
                .map(view -> Selection.createRandom(view, random))
                .toList();
        views = selections.stream()
                .map(selection -> selection.bindFeedView(catalog))
                .toList();
        contents = Stream.generate(RowMultiset::new).limit(views.size()).toList();
        hasSeenSuspension = false;
        cursor = null;
    }

    @Override
    void act(Gateway gateway) {
        Connection current = requireNonNull(connection);
        int choice = random.nextInt(60);
        if (choice < 2) {
            closeConnection();
            cursor = choice == 0 ? cursor : null;
            disconnect();
        } else if (choice == 2) {
            current.isReading = false;
        } else if (choice < 15 && !current.isReading) {
            current.isReading = true;
            current.feed.resume();
        }
    }

    private void closeConnection() {
        if (connection != null) {
            connection.feed.close();
            connection = null;
        }
    }

    private void applyEvent(FeedEvent event, Connection source) {
        long timestamp = event.timestamp();
        Invariant.EXACTLY_ONCE_FEED.check(
                cursor == null ? event.isSnapshot() : !event.isSnapshot() && timestamp > cursor.timestamp(),
                "timestamp=%d, isSnapshot=%b follows cursor=%s",
                timestamp,
                event.isSnapshot(),
                cursor);
        if (cursor == null) {
            Invariant.STRICT_READ_FRESHNESS.check(
                    timestamp >= source.minSnapshotTimestamp,
                    "a snapshot has timestamp=%d, below %d",
                    timestamp,
                    source.minSnapshotTimestamp);
            uncheckedExpiries.forEach(expiry -> oracle.observeMoveExpiry(expiry, timestamp));
            uncheckedExpiries.clear();
        } else if (minIntervalMillis == 0) {
            oracle.observeFeedStep(views.stream().map(FeedView::id).toList(), cursor.timestamp(), timestamp);
        }
        source.parts.forEach(part -> contents.get(part.viewIndex())
                .addEncodedRows(part.bytes(), views.get(part.viewIndex()).columns()));
        List<Integer> failedIndexes =
                event.errors().stream().map(FeedEvent.ViewError::viewIndex).toList();
        for (int index = 0; index < views.size(); index++) {
            if (selections.get(index).relation() == BankRelation.PAIRS) {
                Invariant.FINAL_OUTPUT.check(
                        failedIndexes.contains(index) || !hasSeenSuspension,
                        "a feed continued at timestamp=%d after its view was suspended",
                        timestamp);
                hasSeenSuspension = failedIndexes.contains(index);
                if (hasSeenSuspension) {
                    continue;
                }
            }
            RowMultiset rows = failedIndexes.contains(index)
                    ? RowMultiset.ERROR
                    : contents.get(index).copyRows();
            oracle.observeRows("a subscriber", selections.get(index), timestamp, rows);
        }
        cursor = event.getCursor();
        recordProgress(timestamp);
    }
}
