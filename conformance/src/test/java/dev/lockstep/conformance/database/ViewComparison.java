package dev.lockstep.conformance.database;

import dev.lockstep.conformance.database.QueryResult.Failed;
import dev.lockstep.conformance.database.QueryResult.Succeeded;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.query.ViewText;
import dev.lockstep.sql.syntax.QuerySyntax.OrderedQuery;
import dev.lockstep.sql.syntax.StatementSyntax.QueryStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Applies the same statements to Lockstep and to PostgreSQL, and compares Lockstep's maintained views with PostgreSQL's
 * from-scratch evaluation of their queries.
 */
public final class ViewComparison implements AutoCloseable {
    /** A query whose results differed. */
    public record Mismatch(String query, String description) {
        @Override
        public String toString() {
            return query + "\n    " + description + "\n";
        }
    }

    private final PostgresDatabase postgres = new PostgresDatabase();
    private final LockstepDatabase lockstep;
    private final Map<String, String> queriesByViewName = new LinkedHashMap<>();
    private final Map<String, Mismatch> mismatchesByQuery = new LinkedHashMap<>();
    private final Set<String> nonemptyQueries = new HashSet<>();
    private final Map<String, String> oracleQueries = new HashMap<>();
    private boolean comparesScales = true;

    public ViewComparison(int shardCount) {
        lockstep = new LockstepDatabase(ShardConfiguration.of(0, shardCount));
    }

    public ViewComparison(int shardCount, int backfillRowsPerStep) {
        lockstep =
                new LockstepDatabase(ShardConfiguration.of(0, shardCount).withBackfillRowsPerStep(backfillRowsPerStep));
    }

    /** Ignores trailing zeros, for queries in which either of two equal values such as 1.0 and 1.00 may stand for a group. */
    public void ignoreScales() {
        comparesScales = false;
    }

    /** Makes PostgreSQL evaluate the equivalent {@code oracleQuery} instead of {@code query}, for which it has a bug. */
    public void setOracleQuery(String query, String oracleQuery) {
        oracleQueries.put(query, oracleQuery);
    }

    private QueryResult queryExpectedResult(String query) {
        return postgres.query(oracleQueries.getOrDefault(query, query));
    }

    /** Sets the time zone of later statements in both databases. */
    public void setTimeZone(String name) {
        postgres.execute("SET TIME ZONE '%s'".formatted(name));
        lockstep.setTimeZone(name);
    }

    public SqlDatabase getPostgres() {
        return postgres;
    }

    public LockstepDatabase getLockstep() {
        return lockstep;
    }

    /** Returns the first mismatch of each query so far. */
    public List<Mismatch> getMismatches() {
        return List.copyOf(mismatchesByQuery.values());
    }

    /** Returns how many queries had rows in at least one comparison. */
    public int getNonemptyQueryCount() {
        return nonemptyQueries.size();
    }

    /** Runs statements as one transaction in both databases. */
    public void execute(String script) {
        postgres.execute(script);
        lockstep.execute(script);
    }

    /** Creates views in one transaction. They are materialized in Lockstep and plain in PostgreSQL. */
    public void createViews(Map<String, String> queriesByName) {
        postgres.execute(formatDefinitions("VIEW", queriesByName));
        lockstep.execute(formatDefinitions("MATERIALIZED VIEW", queriesByName));
        queriesByViewName.putAll(queriesByName);
    }

    private static String formatDefinitions(String kind, Map<String, String> queriesByName) {
        return queriesByName.entrySet().stream()
                .map(view -> "CREATE %s %s AS %s;\n".formatted(kind, view.getKey(), view.getValue()))
                .collect(Collectors.joining());
    }

    /**
     * Creates a view in Lockstep only, with numbered columns so that the query may repeat a column name.
     *
     * @return the refusal, if Lockstep does not accept the query
     */
    public Optional<Failed> tryCreateView(String query) {
        int columnCount = postgres.countColumns(query);
        String name = "maintained_" + queriesByViewName.size();
        String columnNames =
                IntStream.range(0, columnCount).mapToObj(index -> "c" + index).collect(Collectors.joining(", "));
        try {
            lockstep.execute("CREATE MATERIALIZED VIEW %s (%s) AS %s".formatted(name, columnNames, query));
        } catch (LockstepException exception) {
            return Optional.of(LockstepDatabase.toFailure(exception));
        }
        queriesByViewName.put(name, query);
        return Optional.empty();
    }

    /** Creates a view as {@link #tryCreateView} does; a refusal is a mismatch. */
    public void createView(String query) {
        tryCreateView(query)
                .ifPresent(refusal -> mismatchesByQuery.put(query, new Mismatch(query, "refused: " + refusal)));
    }

