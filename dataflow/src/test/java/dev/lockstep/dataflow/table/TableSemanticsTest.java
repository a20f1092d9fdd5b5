package dev.lockstep.dataflow.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeDraft.Role;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.RowRule;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.TableRetention;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableSemanticsTest {
    private static final Expression TEXT_COLUMN = new Expression.ColumnReference(1, DataType.TEXT);

    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();

    @AutoClose
    private final TableCluster cluster = new TableCluster(3);

    private TableDefinition table;
    private ChangeDraft draft;

    @Test
    void replaysAnOverflowOfTheFirstReleaseAsAnErrorUntilTheRowIsReplaced() {
        createTable(DataType.BIGINT, new Column("value", DataType.BIGINT, true), true);
        insert(1, Long.MAX_VALUE);
        insert(2, Long.MIN_VALUE + 1);
        insert(3, null);
        LongStream.of(1, 2, 3).forEach(id -> add(id, id == 1 ? 1 : -1));
        add(1, -1);
        replayStep(1);
        assertThat(cluster.scan(table))
                .containsExactlyInAnyOrder(
                        List.of(1L, ErrorCode.NUMERIC_OUT_OF_RANGE),
                        List.of(2L, Long.MIN_VALUE),
                        Arrays.asList(3L, null));

        insert(1, 5);
        commitStep(2);
        assertThat(cluster.getIntegral(table)).contains(List.of(1L, 5L)).hasSize(3);
    }

    @Test
    void replaysAnOverflowOfTheFirstReleaseAsAnErrorWhenItsCellIsSet() {
        createTable(DataType.BIGINT, new Column("value", DataType.BIGINT, true), true);
        insert(1, Long.MAX_VALUE);
        insert(2, 0);
        add(1, 1);
        draft.putValue(Role.KEY, 0, 1).putValue(Role.VALUE, 1, 7).appendUpdate();
        RowRule.Assignment assignment = new RowRule.Assignment(1, new Expression.Literal(8L, DataType.BIGINT));
        builder.addChange(ChangeShape.forUpdateWhere(table, new RowRule(List.of(assignment), Expressions.TRUE)));
        replayStep(1);
        assertThat(cluster.getIntegral(table))
                .containsExactlyInAnyOrder(List.of(1L, ErrorCode.NUMERIC_OUT_OF_RANGE), List.of(2L, 8L));

        draft.putValue(Role.KEY, 0, 1).appendDelete();
        commitStep(2);
        assertThat(cluster.getIntegral(table)).containsExactly(List.of(2L, 8L));
    }

    @ParameterizedTest
    @MethodSource("listLargestValues")
    void keepsTheExactSumWhileAnAddOverflows(DataType type, Object largest, Object negated) {
        createTable(DataType.BIGINT, new Column("value", type, false), true);
        insert(1, largest);
        add(1, largest);
        add(1, largest);
        commitStep(1);
        add(1, negated);
        commitStep(2);
        assertThat(cluster.getIntegral(table)).containsExactly(List.of(1L, ErrorCode.NUMERIC_OUT_OF_RANGE));

        add(1, negated);
        commitStep(3);
        assertThat(cluster.getIntegral(table))
                .containsExactly(List.of(1L, largest))
                .isEqualTo(cluster.scan(table));
    }

    static List<Arguments> listLargestValues() {
        return List.of(
                Arguments.of(DataType.BIGINT, Long.MAX_VALUE, -Long.MAX_VALUE),
                Arguments.of(DataType.numeric(6, 2), new BigDecimal("9999.99"), new BigDecimal("-9999.99")),
                Arguments.of(DataType.DOUBLE, Double.MAX_VALUE, -Double.MAX_VALUE));
    }

    @Test
    void forgetsAnOverflowedSumWhenItsCellIsSet() {
        createTable(DataType.BIGINT, new Column("value", DataType.BIGINT, false), true);
        insert(1, Long.MAX_VALUE);
        add(1, 1);
        draft.putValue(Role.KEY, 0, 1).putValue(Role.VALUE, 1, 7).appendUpdate();
        add(1, 1);
        commitStep(1);
        assertThat(cluster.scan(table)).containsExactly(List.of(1L, 8L));

        builder.addChange(ChangeShape.forInsert(table), 1, Words.fromError(ErrorCode.NUMERIC_OUT_OF_RANGE));
        add(1, -1);
        commitStep(2);
        assertThat(cluster.scan(table)).containsExactly(List.of(1L, ErrorCode.NUMERIC_OUT_OF_RANGE));
    }

    @Test
    void reportsUpdatesOfAbsentKeysAtTheirTimestamp() {
        createTable(DataType.TEXT, new Column("value", DataType.numeric(6, 2), true), true);
        add("x", new BigDecimal("-5"));
        draft.putValue(Role.KEY, 0, "y").appendDelete();
        commitStep(42);

        assertThat(cluster.getIntegral(TableDefinition.MISSED_UPDATES))
                .containsExactly(List.of(42L, "t", "id = x", "value += -5.00"));
        assertThat(cluster.scan(table)).isEmpty();
    }

    @Test
    void treatsEqualNumericsAsOneKey() {
        createTable(DataType.NUMERIC, new Column("value", DataType.DOUBLE, true), true);
        insert(new BigDecimal("1.50"), 1.0);
        add(new BigDecimal("1.5000"), 0.5);
        commitStep(1);

        assertThat(cluster.scan(table)).containsExactly(List.of(new BigDecimal("1.5"), 1.5));
    }

    @Test
    void storesAnErrorForNullAssignedToANotNullColumn() {
        createTable(DataType.BIGINT, new Column("value", DataType.BIGINT, false), false);
        insert(1, 1);
        RowRule.Assignment assignment = new RowRule.Assignment(1, new Expression.Literal(null, DataType.BIGINT));
        builder.addChange(ChangeShape.forUpdateWhere(table, new RowRule(List.of(assignment), Expressions.TRUE)));
        commitStep(1);

        assertThat(cluster.scan(table)).containsExactly(List.of(1L, ErrorCode.NOT_NULL_VIOLATION));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletesAndReadsByPredicateInATableThatIsLargeEnoughForGeneratedCode(boolean isKeyed) {
        createTable(DataType.BIGINT, new Column("value", DataType.BIGINT, true), isKeyed);
        for (long id = 0; id < 180_000; id++) {
            insert(id, id % 1000);
            if (id % 60_000 == 59_999) {
                commitStep(id);
            }
        }
        Expression value = new Expression.ColumnReference(1, DataType.BIGINT);
        Expression isSmall = Calls.bind(ScalarFunction.LESS, value, new Expression.Literal(2L, DataType.BIGINT));
        builder.addChange(ChangeShape.forDeleteWhere(table, Expressions.not(isSmall)));
        commitStep(180_000);

        assertThat(cluster.scan(table)).hasSize(360).isEqualTo(cluster.read(table, 179_999, isSmall, () -> {}));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletesRowsExactlyWhenTheyExpire(boolean isKeyed) {
        createTable(DataType.BIGINT, new Column("value", DataType.TIMESTAMPTZ, true), isKeyed);
        LongStream.range(0, 1500).forEach(id -> insert(id, Instant.ofEpochMilli(id * 7 % 1500)));
        commitStep(1);
        cluster.setTables(CatalogTable.of(table).withRetention(new TableRetention(1, Duration.ofMillis(100))));
        LongStream.range(1500, 3000).forEach(id -> insert(id, Instant.ofEpochMilli(id)));
        insert(-1, null);
        for (long timestamp = 99; timestamp < 3100; timestamp += 250) {
            commitStep(timestamp);
            assertThat(cluster.scan(table)).hasSize((int) (3100 - timestamp)).isEqualTo(cluster.getIntegral(table));
        }

        insert(-2, Instant.ofEpochMilli(9_000));
        commitStep(4_000);
        RowRule.Assignment assignment = new RowRule.Assignment(1, new Expression.Now());
        builder.addChange(ChangeShape.forUpdateWhere(table, new RowRule(List.of(assignment), Expressions.TRUE)));
        commitStep(5_000);
        commitStep(5_099);
        assertThat(cluster.scan(table)).hasSize(2);
        commitStep(5_100);
        assertThat(cluster.scan(table)).isEmpty();
    }

    /** Release 0.1.0 never finished the second match, and stored the other texts. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            ~*;             MÜLLER;         müller;             true
            ~*;             é;              [À-ỹ];              true
            regexp_replace; ref4711paid;    (.*?)(\\d+)(.*);     4711
            to_date;        26-03-01;       YYYY-MM-DD;         INVALID_DATETIME_FORMAT
            """)
    void replaysAWriteOfTheFirstReleaseWithItsFunctions(String name, String text, String pattern, String expectedText) {
        List<Expression> arguments =
                new ArrayList<>(List.of(TEXT_COLUMN, new Expression.Literal(pattern, DataType.TEXT)));
        if (name.equals("regexp_replace")) {
            arguments.add(new Expression.Literal("\\2", DataType.TEXT));
        }
        assertThat(replayAssignment(text, Calls.bindFunction(name, arguments))).isEqualTo(expectedText);
    }

    @Test
    void replaysAnExtremeArgumentAsTheFirstReleaseDid() {
        Expression position = new Expression.Literal(Integer.MAX_VALUE, DataType.INTEGER);
        Expression overlay = Calls.bind(ScalarFunction.OVERLAY, TEXT_COLUMN, TEXT_COLUMN, position);

        assertThat(replayAssignment("ab", overlay)).isEqualTo("abab");
    }

    /** Returns the cell that held {@code text} before a write of format version 1 assigned {@code value} to it. */
    private String replayAssignment(String text, Expression value) {
        createTable(DataType.BIGINT, new Column("value", DataType.TEXT, true), true);
        insert(1, text);
        commitStep(1);
        RowRule.Assignment assignment = new RowRule.Assignment(1, new Expression.Cast(value, DataType.TEXT));
        builder.addChange(ChangeShape.forUpdateWhere(table, new RowRule(List.of(assignment), Expressions.TRUE)));
        replayStep(2);
        return cluster.scan(table).iterator().next().getLast().toString();
    }

    private void createTable(DataType keyType, Column value, boolean isKeyed) {
        table = new TableDefinition(
                1, "t", List.of(new Column("id", keyType, false), value), isKeyed ? List.of(0) : List.of());
        draft = new ChangeDraft(table, builder);
        cluster.setTables(CatalogTable.of(table));
    }

    private void insert(Object id, Object value) {
        draft.putValue(Role.VALUE, 0, id).putValue(Role.VALUE, 1, value).appendInsert();
    }

    private void add(Object id, Object amount) {
        draft.putValue(Role.KEY, 0, id).putValue(Role.ADDEND, 1, amount).appendUpdate();
    }

    private void commitStep(long timestamp) {
        cluster.runStep(timestamp, 0, builder.buildChunk());
    }

    /** Commits the changes in format version 1, which lacks the third byte. */
    private void replayStep(long timestamp) {
        byte[] bytes = builder.buildChunk().getBytes();
        cluster.runStep(
                timestamp,
                0,
                ChangeSegment.wrap(Bytes.concat(new byte[] {1, 1}, Arrays.copyOfRange(bytes, 3, bytes.length))));
    }
}
