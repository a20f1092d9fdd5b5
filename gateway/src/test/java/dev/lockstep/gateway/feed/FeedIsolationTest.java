package dev.lockstep.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.gateway.feed.FakeFeedSource.Row;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A feed depends only on its own views, its own cursor and the rows that it is sent. */
class FeedIsolationTest {
    private static final String FALLIBLE_FILTER = "100 / amount > 1";

    private final Simulation simulation = new Simulation(1);
    private FakeFeedSource source;
    private FeedHub hub;

    @BeforeEach
    void startHub() {
        simulation.addNode(new Address("gateway", 1), environment -> {
            source = new FakeFeedSource(environment);
            source.stopFaults();
            hub = new FeedHub(environment, source, 1 << 20);
            environment.getScheduler().scheduleRepeating(Duration.ofMillis(20), () -> source.advanceTimestamp(hub));
        });
        runForSeconds(1);
    }

    @Test
    void endsIntervalsEarlyOnlyForFeedsOfTheViewInError() {
        CheckingSubscriber healthy = subscribe(5_000, bindView(2, null));
        CheckingSubscriber affected = subscribe(5_000, bindView(1, null), bindView(2, null));
        runForSeconds(12);
        for (int errorIndex = 0; errorIndex < 4; errorIndex++) {
            source.setInError(1);
            runForSeconds(1);
            source.stopFaults();
            runForSeconds(1);
        }
        runForSeconds(12);

        assertThat(affected.eventCount).isGreaterThan(healthy.eventCount);
        assertThat(List.of(healthy.cursor, affected.cursor))
                .allMatch(cursor -> cursor > source.getLatestTimestamp() - 5_100);
    }

    @Test
    void ignoresAFilterErrorFromBeforeTheCursor() {
        setAmount(1);
        CheckingSubscriber earlier = subscribe(0, bindView(1, FALLIBLE_FILTER));
        earlier.disconnect();
        setAmount(0);
        setAmount(2);
        CheckingSubscriber later = subscribe(0, bindView(1, FALLIBLE_FILTER));
        later.disconnect();
        runForSeconds(10);

        reconnect(earlier, later);

        assertThat(earlier.failure.getCode()).isEqualTo(ErrorCode.DIVISION_BY_ZERO);
        assertLive(later);
    }

    @Test
    void ignoresAFilterErrorForARowThatExistsOnlyWhileTheViewIsInError() {
        setAmount(1);
        CheckingSubscriber earlier = subscribe(0, bindView(1, FALLIBLE_FILTER));
        source.setInError(1);
        source.replaceRows(new Row(1, "partial", 0), new Row(2, "rejected", 200));
        runForSeconds(1);
        CheckingSubscriber withheld = subscribe(0, bindView(1, FALLIBLE_FILTER));

        source.stopFaults();
        source.replaceRows(new Row(1, "whole", 5), new Row(2, "rejected", 200));
        runForSeconds(1);

        assertLive(earlier, withheld);
    }

    @Test
    void endsOnlyTheFeedsOfAViewWhoseDeltaIsMalformed() {
        CheckingSubscriber affected = subscribe(0, bindView(1, null));
        CheckingSubscriber other = subscribe(0, bindView(2, null));

        source.malformedViewIds.add(1);
        runForSeconds(1);

        assertThat(affected.failure).isNotNull();
        assertLive(other);
    }

    @Test
    void resumesTogetherWithACursorThatIsOlderThanItsViewsRetention() {
        CheckingSubscriber older = subscribe(100, bindView(1, null));
        CheckingSubscriber newer = subscribe(100, bindView(2, null));
        older.disconnect();
        runForSeconds(5);
        newer.disconnect();
        source.oldestTimestampsByViewId.put(2, newer.cursor);
        runForSeconds(10);

        reconnect(older, newer);

        assertLive(older, newer);
    }

    @Test
    void resumesInAnErrorThatIsOlderThanTheRetentionOfTheOtherViews() {
        CheckingSubscriber subscriber = disconnectInError();
        source.oldestTimestampsByViewId.put(2, subscriber.cursor);

        source.stopFaults();
        reconnect(subscriber);

        assertLive(subscriber);
    }

