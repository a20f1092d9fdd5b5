package dev.lockstep.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.testing.KnownBug;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new gateway interprets its code, whose stack frames are larger. A child JVM with {@code -Xint} stays in that state. */
final class InterpretedStackDepthTest {
    private static final int ARGUMENT_COUNT = 985;
    private static final long LARGE_STACK_BYTES = 16 << 20;

    @Test
    void acceptsAnExpressionWithinTheLimitsBeforeCompilation() throws IOException {
        assertThat(runDeepWrite(Thread.ofPlatform().stackSize(LARGE_STACK_BYTES)))
                .isEqualTo("ok");

        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(
                "-Xint",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName()));
        Process child = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(new String(child.getInputStream().readAllBytes(), UTF_8))
                .as("the output of the interpreted JVM")
                .contains("outcome=ok");
    }

    @Test
    void refusesADeeperExpressionWhateverTheStackHolds() {
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            SqlSession session = backend.openSession();
            String statement = "DELETE FROM items WHERE %s < 0";
            Scripts.runScript(session, "CREATE TABLE items (id integer PRIMARY KEY)");
            Scripts.runScript(session, statement.formatted(formatExpression(490)));
            assertThatThrownBy(() -> Scripts.runScript(session, statement.formatted(formatExpression(500))))
                    .hasMessage("expression depth 501 exceeds the limit of 500");
        }
    }

    @Test
    void answersNestedCallsOverAUnionWhoseSumOfDepthsExceedsTheLimit() {
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            SqlSession session = backend.openSession();
            Scripts.runScript(session, "CREATE TABLE items (id integer PRIMARY KEY); INSERT INTO items VALUES (7)");
            String query = "SELECT %1$s FROM (SELECT %1$s AS id FROM items UNION ALL SELECT 1) s"
                    .formatted(formatExpression(250));

            assertThat(Scripts.runScript(session, query)).containsExactlyInAnyOrder("7", "1");
        }
    }

    /** Each level adds 100 to the depth, so that one inlined expression would overflow any session's stack. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT %s AS id FROM s%d",
                "SELECT %s AS id FROM s%d WHERE id / 2 >= 0",
                "SELECT %s AS id FROM s%d UNION ALL SELECT 1 WHERE false",
                "SELECT %s AS id FROM s%d GROUP BY 1",
                "SELECT %s AS id FROM s%d JOIN (SELECT id AS other FROM items) i ON other = 1"
            })
    void inlinesNoColumnBeyondTheLimit(String level) {
        String commonTables = IntStream.range(0, 30)
                .mapToObj(index ->
                        "s%d AS (%s)".formatted(index + 1, level.formatted("id" + " + 1".repeat(100), index)))
                .collect(joining(", "));
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            SqlSession session = backend.openSession();
            Scripts.runScript(session, "CREATE TABLE items (id integer PRIMARY KEY); INSERT INTO items VALUES (1)");
            for (String output : List.of("id FROM s30", "sum(id) FROM s30", "id FROM s30 WHERE id > 0")) {
                String query = "WITH s0 AS (TABLE items), %s SELECT %s".formatted(commonTables, output);
                Scripts.runScript(
                        session, "DROP MATERIALIZED VIEW IF EXISTS v; CREATE MATERIALIZED VIEW v AS " + query);

                assertThat(Scripts.runScript(session, "TABLE v; " + query)).containsExactly("3001", "3001");
            }
        }
    }

    @Test
    @KnownBug(id = "R142", failure = "expression depth 501 exceeds")
    void acceptsDeeplyNestedConcatenations() {
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            SqlSession session = backend.openSession();
            Scripts.runScript(session, "CREATE TABLE items (id integer PRIMARY KEY)");

            Scripts.runScript(
                    session,
                    "SELECT %s id %s FROM items".formatted("concat_ws(',', ".repeat(150), ", 'x')".repeat(150)));
        }
    }

    private static String formatExpression(int callDepth) {
        return "greatest(".repeat(callDepth / 10) + "id" + (", id".repeat(10) + ")").repeat(callDepth / 10);
    }

    static void main() {
        IO.println("outcome=" + runDeepWrite(Thread.ofVirtual()));
    }

    private static String runDeepWrite(Thread.Builder threadBuilder) {
        String arguments = IntStream.range(0, ARGUMENT_COUNT)
                .mapToObj(index -> "id + " + index)
                .collect(joining(", "));
        String write = """
    CREATE MATERIALIZED VIEW totals AS SELECT %2$s AS key, sum(%2$s) FROM items WHERE %2$s / 2 > 0 GROUP BY 1; COMMIT;
    SELECT %2$s FROM items WHERE %2$s / 2 > 0 GROUP BY 1 ORDER BY 1;
    DELETE FROM items WHERE id > 0 AND greatest(%1$s) / %2$s < 0""".formatted(arguments, formatExpression(490));
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            SqlSession session = backend.openSession();
            Scripts.runScript(session, "CREATE TABLE items (id integer PRIMARY KEY); INSERT INTO items VALUES (1)");
            return CompletableFuture.supplyAsync(
                            () -> {
                                try {
                                    return Scripts.findOutcome(session, write);
                                } catch (StackOverflowError _) {
                                    return "stack overflow";
                                }
                            },
                            threadBuilder::start)
                    .join();
        }
    }
}