    /** Records a mismatch unless both databases reject {@code query} with the same SQLSTATE. */
    public void compareRejection(String query) {
        QueryResult expected = queryExpectedResult(query);
        QueryResult actual = lockstep.query(query);
        if (!(expected instanceof Failed expectedError
                && actual instanceof Failed actualError
                && expectedError.sqlState().equals(actualError.sqlState()))) {
            mismatchesByQuery.put(query, new Mismatch(query, "expected %s, actual %s".formatted(expected, actual)));
        }
    }

    /** Inserts rows of values in text format into both databases. */
    public void insertRows(String tableName, List<List<String>> rows) {
        execute(rows.stream()
                .map(row -> row.stream()
                        .map(value -> value == null ? "NULL" : "'" + value.replace("'", "''") + "'")
                        .collect(Collectors.joining(", ", "(", ")")))
                .collect(Collectors.joining(", ", "INSERT INTO " + tableName + " VALUES ", "")));
    }

    /** Drops a view of {@link #createViews} that no other view reads. */
    public void dropView(String name) {
        postgres.execute("DROP VIEW " + name);
        lockstep.execute("DROP MATERIALIZED VIEW " + name);
        queriesByViewName.remove(name);
    }

    /** Compares the contents of every view. */
    public void compareViews(String stepName) {
        postgres.setTime(lockstep.getTime());
        queriesByViewName.forEach((name, query) ->
                compareResults(query, queryExpectedResult(query), lockstep.readView(name), name + " " + stepName));
    }

    /** Compares the columns and rows of a table or view. A view's displayed definition must yield them too. */
    public void compareRelation(String name, String stepName) {
        String query = "SELECT * FROM " + name;
        QueryResult expected = postgres.query(query);
        CatalogRelation relation = lockstep.getCatalog().getRelation(name);
        List<QueryResult> results = new ArrayList<>();
        if (relation instanceof CatalogView view) {
            results.add(lockstep.query(ViewText.formatDefinition(view, lockstep.getCatalog())));
        }
        results.add(
                relation instanceof CatalogView view && view.materialized()
                        ? lockstep.readView(name)
                        : lockstep.query(query));
        for (QueryResult actual : results) {
            compareResults(query, expected, actual, stepName);
            if (expected instanceof Succeeded expectedRows
                    && actual instanceof Succeeded actualRows
                    && !expectedRows.names().equals(actualRows.names())) {
                mismatchesByQuery.putIfAbsent(
                        query,
                        new Mismatch(
                                query,
                                "%s: expected names %s, actual %s"
                                        .formatted(stepName, expectedRows.names(), actualRows.names())));
            }
        }
    }

    /** Runs every view's query as an ad hoc SELECT. */
    public void compareAdHocQueries() {
        postgres.setTime(lockstep.getTime());
        queriesByViewName.values().forEach(this::compareAdHocQuery);
    }

    /** Compares the column names, the rows and their order of an ad hoc SELECT. */
    public void compareAdHocQuery(String query) {
        QueryResult expected = queryExpectedResult(query);
        QueryResult actual = lockstep.query(query);
        compareResults(query, expected, actual, "ad hoc");
        if (expected instanceof Succeeded expectedRows && actual instanceof Succeeded actualRows) {
            boolean hasWrongOrder = hasTotalOrder(query, expectedRows.names().size())
                    && !ResultComparator.normalizeRows(expectedRows).equals(ResultComparator.normalizeRows(actualRows));
            if (hasWrongOrder || !expectedRows.names().equals(actualRows.names())) {
                mismatchesByQuery.putIfAbsent(
                        query,
                        new Mismatch(query, "names or order: expected %s, actual %s".formatted(expected, actual)));
            }
        }
    }

    /** In these tests, a query with a sort key for each column has only one valid order. */
    private static boolean hasTotalOrder(String query, int columnCount) {
        return SqlParser.parse(query).getFirst().syntax() instanceof QueryStatement statement
                && statement.query() instanceof OrderedQuery ordered
                && !ordered.withTies()
                && ordered.ordering().size() >= columnCount;
    }

    private void compareResults(String query, QueryResult expected, QueryResult actual, String stepName) {
        if (expected instanceof Succeeded succeeded && !succeeded.rows().isEmpty()) {
            nonemptyQueries.add(query);
        }
        ResultComparator.findDifference(expected, actual, comparesScales)
                .ifPresent(difference ->
                        mismatchesByQuery.putIfAbsent(query, new Mismatch(query, stepName + ": " + difference)));
    }

    @Override
    public void close() {
        try (postgres) {
            lockstep.close();
        }
    }
}
