package dev.lockstep.sequencer.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.ProducerEpoch;
import dev.lockstep.sequencer.protocol.Submission;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
    private static final long FENCE_MILLIS = 100;

    private ProducerTable table = new ProducerTable();
    private long timestamp;

    private static InputEntry createEntry(String producer, long sequence, long streamId, boolean isChained) {
        BlobSlice slice = new BlobSlice(new BlobId(FENCE_MILLIS, 1), 0, 1);
        return new InputEntry(producer, sequence, 1, 0, List.of(slice), streamId, isChained, null, null, 0);
    }

    private List<EntryOutcome> submitEntries(InputEntry... entries) {
        timestamp += 1000;
        return new InputAdmission(table, timestamp, FENCE_MILLIS, 0)
                .admitEntries(new Submission(1, 1, 1, 0, List.of(entries)));
    }

    private String submitEntry(String producer, long sequence, long streamId, boolean isChained) {
        return switch (submitEntries(createEntry(producer, sequence, streamId, isChained))
                .getFirst()) {
            case EntryOutcome.Refused refused -> refused.toException().getCode().getWireName();
            case EntryOutcome outcome -> outcome.getClass().getSimpleName();
        };
    }

    private void restoreFromSnapshot() {
        List<byte[]> parts = table.takeSnapshot(0);
        table = new ProducerTable();
        for (byte[] part : parts) {
            switch (SnapshotPart.CODEC.decode(part)) {
                case SnapshotPart.ProducerPage page -> page.producers().forEach(table::addStoredProducer);
                case SnapshotPart.RequestFencePage page -> table.addRequestFences(page);
                case SnapshotPart.GapFencePage page -> table.addGapFences(page);
                case SnapshotPart other -> table.addFences((SnapshotPart.ProducerFences) other);
            }
        }
    }

    private boolean submitRequest(String producer, long sequence, long sentAfterTimestamp, long catalogVersion) {
        return submitRequest(producer, sequence, sentAfterTimestamp, catalogVersion, 7);
    }

    private boolean submitRequest(
            String producer, long sequence, long sentAfterTimestamp, long catalogVersion, long streamId) {
        InputEntry entry = new InputEntry(
                producer,
                sequence,
                1,
                0,
                createEntry(producer, sequence, 7, false).chunks(),
                streamId,
                false,
                sentAfterTimestamp,
                null,
                0);
        return new InputAdmission(table, ++timestamp, FENCE_MILLIS, 0).admitEntry(entry, catalogVersion)
                instanceof EntryOutcome.Accepted;
    }

    private boolean openEpoch(long epochId, long expectedEpochId, long firstSequence) {
        return table.openEpoch(new Command.OpenProducerEpoch("user/a", epochId, expectedEpochId, firstSequence));
    }

    private boolean matchSequences(long epochId, long firstSequence, long lastSequence) {
        return table.matchSequences(new Command.MatchSequences(
                "user/a", epochId, new ProducerEpoch.SequenceRange(firstSequence, lastSequence)));
    }

    private boolean endEpoch(long epochId, long sequence) {
        return table.endEpoch(
                new Command.EndProducerEpoch("user/a", epochId, new ProducerEpoch.End(sequence, 300), true));
    }

    private boolean submitInEpoch(long epochId, long sequence) {
        return submitEntries(createEntry("user/a", sequence, 7, false).withStream(epochId, 7, false))
                        .getFirst()
                instanceof EntryOutcome.Accepted;
    }

    @Test
    void ignoresADelayedCopyOfAnOpening() {
        assertThat(openEpoch(11, 0, 1)).isTrue();
        assertThat(endEpoch(11, 1)).isTrue();
        restoreFromSnapshot();
        assertThat(openEpoch(11, 0, 1)).isFalse();
        assertThat(submitInEpoch(11, 1)).isFalse();

        assertThat(openEpoch(12, 11, 2)).as("a gap").isFalse();
        assertThat(openEpoch(12, 11, 1)).isTrue();
        assertThat(openEpoch(11, 0, 1)).isFalse();
        assertThat(endEpoch(11, 1)).isTrue();

        assertThat(submitInEpoch(11, 1)).isFalse();
        assertThat(submitInEpoch(ProducerEpoch.NO_ID, 1)).isFalse();
        assertThat(submitInEpoch(12, 1)).isTrue();
    }

    @Test
    void keepsAnEpochWhoseRefusedNumberHasJustBeenApplied() {
        openEpoch(11, 0, 1);
        submitInEpoch(11, 1);

        assertThat(endEpoch(11, 1)).isFalse();
        assertThat(submitInEpoch(11, 2)).isTrue();
    }

    @Test
    void boundsTheUnmatchedRangesAndKeepsThemInSnapshots() {
        int lastSequence = 2 * ProducerTable.MAX_UNMATCHED_RANGE_COUNT + 1;
        IntStream.rangeClosed(1, lastSequence).forEach(sequence -> submitInEpoch(ProducerEpoch.NO_ID, sequence));
        openEpoch(11, 0, 1);
        for (int sequence = 2; sequence < lastSequence; sequence += 2) {
            assertThat(matchSequences(11, sequence, sequence)).isEqualTo(sequence < lastSequence - 1);
        }
        restoreFromSnapshot();
        matchSequences(10, 1, lastSequence);
        matchSequences(11, 3, lastSequence);
        assertThat(submitInEpoch(11, lastSequence + 1L)).isFalse();

        matchSequences(11, 1, 1);

        assertThat(submitInEpoch(11, lastSequence + 1L)).isTrue();
    }

    @Test
    void fencesTheRequestsBeforeARefusalUnderLaterCatalogs() {
        for (String producer : List.of("user/a", "user/b")) {
            assertThat(table.fenceRequests(producer, 1, 500, 3)).isTrue();
        }
        restoreFromSnapshot();

        assertThat(submitRequest("user/a", 1, 500, 4)).isFalse();
        assertThat(submitRequest("user/a", 1, 501, 4)).isTrue();
        assertThat(submitRequest("user/a", 2, 500, 4)).isTrue();
        assertThat(submitRequest("user/b", 1, 500, 3)).isTrue();
        assertThat(table.fenceRequests("user/b", 1, 500, 3)).isFalse();
    }

    @Test
    void keepsARequestFenceForOtherStreamsAfterItsNumberIsUsed() {
        table.fenceRequests("user/a", 1, 500, 3);
        assertThat(submitRequest("user/a", 1, 500, 3, 7)).isTrue();
        restoreFromSnapshot();

        assertThat(submitRequest("user/a", 2, 500, 4, 8)).isFalse();
        assertThat(submitRequest("user/a", 2, 500, 4, 7)).isTrue();
        table.fenceRequests("user/a", 3, 600, 4);
        assertThat(submitRequest("user/a", 3, 500, 5, 7)).isFalse();
    }

    @Test
    void fencesEachRefusalOnlyUnderTheCatalogsAfterItsOwn() {
        table.fenceRequests("user/a", 1, 500, 3);
        table.fenceRequests("user/a", 1, 600, 4);
        restoreFromSnapshot();

        assertThat(submitRequest("user/a", 1, 500, 4)).isFalse();
        assertThat(submitRequest("user/a", 1, 600, 5)).isFalse();
        assertThat(submitRequest("user/a", 1, 501, 4)).isTrue();
    }

    @Test
    void fencesARequestThatWasSentBetweenTwoRefusalsAtOneTimestamp() {
        table.fenceRequests("user/a", 1, 500, 3);
        long sentAfterTimestamp = 501;
        table.fenceRequests("user/a", 1, 500, 3);

        assertThat(submitRequest("user/a", 1, sentAfterTimestamp, 4)).isFalse();
        assertThat(submitRequest("user/a", 1, 502, 4)).isTrue();
    }

    @Test
    void widensAnEvictedRequestFenceToItsUser() {
        table.fenceRequests("user/a", 1, 500, 3);
        IntStream.range(1, LegacyFences.MAX_PRODUCER_COUNT)
                .forEach(index -> table.fenceRequests("other/" + index, 1, 600, 3));
        restoreFromSnapshot();
        assertThat(submitRequest("user/b", 1, 500, 4)).isTrue();

        table.fenceRequests("other/0", 1, 600, 3);
        restoreFromSnapshot();

        assertThat(submitRequest("user/a", 1, 500, 4)).isFalse();
        assertThat(submitRequest("user/b", 2, 500, 4)).isFalse();
        assertThat(submitRequest("user/a", 1, 501, 4)).isTrue();
        assertThat(submitRequest("other/new", 1, 500, 4)).isTrue();
    }

    private boolean submitChecked(String producer, long sequence, long checkedAfterTimestamp) {
        List<BlobSlice> chunks = createEntry(producer, sequence, 7, false).chunks();
        InputEntry entry = new InputEntry(producer, sequence, 1, 0, chunks, 7, false, null, checkedAfterTimestamp, 0);
        return submitEntries(entry).getFirst() instanceof EntryOutcome.Accepted;
    }

    @Test
    void fencesTheSubmissionsBeforeAGapFromItsNumberOn() {
        assertThat(table.fenceGap("user/a", 1, 500)).isFalse();
        assertThat(table.fenceGap("user/a", 2, 500)).isTrue();
        table.fenceGap("user/a", 3, 500);
        restoreFromSnapshot();

        assertThat(submitChecked("user/a", 1, 500)).isTrue();
        assertThat(submitChecked("user/a", 2, 501)).isFalse();
        assertThat(submitChecked("user/a", 2, 502)).isTrue();
        assertThat(submitChecked("user/a", 3, 500)).isFalse();
    }

    @Test
    void admitsTheNextNumberWhileHigherOnesAreRefused() {
        table.fenceGap("user/a", 2, 500);
        assertThat(submitChecked("user/a", 1, 500)).isTrue();
        table.fenceGap("user/a", 3, 600);
        table.fenceGap("user/a", 3, 700);

        assertThat(submitChecked("user/a", 2, 500)).isFalse();
        assertThat(submitChecked("user/a", 2, 501)).isTrue();
        assertThat(submitChecked("user/a", 3, 700)).isFalse();
    }

    @Test
    void widensAnEvictedGapFenceToAllProducers() {
        table.fenceGap("user/a", 2, 500);
        IntStream.range(0, LegacyFences.MAX_PRODUCER_COUNT).forEach(index -> table.fenceGap("other/" + index, 2, 600));
        restoreFromSnapshot();

        assertThat(submitChecked("third/a", 1, 500)).isFalse();
        assertThat(submitChecked("user/a", 1, 501)).isTrue();
        assertThat(submitChecked("user/a", 2, 500)).isFalse();
    }

    @Test
    void refusesAnEntryWhosePredecessorAnotherStreamHasReplaced() {
        assertThat(submitEntry("user/a", 1, 7, false)).isEqualTo("Accepted");
        table.takeSnapshot(0);
        assertThat(submitEntry("user/a", 2, 8, false)).isEqualTo("Accepted");
        restoreFromSnapshot();

        assertThat(submitEntry("user/a", 2, 7, false)).isEqualTo("Mismatch");
        assertThat(submitEntry("user/a", 3, 7, true)).isEqualTo("Mismatch");
        assertThat(submitEntry("user/a", 3, 8, true)).isEqualTo("Accepted");
    }

    @Test
    void refusesTheSuccessorOfAnExpiredEntryWithoutAProducer() {
        InputEntry expired =
                new InputEntry(null, 0, 1, 0, List.of(new BlobSlice(new BlobId(0, 1), 0, 1)), 7, false, null, null, 0);

        assertThat(submitEntries(expired, createEntry(null, 0, 7, true), createEntry(null, 0, 8, false)))
                .containsExactly(
                        new EntryOutcome.Expired(),
                        new EntryOutcome.Mismatch(0),
                        new EntryOutcome.Accepted(timestamp, 0));
    }

    @Test
    void fencesAStreamOnlyBeforeItsSequenceIsApplied() {
        submitEntry("user/a", 1, 7, false);
        assertThat(table.fenceStream("user/a", 7, 1)).isFalse();
        assertThat(submitEntry("user/a", 2, 7, true)).isEqualTo("Accepted");

        assertThat(table.fenceStream("user/a", 7, 3)).isTrue();
        restoreFromSnapshot();
        assertThat(submitEntry("user/a", 3, 7, false)).isEqualTo("sequence_conflict");
        assertThat(submitEntry("user/a", 3, 8, false)).isEqualTo("Accepted");
    }

    @Test
    void keepsAFenceHoweverManyOthersFollow() {
        assertThat(table.fenceSequence("user/a", 7, 1)).isFalse();
        submitEntry("user/a", 1, 7, false);
        table.takeSnapshot(0);
        assertThat(table.fenceSequence("user/a", 7, 1)).isFalse();
        assertThat(table.fenceSequence("user/a", 7, 2)).isTrue();

        assertThat(IntStream.range(100, 5100).filter(streamId -> table.fenceSequence("user/a", streamId, 2)))
                .hasSize(15);
        restoreFromSnapshot();

        assertThat(table.fenceSequence("user/a", 7, 2)).isTrue();
        assertThat(submitEntry("user/a", 2, 7, false)).isEqualTo("sequence_conflict");
        assertThat(submitEntry("user/a", 2, 8, false)).isEqualTo("Accepted");
        assertThat(submitEntry("user/a", 3, 7, false)).isEqualTo("sequence_conflict");
    }

    @Test
    void refusesNewIdsAtTheLimitUntilAPrefixIsRetired() {
        IntStream.range(0, ProducerTable.MAX_USER_ID_COUNT)
                .forEach(index -> submitEntry("user/job-" + index, 1, 7, false));
        assertThat(submitEntry("user/new", 1, 7, false)).isEqualTo("limit_exceeded");
        assertThat(submitEntry("user/job-2", 2, 7, false)).isEqualTo("Accepted");
        assertThat(submitEntry("other/job-1", 1, 7, false)).isEqualTo("Accepted");
        table.takeSnapshot(0);

        assertThat(table.retirePrefix("user/unused")).isFalse();
        assertThat(table.retirePrefix("user/job-11")).isTrue();
        assertThat(table.retirePrefix("user/job-1")).isTrue();
        restoreFromSnapshot();

        assertThat(table.listProducers("user/job-").count()).isEqualTo(ProducerTable.MAX_USER_ID_COUNT - 11_111);
        assertThat(submitEntry("user/new", 1, 7, false)).isEqualTo("Accepted");
        assertThat(submitEntry("user/job-12", 1, 7, false)).isEqualTo("producer_retired");
        assertThat(submitEntry("user/job-2", 2, 7, false)).isEqualTo("Mismatch");
        assertThat(submitEntry("other/job-1", 2, 7, false)).isEqualTo("Accepted");
    }

    @Test
    void reservesIdsForEachUserOfAFullCluster() {
        for (int index = 0; index < ProducerTable.MAX_ID_COUNT; index++) {
            assertThat(openFirstEpoch("user" + index % 2 + "/job-" + index)).isTrue();
        }
        for (int index = 0; index < ProducerTable.RESERVED_USER_ID_COUNT; index++) {
            assertThat(openFirstEpoch("other/job-" + index)).isTrue();
        }
        assertThat(submitEntry("other/job-0", 1, 7, false)).isNotEqualTo("limit_exceeded");
        assertThat(openFirstEpoch("other/new")).isFalse();

        assertThat(submitEntry("connector-1", 1, 7, false))
                .as("as an older log replays")
                .isEqualTo("limit_exceeded");
        assertThat(table.needsConnectorReserve()).isTrue();
        table.reserveConnectorIds();
        restoreFromSnapshot();
        assertThat(submitEntry("connector-1", 1, 7, false)).isNotEqualTo("limit_exceeded");
        assertThat(table.getLastSequence("connector-1")).isEqualTo(1);
    }

    private boolean openFirstEpoch(String producerName) {
        return table.openEpoch(new Command.OpenProducerEpoch(producerName, 7, ProducerEpoch.NO_ID, 1L));
    }
}
