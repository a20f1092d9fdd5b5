package dev.lockstep.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Cursor;
import dev.lockstep.sequencer.ClusterHistory;
import org.junit.jupiter.api.Test;

final class SinkClaimTest {
    /** Has the two high bits, which a lineage id lacks. */
    private static final long ORIGINAL_EPOCH_ID = -77;

    private static final long RESTORED_TIMESTAMP = 5_001;
    private static final ClusterHistory ORIGINAL =
            ClusterHistory.EMPTY.withEpoch(ORIGINAL_EPOCH_ID, 0).withTimestamp(1_001, 1_001);
    private static final ClusterHistory RESTORED = ORIGINAL.withEpoch(88, RESTORED_TIMESTAMP, true);
    private static final SinkIdentity SINK = SinkIdentity.parseText("instance/cluster/7/0");

    @Test
    void continuesAfterARestoreFromACursorThatItIncludes() {
        Cursor cursor = ORIGINAL.createCursor(RESTORED_TIMESTAMP);

        assertThat(createClaim(cursor).findCursor(SINK, RESTORED)).isEqualTo(cursor);
    }

    @Test
    void refusesACursorThatIsAheadInAnotherHistory() {
        assertForeign(ORIGINAL.createCursor(RESTORED_TIMESTAMP + 1), RESTORED);
        assertForeign(RESTORED.createCursor(RESTORED_TIMESTAMP + 1), ORIGINAL);
    }

    @Test
    void refusesTheOriginalsCursorOfATimestampThatTheCopyHasAdopted() {
        assertForeign(ORIGINAL.createCursor(RESTORED_TIMESTAMP), RESTORED.withAdoptedTimestamp());
    }

    @Test
    void readsTheWholeEpochIdOfBuild2bbc5462AsALineage() {
        SinkIdentity owner = SinkIdentity.parseText("instance/cluster/7/0/123/" + ORIGINAL_EPOCH_ID);

        assertThat(new SinkClaim("table", "sink", owner, 2_001).findCursor(SINK, RESTORED))
                .isEqualTo(ORIGINAL.createCursor(2_001));
    }

    @Test
    void takesASnapshotAfterABareTimestamp() {
        SinkClaim claim = new SinkClaim("table", "sink", SINK, 2_001);

        assertThat(claim.isInHistory(ORIGINAL)).isTrue();
        assertThat(claim.findCursor(SINK, ORIGINAL)).isNull();
    }

    private static void assertForeign(Cursor cursor, ClusterHistory history) {
        assertThat(createClaim(cursor).isInHistory(history)).isFalse();
        assertThat(createClaim(cursor).findCursor(SINK, history)).isNull();
    }

    private static SinkClaim createClaim(Cursor cursor) {
        String owner = SINK.withContentAndLineage(0, cursor.lineageId()).formatText();
        return new SinkClaim("table", "sink", SinkIdentity.parseText(owner), cursor.timestamp());
    }
}
