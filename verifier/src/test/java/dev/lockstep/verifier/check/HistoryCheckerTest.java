package dev.lockstep.verifier.check;

import static dev.lockstep.verifier.history.Promise.ATOMIC_DURABLE_COMMITS;
import static dev.lockstep.verifier.history.Promise.COMMIT_ORDER;
import static dev.lockstep.verifier.history.Promise.CONSISTENT_READS;
import static dev.lockstep.verifier.history.Promise.CORRECT_RESULTS;
import static dev.lockstep.verifier.history.Promise.EXACTLY_ONCE_FEEDS;
import static dev.lockstep.verifier.history.Promise.EXACTLY_ONCE_INPUT;
import static dev.lockstep.verifier.history.Promise.MISSED_UPDATES;
import static dev.lockstep.verifier.history.Promise.READ_TIMESTAMPS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.testing.PostgresServer;
import dev.lockstep.verifier.history.Acknowledgments;
import dev.lockstep.verifier.history.FeedEvent;
import dev.lockstep.verifier.history.FeedState;
import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.History;
import dev.lockstep.verifier.history.Observation;
import dev.lockstep.verifier.history.PoolHistory;
import dev.lockstep.verifier.history.Position;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.history.Retention;
import dev.lockstep.verifier.history.SqlAbort;
import dev.lockstep.verifier.history.SqlWrite;
import dev.lockstep.verifier.history.Timing;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.Digest;
import dev.lockstep.verifier.model.OrderWitness;
import dev.lockstep.verifier.model.Row;
import dev.lockstep.verifier.model.Schema;
import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.model.View;
import dev.lockstep.verifier.model.ZSet;
import dev.lockstep.verifier.oracle.PostgresOracle;
import dev.lockstep.verifier.protocol.RequestException;
import dev.lockstep.verifier.protocol.SubmitReply;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test alters a valid history in one way, and expects the matching violation. */
final class HistoryCheckerTest {
    private static final String SCRIPT = """
            CREATE TABLE jars (id integer PRIMARY KEY, amount numeric(10,2) NOT NULL);
            CREATE MATERIALIZED VIEW invariant_total AS SELECT sum(amount) AS total FROM jars HAVING sum(amount) <> 0;
            CREATE MATERIALIZED VIEW amounts AS SELECT id, amount FROM jars;
            """;
    private static final String JARS = Schema.getMirrorName("jars");
    private static final String WITNESS = Schema.getMirrorName(OrderWitness.TABLE_NAME);
    private static final ImmutableList<Change> TRANSFER = ImmutableList.of(createAdd("1", "-5"), createAdd("2", "5"));

    private final Findings findings = new Findings(_ -> {});
    private final History history = new History(findings);
    private final Map<String, ZSet> published = new HashMap<>();
    private HistoryChecker checker;
    private Selection jars;
    private View amounts;

    @BeforeEach
    void loadInitialRows() throws SQLException, InterruptedException {
        try (PostgresOracle oracle =
                new PostgresOracle(PostgresServer.getShared().getJdbcUrl("postgres"), SCRIPT)) {
            checker = new HistoryChecker(oracle.getSchema(), history, new Timing(), findings);
            jars = Selection.selectAll(oracle.getSchema().getMirror("jars"));
            amounts = oracle.getSchema().getViews(View.Kind.QUERY).stream()
                    .filter(view -> !view.isInvariant())
                    .findFirst()
                    .orElseThrow();
        }
        acknowledgeTransaction(10, 0, List.of(OrderWitness.INITIAL_ROW, createInsert("1"), createInsert("2")));
        publishTables(10, "0", "0", "0,0,0,,0");
    }

