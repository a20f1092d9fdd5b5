package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.ViewComparison;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A view's result and its errors do not depend on the views that it could share operators with. */
class SharedOperatorTest {
    private final ViewComparison comparison = new ViewComparison(2);

    @BeforeEach
    void createTables() {
        comparison.execute("""
                CREATE TABLE stores (store integer PRIMARY KEY, region text, city text, owner text);
                CREATE TABLE sales (id bigint PRIMARY KEY, store integer, currency text, day integer, revenue bigint, cost bigint, tax bigint);
                INSERT INTO stores VALUES (1, 'north', 'a', 'b'), (2, 'south', 'c', 'd');
                INSERT INTO sales VALUES (1, 1, 'EUR', 1, 100, 60, 19), (2, 2, 'EUR', 2, 50, 6, 9), (3, 3, 'EUR', 1, 7, 1, 1)""");
    }

    @AfterEach
    void closeDatabases() {
        comparison.close();
    }

    @Test
    void reportsTheErrorOfATopKFamilyInTheViewsThatReadIt() {
        for (String currency : List.of("eur", "usd")) {
            comparison.createViews(Map.of(
                    "top_" + currency,
                    "SELECT store, sum(revenue / day) AS total FROM sales WHERE currency = upper('%s') GROUP BY 1 ORDER BY 2 DESC LIMIT 2"
                            .formatted(currency)));
        }
        comparison.createViews(Map.of("other_rows", "SELECT * FROM top_eur WHERE store <> 1"));
        comparison.createViews(Map.of("other_total", "SELECT sum(total) FROM top_eur WHERE store <> 1"));

        checkAfter("INSERT INTO sales VALUES (4, 1, 'EUR', 0, 1, 1, 1)");
        checkAfter("UPDATE sales SET day = 1");
    }

    @Test
    void keepsWideAggregatesApart() {
        for (String column : List.of("revenue", "cost", "tax")) {
            comparison.createView("SELECT store, %s FROM sales GROUP BY 1".formatted(formatPivot(column)));
        }
        checkAfter("UPDATE sales SET day = 7 WHERE id = 1");
    }

    @Test
    void keepsWideJoinsApart() {
        String query = "SELECT %s, %s FROM sales JOIN stores USING (store) GROUP BY 1";
        comparison.createView(query.formatted("region", formatPivot("revenue")));
        comparison.createView(query.formatted("city", formatPivot("cost")));
        comparison.createView(query.formatted("store", formatPivot("tax")));
        comparison.createView("SELECT store, %s FROM sales GROUP BY 1".formatted(formatPivot("id")));
        checkAfter("UPDATE sales SET day = 7 WHERE id = 1");
    }

    private static String formatPivot(String column) {
        return IntStream.rangeClosed(1, 365)
                .mapToObj(day -> "sum(%s) FILTER (WHERE day = %d)".formatted(column, day))
                .collect(Collectors.joining(", "));
    }

    private void checkAfter(String script) {
        comparison.execute(script);
        comparison.compareViews("after " + script);
        assertThat(comparison.getMismatches()).isEmpty();
    }
}
