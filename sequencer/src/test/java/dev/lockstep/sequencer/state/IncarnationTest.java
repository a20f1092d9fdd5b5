package dev.lockstep.sequencer.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.lockstep.core.CatalogDifference;
import dev.lockstep.core.Cursor;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.ArchiveBinding;
import dev.lockstep.sequencer.BarrierTimestamp;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sequencer.protocol.CatalogChange;
import dev.lockstep.sequencer.protocol.Submission;
import dev.lockstep.testing.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a copy or a restored cluster must not take over from the state on its disks. */
class IncarnationTest {
    private static final String PRODUCER = "user/payments";

    private SequencerState state = new SequencerState();
    private long submissionCount;

    @BeforeEach
    void startOriginal() {
        restartCluster(false);
        applyCommand(new Command.OpenProducerEpoch(PRODUCER, 1, 0, 1L));
        assertThat(submitTransaction(1)).isTrue();
    }

    @Test
    void endsTheProducerEpochsThatTheOriginalMayHaveEnded() {
        restartCluster(false);
        assertThat(submitTransaction(1)).isTrue();

        restartCluster(true);

        assertThat(submitTransaction(1)).isFalse();
        applyCommand(new Command.OpenProducerEpoch(PRODUCER, 2, 1, 3L));
        assertThat(submitTransaction(2)).isTrue();
    }

    /** Without a seal, the original may have dropped the entry at a failover, and issued its timestamp again. */
    @ParameterizedTest
    @CsvSource({"true, false, false", "true, true, true", "false, false, true"})
    void sharesTheLastCursorWithItsOriginalOnlyIfThatIsSealed(boolean isCopy, boolean isSealed, boolean isShared) {
        long previousTimestamp = state.getLatestTimestamp();
        submitTransaction(1);
        long timestamp = state.getLatestTimestamp();
        applyCommand(new Command.UpdateOutputSeal(isSealed ? timestamp : previousTimestamp, new byte[1]));
        ClusterHistory original = state.getHistory();

        restartCluster(isCopy);
        Cursor cursor = state.getHistory().createCursor(timestamp);
        restartCluster(false);
        submitTransaction(1);

        ClusterHistory history = state.getHistory();
        assertThat(original.containsCursor(cursor)).isEqualTo(isShared);
        assertThat(history.containsCursor(original.createCursor(timestamp))).isEqualTo(isShared);
        assertThat(history.createCursor(timestamp)).isEqualTo(cursor).matches(history::containsCursor);
        assertThat(original.createCursor(previousTimestamp)).matches(history::containsCursor);
    }

    @Test
    @KnownBug(id = "R151", failure = "the copy accepts the cursor of its last timestamp")
    void acceptsTheCursorOfItsLastTimestampWithoutASeal() {
        Cursor cursor = state.getHistory().createCursor(state.getLatestTimestamp());

        restartCluster(true);

        assertThat(state.getHistory().containsCursor(cursor))
                .as("the copy accepts the cursor of its last timestamp")
                .isTrue();
    }

    @Test
    void importsPositionsRetirementsAndCursorsOnlyUpToTheRestoredTimestamp() {
        List<byte[]> base = state.takeSnapshot();
        LogSummary baseSummary = state.getLogSummary();
        applyCommand(new Command.OpenProducerEpoch("user/early-1", 5, 0, null));
        applyCommand(new Command.RetireProducers("user/early-"));
        restartCluster(false);
        submitTransaction(1);
        Cursor restoredCursor = state.getHistory().createCursor(state.getLatestTimestamp());
        long restoredSequence = state.readProducer(PRODUCER, 0, 0).lastSequence();
        submitTransaction(1);
        Cursor discardedCursor = state.getHistory().createCursor(state.getLatestTimestamp());
        applyCommand(new Command.RetireProducers(PRODUCER));
        LogExcerpt excerpt = state.exportRecords(baseSummary.latestTimestamp(), false);

        state = new SequencerState();
        applyCommand(new Command.BeginStandby(0, 99, Standby.RESTORING));
        applyCommand(new Command.ImportSnapshot(1, 0, base.subList(0, 2), null));
        restartCluster(false);
        applyCommand(new Command.ImportSnapshot(1, 2, base.subList(2, base.size()), baseSummary));
        applyCommand(excerpt.createImport(baseSummary.latestTimestamp(), restoredCursor.timestamp()));
        applyCommand(new Command.Promote(
                99,
                restoredCursor.timestamp(),
                new Command.CommitTimestamp(
                        discardedCursor.timestamp(), List.of(), null, false, 600_000, new byte[0], 1L, 0)));

        assertThat(state.readProducer(PRODUCER, 0, 0).lastSequence()).isEqualTo(restoredSequence);
        assertThatThrownBy(() -> state.readProducer("user/early-2", 0, 0)).hasMessageContaining("retired");
        assertThat(state.getHistory().containsCursor(restoredCursor)).isTrue();
        assertThat(state.getHistory().containsCursor(discardedCursor)).isFalse();
        assertThat(state.getHistory().incarnationId()).isEqualTo(99);
        assertThat(state.applyCommand(excerpt.createImport(restoredCursor.timestamp(), Long.MAX_VALUE)))
                .isFalse();
        assertThat(submitTransaction(1)).isFalse();
    }