    @Test
    void detectsWrongFilteredQueryOfAViewInError() throws InterruptedException {
        acknowledgeTransaction(20, 0, List.of(createAdd("1", "100000000")));
        history.recordReferenceEvent(new FeedEvent(20, "", true, Map.of(), Set.of(JARS)));
        assertViolations();

        Selection query = new Selection(jars.view(), JARS, true).toAdHoc();
        history.recordObservation(new Observation.Contents(
                "read", 20, 20, Map.of(query, Optional.of(createRows("2,0").getDigest()))));
        assertViolations();

        history.recordObservation(new Observation.Contents(
                "read", 20, 20, Map.of(query, Optional.of(createRows("2,77").getDigest()))));
        assertThat(checkHistory())
                .as("a row that no table has must be a violation")
                .isNotEmpty();
    }

    @Test
    @KnownBug(id = "T4", failure = "the violations for a filtered query between samples")
    void detectsWrongFilteredQueryOfAViewInErrorBetweenSamples() throws InterruptedException {
        acknowledgeTransaction(20, 0, List.of(createAdd("1", "100000000")));
        history.recordReferenceEvent(new FeedEvent(20, "", true, Map.of(), Set.of(JARS, amounts.name())));
        assertViolations();

        Selection query = new Selection(amounts, amounts.name(), true).toAdHoc();
        history.recordObservation(new Observation.Contents(
                "read", 20, 20, Map.of(query, Optional.of(createRows("2,77").getDigest()))));

        assertThat(checkHistory())
                .as("the violations for a filtered query between samples")
                .isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {SqlAbort.DUPLICATE_KEY, SqlAbort.OVERFLOW, SqlAbort.CONFLICT})
    void detectsSqlAbortWithoutACause(String sqlState) throws InterruptedException {
        List<Change> changes = List.of(createInsert("3"), createAdd("1", "1"));
        history.recordSqlAbort(new SqlAbort(7, sqlState, changes, List.of(1L, 1L), 10, 20));
        acknowledgeTransaction(20, 0, TRANSFER);
        publishTables(20, "-5", "5", "0,0,0,,0");
        assertViolations(CORRECT_RESULTS);
    }

    @Test
    void acceptsSqlAbortsWhoseCauseExistsOnlyWithinATimestamp() throws InterruptedException {
        history.recordSqlAbort(new SqlAbort(5, SqlAbort.DUPLICATE_KEY, List.of(createInsert("3")), List.of(), 10, 20));
        history.recordSqlAbort(
                new SqlAbort(6, SqlAbort.OVERFLOW, List.of(createAdd("2", "99999999")), List.of(), 10, 20));
        history.recordSqlAbort(new SqlAbort(7, SqlAbort.CONFLICT, List.of(createAdd("3", "1")), List.of(0L), 10, 20));
        acknowledgeTransaction(20, 0, List.of(createInsert("3"), createAdd("2", "5")));
        acknowledgeTransaction(20, 1, List.of(Change.createDelete("jars", Map.of("id", "3")), createAdd("2", "-5")));
        publishRows(20, Map.of());
        assertViolations();
        assertThat(findings.getCounts()).containsEntry("sql_abort_causes", 3L);
    }

    @Test
    void detectsSqlAbortWhoseCauseHadEndedBeforeItBegan() throws InterruptedException {
        history.recordSqlAbort(new SqlAbort(7, SqlAbort.DUPLICATE_KEY, List.of(createInsert("2")), List.of(), 20, 30));
        acknowledgeTransaction(20, 0, List.of(Change.createDelete("jars", Map.of("id", "2"))));
        publishRows(20, Map.of(JARS, createRows("1,0")));
        publishRows(30, Map.of());
        assertViolations(CORRECT_RESULTS);
    }

    @Test
    void acceptsValidHistory() throws InterruptedException {
        acknowledgeTransaction(20, 0, TRANSFER);
        publishTables(20, "-5", "5", "0,0,0,,0");
        recordRead(10, 20, Optional.of(createRows("1,-5", "2,5").getDigest()));
        history.recordObservation(new Observation.Succession("feed", 10, 20));

        assertViolations();
        assertThat(findings.getCounts()).containsEntry("transactions", 2L).containsEntry("view_contents_compared", 1L);
    }

