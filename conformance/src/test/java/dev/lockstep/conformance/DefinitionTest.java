package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.QueryResult.Succeeded;
import dev.lockstep.conformance.database.ViewComparison;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the tables and views that DDL yields, and their displayed definitions, with PostgreSQL's. */
class DefinitionTest {
    @AutoClose
    private final ViewComparison comparison = new ViewComparison(1);

    @AfterEach
    void checkComparisons() {
        assertThat(comparison.getMismatches()).isEmpty();
        assertThat(comparison.getNonemptyQueryCount()).isPositive();
    }

    @Test
    void createsATableWithOnlyTheDeclaredModifiers() {
        comparison.execute("""
                CREATE TABLE t (a numeric(10,2), s varchar(3)); INSERT INTO t VALUES (1.5, 'x');
                CREATE VIEW plain AS SELECT max(a) AS largest, a FROM t GROUP BY a; CREATE MATERIALIZED VIEW stored AS TABLE plain""");
        List<String> queries = """
                SELECT a, a::numeric b, a::numeric(8,1) c, +a d, coalesce(a, a) e, coalesce(a, 1.00) f, nullif(a, 0) g, greatest(a, a) h FROM t
                SELECT CASE WHEN a > 0 THEN a END b, CASE WHEN a > 0 THEN a ELSE a END c, (SELECT max(a) FROM t) d, (SELECT a FROM t) e FROM t
                SELECT min(a), mode() WITHIN GROUP (ORDER BY a), percentile_disc(0.5) WITHIN GROUP (ORDER BY a) FROM t
                SELECT lag(a) OVER (), first_value(a) OVER (), max(a) OVER (), nth_value(s, 1) OVER (), nullif(s, ''), s FROM t
                SELECT a, a b FROM t UNION SELECT NULL, a FROM t
                VALUES (1::numeric(4,2), 1::numeric(4,2), 1::numeric(4,2)::numeric), (NULL, 2::numeric(4,2), 2::numeric(4,2))
                SELECT * FROM plain JOIN (SELECT largest AS b, a FROM stored) s USING (a)""".lines().toList();
        for (int index = 0; index < queries.size(); index++) {
            comparison.execute("CREATE TABLE copy%d AS %s".formatted(index, queries.get(index)));
        }

        comparison.compareAdHocQuery("""
                SELECT table_name::text, column_name::text, numeric_precision::int, character_maximum_length::int
                FROM information_schema.columns WHERE table_name LIKE 'copy%'""");
        comparison.execute("CREATE OR REPLACE VIEW plain AS SELECT sum(a) AS largest, a FROM t GROUP BY a");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT customers.*, sum(amount) FROM customers JOIN orders ON customer = customers.id GROUP BY customers.id",
                "SELECT*FROM customers GROUP BY id",
                "SELECT * FROM customers c JOIN orders USING (id) GROUP BY c.id, orders.id",
                "SELECT c.name, max(email) FROM customers c JOIN orders o ON customer = c.id AND o.name <> c.name GROUP BY c.id"
            })
    void altersATableUnderAViewThatGroupsByItsKey(String query) {
        boolean readsAllOrders = query.contains("USING");
        comparison.execute("""
                CREATE TABLE customers (id integer PRIMARY KEY, name text); INSERT INTO customers VALUES (1, 'a');
                CREATE TABLE orders (id integer PRIMARY KEY, customer integer, amount integer, email text, %s text);
                INSERT INTO orders VALUES (1, 1, 5, 'b', 'c'); CREATE VIEW v AS %s""".formatted(readsAllOrders ? "note" : "name", query));

        for (String change : List.of("ADD email text", "RENAME name TO title", "ADD name text", "DROP email")) {
            comparison.execute("ALTER TABLE customers " + change);
            comparison.compareRelation("v", change);
        }
    }

    @Test
    void displaysTheQuotedTimesOfAPlainViewWithTheirOffsets() {
        comparison.setTimeZone("Europe/Rome");
        comparison.execute("""
                CREATE TABLE t (id integer, at timestamptz, note text);
                INSERT INTO t VALUES (1, '2027-01-04 00:30', '2027-01-04'), (2, '2027-01-05 00:30', '2027-01-04');
                CREATE VIEW v AS SELECT id, at = ANY ('{2027-01-04 00:30}') AS is_listed FROM t
                WHERE at >= '2027-01-04' AND note = '2027-01-04' AND at < timestamptz '2027-01-05'""");

        comparison.setTimeZone("UTC");

        comparison.compareRelation("v", "in another zone");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT at FROM t UNION ALL SELECT '2027-01-04'",
                "SELECT note FROM t WHERE at >= $$2027-01-04$$",
                "SELECT note FROM t WHERE at >= ANY ('{2027-01-04}') AND note = ANY ('{2027-01-04}')",
                "SELECT note FROM t WHERE at >= ALL ('{2027-01-04}'::timestamptz[]) AND note = ANY ('{2027-01-04}'::text[])",
                "SELECT at >= '2027-01-04', count(*) FROM t WHERE note = '2027-01-04' GROUP BY at >= '2027-01-04'",
                "SELECT note FROM t WHERE at = ANY ('{2027-01-04 00:30, NULL}'::timestamptz[]) AND note = ANY ('{2027-01-04}')"
            })
    void displaysTheOffsetsOfOnlyTheConstantsThatAreInstants(String query) {
        comparison.setTimeZone("Europe/Rome");
        comparison.execute(
                "CREATE TABLE t (at timestamptz, note text); INSERT INTO t VALUES ('2027-01-04 00:30', '2027-01-04'); CREATE VIEW v AS "
                        + query);

        comparison.setTimeZone("UTC");

        comparison.compareRelation("v", "in another zone");
    }

    @Test
    void keepsTheZoneOfAViewWhoseInputIsReplaced() {
        comparison.setTimeZone("Asia/Tokyo");
        comparison.execute("""
                CREATE TABLE t (day date, at timestamptz); INSERT INTO t VALUES ('2026-01-01', '2026-01-01 20:00Z');
                CREATE VIEW plain AS SELECT day FROM t""");
        comparison.createView("SELECT day FROM plain");

        comparison.setTimeZone("UTC");
        comparison.execute("CREATE OR REPLACE VIEW plain AS SELECT at::date AS day FROM t");

        comparison.setTimeZone("Asia/Tokyo");
        comparison.compareViews("after the replacement");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bigint DEFAULT -extract(year FROM now())",
                "integer DEFAULT ~extract(year FROM now())::integer",
                "boolean DEFAULT (current_date IS DISTINCT FROM '2020-01-01')",
                "boolean DEFAULT (now() IS NOT NULL AND NOT extract(year FROM now()) = 1)",
                "boolean DEFAULT (now()::text LIKE '2!_' ESCAPE '!' OR now()::text NOT ILIKE 'x')",
                "timestamptz DEFAULT date '2020-01-01'",
                "timestamptz DEFAULT '2020-01-01'",
                "numeric DEFAULT CASE WHEN now() > '2020-01-01' THEN 1.5 ELSE 2 END * 2",
                "text DEFAULT concat_ws('-', extract(year FROM now()) > 0, trim(both 'x' FROM position('2' IN now()::text)::text))"
            })
    void displaysADefaultThatBothDatabasesRestore(String column) {
        comparison.execute("CREATE TABLE original (id integer, value %s)".formatted(column));
        String text = ((Succeeded) comparison
                        .getLockstep()
                        .query("SELECT column_default FROM information_schema.columns WHERE column_name = 'value'"))
                .rows()
                .getFirst()
                .getFirst();
        comparison.execute("CREATE TABLE restored (id integer, value %s DEFAULT %s)"
                .formatted(column.substring(0, column.indexOf(' ')), text));

        comparison.setTimeZone("Asia/Tokyo");
        comparison.execute("INSERT INTO original (id) VALUES (1); INSERT INTO restored (id) VALUES (1)");

        comparison.compareAdHocQuery("SELECT o.value = r.value FROM original o, restored r");
    }

    @Test
    void namesAPrimaryKeyWithAValidIdentifier() {
        comparison.execute("CREATE TABLE %s (id integer PRIMARY KEY)".formatted("t".repeat(63)));

        comparison.compareAdHocQuery("SELECT conname::text FROM pg_constraint WHERE conname LIKE 'ttt%'");
    }
}
