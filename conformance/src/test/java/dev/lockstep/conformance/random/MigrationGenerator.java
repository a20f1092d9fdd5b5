package dev.lockstep.conformance.random;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.lockstep.conformance.database.QueryResult;
import dev.lockstep.conformance.database.SqlDatabase;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Generates DDL and writes for the relations that PostgreSQL has at the moment. Names come from small sets, so that they are reused and
 * collide, and many statements are invalid. The name of a table starts with t, that of a plain view with v, and that of a materialized one with m.
 */
final class MigrationGenerator {
    private static final List<String> TYPES = List.of(
            "smallint", "integer", "bigint", "numeric(20,0)", "numeric(9,2)", "numeric(14,2)", "varchar(30)", "text");

    private final Choices choices;
    private final SqlDatabase postgres;
    private final ListMultimap<String, String> columnsByRelation =
            MultimapBuilder.treeKeys().arrayListValues().build();

    MigrationGenerator(Choices choices, SqlDatabase postgres) {
        this.choices = choices;
        this.postgres = postgres;
    }

    /** Reads the current relations, and returns their names. */
    Set<String> loadRelations() {
        columnsByRelation.clear();
        QueryResult result = postgres.query("""
                SELECT relname, attname FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid
                WHERE relnamespace = current_schema::regnamespace AND relkind IN ('r', 'v') AND attnum > 0 AND NOT attisdropped
                ORDER BY attnum""");
        ((QueryResult.Succeeded) result).rows().forEach(row -> columnsByRelation.put(row.getFirst(), row.getLast()));
        return new TreeSet<>(columnsByRelation.keySet());
    }

    String generateMigration() {
        String table = pickRelation("t");
        return String.join(
                ";\n",
                choices.generateList(
                        1,
                        choices.isChosen(60) ? 1 : 4,
                        () -> generateStatement(choices.isChosen(70) ? table : pickRelation("t"))));
    }

    String generateWrite() {
        return generateWrite(pickRelation("t"));
    }

    String generateWrite(String table) {
        String template = choices.pickText(
                "INSERT INTO %1$s (id, %2$s) VALUES (%3$d, %4$s)",
                "INSERT INTO %1$s (id, %2$s) VALUES (%3$d, %4$s), (%3$d + 1, DEFAULT) ON CONFLICT DO NOTHING",
                "INSERT INTO %1$s AS t (id, %2$s) VALUES (%3$d, %4$s) ON CONFLICT (id) DO UPDATE SET %2$s = coalesce(excluded.%2$s, t.%2$s)",
                "UPDATE %1$s SET %2$s = %4$s WHERE id = %3$d",
                "UPDATE %1$s SET %2$s = id WHERE %2$s IS NULL OR id %% 7 = %3$d %% 7",
                "DELETE FROM %1$s WHERE id = %3$d");
        return template.formatted(table, pickValueColumn(table), choices.pickNumber(0, 30), pickValue());
    }

    private String generateStatement(String table) {
        return switch (choices.pickNumber(0, 12)) {
            case 0, 1, 2, 3 -> "ALTER TABLE %s %s".formatted(table, generateAlteration(table));
            case 4, 5, 6, 7 -> generateView();
            case 8 -> generateRename(pickRelation(""));
            case 9 -> generateColumnWithView(table);
            case 10 -> generateCopy(table, pickRelation(""));
            default -> generateWrite(table);
        };
    }

    private String generateAlteration(String table) {
        String column = pickValueColumn(table);
        return switch (choices.pickNumber(0, 7)) {
            case 0, 1 ->
                "ADD %s %s %s"
                        .formatted(
                                pickColumnName(),
                                choices.pickElement(TYPES),
                                choices.pickText(
                                        "", "NOT NULL", "DEFAULT " + pickValue(), "NOT NULL DEFAULT " + pickValue()));
            case 2 -> "DROP %s %s".formatted(column, choices.pickText("", "", "CASCADE"));
            case 3 -> "ALTER %s TYPE %s".formatted(column, choices.pickElement(TYPES));
            case 4 -> "ALTER %s %s".formatted(column, choices.pickText("DROP DEFAULT", "SET DEFAULT " + pickValue()));
            case 5 -> "ALTER %s SET NOT NULL".formatted(column);
            default -> "ALTER %s DROP NOT NULL".formatted(column);
        };
    }