    @Test
    void detectsPartialTransaction() throws InterruptedException {
        acknowledgeTransaction(20, 0, TRANSFER);
        publishTables(20, "-5", "0", "0,0,0,,0");
        publishTables(30, "-5", "5", "0,0,0,,0");
        assertViolations(ATOMIC_DURABLE_COMMITS);
    }

    @Test
    void detectsLostTransaction() throws InterruptedException {
        acknowledgeTransaction(20, 0, TRANSFER);
        publishTables(20, "0", "0", "0,0,0,,0");
        assertViolations(ATOMIC_DURABLE_COMMITS);
    }

    @Test
    void detectsTransactionThatIsNeverPublished() {
        acknowledgeTransaction(20, 0, TRANSFER);
        assertViolations(ATOMIC_DURABLE_COMMITS);
    }

    @Test
    void detectsTransactionAppliedTwice() throws InterruptedException {
        acknowledgeTransaction(20, 0, TRANSFER);
        publishTables(20, "-10", "10", "0,0,0,,0");
        assertViolations(ATOMIC_DURABLE_COMMITS);
    }

    @Test
    void waitsForUnresolvedSubmission() throws InterruptedException {
        Acknowledgments batch = submitTransaction(TRANSFER);
        publishTables(20, "-5", "5", "0,0,0,,0");
        assertViolations();
        assertThat(checker.getCheckedTimestamp()).isEqualTo(10);

        batch.recordReply(0, false, createReply(20, 0));
        assertViolations();
        assertThat(checker.getCheckedTimestamp()).isEqualTo(20);
    }

    @Test
    void detectsCommitBeforeEarlierAcknowledgment() throws InterruptedException {
        acknowledgeTransaction(20, 1, TRANSFER);
        acknowledgeTransaction(20, 0, TRANSFER);
        publishTables(20, "-10", "10", "0,0,0,,0");
        assertViolations(COMMIT_ORDER);
    }

    @Test
    void detectsCommitIntoPublishedTimestamp() {
        acknowledgeTransaction(10, 1, List.of());
        assertViolations(COMMIT_ORDER);
    }

    @Test
    void detectsRetryWithAnotherPosition() throws InterruptedException {
        acknowledgeTransaction(20, 0, TRANSFER).recordReply(0, false, createReply(30, 0));
        publishTables(20, "-5", "5", "0,0,0,,0");
        assertViolations(EXACTLY_ONCE_INPUT);
    }

    @Test
    void detectsRefusalOfValidTransaction() {
        submitTransaction(TRANSFER)
                .recordReply(
                        0,
                        false,
                        new SubmitReply(List.of(), Optional.of(new RequestException("sequence_gap", "", false))));
        assertViolations(EXACTLY_ONCE_INPUT);
    }

    @Test
    void detectsAcceptedMalformedTransaction() throws InterruptedException {
        submitTransaction(List.of()).recordReply(0, true, createReply(20, 0));
        publishTables(20, "0", "0", "0,0,0,,0");
        assertViolations(EXACTLY_ONCE_INPUT);
    }

    @Test
    void detectsUnreportedMissedUpdate() throws InterruptedException {
        acknowledgeTransaction(20, 0, List.of(createAdd("3", "1")));
        publishTables(20, "0", "0", "0,0,0,,0");
        assertViolations(MISSED_UPDATES);
    }

    @Test
    void detectsRowInInvariantView() throws InterruptedException {
        publishRows(20, Map.of("invariant_total", createRows("5")));
        assertViolations(CORRECT_RESULTS);
    }

    @Test
    void detectsAcknowledgedTimestampMissingFromFeed() throws InterruptedException {
        acknowledgeTransaction(20, 0, TRANSFER);
        publishTables(30, "-5", "5", "0,0,0,,0");
        assertViolations(EXACTLY_ONCE_FEEDS);
    }

