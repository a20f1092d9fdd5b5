package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.session.SeenHistory;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.gateway.binary.ClientPositions;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.Standby;
import org.junit.jupiter.api.Test;

/** A Java client reconnects to a cluster that has begun an epoch after {@link #LAST_SHARED_TIMESTAMP}. */
class ClientPositionsTest {
    private static final long LAST_SHARED_TIMESTAMP = 1_800_000_000_001L;
    private static final long LATER_TIMESTAMP = LAST_SHARED_TIMESTAMP + 8_000;
    private static final ClusterHistory ORIGINAL =
            ClusterHistory.EMPTY.withEpoch(7, 0).withTimestamp(1, 1);
    private static final ClusterHistory SUCCESSOR =
            ORIGINAL.withEpoch(8, LAST_SHARED_TIMESTAMP).withTimestamp(LAST_SHARED_TIMESTAMP + 1_600, 1);

    private final SeenHistory client = new SeenHistory();

    @Test
    void refusesAClientThatHasCommittedOnTheOriginalWhileTheCopyRan() {
        connectClient(ORIGINAL, LAST_SHARED_TIMESTAMP);
        client.recordCursor(ORIGINAL.createCursor(LATER_TIMESTAMP));

        assertRefusedBy(SUCCESSOR);
    }

    @Test
    void refusesAClientThatHasReadFromTheOriginalWhileTheCopyRan() {
        connectClient(ORIGINAL, LATER_TIMESTAMP);

        assertRefusedBy(SUCCESSOR);
    }

    @Test
    void followsAnEpochThatBeginsDuringAConnection() {
        connectClient(ORIGINAL, LAST_SHARED_TIMESTAMP);
        client.recordCursor(SUCCESSOR.createCursor(LATER_TIMESTAMP));
        client.recordCursor(SUCCESSOR.createCursor(LAST_SHARED_TIMESTAMP));

        assertRefusedBy(ORIGINAL);
        connectClient(SUCCESSOR, LATER_TIMESTAMP + 1);
        assertThat(client.getPosition().cursor()).isEqualTo(SUCCESSOR.createCursor(LATER_TIMESTAMP + 1));
    }

    @Test
    void asksAClientToRetryOnAStandbyThatHasNotImportedItsPosition() {
        connectClient(ORIGINAL, LATER_TIMESTAMP);
        ClusterHistory standby = ORIGINAL.withStandby(Standby.FOLLOWING, ORIGINAL.incarnationId());

        assertThatThrownBy(() -> connectClient(standby, LAST_SHARED_TIMESTAMP))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        connectClient(standby, LATER_TIMESTAMP);
    }

    private void connectClient(ClusterHistory history, long strictTimestamp) {
        client.recordPosition(ClientPositions.checkPosition(history, strictTimestamp, client.getPosition()));
    }

    private void assertRefusedBy(ClusterHistory history) {
        assertThatThrownBy(() -> connectClient(history, LATER_TIMESTAMP + 1))
                .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_MISMATCH);
    }
}
