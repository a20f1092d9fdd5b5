package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.CatalogDifference;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Pools;
import dev.lockstep.log.BlobKind;
import dev.lockstep.sequencer.EntryOutcome.Accepted;
import dev.lockstep.sequencer.EntryOutcome.Mismatch;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.simulation.SimulatedNetwork;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SequencingTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final SequencerClient client = cluster.client;

    @Test
    void batchesRequestsOnlyWhileTimestampsHaveInput() {
        TestCluster cluster = new TestCluster(1, 3);
        for (int sequence = 1; sequence <= 60; sequence++) {
            cluster.submitEntry(cluster.createEntry("producer", sequence, 1, 0));
        }
        assertThat(cluster.client.getBatchInterval()).isEqualTo(Duration.ofMillis(7));

        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.client.getBatchInterval()).isZero();
    }

    @Test
    void acceptsOnlyEntriesThatContinueTheProducersSequence() {
        InputEntry first = cluster.createEntry("producer", 1, 3, 0);
        InputEntry retry = cluster.createEntry("producer", 2, 4, 2);
        Accepted firstOutcome = (Accepted) cluster.submitEntry(first);

        assertThat(cluster.submitEntry(cluster.createEntry("producer", 5, 1, 0)))
                .isEqualTo(new Mismatch(3));
        assertThat(cluster.submitEntry(cluster.createEntry("producer", 2, 4, 0)))
                .isEqualTo(new Mismatch(3));
        Accepted retryOutcome = (Accepted) cluster.submitEntry(retry);

        SequencedEntry sequencedRetry = new SequencedEntry(retryOutcome.timestamp(), 0, retry);
        assertThat(cluster.waitFor(client.getProducer("producer", 3, 4)))
                .isEqualTo(new ProducerHistory(
                        5, 0, 0, List.of(new SequencedEntry(firstOutcome.timestamp(), 0, first), sequencedRetry)));
        assertThat(cluster.waitFor(client.getProducer("producer", 4, 9)).entries())
                .containsExactly(sequencedRetry);
    }

    @Test
    void appliesPipelinedSubmissionsOnceAndInOrderOverAnUnreliableNetwork() {
        List<InputEntry> entries = IntStream.range(0, 40)
                .mapToObj(_ -> cluster.createEntry(null, 0, 1, 0))
                .toList();
        cluster.simulation.getNetwork().setFaults(new SimulatedNetwork.Faults(0.1, 0.3, 0.5, Duration.ofMillis(50)));

        List<CompletableFuture<List<EntryOutcome>>> results =
                entries.stream().map(entry -> client.submit(List.of(entry), 0)).toList();
        cluster.simulation.runFor(Duration.ofMillis(40));
        cluster.getLeaderMachine().kill();
        results.forEach(cluster::waitFor);

        assertThat(cluster.waitFor(client.fetchRecords(0, 10_000)))
                .flatMap(TimestampRecord::entries)
                .isEqualTo(entries);
    }

    @Test
    void returnsAProducerHistoryThatSpansManyTimestamps() {
        IntStream.rangeClosed(1, 100)
                .forEach(sequence -> cluster.submitEntry(cluster.createEntry("producer", sequence, 1, 0)));

        assertThat(cluster.waitFor(client.getProducer("producer", 3, 98)).entries())
                .map(sequenced -> sequenced.entry().firstSequence())
                .isEqualTo(LongStream.rangeClosed(3, 98).boxed().toList());
    }

    @Test
    void commitsOneOfTwoCompetingCatalogChanges() {
        CompletableFuture<OptionalLong> first = client.compareAndSetCatalog(0, createDifference(1), false);
        CompletableFuture<OptionalLong> second = client.compareAndSetCatalog(0, createDifference(2), false);

        long timestamp = cluster.waitFor(first).orElseThrow();

        assertThat(cluster.waitFor(second)).isEmpty();
        assertThat(cluster.waitFor(client.getCatalogUpdate(0)).differences())
                .map(StoredCatalog::bytes)
                .containsExactly(createDifference(1));
        assertThat(cluster.waitFor(client.fetchRecords(timestamp - 1, 1))
                        .getFirst()
                        .catalog()
                        .bytes())
                .isEqualTo(createDifference(1));
    }

    @Test
    void commitsWritesWithTheirCatalogChangeOrNeither() {
        InputEntry writes = cluster.createEntry(null, 0, 1, 0);
        long readTimestamp = cluster.waitFor(client.getStrictTimestamp()).timestamp();
        cluster.submitEntry(cluster.createEntry(null, 0, 2, 0));

        assertThat(cluster.waitFor(
                        client.compareAndSetCatalog(0, createDifference(1), false, writes, readTimestamp, false)))
                .isEmpty();

        Cancellable pause = cluster.waitFor(client.pauseInput());
        CompletableFuture<List<EntryOutcome>> paused = client.submit(List.of(cluster.createEntry(null, 0, 3, 0)), 0);
        long pausedTimestamp = cluster.waitFor(client.getStrictTimestamp()).timestamp();
        cluster.simulation.runFor(Duration.ofMillis(200));
        long timestamp = cluster.waitFor(
                        client.compareAndSetCatalog(0, createDifference(1), false, writes, pausedTimestamp, false))
                .orElseThrow();
        pause.cancel();
        cluster.waitFor(paused);

        assertThat(cluster.waitFor(client.fetchRecords(readTimestamp, 100)))
                .flatMap(TimestampRecord::entries)
                .map(InputEntry::transactionCount)
                .containsExactly(2, 1, 3);
        assertThat(cluster.waitFor(client.fetchRecords(timestamp - 1, 1))
                        .getFirst()
                        .entries())
                .hasSize(1);
    }

    /** Input in the same timestamp would follow the transaction's writes, and precede its DDL. */
    @Test
    void admitsNoInputAfterTheWritesOfAnInvalidatingCatalogChange() {
        InputEntry writes = cluster.createEntry(null, 0, 1, 0);
        InputEntry concurrent = cluster.createEntry(null, 0, 2, 0);
        cluster.isReportingProgress = false;
        cluster.simulation.runFor(Duration.ofMillis(200));

        CompletableFuture<List<EntryOutcome>> outcomes = client.submit(List.of(concurrent), 0);
        long timestamp = cluster.waitFor(client.compareAndSetCatalog(0, createDifference(1), true, writes, 0, false))
                .orElseThrow();

        assertThat(((Accepted) cluster.waitFor(outcomes).getFirst()).timestamp())
                .isLessThan(timestamp);
    }

    @Test
    void defersAControlRecordToAChangeThatMustFollowItsPauseDirectly() {
        Cancellable pause = cluster.waitFor(client.pauseInput());
        long pausedTimestamp = cluster.waitFor(client.getStrictTimestamp()).timestamp();
        cluster.getLeader().appendControl(Pools.DEFAULT, new byte[] {1});
        cluster.simulation.runFor(Duration.ofMillis(200));

        assertThat(cluster.waitFor(
                        client.compareAndSetCatalog(0, createDifference(1), false, null, pausedTimestamp, true)))
                .isPresent();
        pause.cancel();

        assertThat(cluster.waitFor(client.fetchRecords(pausedTimestamp, 1))
                        .getFirst()
                        .control())
                .containsExactly(1);
    }

    @Test
    void resumesInputAfterAnAbandonedPause() {
        cluster.waitFor(client.pauseInput());

        assertThat(cluster.submitEntry(cluster.createEntry(null, 0, 1, 0))).isInstanceOf(Accepted.class);
    }

    private static byte[] createDifference(int value) {
        return new CatalogDifference(new TreeMap<>(Map.of("key", new byte[] {(byte) value}))).encode();
    }

    @Test
    void refusesInputValidatedBeforeAnInvalidatingCatalogChange() {
        cluster.waitFor(client.compareAndSetCatalog(0, createDifference(1), false));
        assertThat(cluster.submitEntry(cluster.createEntry(null, 0, 1, 0))).isInstanceOf(Accepted.class);

        cluster.waitFor(client.compareAndSetCatalog(1, createDifference(1), true));

        assertThat(cluster.submitEntry(cluster.createEntry(null, 0, 1, 0))).isEqualTo(new EntryOutcome.StaleCatalog(2));
    }

    @Test
    void refusesInputButCommitsCatalogChangesWhileTheWorkersStall() {
        InputEntry entry = cluster.createEntry(null, 0, 1, 0);
        cluster.isReportingProgress = false;
        int recordCount = cluster.records.size();
        while (client.isAcceptingSubmissions()) {
            client.submit(List.of(entry), 0);
            cluster.simulation.runFor(Duration.ofMillis(50));
        }

        assertThat(cluster.records.size() - recordCount).isEqualTo(64);
        assertThat(cluster.waitForFailure(client.submit(List.of(entry), 0))).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.waitFor(client.compareAndSetCatalog(0, createDifference(1), false)))
                .isPresent();

        client.reportProgress(cluster.records.getLast().timestamp());
        cluster.waitUntil(client::isAcceptingSubmissions);
    }

    @Test
    void ignoresTheLeadersWrongClock() {
        cluster.getLeaderMachine().jumpClock(Duration.ofDays(1));

        cluster.simulation.runFor(Duration.ofSeconds(3));

        long nowMillis = cluster.simulation.getWallMillis();
        assertThat(cluster.records.getLast().timestamp()).isBetween(nowMillis - 250, nowMillis);
    }

    @Test
    void countsOnlyTheRealTimeOfACatchUpAgainstTheRetention() {
        cluster.sequencerMachines.forEach(SimulatedNode::losePower);
        long uptimeMillis = cluster.writeBlob(BlobKind.INPUT).getCreatedUptimeMillis();
        cluster.sequencerMachines.forEach(machine -> machine.jumpClock(Duration.ofHours(2)));
        long startMillis = cluster.simulation.getWallMillis();

        cluster.sequencerMachines.forEach(SimulatedNode::start);
        cluster.waitUntil(() -> cluster.records.getLast().timestamp()
                >= startMillis + Duration.ofHours(2).toMillis());
        cluster.waitFor(client.getStrictTimestamp());

        assertThat(cluster.writeBlob(BlobKind.INPUT).getCreatedUptimeMillis() - uptimeMillis)
                .isBetween(1L, cluster.simulation.getWallMillis() - startMillis + 1_000);
    }

    @Test
    void catchesUpInBoundedStepsAfterADayOfOutage() {
        cluster.sequencerMachines.forEach(SimulatedNode::losePower);
        cluster.sequencerMachines.forEach(machine -> machine.jumpClock(Duration.ofDays(1)));
        long targetMillis =
                cluster.simulation.getWallMillis() + Duration.ofDays(1).toMillis();

        cluster.sequencerMachines.forEach(SimulatedNode::start);
        cluster.waitUntil(() -> cluster.records.getLast().timestamp() >= targetMillis);

        assertThat(cluster.records.stream().filter(record -> record.previousTimestamp() > 0))
                .allMatch(record -> record.timestamp() - record.previousTimestamp() <= 60_000);
    }

    @Test
    void tellsAStrictReadTheClockWhileTimestampsCatchUp() {
        cluster.sequencerMachines.forEach(SimulatedNode::losePower);
        cluster.sequencerMachines.forEach(machine -> machine.jumpClock(Duration.ofDays(1)));
        long targetMillis =
                cluster.simulation.getWallMillis() + Duration.ofDays(1).toMillis();
        cluster.sequencerMachines.forEach(SimulatedNode::start);

        assertThat(cluster.waitFor(client.getStrictTimestamp()).timestamp()).isLessThan(targetMillis);
        assertThat(client.getCatchUpMillis()).isGreaterThanOrEqualTo(targetMillis);

        cluster.simulation.runFor(Duration.ofMinutes(2));
        cluster.waitFor(client.getStrictTimestamp());
        assertThat(client.getCatchUpMillis()).isZero();
    }

    @Test
    void commitsAnEntryThatFollowsAQuorumReadWithoutAwaitingAHeartbeat() {
        for (int index = 0; index < 50; index++) {
            cluster.simulation.runFor(Duration.ofMillis(37));
            long startNanos = cluster.simulation.getNanos();
            var _ = client.getStrictTimestamp();
            cluster.updateLeases(LeaseUpdate.forRelease(Map.of()));
            assertThat(Duration.ofNanos(cluster.simulation.getNanos() - startNanos))
                    .isLessThan(Duration.ofMillis(15));
        }
    }
}
