package dev.lockstep.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.syntax.ExpressionSyntax.NumberConstant;
import dev.lockstep.sql.syntax.StatementSyntax.QueryStatement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlParserTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            a + b::int => a + (b::int)
            -a::int => -(a::int)
            -a ^ 2 => (-a) ^ 2
            a + b * c ^ d => a + (b * (c ^ d))
            a - b - c => (a - b) - c
            a || b + c => a || (b + c)
            a || b LIKE c => (a || b) LIKE c
            a = b IS NULL => (a = b) IS NULL
            NOT a = b AND c OR d => ((NOT (a = b)) AND c) OR d
            a BETWEEN b AND c AND d => (a BETWEEN b AND c) AND d
            a = b NOT IN (c) => a = (b NOT IN (c))
            a*-b => a * (-b)
            a != b => a <> b
            a /* x /* y */ z */ + B -- comment => a + b
            E'\\x41\\101\\u0041\\'' => 'AAA'''
            $tag$it's$tag$ => 'it''s'
            interval '3' month => '3 month'::interval
            trim(LEADING 'x' FROM a) => ltrim(a, 'x')
            substring(a FOR 2) => substring(a, 1, 2::int4)
            ((SELECT 1) + 2) => (SELECT 1) + 2
            ((SELECT 1) UNION (SELECT 2)) => (SELECT 1 UNION SELECT 2)
            """)
    void parsesEquivalentSpellingsAlike(String text, String explicitText) {
        assertThat(SqlParser.parseExpression(text)).isEqualTo(SqlParser.parseExpression(explicitText));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            LOCK t IN EXCLUSIVE MODE => LOCK
            SELECT * FROM t FOR UPDATE => FOR UPDATE
            SELECT ARRAY[[1]] => multidimensional array
            SELECT rank(1) WITHIN GROUP (ORDER BY a) => WITHIN GROUP
            SELECT sum(a) OVER (ROWS 1 PRECEDING EXCLUDE TIES) => EXCLUDE
            CREATE UNIQUE INDEX i ON t (a) => CREATE UNIQUE INDEX
            CREATE TABLE t (a int REFERENCES u) => FOREIGN KEY
            ALTER TABLE t ADD UNIQUE (b) => a UNIQUE constraint
            DELETE FROM t RETURNING a => RETURNING
            COPY t FROM 'rows.csv' => file
            LISTEN c => LISTEN
            """)
    void namesUnsupportedConstruct(String text, String construct) {
        LockstepException failure = assertThrows(LockstepException.class, () -> SqlParser.parse(text));
        assertThat(failure.getCode()).isEqualTo(ErrorCode.FEATURE_NOT_SUPPORTED);
        assertThat(failure).hasMessageContaining(construct);
    }

    @Test
    void splitsStatementsAndCountsParametersOfEach() {
        List<ParsedStatement> statements = SqlParser.parse("\uFEFF;SELECT $2, ';' ;\r\n-- comment\nBEGIN;;");
        assertThat(statements).extracting(ParsedStatement::text).containsExactly("SELECT $2, ';'", "BEGIN");
        assertThat(statements).extracting(ParsedStatement::parameterCount).containsExactly(2, 0);
    }

    @Test
    void reportsLineAndColumnOfSyntaxError() {
        assertThatThrownBy(() -> SqlParser.parse("SELECT 1,\n  FROM t"))
                .hasMessage("syntax error at or near \"FROM\": expected an expression (line 2, column 3)");
    }

    @Test
    void omitsStringConstantsFromSyntaxErrors() {
        assertThatThrownBy(() -> SqlParser.parse("CREATE USER u 'secret'"))
                .message()
                .doesNotContain("secret");
    }

    @Test
    void distinguishesAsOfFromAlias() {
        QueryStatement withTimestamp = (QueryStatement)
                SqlParser.parse("SELECT * FROM t AS OF 5").getFirst().syntax();
        QueryStatement withAlias = (QueryStatement)
                SqlParser.parse("SELECT * FROM t AS of").getFirst().syntax();
        assertThat(withTimestamp.asOf()).isEqualTo(new NumberConstant("5"));
        assertThat(withAlias.asOf()).isNull();
    }
}
