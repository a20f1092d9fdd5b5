package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
final class ExpensiveSqlIT {
    /** The command fails if a node exits, a statement gets an internal error, or the steady client fails or sees a wrong total. */
    @Test
    void survivesRandomExpensiveStatementsWithSmallHeaps() throws IOException, InterruptedException {
        assertThat(runSeeds("", "seed_")).contains("57014=");
    }

    @Test
    void survivesRecursionsReplacementsIndexesCopiesSnapshotsAndSavepointsWithSmallHeaps()
            throws IOException, InterruptedException {
        assertThat(runSeeds(" --extended", "extended_")).doesNotContain("42601=");
    }

    private static String runSeeds(String option, String scenarioPrefix) throws IOException, InterruptedException {
        int seedCount = Integer.getInteger("lockstep.seedCount", 4);
        String output = new LockstepCommand(LockstepCommand.CHECKOUT.launcher(), "-Xms256m -Xmx512m -XX:-UseZGC")
                .run(
                        "bench-isolation --sequencers 1 --log-nodes 1 --gateways 1 --node-option threads=2 --duration 6s --seeds "
                                + seedCount + option);

        assertThat(output.lines().filter(line -> line.startsWith(scenarioPrefix)))
                .hasSize(seedCount);
        assertThat(output).contains("ok=").doesNotContain("VIOLATION", "has logged an error");
        return output;
    }
}
