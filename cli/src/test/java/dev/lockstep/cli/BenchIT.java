package dev.lockstep.cli;

import static dev.lockstep.cli.LockstepCommand.CHECKOUT;
import static dev.lockstep.cli.LockstepCommand.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
final class BenchIT {
    private static final String DEBIT =
            "{\"op\":\"insert\",\"table\":\"entries\",\"row\":{\"book\":\"cash\",\"amount\":-5}}";
    private static final String CREDIT =
            "{\"op\":\"insert\",\"table\":\"entries\",\"row\":{\"book\":\"loans\",\"amount\":5}}";

    @TempDir
    private Path directory;

    @Test
    void measuresAWorkloadFromFiles() throws IOException, InterruptedException {
        JsonNode report = runWithChanges(DEBIT + "," + CREDIT);

        assertThat(report.get("views_checked").asInt()).isPositive();
        assertThat(report.get("feeds_checked").asInt()).isEqualTo(20);
        // The history and the measurement each have 1,000 transactions of two rows.
        assertThat(report.get("table_rows_checked").asInt()).isGreaterThanOrEqualTo(4_000);
        assertThat(report.get("input_bytes_per_second").asLong()).isPositive();
        assertThat(report.fieldNames())
                .toIterable()
                .contains(
                        "transactions_per_second", "visible_p99_ms", "visible_max_ms", "max_stall_ms", "server_cores");
    }

    @Test
    void sendsTheTrafficOverHttp() throws IOException, InterruptedException {
        JsonNode report = runWithViews(
                (DEBIT + "," + CREDIT).replace("}}", ",\"booked_at\":null}}"),
                "CREATE MATERIALIZED VIEW books AS SELECT book, sum(amount) FROM entries GROUP BY book;",
                "--http-input");

        assertThat(report.get("failures")).isEmpty();
        assertThat(report.get("table_rows_checked").asInt()).isGreaterThanOrEqualTo(4_000);
    }

    @Test
    void measuresTheLatencyOfFxTicks() throws IOException, InterruptedException {
        JsonNode report = CHECKOUT.runForJson(
                "bench --fx-ticks --scale 0.0002 --allow-shortfall --duration 2s --warm-up 1s --subscribers 20 --settlement-rows 0");

        assertThat(report.get("tick_to_alert_p99_ms").asDouble()).isPositive();
        assertThat(report.get("views_checked").asInt()).isGreaterThanOrEqualTo(3);
    }

    @Test
    void refusesAWorkloadWithoutMaterializedViews() {
        assertThatThrownBy(() -> runWithViews(DEBIT, "CREATE VIEW plain AS TABLE entries"))
                .hasMessageContaining("the workload has no materialized view");
    }

    @Test
    void failsWhenAnInvariantIsViolated() {
        assertThatThrownBy(() -> runWithChanges(DEBIT)).hasMessageContaining("FAILED: invariant_balanced has the row");
    }

    @Test
    void checksAnInvariantWithAQuotedNameAndAColumnList() {
        assertThatThrownBy(() -> runWithChanges(DEBIT, "public.\"invariant_Zero sum\" (total)"))
                .hasMessageContaining("FAILED: invariant_Zero sum has the row");
    }

    private static Process startDemo(Path log) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(CHECKOUT.launcher().toString(), "demo", "--scale", "0.0001")
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().put("LOCKSTEP_SKIP_BUILD", "1");
        return builder.start();
    }

    @Test
    void reportsNoFailedChecksWhenTheDemoIsStopped() throws Exception {
        Path log = directory.resolve("demo.log");
        Process demo = startDemo(log);
        try {
            Database.waitUntil(() -> assertThat(log).content().contains("creating the views"));
            Database.waitUntil(() -> assertThat(log).content().contains("measuring for"));
        } finally {
            demo.destroy();
            demo.waitFor();
        }
        assertThat(log).content().doesNotContain("checks failed");
    }

    @Test
    void keepsTheDemosClusterAfterAViewIsDropped() throws Exception {
        Path log = directory.resolve("demo.log");
        Process demo = startDemo(log);
        try {
            Database.waitUntil(() -> assertThat(log).content().contains("creating the views"));
            Database.waitUntil(() -> assertThat(log).content().contains("measuring for"));
            String url = Pattern.compile("psql (\\S+)")
                    .matcher(Files.readString(log))
                    .results()
                    .findFirst()
                    .orElseThrow()
                    .group(1);

            runProgram(List.of("psql", url, "-Xc", "DROP MATERIALIZED VIEW total_by_currency CASCADE"));

            Database.waitUntil(() -> assertThat(log).content().contains("the cluster runs until Ctrl-C"));
            assertThat(runProgram(List.of("psql", url, "-XAtc", "SELECT count(*) > 0 FROM accounts")))
                    .isEqualTo("t\n");
        } finally {
            demo.destroy();
            demo.waitFor();
        }
    }

    private JsonNode runWithChanges(String changes) throws IOException, InterruptedException {
        return runWithChanges(changes, "invariant_balanced");
    }

    private JsonNode runWithChanges(String changes, String invariantName) throws IOException, InterruptedException {
        return runWithViews(changes, """
            CREATE MATERIALIZED VIEW books AS SELECT book, sum(amount) FROM entries GROUP BY book;
            CREATE MATERIALIZED VIEW %s AS SELECT sum(amount) FROM entries HAVING sum(amount) <> 0;
            """.formatted(invariantName));
    }

    /** No change gives {@code booked_at}, so the check of the table must compute its default. */
    private JsonNode runWithViews(String changes, String viewsSql, String... options)
            throws IOException, InterruptedException {
        Path schema = Files.writeString(
                directory.resolve("schema.sql"),
                "CREATE TABLE entries (book text, amount integer, booked_at timestamptz DEFAULT now());");
        Path views = Files.writeString(directory.resolve("views.sql"), viewsSql);
        Path traffic = Files.writeString(directory.resolve("traffic.jsonl"), "{\"changes\":[" + changes + "]}\r\n\r\n");
        return CHECKOUT.runForJson(
                "bench --allow-shortfall --history 2s --rate 500 --duration 2s --warm-up 1s --subscribers 20 --schema %s --views %s --transactions %s %s"
                        .formatted(schema, views, traffic, String.join(" ", options))
                        .strip());
    }
}
