package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.ViewComparison;
import org.junit.jupiter.api.Test;

/** Arrays are values of ad hoc queries, so no script can have these. */
class ConstantArrayTest {
    private static final String QUERIES = """
            SELECT unnest(ARRAY[10.00, 2.50, 19.99])
            SELECT sum(n) FROM unnest('{1.5, NULL, 2, 1e30}'::numeric[]) n
            SELECT unnest('{1.5, 2}'::float8[])
            SELECT unnest('{ab, c}'::varchar[])
            SELECT id FROM events GROUP BY id HAVING array_agg(at) = '{"2024-01-01 10:00+00"}'
            SELECT id FROM events WHERE ARRAY[at, NULL] IN ('{2024-01-01 19:00, NULL}', '{}')
            SELECT count(*) FROM (SELECT ARRAY[at] FROM events UNION SELECT '{2024-01-01T10:00Z}') arrays
            SELECT id FROM events WHERE ARRAY[at] || '{2024-01-02 19:00}' = ARRAY[at, at]
            SELECT '{t}'::bool[]::text[]::text, '{0.1}'::real[]::float8[]::text, '{1.5, NULL}'::numeric[]::int[]::text, '{}'::date[]::text[]::text
            SELECT '{2024-01-01}'::date[]::timestamp[]::text, '{2024-01-01 23:00Z}'::timestamptz[]::date[]::text
            WITH v (n) AS (VALUES (3), (1), (2)) SELECT ARRAY(TABLE v)::text, ARRAY(SELECT n FROM v)::text, (SELECT array_agg(n)::text FROM v)
            SELECT ARRAY(SELECT n FROM (VALUES (3), (1), (2)) v (n))::text, ARRAY(SELECT * FROM generate_series(3, 1, -1))::text
            SELECT (array_agg(at))[array_position(array_agg(-id), -1)] = '2024-01-01 10:00Z' FROM events
            SELECT (ARRAY[1] || 2.5)::text, (ARRAY[date '2024-01-01'] || timestamp '2024-01-02 03:00')::text
            SELECT unnest('{1, 2, 3}'::int[]), unnest('{1.5, 2.25}'::numeric[]), unnest(NULL::text[])
            SELECT * FROM recursive_times""";

    @Test
    void agreesWithPostgres() {
        try (ViewComparison comparison = new ViewComparison(1)) {
            comparison.execute("""
                    CREATE TABLE events (id integer, at timestamptz);
                    INSERT INTO events VALUES (1, '2024-01-01 10:00+00'), (2, '2024-01-02 10:00+00');
                    CREATE VIEW recursive_times AS WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r)
                    SELECT array_to_string('{2024-01-01 10:00}'::timestamptz[], ',') FROM r""");
            comparison.setTimeZone("Asia/Tokyo");

            QUERIES.lines().forEach(comparison::compareAdHocQuery);

            assertThat(comparison.getMismatches()).isEmpty();
            assertThat(comparison.getLockstep().query("SELECT unnest(array_agg(id)) FROM events"))
                    .hasFieldOrPropertyWithValue("sqlState", "0A000");
            assertThat(comparison.getNonemptyQueryCount())
                    .isEqualTo(QUERIES.lines().count());
        }
    }
}
