package dev.lockstep.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan.Join;
import dev.lockstep.plan.logical.LogicalPlan.TableScan;
import dev.lockstep.sql.TestCatalog;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.statement.Statement.KeySelection;
import dev.lockstep.sql.statement.StatementDescription;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinderTest {
    private final TestCatalog catalog = new TestCatalog("""
            CREATE TABLE accounts (id bigint PRIMARY KEY, owner varchar(5) DEFAULT 'none', balance numeric(12,2) NOT NULL);
            CREATE TABLE postings (account_id bigint, amount numeric(12,2), booked_at timestamp);
            CREATE MATERIALIZED VIEW totals AS SELECT owner, sum(balance) AS total FROM accounts GROUP BY owner""");

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            SELECT missing FROM accounts => UNDEFINED_COLUMN
            SELECT accounts.id FROM accounts a => UNDEFINED_TABLE
            SELECT * FROM accounts a, (SELECT a.id) b => UNDEFINED_TABLE
            SELECT id FROM accounts a, accounts b => AMBIGUOUS_COLUMN
            SELECT 1 FROM accounts, accounts => DUPLICATE_OBJECT
            SELECT balance FROM accounts GROUP BY owner => GROUPING_ERROR
            SELECT (SELECT a.balance) FROM accounts a GROUP BY owner => GROUPING_ERROR
            SELECT 1 FROM accounts WHERE sum(balance) > 0 => GROUPING_ERROR
            SELECT sum(count(*)) FROM accounts => GROUPING_ERROR
            SELECT count(*) FROM accounts GROUP BY 1 => GROUPING_ERROR
            SELECT 1 FROM accounts WHERE rank() OVER () = 1 => WINDOWING_ERROR
            SELECT sum(rank() OVER ()) OVER () FROM accounts => WINDOWING_ERROR
            SELECT DISTINCT owner FROM accounts ORDER BY id => INVALID_COLUMN_REFERENCE
            SELECT DISTINCT ON (owner) id FROM accounts ORDER BY id => INVALID_COLUMN_REFERENCE
            SELECT id FROM accounts ORDER BY 2 => INVALID_COLUMN_REFERENCE
            SELECT id FROM accounts UNION SELECT owner FROM accounts => DATATYPE_MISMATCH
            SELECT 1 FROM accounts WHERE id => DATATYPE_MISMATCH
            SELECT sum(owner) FROM accounts => UNDEFINED_FUNCTION
            SELECT 1 FROM accounts LIMIT -1 => INVALID_PARAMETER_VALUE
            INSERT INTO accounts VALUES (1, 'too long', 0) => STRING_TOO_LONG
            INSERT INTO accounts VALUES (1, 'a', 1e10) => NUMERIC_OUT_OF_RANGE
            INSERT INTO accounts (id, id) VALUES (1, 1) => DUPLICATE_COLUMN
            INSERT INTO accounts SELECT *, 1 FROM accounts => SYNTAX_ERROR
            INSERT INTO accounts VALUES (1) ON CONFLICT (owner) DO NOTHING => INVALID_COLUMN_REFERENCE
            UPDATE accounts SET id = id + 1 => FEATURE_NOT_SUPPORTED
            DELETE FROM accounts WHERE id IN (SELECT 1) => FEATURE_NOT_SUPPORTED
            DELETE FROM totals => WRONG_OBJECT_TYPE
            DELETE FROM accounts WHERE id = ANY ('{{1},{2}}') => FEATURE_NOT_SUPPORTED
            DELETE FROM accounts WHERE id = ANY ('{1,') => INVALID_TEXT_REPRESENTATION
            DELETE FROM lockstep.missed_updates => WRONG_OBJECT_TYPE
            SUBSCRIBE accounts => WRONG_OBJECT_TYPE
            SUBSCRIBE totals WITH (filter.other = 'true') => FEATURE_NOT_SUPPORTED
            COPY accounts FROM STDIN (FORMAT csv, DELIMITER '"') => INVALID_PARAMETER_VALUE
            """)
    void refusesInvalidStatement(String text, ErrorCode expectedCode) {
        assertThat(assertThrows(LockstepException.class, () -> catalog.bind(text))
                        .getCode())
                .isEqualTo(expectedCode);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            INSERT INTO postings VALUES ($1, $2, $3) => BIGINT NUMERIC TIMESTAMP
            INSERT INTO postings (booked_at) SELECT $1 => TIMESTAMP
            DELETE FROM accounts WHERE id = ANY ($1::bigint[]) => TEXT
            UPDATE accounts SET balance = balance + $2 WHERE id = $1 => BIGINT NUMERIC
            SELECT $1 FROM accounts WHERE $2 IS NULL OR id = $2 LIMIT $3 AS OF $4 => TEXT BIGINT BIGINT BIGINT
            SELECT 1 FROM accounts WHERE EXISTS (SELECT 1 FROM postings WHERE booked_at > $1) => TIMESTAMP
            """)
    void infersParameterTypes(String text, String expectedKinds) {
        StatementDescription description =
                Binder.describe(catalog.getCatalog(), SqlParser.parse(text).getFirst(), List.of());
        assertThat(description.parameterTypes())
                .extracting(type -> type.kind().name())
                .containsExactly(expectedKinds.split(" "));
    }

    @Test
    void fillsOmittedColumnsWithDefaultsAndRoundsToColumnScale() {
        Statement.Insert insert = (Statement.Insert) catalog.bind(
                        "INSERT INTO accounts (balance, id) VALUES ($1, 7)", new Literal("1.005", DataType.UNKNOWN))
                .statement();
        assertThat(insert.rows().getFirst())
                .extracting(cell -> ((Literal) cell).value())
                .containsExactly(7L, "none", new BigDecimal("1.01"));
    }

    @Test
    void extractsTheKeysThatAPredicateNames() {
        List<Literal> seven = List.of(new Literal(7L, DataType.BIGINT));
        List<Literal> eight = List.of(new Literal(8L, DataType.BIGINT));
        assertThat(bindDelete("7 = id").selection()).isEqualTo(new KeySelection(List.of(seven), true));
        assertThat(bindDelete("id IN (7, 8, 7)").selection()).isEqualTo(new KeySelection(List.of(seven, eight), true));
        assertThat(bindDelete("id IN (7, 8) AND id IN (8, 9)").selection())
                .isEqualTo(new KeySelection(List.of(eight), true));
        assertThat(bindDelete("id = 7 AND balance > 0").selection()).isEqualTo(new KeySelection(List.of(seven), false));
        for (String predicate : List.of("id = 7.5", "id = NULL", "id = 7 OR balance > 0", "id <> 7", "id = 1e30")) {
            assertThat(bindDelete(predicate).selection()).as(predicate).isNull();
        }
    }

    @Test
    void bindsSubscriptionOptions() {
        Statement.Subscribe subscribe = (Statement.Subscribe)
                catalog.bind("SUBSCRIBE totals WITH (filter.totals = 'total > 5', min_interval_ms = 250) AFTER '9-4'")
                        .statement();
        assertThat(subscribe.cursor()).isEqualTo(new Cursor(9, 4));
        assertThat(subscribe.minIntervalMillis()).isEqualTo(250);
        assertThat(Expressions.getReferencedColumns(subscribe.views().getFirst().filter()).stream())
                .containsExactly(1);
    }

    @Test
    void turnsCorrelatedExistsIntoOneSemiJoin() {
        Statement.Select select = (Statement.Select) catalog.bind(
                        "SELECT * FROM accounts a WHERE EXISTS (SELECT 1 FROM postings p WHERE p.account_id = a.id)")
                .statement();
        Join join = (Join) select.plan();
        assertThat(join.kind()).isEqualTo(JoinKind.SEMI);
        assertThat(join.getInputs()).allMatch(TableScan.class::isInstance);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '('           | ')'
            'NOT '        | ''
            '- '          | ''
            ''            | ' + 1'
            ''            | '::int'
            '(SELECT '    | ')'
            """)
    void refusesExcessiveNesting(String prefix, String suffix) {
        assertExceedsLimit("SELECT " + prefix.repeat(20_000) + "id" + suffix.repeat(20_000) + " FROM accounts");
    }

    @Test
    void refusesExponentialExpansion() {
        assertExceedsLimit("SELECT " + "nullif(".repeat(60) + "id" + ", 1)".repeat(60) + " FROM accounts");
        assertExceedsLimit("SELECT " + "(".repeat(60) + "id = 1"
                + " BETWEEN true AND true)".repeat(60).replaceFirst(" BETWEEN true AND true", "") + " FROM accounts");
        assertExceedsLimit("WITH w AS (SELECT 1) " + "SELECT * FROM (WITH w AS (TABLE w UNION ALL TABLE w) ".repeat(40)
                + "TABLE w" + ") s".repeat(40));
        assertExceedsLimit("SELECT 1 FROM accounts GROUP BY CUBE (" + "id, ".repeat(40) + "id)");
    }

    private void assertExceedsLimit(String text) {
        assertThat(assertThrows(LockstepException.class, () -> catalog.bind(text))
                        .getCode())
                .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }

    private Statement.Delete bindDelete(String predicate) {
        return (Statement.Delete)
                catalog.bind("DELETE FROM accounts WHERE " + predicate).statement();
    }
}