    @Test
    void continuesUntilTheEndOfAnErrorWhoseFirstChangesHaveExpired() {
        CheckingSubscriber subscriber = disconnectInError();
        source.oldestRetainedTimestamp = subscriber.cursor;

        reconnect(subscriber);
        assertLive(subscriber);

        source.stopFaults();
        runForSeconds(1);
        assertThat(subscriber.failure.getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    /** The source expires the error's first deltas, as the workers do after an hour. */
    @Test
    @KnownBug(id = "R4", failure = "the failure after the error's end.*CURSOR_EXPIRED")
    void continuesAfterFallingBehindInAnErrorWhoseFirstChangesHaveExpired() {
        CheckingSubscriber slow = subscribe(0, bindView(1, null), bindView(2, null));
        CheckingSubscriber fast = subscribe(0, bindView(1, null), bindView(2, null));
        source.setInError(1);
        runForSeconds(10);
        slow.setWritable(false);
        source.oldestRetainedTimestamp = slow.cursor;
        runForSeconds(60);
        slow.setWritable(true);
        runForSeconds(5);
        assertLive(slow, fast);

        source.stopFaults();
        runForSeconds(1);

        assertLive(fast);
        assertThat(slow.failure == null ? null : slow.failure.getCode())
                .as("the failure after the error's end")
                .isNull();
        assertLive(slow);
    }

    @Test
    void resumesAfterAnotherClientsSnapshotInTheSameError() {
        CheckingSubscriber subscriber = subscribe(0, bindView(1, null));
        source.setInError(1);
        runForSeconds(1);
        subscribe(0, bindView(1, null));

        reconnect(subscriber);

        assertLive(subscriber);
    }

    @Test
    void deliversNoFailureAtATimestampThatMayHaveBeenPublishedWithRows() {
        CheckingSubscriber resuming = subscribe(0, bindView(1, null));
        CheckingSubscriber other = subscribe(0, bindView(2, null));
        resuming.disconnect();
        long lastGoodTimestamp = source.getLatestTimestamp();
        FailureCause cause = new FailureCause(1, lastGoodTimestamp + 1, 1, "a limit", false);
        source.failuresByViewId.put(1, cause.withRetroactive(true));
        runForSeconds(1);
        source.failuresByViewId.put(1, cause);
        runForSeconds(1);

        reconnect(resuming);
        CheckingSubscriber later = subscribe(0, bindView(1, null));

        assertThat(resuming.cursor).isLessThanOrEqualTo(lastGoodTimestamp);
        assertThat(resuming.failure.getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        assertLive(other, later);
    }

    @Test
    void resumesInASuspensionOnlyWhereTheViewWasSuspended() {
        CheckingSubscriber fromOtherCluster = subscribe(0, bindView(2, null));
        CheckingSubscriber local = subscribe(0, bindView(1, null), bindView(2, null));
        source.failuresByViewId.put(1, new FailureCause(1, source.getLatestTimestamp() + 1, 1, "a limit", false));
        runForSeconds(1);
        local.disconnect();
        fromOtherCluster.disconnect();
        fromOtherCluster.suspendedViewIds = List.of(2);

        reconnect(local);
        reconnect(fromOtherCluster);

        assertThat(local.suspendedViewIds).containsExactly(1);
        assertLive(local);
        assertThat(fromOtherCluster.failure).hasMessageContaining("was suspended");
    }

    @Test
    void limitsTheMemoryOfAllWithheldSnapshots() {
        source.snapshotPageRowCount = 1_000;
        source.replaceRows(
                IntStream.range(0, 1_000).mapToObj(key -> new Row(key, "", 1)).toArray(Row[]::new));
        source.setInError(1);
        runForSeconds(1);

        List<CheckingSubscriber> subscribers = IntStream.range(0, 6)
                .mapToObj(_ -> subscribe(0, bindView(1, null)))
                .toList();
        CheckingSubscriber refused = subscribers.getLast();
        assertThat(refused.failure).isNotNull().matches(failure -> failure.getCode() == ErrorCode.OVERLOADED);
        assertLive(subscribers.getFirst());

        subscribers.getFirst().disconnect();
        reconnect(refused);
        assertLive(refused);
    }

    private CheckingSubscriber disconnectInError() {
        CheckingSubscriber subscriber = subscribe(0, bindView(1, null), bindView(2, null));
        source.setInError(1);
        runForSeconds(10);
        subscriber.disconnect();
        return subscriber;
    }

    private void setAmount(long amount) {
        source.replaceRows(new Row(1, "", amount));
        simulation.runFor(Duration.ofMillis(100));
    }

    private void reconnect(CheckingSubscriber... subscribers) {
        List.of(subscribers).forEach(CheckingSubscriber::connect);
        runForSeconds(2);
    }

    private void assertLive(CheckingSubscriber... subscribers) {
        for (CheckingSubscriber subscriber : subscribers) {
            if (subscriber.failure != null) {
                throw new AssertionError(subscriber.failure.getMessage());
            }
            assertThat(subscriber.cursor).isGreaterThan(source.getLatestTimestamp() - 400);
        }
    }

    private FeedView bindView(int viewId, String filter) {
        return FeedViews.bindView(source.getCatalog(), "reader", "view" + viewId, filter, false);
    }

    private CheckingSubscriber subscribe(long intervalMillis, FeedView... views) {
        CheckingSubscriber subscriber = new CheckingSubscriber(hub, source, List.of(views), intervalMillis);
        subscriber.restartsInError = false;
        subscriber.connect();
        runForSeconds(1);
        return subscriber;
    }

    private void runForSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }
}
