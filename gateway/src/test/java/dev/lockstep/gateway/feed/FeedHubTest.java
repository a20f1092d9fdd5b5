package dev.lockstep.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.output.ViewSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedHubTest {
    private static final List<String> FILTERS = Arrays.asList(
            null,
            null,
            "key = 1",
            "2 = key",
            "key = 1 AND amount > 1",
            "amount < 2",
            "key IN (1, 3, 4)",
            "key BETWEEN 2 AND 4 AND amount <> 1",
            "key < 1 OR key >= 4.5",
            "(key, amount) IN ((1, 1), (2, 0))",
            "label > '" + FakeFeedSource.getLabel(1) + "'",
            "key + amount < 4",
            "label = '" + FakeFeedSource.getLabel(1) + "'");

    /** A view that nobody needs whole, so that the set of its keys keeps changing. */
    private static final int KEYED_VIEW_ID = 3;

    private Simulation simulation;
    private FakeFeedSource source;
    private FeedHub hub;

    private void startHub(long seed) {
        simulation = new Simulation(seed);
        simulation.addNode(new Address("gateway", 1), environment -> {
            source = new FakeFeedSource(environment);
            hub = new FeedHub(environment, source);
            environment.getScheduler().scheduleRepeating(Duration.ofMillis(20), () -> source.advanceTimestamp(hub));
        });
        simulation.runFor(Duration.ofMillis(100));
    }

    private void startHealthyHub() {
        startHub(1);
        source.stopFaults();
        simulation.runFor(Duration.ofMillis(100));
    }

    private FeedView bindView(int viewId, String filter) {
        return FeedViews.bindView(source.getCatalog(), "reader", "view" + viewId, filter, false);
    }

    private CheckingSubscriber subscribe(long intervalMillis, FeedView... views) {
        CheckingSubscriber subscriber = new CheckingSubscriber(hub, source, List.of(views), intervalMillis);
        subscriber.connect();
        return subscriber;
    }

    @Test
    void readsTheDeltasBeyondTheOutputBudgetFromHistory() {
        startHealthyHub();
        CheckingSubscriber subscriber = subscribe(0, bindView(1, null));
        simulation.runFor(Duration.ofSeconds(2));
        int historyReadCount = source.historyReadCount;

        int heapMebibytes = (int) (Runtime.getRuntime().maxMemory() >> 20);
        source.extraLiveDeltas.addAll(
                Collections.nCopies(heapMebibytes, new ViewDelta(KEYED_VIEW_ID, 0, 0, new byte[1 << 20])));
        for (int index = 0; index < 10; index++) {
            source.advanceTimestamp(hub);
        }
        source.extraLiveDeltas.clear();
        long timestamp = source.getLatestTimestamp();
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(source.historyReadCount).isGreaterThan(historyReadCount);
        assertThat(subscriber.cursor).isGreaterThan(timestamp);
    }

    @Test
    void encodesNewFeedWithNewColumnsWhileAnEndedOneAwaitsItsInterval() {
        startHealthyHub();
        CheckingSubscriber ended = subscribe(60_000, bindView(1, null));
        simulation.runFor(Duration.ofMillis(300));
        List<Column> columns = new ArrayList<>(FakeFeedSource.COLUMNS);
        columns.set(2, new Column("amount", DataType.numeric(10, 2), false));
        hub.applyCatalog(source.replaceColumns(1, columns));

        Set<List<Column>> encodedColumns = new HashSet<>();
        CheckingSubscriber subscriber = new CheckingSubscriber(hub, source, List.of(bindView(1, null)), 0);
        subscriber.format = (view, timestamp, rows, pool) -> {
            encodedColumns.add(view.columns());
            return ColumnarFormat.INSTANCE.encodeRows(view, timestamp, rows, pool);
        };
        subscriber.connect();
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(ended.failure).hasMessageContaining("other columns");
        assertThat(subscriber.eventCount).isGreaterThan(10);
        assertThat(encodedColumns).containsExactly(columns);
    }

    /** The first and the last subscriber share the buffer of view 2. */
    @Test
    void deliversSmallDeltasBeforeItRoutesLargeOnes() {
        startHealthyHub();
        CheckingSubscriber large = subscribe(0, bindView(1, null), bindView(2, null));
        CheckingSubscriber merging = subscribe(250, bindView(1, "key = 1"), bindView(2, null));
        simulation.runFor(Duration.ofSeconds(1));
        CheckingSubscriber small = subscribe(0, bindView(2, null));
        simulation.runFor(Duration.ofSeconds(1));
        List<Long> overtakingTimestamps = new ArrayList<>();
        small.eventListener = () -> {
            if (large.cursor < small.cursor) {
                overtakingTimestamps.add(small.cursor);
            }
        };

        source.replaceRows(LongStream.range(0, 3_000)
                .mapToObj(amount -> new FakeFeedSource.Row(amount % 2, FakeFeedSource.getLabel(0), amount))
                .toArray(FakeFeedSource.Row[]::new));
        source.advanceTimestamp(hub);
        long largeTimestamp = source.getLatestTimestamp();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(overtakingTimestamps).contains(largeTimestamp);
        assertThat(List.of(large, merging, small)).allSatisfy(subscriber -> {
            assertThat(subscriber.failure).isNull();
            assertThat(subscriber.cursor).isGreaterThan(largeTimestamp);
        });
    }

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("lockstep.seedCount", 8));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void deliversExactContentsThroughErrorsGapsStallsAndReconnections(long seed) {
        startHub(seed);
        RandomGenerator random = simulation.getRandom();
        List<CheckingSubscriber> subscribers = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            if ((subscribers.size() < 30 && random.nextInt(3) == 0) || subscribers.isEmpty()) {
                FeedView[] views = FakeFeedSource.VIEW_IDS.stream()
                        .filter(id -> id == 1 || random.nextBoolean())
                        .map(id -> bindView(
                                id,
                                id == KEYED_VIEW_ID
                                        ? "key = " + random.nextInt(FakeFeedSource.KEY_COUNT)
                                        : FILTERS.get(random.nextInt(FILTERS.size()))))
                        .toArray(FeedView[]::new);
                subscribers.add(subscribe(List.of(0L, 0L, 100L, 250L).get(random.nextInt(4)), views));
            }
            CheckingSubscriber subscriber = subscribers.get(random.nextInt(subscribers.size()));
            switch (random.nextInt(5)) {
                case 0 -> subscriber.disconnect();
                case 1 -> subscriber.setWritable(false);
                case 2 -> subscriber.setWritable(true);
                default -> subscriber.connect();
            }
            simulation.runFor(Duration.ofMillis(random.nextInt(150)));
        }
        source.stopFaults();
        subscribers.forEach(CheckingSubscriber::connect);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(subscribers).allSatisfy(subscriber -> {
            assertThat(subscriber.failure).isNull();
            assertThat(subscriber.cursor).isGreaterThan(source.getLatestTimestamp() - 400);
        });
    }

    @Test
    void sharesSnapshotsAndHistoryReadsBetweenSubscribers() {
        startHealthyHub();
        List<CheckingSubscriber> subscribers = IntStream.range(0, 200)
                .mapToObj(key -> subscribe(250, bindView(1, "key = " + key % 50)))
                .toList();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(source.snapshotReadCount)
                .as("a few lone subscribers, then one read for all")
                .isLessThanOrEqualTo(10);
        subscribers.forEach(CheckingSubscriber::disconnect);
        simulation.runFor(Duration.ofSeconds(30));
        source.historyReadCount = 0;
        int eventCount = subscribers.getFirst().eventCount;

        subscribers.forEach(CheckingSubscriber::connect);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(subscribers).allMatch(subscriber -> subscriber.cursor > source.getLatestTimestamp() - 400);
        assertThat(source.historyReadCount)
                .as("one pass over 1,500 timestamps in pages of 50")
                .isLessThan(35);
        assertThat(subscribers.getFirst().eventCount - eventCount)
                .as("history is merged into few events")
                .isLessThan(20);
    }

    @Test
    void keepsSnapshotsWholeIfAnEvictedPageIsReadAgainWithOtherBoundaries() {
        startHealthyHub();
        simulation.runFor(Duration.ofSeconds(2));
        List<CheckingSubscriber> subscribers = IntStream.range(0, 20)
                .mapToObj(_ -> subscribe(0, bindView(1, null)))
                .toList();
        CheckingSubscriber early = subscribers.get(18);
        CheckingSubscriber late = subscribers.get(19);
        subscribers.forEach(subscriber -> subscriber.setWritable(false));
        early.blocksInSnapshot = true;
        early.setWritable(true);
        simulation.runFor(Duration.ofSeconds(1));

        evictSnapshotPages();
        source.snapshotPageRowCount = 1;
        late.setWritable(true);
        simulation.runFor(Duration.ofSeconds(1));
        early.blocksInSnapshot = false;
        early.setWritable(true);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(List.of(early, late)).allMatch(subscriber -> subscriber.snapshotCount == 1);
    }

    /** Takes a snapshot in a format whose pages exceed the cache. */
    private void evictSnapshotPages() {
        FeedFormat largeFormat = (_, _, _, _) -> new byte[33 << 20];
        FeedSink sink = Reflection.newProxy(FeedSink.class, (_, method, _) -> switch (method.getName()) {
            case "getFormat" -> largeFormat;
            case "isWritable" -> true;
            default -> null;
        });
        source.snapshotPageRowCount = Integer.MAX_VALUE;
        FeedService.Feed feed =
                hub.openFeed(new FeedRequest("reader", List.of(bindView(2, "key >= 0")), null, 1_000), sink);
        simulation.runFor(Duration.ofMillis(200));
        feed.close();
    }

    @Test
    void asksTheWorkersOnlyForTheKeysOfRecentSubscribers() {
        startHealthyHub();
        CheckingSubscriber whole = subscribe(0, bindView(1, null));
        simulation.runFor(Duration.ofSeconds(1));
        List<CheckingSubscriber> keyed = new ArrayList<>(List.of(subscribe(0, bindView(1, "key = 1"))));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(source.getLiveSelection().keysByView()).isEmpty();

        whole.disconnect();
        simulation.runFor(Duration.ofSeconds(60));
        keyed.add(subscribe(100, bindView(1, "key = 4 AND amount > 0")));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(source.getLiveSelection().keysByView()).isEqualTo(Map.of(1, new ViewSelection.Keys(0, new long[] {
            1, 4
        })));
        assertThat(keyed).allMatch(subscriber -> subscriber.cursor > source.getLatestTimestamp() - 200);
    }

    @Test
    void expiresOnlyTheSubscriberWhoseCursorIsNoLongerRetained() {
        startHealthyHub();
        CheckingSubscriber expired = subscribe(0, bindView(1, null));
        CheckingSubscriber retained = subscribe(0, bindView(1, null));
        simulation.runFor(Duration.ofSeconds(1));
        expired.disconnect();
        simulation.runFor(Duration.ofSeconds(1));
        retained.disconnect();
        source.oldestRetainedTimestamp = retained.cursor;
        simulation.runFor(Duration.ofSeconds(10));

        expired.connect();
        retained.connect();
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(expired.failure.getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        assertThat(retained.cursor).isGreaterThan(source.getLatestTimestamp() - 100);
    }

    @Test
    void refusesOnlyTheCursorsThatMayLackTheRowsOfAViewInError() {
        startHealthyHub();
        CheckingSubscriber earlier = subscribe(0, bindView(1, null));
        CheckingSubscriber complete = subscribe(0, bindView(1, null));
        simulation.runFor(Duration.ofSeconds(1));
        source.setInError(1);
        simulation.runFor(Duration.ofSeconds(1));
        earlier.disconnect();
        simulation.runFor(Duration.ofSeconds(1));
        CheckingSubscriber lacking = subscribe(0, bindView(1, null));
        simulation.runFor(Duration.ofSeconds(1));
        List<CheckingSubscriber> subscribers = List.of(earlier, complete, lacking);
        subscribers.forEach(CheckingSubscriber::disconnect);
        source.stopFaults();
        simulation.runFor(Duration.ofSeconds(1));

        subscribers.forEach(CheckingSubscriber::connect);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(subscribers)
                .extracting(subscriber -> subscriber.snapshotCount)
                .containsExactly(1, 1, 2);
        assertThat(subscribers).allMatch(subscriber -> subscriber.cursor > source.getLatestTimestamp() - 100);
    }

    /** Workers on full disks discard a view's history as soon as they see its drop. */
    @Test
    void reportsADropWhoseHistoryEndsBeforeItsCatalogArrives() {
        startHealthyHub();
        CheckingSubscriber subscriber = subscribe(0, bindView(2, null));
        simulation.runFor(Duration.ofSeconds(1));
        subscriber.setWritable(false);
        simulation.runFor(Duration.ofSeconds(60));

        source.dropView(2);
        source.oldestTimestampsByViewId.put(2, Long.MAX_VALUE);
        subscriber.setWritable(true);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(subscriber.failure.getCode()).isEqualTo(ErrorCode.VIEW_DROPPED);
    }

    @Test
    void endsOnlyTheFeedsOfADroppedViewOrAFailingFilter() {
        startHealthyHub();
        CheckingSubscriber dropped = subscribe(0, bindView(1, null), bindView(2, null));
        CheckingSubscriber failing = subscribe(0, bindView(1, "1 / amount > 0"));
        CheckingSubscriber unaffected = subscribe(0, bindView(1, null));
        simulation.runFor(Duration.ofSeconds(1));

        hub.applyCatalog(source.dropView(2));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(dropped.failure.getCode()).isEqualTo(ErrorCode.VIEW_DROPPED);
        assertThat(failing.failure.getCode()).isEqualTo(ErrorCode.DIVISION_BY_ZERO);
        assertThat(unaffected.cursor).isGreaterThan(source.getLatestTimestamp() - 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsARevocationToFeedsThatHaveAlreadyFailed(boolean dropsUser) {
        startHealthyHub();
        hub.applyCatalog(source.getCatalog());
        CheckingSubscriber dropped = subscribe(0, bindView(2, null));
        CheckingSubscriber failing = subscribe(0, bindView(1, "1 / amount > 0"));
        CheckingSubscriber closed = subscribe(0, bindView(1, null));
        simulation.runFor(Duration.ofSeconds(1));
        closed.disconnect();
        hub.applyCatalog(source.dropView(2));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(List.of(dropped, failing)).allMatch(feed -> feed.failure != null && feed.revocation == null);

        Catalog.Builder next = source.getCatalog().buildNextVersion();
        hub.applyCatalog((dropsUser
                        ? next.removeUser("reader")
                        : next.putUser(source.getCatalog().findUser("reader").withSuperuser(false)))
                .build());
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(List.of(dropped, failing)).allMatch(feed -> feed.revocation != null);
        assertThat(closed.revocation).isNull();
    }
}
