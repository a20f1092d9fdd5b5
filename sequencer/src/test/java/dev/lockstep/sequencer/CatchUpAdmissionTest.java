package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.CatalogDifference;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Input and catalog changes wait for the last step of a catch-up, and need no workers to reach it. */
class CatchUpAdmissionTest {
    private static final Duration LONG_OUTAGE = Duration.ofDays(10);
    private static final byte[] DIFFERENCE = new CatalogDifference(new TreeMap<>(Map.of("key", new byte[1]))).encode();

    private final TestCluster cluster = new TestCluster(1, 3);

    /** Two starts from one copy of the disks therefore have the same rows at each step that they share. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void commitsNothingInTheStepsAfterARestart(boolean isReportingProgress, boolean isCatalogChange) {
        InputEntry entry = cluster.createEntry("producer", 1, 1, 0);
        Duration outage = Duration.ofHours(6);
        cluster.isReportingProgress = isReportingProgress;
        long restartMillis = cluster.simulation.getWallMillis() + outage.toMillis();
        restartAfterOutage(outage);

        long timestamp = isCatalogChange ? commitCatalogChange() : commitEntry(entry);

        assertThat(timestamp).isGreaterThan(restartMillis);
    }

    @Test
    void commitsAtACurrentTimestampAfterALongStallOfTheWorkers() {
        cluster.isReportingProgress = false;
        cluster.simulation.runFor(Duration.ofSeconds(1));
        Duration stall = Duration.ofHours(1);
        cluster.sequencerMachines.forEach(machine -> machine.jumpClock(stall));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        long submitMillis = cluster.simulation.getWallMillis() + stall.toMillis();

        assertThat(commitEntry(cluster.createEntry("producer", 1, 1, 0))).isGreaterThan(submitMillis - 2_000);
    }

    private long commitEntry(InputEntry entry) {
        List<EntryOutcome> outcomes = cluster.waitFor(cluster.client.submit(List.of(entry), 0));
        return ((EntryOutcome.Accepted) outcomes.getFirst()).timestamp();
    }

    private long commitCatalogChange() {
        return cluster.waitFor(cluster.client.compareAndSetCatalog(0, DIFFERENCE, false))
                .orElseThrow();
    }

    @Test
    void refusesAWriteDefinitivelyIfTheCatchUpOutlastsItsTimeout() {
        InputEntry entry = cluster.createEntry("producer", 1, 1, 0);
        restartAfterOutage(LONG_OUTAGE);

        LockstepException failure = waitForFailure(cluster.client.submit(List.of(entry), 0));

        assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(failure).hasMessageContaining("catch up");
        waitForCatchUp();
        assertThat(cluster.waitFor(cluster.client.getProducer("producer", 0, 0)).lastSequence())
                .isZero();
        assertThat(commitEntry(cluster.createEntry("producer", 1, 1, 0))).isPositive();
    }

    @Test
    void namesTheCatchUpInTheTimeoutOfACatalogChange() {
        restartAfterOutage(LONG_OUTAGE);
        cluster.waitFor(cluster.client.getStrictTimestamp());
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.waitFor(cluster.client.getStrictTimestamp());

        LockstepException failure = waitForFailure(cluster.client.compareAndSetCatalog(0, DIFFERENCE, false));

        assertThat(failure.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(failure).hasMessageContaining("catch up");
    }

    @Test
    void discardsACatalogChangeWhoseClientHasTimedOut() {
        restartAfterOutage(LONG_OUTAGE);
        cluster.waitFor(cluster.client.getStrictTimestamp());
        assertThat(waitForFailure(cluster.client.compareAndSetCatalog(0, DIFFERENCE, false))
                        .getCode())
                .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

        waitForCatchUp();

        assertThat(cluster.waitFor(cluster.client.compareAndSetCatalog(0, DIFFERENCE, false)))
                .as("the commit of another change from version 0")
                .isPresent();
    }

    private void waitForCatchUp() {
        do {
            cluster.simulation.runFor(Duration.ofSeconds(1));
            cluster.waitFor(cluster.client.getStrictTimestamp());
        } while (cluster.client.getCatchUpMillis() != 0);
    }

    @Test
    @KnownBug(id = "R103", failure = "the failure of a write after the restart.*catch up")
    void commitsTheFirstWriteAfterALongOutage() {
        InputEntry entry = cluster.createEntry("producer", 1, 1, 0);
        restartAfterOutage(LONG_OUTAGE);

        assertThat(waitForFailure(cluster.client.submit(List.of(entry), 0)))
                .as("the failure of a write after the restart")
                .isNull();
    }

    private void restartAfterOutage(Duration outage) {
        cluster.sequencerMachines.forEach(SimulatedNode::losePower);
        cluster.sequencerMachines.forEach(machine -> machine.jumpClock(outage));
        cluster.sequencerMachines.forEach(SimulatedNode::start);
    }

    /** Returns null if request succeeds. */
    private LockstepException waitForFailure(CompletableFuture<?> request) {
        return cluster.waitFor(
                request.handle((_, failure) -> failure == null ? null : LockstepException.from(failure)));
    }
}
