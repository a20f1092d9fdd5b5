package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.query.budget.CpuQuota;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.budget.QueryResources;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.QueuedParts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StatementLimitsTest {
    /** Takes minutes, and little memory. */
    private static final String SLOW_QUERY = "SELECT count(*) FROM notes WHERE "
            + String.join(
                    " OR ",
                    IntStream.range(0, 20)
                            .mapToObj("md5(repeat(note, 100000 + %d)) = note"::formatted)
                            .toList());

    private final EmbeddedBackend backend = new EmbeddedBackend(2);
    private final QueryResources resources = QueryResources.create(32 << 20, 64 << 20, 4);
    private final SqlSession session = new SqlSession(backend, EmbeddedBackend.USER_NAME, resources);

    @BeforeEach
    void createTables() {
        runScript(
                session,
                "CREATE TABLE notes (id bigint PRIMARY KEY, note text); CREATE TABLE keyless (id bigint, note text)");
        String values = IntStream.range(0, 3000)
                .mapToObj("(%1$d, 'note %1$05d')"::formatted)
                .collect(Collectors.joining(","));
        runScript(session, "INSERT INTO notes VALUES " + values + "; INSERT INTO keyless VALUES " + values);
    }

    @AfterEach
    void checkThatMemoryIsReleased() {
        backend.close();
        assertThat(resources.heap().getUsedBytes()).isZero();
        assertThat(resources.nativeMemory().getUsedBytes()).isZero();
    }

    static Stream<String> listLargeStatements() {
        return Stream.of(
                "SELECT string_agg(x::text, ',') OVER (ORDER BY x) FROM generate_series(1, 20000) x",
                "SELECT repeat(note, 100000) FROM notes ORDER BY 1",
                "SELECT count(DISTINCT repeat(note, 100000)) FROM notes",
                "SELECT a.id, b.id FROM notes a, notes b",
                "SELECT x, x, x, x, x, x, x, x FROM (SELECT repeat(note, 100000) AS x FROM notes) s",
                "SELECT " + "repeat('x', 9000000), ".repeat(1000) + "1",
                "SELECT 1" + " UNION ALL SELECT * FROM generate_series(1, 100000)".repeat(1000),
                "SELECT 1;".repeat(200_000));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listLargeStatements")
    void refusesAStatementPastTheMemoryLimit(String sql) {
        assertFails(ErrorCode.LIMIT_EXCEEDED, "the limit is 32 MiB for each user", () -> runScript(session, sql));
    }

    @Test
    void streamsAResultThatIsLargerThanTheLimit() {
        assertThat(runScript(session, "SELECT id, repeat(note, 3000) FROM notes"))
                .hasSize(3000);
    }

    @Test
    void evaluatesFiltersThatAreTooExpensiveForAShard() {
        for (String table : List.of("notes", "keyless")) {
            String query = "SELECT id FROM " + table + " WHERE ";
            assertThat(runScript(session, query + "right(repeat(note, 3000), 3) = '007'"))
                    .containsExactlyInAnyOrder(7L, 1007L, 2007L);
            assertFails(
                    ErrorCode.DIVISION_BY_ZERO,
                    "",
                    () -> runScript(session, query + "length(repeat(note, 3000)) / (id - 2999) = 1"));
            assertThat(runScript(session, query + "id < 3 AND note <> repeat('x', 600000)"))
                    .containsExactlyInAnyOrder(0L, 1L, 2L);
        }
        assertThat(runScript(session, "SELECT id FROM notes WHERE id = 5 AND length(repeat(note, 1000000)) > 0"))
                .containsExactly(5L);
    }

    @Test
    void parsesLongNumbersExactly() {
        String digits = "9081726354".repeat(300);
        assertThat(runScript(
                        session,
                        "SELECT '-%1$s.%1$s'::numeric::text = '-%1$s.%1$s' AND '+.%1$se3000'::numeric::text = '%1$s'"
                                .formatted(digits)))
                .containsExactly(Words.TRUE);
    }

    @Test
    void aggregatesMoreTextThanTheLimit() {
        for (int shift = 0; shift < 5; shift++) {
            runScript(
                    session,
                    IntStream.range(0, 10_000)
                            .mapToObj(("(%1$d + " + (shift + 1) * 10_000 + ", 'note %1$05d')")::formatted)
                            .collect(Collectors.joining(",", "INSERT INTO keyless VALUES ", "")));
        }
        String from =
                " FROM (SELECT id, lpad(id::text, 500) AS x, 'a long group name ' || id % 2 AS name FROM keyless) s";
        assertThat(runScript(session, "SELECT sum(length(x)) + length(name)" + from + " GROUP BY name"))
                .containsExactly(13_250_019L, 13_250_019L);
        assertThat(runScript(session, "SELECT max(x)::bigint" + from)).containsExactly(59_999L);
    }

    @Test
    void cutsPagesOfWideRowsBySize() {
        runScript(session, "UPDATE notes SET note = repeat(note, 20000) WHERE id < 100");
        Snapshot snapshot = new Snapshot(backend.getTimestamp(), backend.getCachedCatalog());
        int tableId = snapshot.catalog().findRelation("notes").id();
        List<ReadPage> pages = backend.openScan(
                        snapshot,
                        new ReadRequest(tableId, snapshot.timestamp(), Expressions.TRUE, List.of(1), ReadRequest.START))
                .fetchPages()
                .join()
                .pages();

        assertThat(pages).allMatch(page -> page.getSizeBytes() < 4 << 20);
        assertThat(pages.stream().mapToInt(ReadPage::rowCount).sum()).isEqualTo(3000);
    }

    @Test
    void appliesTheTimeoutToEachStatementOfAScript() {
        assertFails(
                ErrorCode.QUERY_CANCELED,
                "statement timeout",
                () -> runScript(
                        session,
                        "SET statement_timeout = 50; SELECT count(*) FROM generate_series(1, 8000) a, generate_series(1, 8000) b WHERE a::text LIKE b::text"));
    }

    @Test
    void stopsAComputationOnCancelOnDisconnectAndOnDropUser() {
        assertStops(session, session::cancel, ErrorCode.QUERY_CANCELED);
        runScript(session, "CREATE USER analyst PASSWORD 'a long password'; GRANT READ ON notes TO analyst");
        assertStops(
                new SqlSession(backend, "analyst", resources),
                () -> runScript(session, "DROP USER analyst"),
                ErrorCode.PERMISSION_DENIED);
        assertStops(session, session::cancelAll, ErrorCode.QUERY_CANCELED);
        assertFails(ErrorCode.QUERY_CANCELED, "closed connection", () -> runScript(session, "SELECT 1"));
    }

    @Test
    void stopsAComputationWhoseUserIsDroppedAndCreatedAgain() {
        String creation = "CREATE USER analyst PASSWORD 'a long password'; GRANT READ ON notes TO analyst";
        runScript(session, creation);
        assertStops(
                new SqlSession(backend, "analyst", resources),
                () -> runScript(session, "DROP USER analyst; " + creation),
                ErrorCode.PERMISSION_DENIED);
    }

    @Test
    void keepsACancellationThatArrivesBetweenParsingAndExecution() {
        ParsedScript script = session.parseScript("SELECT 1");
        session.cancel();
        assertFails(
                ErrorCode.QUERY_CANCELED,
                "user request",
                () -> session.execute(script.statements().getFirst(), List.of()));
        assertThat(runScript(session, "SELECT 1")).containsExactly(1L);
    }

    @Test
    void countsTheSharedBytesOfQueuedEventsOnce() {
        QueuedParts queued = new QueuedParts(resources.heap());
        FeedEvent.Part shared = new FeedEvent.Part(0, 1, new byte[20 << 20]);
        FeedEvent first = new FeedEvent(1, true, true, true, List.of(shared), List.of());
        FeedEvent second = new FeedEvent(
                1, true, true, true, List.of(shared, new FeedEvent.Part(1, 1, new byte[15 << 20])), List.of());

        assertThat(queued.tryRetainEvent(first, "desk")).isNull();
        assertThat(queued.tryRetainEvent(first, "desk")).isNull();
        assertThat(queued.tryRetainEvent(second, "desk").getCode()).isEqualTo(ErrorCode.OVERLOADED);
        queued.releaseEvent(first, "desk");
        queued.releaseEvent(first, "desk");
    }

    @Test
    void leavesMemoryForOtherUsersAndForSmallStatements() {
        try (QueryMemory.Reservation held = resources.heap().openReservation(EmbeddedBackend.USER_NAME);
                QueryMemory.Reservation other = resources.heap().openReservation("other")) {
            held.resize(32 << 20);
            other.resize(10 << 20);
            assertFails(
                    ErrorCode.OVERLOADED,
                    "retry later",
                    () -> runScript(session, "SELECT id, repeat(note, 100) FROM notes ORDER BY 2"));
            assertThat(runScript(session, "SELECT id FROM notes WHERE id = 7")).containsExactly(7L);
        }
    }

    @Test
    void dividesTheCoresBetweenUsersWhateverTheirNumberOfStatements() {
        CpuQuota quota = new CpuQuota(2);
        assertThat(quota.chargeSlice("first", 1000, 1000)).isZero();
        IntStream.range(0, 98).forEach(_ -> quota.chargeSlice("first", 1000, 1000));
        assertThat(quota.chargeSlice("first", 1000, 1000)).isEqualTo(49_000);
        assertThat(quota.chargeSlice("second", 1000, 1000)).isZero();
    }

    private void assertStops(SqlSession running, Runnable action, ErrorCode expectedCode) {
        double startSeconds = resources.cpu().getChargedSeconds();
        CompletableFuture<?> result =
                CompletableFuture.runAsync(() -> runScript(running, SLOW_QUERY), Thread::startVirtualThread);
        while (resources.cpu().getChargedSeconds() < startSeconds + 0.1 && !result.isDone()) {
            LockSupport.parkNanos(1_000_000);
        }
        action.run();
        assertFails(expectedCode, "", result::join);
    }

    private static void assertFails(ErrorCode expectedCode, String expectedText, Runnable action) {
        LockstepException failure = LockstepException.from(catchThrowable(action::run));
        assertThat(failure)
                .hasMessageContaining(expectedText)
                .extracting("code")
                .isEqualTo(expectedCode);
    }

    /** Returns the words of the results' first column. */
    private static List<Long> runScript(SqlSession target, String script) {
        List<Long> words = new ArrayList<>();
        target.executeScript(script, rows -> {
            for (Batch batch; (batch = rows.cursor().fetchBatch()) != null; ) {
                Arrays.stream(batch.getColumn(0), 0, batch.getRowCount()).forEach(words::add);
            }
        });
        return words;
    }
}