    @Test
    void detectsSkippedTimestampInAnotherFeed() throws InterruptedException {
        publishRows(20, Map.of());
        publishRows(30, Map.of());
        history.recordObservation(new Observation.Succession("feed", 10, 30));
        assertViolations(EXACTLY_ONCE_FEEDS);
    }

    @Test
    void detectsRepeatedDelta() {
        FeedEvent event = createEvent(10, Map.of(JARS, List.of()));
        FeedState.createEmpty(List.of(jars)).applyEvent(event, "feed", findings).applyEvent(event, "feed", findings);
        assertViolations(EXACTLY_ONCE_FEEDS);
    }

    @Test
    void detectsUnconsolidatedDelta() {
        Row row = Row.create(List.of("1", "0"));
        FeedEvent event = createEvent(
                20, Map.of(JARS, List.of(new FeedEvent.WeightedRow(row, -1), new FeedEvent.WeightedRow(row, 1))));
        new FeedState(10, "", true, Map.of(jars, Digest.EMPTY)).applyEvent(event, "feed", findings);
        assertViolations(EXACTLY_ONCE_FEEDS);
    }

    @Test
    void detectsReadThatDisagreesWithFeed() {
        recordRead(10, 10, Optional.of(createRows("1,-5", "2,0").getDigest()));
        assertViolations(CONSISTENT_READS);
    }

    @Test
    void detectsStaleRead() {
        recordRead(20, 10, Optional.of(createRows("1,0", "2,0").getDigest()));
        assertViolations(READ_TIMESTAMPS);
    }

    @Test
    void detectsReadRefusedWithinRetention() throws InterruptedException {
        publishRows(60_009, Map.of());
        history.recordObservation(new Observation.Expiry("read", Retention.READS, 9, 60_009));
        assertViolations();

        history.recordObservation(new Observation.Expiry("read", Retention.READS, 10, 60_009));
        assertViolations(READ_TIMESTAMPS);
    }

    @Test
    void detectsCursorThatExpiresBecauseOfOutage() throws InterruptedException {
        for (long timestamp = 1_010; timestamp <= 600_010; timestamp += 1_000) {
            publishRows(timestamp, Map.of());
        }
        history.recordObservation(new Observation.Expiry("feed", Retention.CURSORS, 10, 600_010));
        assertViolations();

        publishRows(900_000, Map.of());
        history.recordObservation(new Observation.Expiry("feed", Retention.CURSORS, 1_010, 900_000));
        assertViolations(EXACTLY_ONCE_FEEDS);
    }

    @Test
    void detectsRefusedCursorOfHealthyView() throws InterruptedException {
        history.recordReferenceEvent(new FeedEvent(20, "", true, Map.of(), Set.of("verify_missed_updates")));
        history.recordObservation(new Observation.Expiry("feed", Retention.CURSORS, 20, 20));
        assertViolations(EXACTLY_ONCE_FEEDS);
    }

    @Test
    void detectsOverflowThatIsNotReported() throws InterruptedException {
        acknowledgeTransaction(20, 0, List.of(createAdd("1", "99999999.99")));
        publishTables(20, "99999999.99", "0", "0,0,0,,0");
        acknowledgeTransaction(30, 0, List.of(createAdd("1", "0.01")));
        history.recordReferenceEvent(new FeedEvent(30, "", true, Map.of(), Set.of(JARS)));
        assertViolations();

        acknowledgeTransaction(35, 0, List.of(createAdd("1", "-0.01")));
        publishRows(35, Map.of());
        assertViolations();
        acknowledgeTransaction(40, 0, List.of(createAdd("1", "0.01")));
        publishRows(40, Map.of());
        assertViolations(ATOMIC_DURABLE_COMMITS);
    }

