package dev.lockstep.conformance.suites;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.benchmarks.compute.ComputeBenchmark;
import dev.lockstep.benchmarks.compute.ComputeOptions;
import dev.lockstep.benchmarks.compute.ComputeReport;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Runs TPC-H under updates in the compute-only benchmark. With a larger scale, its output is the measurement. */
class TpchUpdateTest {
    private static final double SCALE = Double.parseDouble(System.getProperty("lockstep.tpch.scale", "0.002"));
    private static final double ORDER_COUNT_AT_SCALE_1 = 1_500_000;

    @Test
    void viewsEqualTheirQueriesAfterUpdates() {
        long orderCount = (long) (SCALE * ORDER_COUNT_AT_SCALE_1);
        ComputeOptions options = new ComputeOptions(
                Integer.getInteger("lockstep.tpch.threads", 1),
                1000,
                orderCount / 6,
                orderCount / 3,
                Duration.ofHours(1),
                Duration.ofHours(1),
                Set.of(),
                Boolean.getBoolean("lockstep.tpch.profile"));

        ComputeReport report = ComputeBenchmark.run(new TpchWorkload(SCALE), options, System.out);

        System.out.println(report.figures());
        assertThat(report.failures()).isEmpty();
        assertThat(report.figures()).containsEntry("checked_views", TpchSql.QUERY_COUNT);
    }
}