    @Test
    void derivesTheSameCatalogStateFromImportedRecords() {
        SequencerState standby = new SequencerState();
        standby.applyCommand(new Command.BeginStandby(0, 99, Standby.FOLLOWING));
        standby.applyCommand(new Command.ImportSnapshot(1, 0, state.takeSnapshot(), state.getLogSummary()));
        long timestamp = state.getLatestTimestamp();
        byte[] barrier =
                new CatalogDifference(new TreeMap<>(Map.of(CatalogDifference.POOL_BARRIER_KEY, new byte[1]))).encode();
        CatalogChange change = new CatalogChange(0, 0, barrier, false, null, 0, false);
        applyCommand(new Command.CommitTimestamp(timestamp + 1, List.of(), change, false, 600_000, new byte[0], 1L, 0));

        standby.applyCommand(state.exportRecords(timestamp, false).createImport(timestamp, Long.MAX_VALUE));

        assertThat(standby.getCatalogs().findBarrier(1)).isEqualTo(new BarrierTimestamp(timestamp, true));
        assertThat(standby.getCatalogs().takeSnapshot())
                .containsExactlyElementsOf(state.getCatalogs().takeSnapshot());
    }

    @Test
    void ownsColdObjectsUnderNewIdAfterEachStartOrRestore() {
        List<Long> ownerIds = Lists.newArrayList(0L, state.getGarbageFence().coldOwnerId());
        restartCluster(true);
        ownerIds.add(state.getGarbageFence().coldOwnerId());
        applyCommand(new Command.RegisterColdClaim("original"));
        applyCommand(new Command.BindArchive(null, new ArchiveBinding("archive", 1), false, 1));
        SequencerState original = state;

        for (long incarnationId : List.of(98L, 99L)) {
            state = new SequencerState();
            applyCommand(new Command.BeginStandby(0, incarnationId, Standby.FOLLOWING));
            applyCommand(new Command.ImportSnapshot(1, 0, original.takeSnapshot(), original.getLogSummary()));
            ownerIds.add(state.getGarbageFence().coldOwnerId());
            applyCommand(new Command.BeginEpoch(-incarnationId, 0, false));
            long timestamp = state.getLatestTimestamp();
            applyCommand(new Command.Promote(
                    incarnationId,
                    timestamp,
                    new Command.CommitTimestamp(timestamp + 1, List.of(), null, false, 600_000, new byte[0], 1L, 0)));
            ownerIds.add(state.getGarbageFence().coldOwnerId());
        }

        assertThat(ownerIds).doesNotHaveDuplicates();
        assertThat(state.getGarbageFence().coldClaim()).isNull();
        assertThat(state.getArchiveBinding()).isNull();
    }

    /** Begins an epoch, and passes the state through a snapshot. */
    private void restartCluster(boolean isCopy) {
        applyCommand(new Command.BeginEpoch(state.getHistory().getEpochId() + 1, 0, isCopy));
        List<byte[]> snapshot = state.takeSnapshot();
        state = new SequencerState();
        state.installSnapshot(snapshot);
    }

    /** Returns whether the producer's next transaction is applied in epochId. */
    private boolean submitTransaction(long epochId) {
        long sequence = state.readProducer(PRODUCER, 0, 0).lastSequence() + 1;
        InputEntry entry = new InputEntry(PRODUCER, sequence, 1, 0, List.of(new BlobSlice(new BlobId(1, 1), 0, 1)));
        submissionCount++;
        Submission submission =
                new Submission(1, submissionCount, submissionCount, 0, List.of(entry.withStream(epochId, 7, false)));
        applyCommand(new Command.CommitTimestamp(
                state.getLatestTimestamp() + 1, List.of(submission), null, false, 600_000, new byte[0], 1L, 0));
        return state.readProducer(PRODUCER, 0, 0).lastSequence() == sequence;
    }

    private void applyCommand(Command command) {
        assertThat(state.applyCommand(Command.CODEC.encode(command))).isTrue();
    }
}
