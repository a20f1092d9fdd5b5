package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.backup.ArchiveVerifier;
import dev.lockstep.backup.RestorePoint;
import dev.lockstep.backup.SealCheck;
import dev.lockstep.backup.Switchover;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.simulation.cluster.BackupTools;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseUpdate;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What stays restorable while bases expire, are damaged, or come from another cluster. */
class ArchiveRetentionTest extends ArchiveFixture {
    private static final Duration BASE_INTERVAL = Duration.ofSeconds(3);

    @Test
    void keepsBackupsInContinuousArchiveUntilTheirOwnRetentionEnds() {
        long firstTimestamp = writeBackup(tools, null);
        tools.startAgents(Duration.ZERO, BASE_INTERVAL);
        waitUntilWorkersReleaseInput();
        long secondTimestamp = writeBackup(tools, null);
        waitUntilWorkersReleaseInput();
        simulation.runFor(BASE_INTERVAL.multipliedBy(2));

        assertThat(verifyArchive())
                .map(ArchiveVerifier.RestorableRange::lastTimestamp)
                .hasSize(3)
                .startsWith(firstTimestamp, secondTimestamp);
        assertThat(RestorePoint.read(tools.openArchive(), secondTimestamp).getTimestamp())
                .isEqualTo(secondTimestamp);
        assertThatThrownBy(() -> RestorePoint.read(tools.openArchive(), secondTimestamp + 1))
                .hasMessageContaining("in a gap");
        assertThat(restoreCluster(startEmptyCluster(), firstTimestamp).check()).isEqualTo(SealCheck.MATCHED);

        writeBackup(tools, Duration.ZERO);
        assertThat(verifyArchive().getFirst().firstTimestamp()).isGreaterThan(secondTimestamp);
    }

    @Test
    void keepsContinuousArchiveBeyondRetentionOfBackup() {
        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        waitUntilArchived();
        long firstTimestamp = verifyArchive().getFirst().firstTimestamp();

        writeBackup(tools, Duration.ZERO);

        assertThat(verifyArchive())
                .map(ArchiveVerifier.RestorableRange::firstTimestamp)
                .containsExactly(firstTimestamp);
    }

    @Test
    void restoresEachBackupWhileBaseOfAnotherIsCorrupt() {
        List<Long> timestamps =
                Stream.generate(() -> writeBackup(tools, null)).limit(5).toList();
        for (int damagedNumber = 0; damagedNumber < timestamps.size(); damagedNumber++) {
            byte[] base = store.getObjects().get(tools.openArchive().getBases().formatName(damagedNumber));
            base[0] ^= 1;
            for (int number = 0; number < timestamps.size(); number++) {
                long timestamp = timestamps.get(number);
                if (number != damagedNumber) {
                    assertThat(RestorePoint.read(tools.openArchive(), timestamp).getTimestamp())
                            .isEqualTo(timestamp);
                }
            }
            base[0] ^= 1;
        }
    }

    /** A lease like that of a stopped pool lets the standby retain input that the primary and the archive have released. */
    @Test
    void storesOlderInputOfPromotedStandbyWithItsBases() {
        tools.startAgents(Duration.ZERO, BASE_INTERVAL);
        waitUntilArchived();
        SimulatedCluster standby = workload.getEngine()
                .startSuccessor(shape, new SimulatedCluster.Site("standby-", Standby.FOLLOWING))
                .getCluster();
        BackupTools standbyTools = new BackupTools(standby, store);
        standbyTools.startAgents(Duration.ZERO, BASE_INTERVAL);
        simulation.runFor(Duration.ofSeconds(10));
        long heldTimestamp = standby.getSequencers().getFirst().getLatestTimestamp();
        Lease lease = new Lease(List.of(), BlobRanges.EMPTY, heldTimestamp);
        assertThat(simulation.runUntilComplete(
                        standby.getSequencers()
                                .getFirst()
                                .updateLeases(LeaseUpdate.forAddition("pool", lease, BlobRanges.EMPTY)),
                        TIMEOUT))
                .isTrue();
        waitUntilWorkersReleaseInput();
        simulation.runFor(BASE_INTERVAL.multipliedBy(2));
        assertThat(store.getObjects())
                .doesNotContainKey(tools.openArchive().getSegments().formatName(0));

        long timestamp = tools.runCommand((connection, archive) -> new Switchover(connection, archive).demotePrimary());
        promoteStandby(standbyTools, null);
        simulation.runUntil(() -> tools.openArchive().findBase(Long.MAX_VALUE).timestamp() > timestamp, TIMEOUT);
        long restoredTimestamp = writeBackup(standbyTools, null);

        assertThat(verifyArchive()).isNotEmpty();
        assertThat(restoreCluster(startEmptyCluster(), restoredTimestamp).check())
                .isEqualTo(SealCheck.MATCHED);
    }
}