    /** The view is in error at timestamp 20 only. */
    @ParameterizedTest
    @CsvSource({
        "10, 30, 1, true",
        "20, 30, 1, true",
        "30, 40, 1, false",
        "10, 40, 1, false",
        "30, 40, 14, false",
        "30, 40, 15, true"
    })
    void acceptsAnExpiryByAMoveOnlyInAnErrorOrBeyondTheRetainedMoves(
            long cursor, long moveTimestamp, int moveCount, boolean isAccepted) throws InterruptedException {
        Selection pooled = Selection.selectAll(amounts).toPooled();
        history.recordReferenceEvent(new FeedEvent(20, "", true, Map.of(), Set.of(amounts.name())));
        publishRows(30, Map.of());
        publishRows(40, Map.of());
        for (long timestamp = 10; timestamp <= 40; timestamp += 10) {
            history.getPools()
                    .recordPlacements(new PoolHistory.Placements(
                            timestamp,
                            timestamp,
                            Map.of(pooled.relationName(), timestamp < moveTimestamp ? "default" : "risk")));
        }
        for (int index = 0; index < moveCount; index++) {
            history.getPools().recordMove(pooled.relationName(), moveTimestamp - 10);
        }

        history.recordObservation(new Observation.MoveExpiry(
                new Observation.Expiry("feed", Retention.CURSORS, cursor, 40), List.of(pooled)));

        assertThat(checkHistory()).isEqualTo(isAccepted ? List.of() : List.of(EXACTLY_ONCE_FEEDS));
    }

    @Test
    void detectsErrorOfHealthyView() {
        history.recordObservation(new Observation.Failure("read", 10, 10, List.of(jars), "division_by_zero"));
        assertViolations(CONSISTENT_READS);
    }

    @Test
    void replaysSqlTransactionWithUnknownOutcomeAtItsWitnessedPosition() throws InterruptedException {
        recordSqlWrite(SqlWrite.Outcome.UNKNOWN, 0, List.of(createInsert("1").toUpsert(List.of("id"))));
        acknowledgeTransaction(20, 0, TRANSFER);
        acknowledgeTransaction(20, 2, TRANSFER);
        publishTables(20, "-5", "10", "0,0,1,;7@2,0");
        assertViolations();
    }

    @Test
    void detectsAppliedSqlTransactionThatWasAborted() throws InterruptedException {
        recordSqlWrite(SqlWrite.Outcome.ABORTED, 0, List.of());
        publishTables(20, "0", "0", "0,0,1,;7@1,0");
        assertViolations(ATOMIC_DURABLE_COMMITS);
    }

    @Test
    void detectsCommittedSqlInsertOfAnExistingKey() throws InterruptedException {
        recordSqlWrite(SqlWrite.Outcome.COMMITTED, 20, List.of(createInsert("1")));
        publishTables(20, "0", "0", "0,0,1,;7@1,0");
        assertViolations(Promise.CORRECT_RESULTS);
    }

    @Test
    void detectsFalseSqlRowCount() throws InterruptedException {
        recordSqlWrite(SqlWrite.Outcome.COMMITTED, 20, List.of(OrderWitness.createVersionCheck(5)));
        publishTables(20, "0", "0", "0,0,1,;7@1,0");
        assertViolations(Promise.CORRECT_RESULTS);
    }

    @Test
    void detectsSqlTransactionAtAnotherTimestamp() throws InterruptedException {
        recordSqlWrite(SqlWrite.Outcome.COMMITTED, 30, TRANSFER);
        publishTables(20, "-5", "5", "0,0,1,;7@1,0");
        assertViolations(COMMIT_ORDER);
    }

    @Test
    void detectsLostSqlTransaction() throws InterruptedException {
        recordSqlWrite(SqlWrite.Outcome.COMMITTED, 20, TRANSFER);
        publishRows(20, Map.of());
        assertViolations(ATOMIC_DURABLE_COMMITS);
    }