    private String generateCopy(String table, String source) {
        return choices.pickText(
                        "INSERT INTO %1$s (id, %2$s) SELECT id + %5$d, max(%4$s::numeric) FROM %3$s GROUP BY id ORDER BY id LIMIT 3 ON CONFLICT DO NOTHING",
                        "INSERT INTO %1$s (id, %2$s) SELECT id + 40, %4$s FROM %3$s WHERE id = %5$d",
                        "CREATE TABLE t%5$d AS SELECT id, sum(%4$s::numeric(9,2)) AS a FROM %3$s GROUP BY id",
                        "ALTER TABLE %1$s ADD PRIMARY KEY (id)")
                .formatted(table, pickValueColumn(table), source, pickValueColumn(source), choices.pickNumber(0, 5));
    }

    private String generateRename(String relation) {
        return "ALTER TABLE %s RENAME %s"
                .formatted(
                        relation,
                        choices.isChosen(40)
                                ? "TO " + relation.charAt(0) + choices.pickNumber(0, 5)
                                : pickValueColumn(relation) + " TO " + pickColumnName());
    }

    private String generateColumnWithView(String table) {
        return """
                ALTER TABLE %1$s ADD %2$s integer;
                UPDATE %1$s SET %2$s = id %% 3 WHERE %2$s IS NULL;
                ALTER TABLE %1$s ALTER %2$s SET NOT NULL;
                CREATE OR REPLACE MATERIALIZED VIEW m%3$d AS SELECT %2$s::bigint AS id, count(%2$s) AS a FROM %1$s GROUP BY 1""".formatted(table, pickColumnName(), choices.pickNumber(0, 5));
    }

    private String generateView() {
        String name = choices.pickText("m", "m", "v") + choices.pickNumber(0, 5);
        String kind = name.startsWith("m") ? "MATERIALIZED VIEW" : "VIEW";
        if (choices.isChosen(10)) {
            return "DROP %s %s CASCADE".formatted(kind, name);
        }
        List<String> names = columnsByRelation.get(name);
        return "CREATE OR REPLACE %s %s %s AS %s"
                .formatted(kind, name, names.size() != 2 ? "" : "(" + String.join(", ", names) + ")", generateQuery());
    }

    /** Most queries have the same two columns, so that they can replace each other. */
    private String generateQuery() {
        String input = pickRelation(choices.pickText("", "t"));
        String other = pickRelation("");
        String template = choices.pickText(
                "SELECT id, %2$s AS a FROM %1$s",
                "SELECT id, %2$s AS a FROM %1$s WHERE id %% 4 <> %5$d",
                "SELECT id %% 3 AS id, sum(%2$s)::bigint AS a FROM %1$s GROUP BY 1",
                "SELECT %2$s AS id, count(%6$s) AS a FROM %1$s GROUP BY 1",
                "SELECT %2$s AS id, count(%6$s) AS a FROM %1$s WHERE id = %5$d GROUP BY 1",
                "SELECT count(*) AS id, max(%2$s) AS a FROM %1$s",
                "SELECT x.id, %2$s + y.%4$s AS a FROM %1$s x LEFT JOIN %3$s y ON x.id = y.id",
                "SELECT id, rank() OVER (ORDER BY %2$s) AS a FROM %1$s",
                "SELECT id, %2$s AS a FROM %1$s UNION ALL SELECT id %% 2, %4$s FROM %3$s",
                "SELECT id, %2$s AS a FROM %1$s WHERE %2$s NOT IN (SELECT %4$s + 1 FROM %3$s WHERE id < 3)",
                "SELECT id, %2$s AS a FROM %1$s ORDER BY 2, 1 LIMIT 3",
                "SELECT id, count(*) AS a FROM (SELECT DISTINCT * FROM %1$s) x GROUP BY 1",
                choices.pickText("TABLE %1$s", "SELECT * FROM %1$s", "SELECT id, %2$s AS a, id + %5$d AS b FROM %1$s"));
        return template.formatted(
                input,
                pickValueColumn(input) + "::numeric::bigint",
                other,
                pickValueColumn(other) + "::numeric::bigint",
                choices.pickNumber(0, 3),
                pickValueColumn(input));
    }

    /** Each value fits each type. The long one is a handle in a text column. */
    private String pickValue() {
        return choices.pickText("NULL", "'1'", "'2'", "'-3'", "'000000000042'");
    }

    private String pickRelation(String prefix) {
        return choices.pickElement(columnsByRelation.keySet().stream()
                .filter(name -> name.startsWith(prefix))
                .toList());
    }

    private String pickValueColumn(String relation) {
        List<String> names = columnsByRelation.get(relation);
        return names.size() == 1 ? pickColumnName() : choices.pickElement(names.subList(1, names.size()));
    }

    private String pickColumnName() {
        return choices.pickText("a", "b", "c", "d", "e", "f", "g", "h", "max", "count");
    }
}
