package dev.lockstep.gateway.pool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.output.MovingViews;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.ViewPlacement;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimestampMergerTest {
    private final List<CompletedTimestamp> merged = new ArrayList<>();
    private final TimestampMerger merger = new TimestampMerger(2, 0, 10_000, merged::add);

    @Test
    void keepsFailureOfViewThatIsRebuiltBetweenCommonTimestamps() {
        merger.addOutput(
                0, createOutput(0, 10, new ViewError(1, ErrorCode.LIMIT_EXCEEDED, 1, FailureCause.UNRECORDED)));
        merger.addOutput(0, createOutput(10, 20));
        merger.addOutput(1, createOutput(0, 20));
        assertThat(merged).hasSize(1);
        assertThat(merged.getFirst().deltas()).hasSize(3);
        assertThat(ViewError.listFailures(merged.getFirst().errors()).get(1).isRetroactive())
                .isTrue();
    }

    @Test
    void ignoresErrorsOfViewThatHasLeftThePool() {
        ViewError stale = new ViewError(1, ErrorCode.DIVISION_BY_ZERO, 1);
        ViewError served = new ViewError(2, ErrorCode.DIVISION_BY_ZERO, 1);
        Catalog catalog = Catalog.EMPTY
                .buildNextVersion()
                .setPlacement(2, ViewPlacement.of("risk"))
                .build();
        merger.addOutput(0, createOutput(0, 10));
        merger.addOutput(
                1,
                createOutput(
                        0,
                        10,
                        MovingViews.markForeignErrors(List.of(stale, served), catalog, "risk")
                                .toArray(ViewError[]::new)));

        assertThat(merged.getFirst().errors()).containsExactly(served);
    }

    @Test
    void showsGapForMissingOutputAndContinuesAfterIt() {
        merger.addOutput(0, createOutput(10, 20));
        merger.addOutput(0, createOutput(20, 30));
        merger.addOutput(1, createOutput(0, 20));
        merger.addOutput(1, createOutput(20, 30));
        assertThat(merged).extracting(CompletedTimestamp::selectionVersion).containsExactly(0L, 1L);
        assertThat(merged).extracting(CompletedTimestamp::previousTimestamp).containsExactly(19L, 20L);
    }

    @Test
    void findsCommonTimestampWhoseDeltasExceededTheLimit() {
        for (long timestamp = 10; timestamp <= 200; timestamp += 10) {
            merger.addOutput(0, createOutput(timestamp - 10, timestamp));
        }
        merger.addOutput(1, createOutput(0, 20));
        assertThat(merged).extracting(CompletedTimestamp::timestamp).containsExactly(20L);
        assertThat(merged.getFirst().selectionVersion()).isZero();
    }

    private static CompletedTimestamp createOutput(long previousTimestamp, long timestamp, ViewError... errors) {
        return new CompletedTimestamp(
                timestamp,
                previousTimestamp,
                1,
                1,
                OutputChecksum.UNKNOWN,
                1,
                List.of(new ViewDelta(1, 1, 0, new byte[1_000])),
                List.of(errors));
    }
}