    @Test
    void replaysSourceTransactionsInTheirOrder() throws InterruptedException {
        history.recordSourceTransactions(List.of(
                List.of(createAdd("1", "1"), OrderWitness.SOURCE_INCREMENT),
                List.of(createAdd("2", "1"), OrderWitness.SOURCE_INCREMENT)));
        publishTables(20, "1", "0", "0,0,0,,1");
        assertViolations();

        publishTables(30, "2", "0", "0,0,0,,2");
        assertViolations(ATOMIC_DURABLE_COMMITS);
    }

    private void assertViolations(Promise... expected) {
        assertThat(checkHistory()).hasSameElementsAs(List.of(expected));
    }

    /** Returns the promises that the history violates. */
    private List<Promise> checkHistory() {
        while (checker.checkNextTimestamp()) {
            assertThat(checker.getCheckedTimestamp()).isPositive();
        }
        checker.finishHistory();
        return findings.getViolations().stream()
                .map(Findings.Violation::promise)
                .toList();
    }

    private Acknowledgments submitTransaction(List<Change> changes) {
        return new Acknowledgments("producer", 1, List.of(changes), Position.START, history, findings);
    }

    private Acknowledgments acknowledgeTransaction(long timestamp, int index, List<Change> changes) {
        Acknowledgments batch = submitTransaction(changes);
        batch.recordReply(0, false, createReply(timestamp, index));
        return batch;
    }

    private void recordSqlWrite(SqlWrite.Outcome outcome, long timestamp, List<Change> changes) {
        History.Submission submission = history.beginSubmission();
        history.recordSqlWrite(
                submission,
                new SqlWrite(
                        7,
                        changes,
                        Collections.nCopies(changes.size(), 1L),
                        outcome,
                        submission.readTimestamp(),
                        timestamp));
        history.endSubmission(submission);
    }

    private void recordRead(long lowerTimestamp, long timestamp, Optional<Digest> digest) {
        history.recordObservation(new Observation.Contents("read", lowerTimestamp, timestamp, Map.of(jars, digest)));
    }

    private void publishTables(long timestamp, String firstAmount, String secondAmount, String witnessRow)
            throws InterruptedException {
        publishRows(
                timestamp,
                Map.of(JARS, createRows("1," + firstAmount, "2," + secondAmount), WITNESS, createRows(witnessRow)));
    }

    /** Sends the reference feed the delta that leads to {@code contents}. */
    private void publishRows(long timestamp, Map<String, ZSet> contents) throws InterruptedException {
        Map<String, List<FeedEvent.WeightedRow>> changes = new HashMap<>();
        contents.forEach((name, rows) -> {
            ZSet delta = rows.copy();
            published.getOrDefault(name, new ZSet()).getWeights().forEach((row, weight) -> delta.add(row, -weight));
            changes.put(
                    name,
                    delta.getWeights().entrySet().stream()
                            .map(entry -> new FeedEvent.WeightedRow(entry.getKey(), entry.getValue()))
                            .toList());
        });
        published.putAll(contents);
        history.recordReferenceEvent(createEvent(timestamp, changes));
    }

    private static FeedEvent createEvent(long timestamp, Map<String, List<FeedEvent.WeightedRow>> changes) {
        return new FeedEvent(timestamp, "", true, changes, Set.of());
    }

    private static SubmitReply createReply(long timestamp, int index) {
        return new SubmitReply(List.of(new Position(timestamp, index)), Optional.empty());
    }

    private static ZSet createRows(String... lines) {
        ZSet rows = new ZSet();
        Arrays.stream(lines)
                .forEach(line -> rows.add(Row.create(Splitter.on(',').splitToList(line)), 1));
        return rows;
    }

    private static Change createInsert(String id) {
        return Change.createInsert("jars", Map.of("id", id, "amount", "0.00"));
    }

    private static Change createAdd(String id, String amount) {
        return Change.createUpdate("jars", Map.of("id", id), Map.of(), Map.of("amount", amount));
    }
}
