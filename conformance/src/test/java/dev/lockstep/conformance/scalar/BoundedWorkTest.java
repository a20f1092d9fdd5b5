package dev.lockstep.conformance.scalar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.DataType;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.value.SqlTimeZone;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Arguments on which a naive implementation takes hours or exhausts the heap. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BoundedWorkTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            'é' ~* '[À-ỹ]' => boolean t
            c0 ~ '(a|aa)*b' => boolean f
            c0 SIMILAR TO '(%a%)*b' => boolean f
            'a' ~ '((((){255}){255}){255}){255}' => error 2201B
            'a' ~ repeat('(a)', 30000) => error 2201B
            'a' ~ repeat('(', 30000) => error 2201B
            c0 LIKE '%' || left(c0, 500000) || 'b' => error 54000
            regexp_replace(c0, '.*', repeat('\\&', 100000)) => error 54000
            strpos(c0, left(c0, 500000) || 'b') => integer 0
            length(replace(c0, left(c0, 500000) || 'b', '')) => integer 1000000
            length(split_part(c0, left(c0, 500000) || 'b', 1)) => integer 1000000
            length(translate(c0, repeat('é', 1000000) || 'a', 'x')) => integer 0
            length(btrim(c0, repeat('b', 1000000) || 'a')) => integer 0
            repeat(c0, 10) || repeat(c0, 10) => error 54000
            '1e100000'::numeric * length(c0) * ('1e100000'::numeric * length(c0)) => error 22003
            to_char(timestamp 'epoch', c0) => error 54000
            c0 ~ '(a*)*\\1b' => error 0A000 a back reference
            """)
    void finishesWithinLimits(String expression, String expected) {
        assertThat(evaluate(expression)).startsWith(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "c0 ~ '(a{255}){100}b'",
                "regexp_replace(c0, 'a|a.*b', '', 'g')",
                "c0 LIKE '%' || left(c0, 500000) || 'b'"
            })
    void workBudgetInterruptsMatch(String expression) {
        AtomicInteger checkCount = new AtomicInteger();
        WorkBudget budget = new WorkBudget(() -> {
            if (checkCount.incrementAndGet() == 50) {
                throw new IllegalStateException("interrupted by the monitor");
            }
        });
        budget.run(() -> assertThat(evaluate(expression)).endsWith("interrupted by the monitor"));
    }

    private static String evaluate(String expression) {
        return new ScalarCase(expression, List.of(DataType.TEXT), List.of("a".repeat(1_000_000)))
                .evaluate(SqlTimeZone.UTC, false);
    }
}
