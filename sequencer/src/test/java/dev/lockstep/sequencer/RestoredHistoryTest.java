package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Cursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two starts from one copy of the disks. Their histories diverge after {@link #LAST_TIMESTAMP}. */
class RestoredHistoryTest {
    private static final long LAST_TIMESTAMP = 1_800_000_000_001L;
    private static final ClusterHistory ORIGINAL = ClusterHistory.EMPTY.withEpoch(-7, 0);

    private record Branch(ClusterHistory history, List<Long> timestamps) {
        List<Cursor> listCursors() {
            return timestamps.stream().map(history::createCursor).toList();
        }
    }

    @Test
    void refusesTheSharedStepsAfterALongOutage() {
        long wallMillis = LAST_TIMESTAMP + Duration.ofDays(7).toMillis();

        assertMutualRefusal(startBranch(1, wallMillis), startBranch(2, wallMillis + 600_000));
    }

    @Test
    void refusesTheSharedTimestampsIfTheClocksAreSetBack() {
        assertMutualRefusal(startBranch(1, LAST_TIMESTAMP + 5_000), startBranch(2, LAST_TIMESTAMP + 5_000));
    }

    @Test
    void acceptsTheCursorsOfARunningOriginalOnlyUpToTheCopy() {
        ClusterHistory copy = startBranch(1, LAST_TIMESTAMP + 5_000).history();

        assertThat(copy.createCursor(LAST_TIMESTAMP)).isEqualTo(ORIGINAL.createCursor(LAST_TIMESTAMP));
        assertThat(copy.containsCursor(ORIGINAL.createCursor(LAST_TIMESTAMP))).isTrue();
        assertThat(copy.containsCursor(ORIGINAL.createCursor(LAST_TIMESTAMP + 1)))
                .isFalse();
        assertThat(ORIGINAL.containsCursor(copy.createCursor(LAST_TIMESTAMP + 1)))
                .isFalse();
    }

    private static void assertMutualRefusal(Branch first, Branch second) {
        assertThat(first.timestamps()).containsAnyElementsOf(second.timestamps());
        assertThat(first.listCursors())
                .allMatch(first.history()::containsCursor)
                .noneMatch(second.history()::containsCursor);
        assertThat(second.listCursors())
                .allMatch(second.history()::containsCursor)
                .noneMatch(first.history()::containsCursor);
    }

    private static Branch startBranch(long epochId, long wallMillis) {
        ClusterHistory history = ORIGINAL.withEpoch(epochId, LAST_TIMESTAMP);
        List<Long> timestamps = new ArrayList<>();
        for (long latest = LAST_TIMESTAMP; history.isCatchingUp(); timestamps.add(latest)) {
            latest = history.chooseTimestamp(latest, latest + 1, wallMillis);
            history = history.withTimestamp(latest, 1);
        }
        return new Branch(history, timestamps);
    }
}
