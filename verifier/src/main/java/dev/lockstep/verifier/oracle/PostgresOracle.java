package dev.lockstep.verifier.oracle;

import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.model.Column;
import dev.lockstep.verifier.model.Digest;
import dev.lockstep.verifier.model.Row;
import dev.lockstep.verifier.model.Schema;
import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.model.View;
import dev.lockstep.verifier.model.ZSet;
import dev.lockstep.verifier.protocol.SqlText;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/**
 * Evaluates the views from scratch in a real PostgreSQL. Each sample replaces the contents of all tables, in a schema
 * that the oracle creates and drops. {@code now()} is the sample's timestamp.
 */
public final class PostgresOracle implements AutoCloseable {
    private static final int CONNECTION_COUNT = 4;

    /** PostgreSQL's sums of doubles depend on the order of the rows. */
    private static final MathContext DOUBLE_PRECISION = new MathContext(9);

    private final String jdbcUrl;
    private final String namespace = "verify_" + UUID.randomUUID().toString().replace('-', '_');
    private final Connection connection;
    private final Schema schema;
    private final OverflowSchema overflows;
    private final List<String> viewStatements;

    /** {@code script} holds the workload's {@code CREATE} statements. */
    public PostgresOracle(String jdbcUrl, String script) throws SQLException {
        this.jdbcUrl = jdbcUrl;
        this.connection = openConnection(namespace);
        executeStatement("CREATE SCHEMA " + namespace);
        checkCollation();
        setTimestamp(0);
        SchemaLoader loader = new SchemaLoader(connection);
        this.schema = loader.loadSchema(script);
        this.viewStatements = loader.getViewStatements();
        this.overflows = new OverflowSchema(connection, namespace + "_overflows", namespace);
    }

    public Schema getSchema() {
        return schema;
    }

    /** Returns the digests of the filtered queries that succeed although their views fail, except those with doubles. */
    public Map<View, Digest> checkSample(Sample sample, Findings findings)
            throws SQLException, IOException, InterruptedException, ExecutionException {
        setTimestamp(sample.timestamp());
        for (Map.Entry<String, ZSet> table : sample.tables().entrySet()) {
            loadTable(table.getKey(), table.getValue());
        }
        loadOverflowedTables(sample.overflowedTables());
        Map<View, Digest> filteredDigests = new ConcurrentHashMap<>();
        Queue<View> remaining = new LinkedBlockingQueue<>(sample.views().keySet());
        Callable<@Nullable Void> task = () -> {
            try (Connection reader = openConnection(overflows.name() + ", " + namespace)) {
                for (View view = remaining.poll(); view != null; view = remaining.poll()) {
                    Optional<ZSet> rows = evaluateSelection(reader, Selection.selectAll(view));
                    compareView(view, sample, rows, findings);
                    if (rows.isEmpty() && view.columns().stream().noneMatch(Column::isDouble)) {
                        Selection filtered = new Selection(view, view.name(), true);
                        evaluateSelection(reader, filtered)
                                .ifPresent(selected -> filteredDigests.put(filtered.view(), selected.getDigest()));
                    }
                }
            }
            return null;
        };
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<?> result : executor.invokeAll(Collections.nCopies(CONNECTION_COUNT, task))) {
                result.get();
            }
        }
        findings.incrementCount("oracle_samples");
        return filteredDigests;
    }

    @Override
    public void close() throws SQLException {
        try (connection) {
            overflows.dropSchema();
            executeStatement("DROP SCHEMA " + namespace + " CASCADE");
        }
    }

    private static void compareView(View view, Sample sample, Optional<ZSet> evaluated, Findings findings) {
        Optional<ZSet> actual =
                sample.views().getOrDefault(view, Optional.empty()).map(rows -> roundDoubles(view, rows));
        Optional<ZSet> expected = evaluated.map(rows -> roundDoubles(view, rows));
        if (!actual.map(ZSet::getWeights).equals(expected.map(ZSet::getWeights))) {
            String difference = actual.isPresent() && expected.isPresent()
                    ? actual.get().describeDifference(expected.get())
                    : "only %s reports an error".formatted(actual.isEmpty() ? "the cluster" : "PostgreSQL");
            findings.addViolation(
                    Promise.CORRECT_RESULTS,
                    "view=%s at timestamp=%d: %s".formatted(view.name(), sample.timestamp(), difference));
        }
        long rowCount = expected.map(rows -> rows.getDigest().rowCount()).orElse(0L);
        findings.incrementCount(
                expected.isEmpty()
                        ? "oracle_failed_views"
                        : rowCount == 0 ? "oracle_empty_views" : "oracle_nonempty_views");
        findings.addCount("oracle_rows", rowCount);
    }

    /** Returns empty if the query fails on its data. */
    private static Optional<ZSet> evaluateSelection(Connection reader, Selection selection) throws SQLException {
        try (Statement statement = reader.createStatement();
                ResultSet result = statement.executeQuery(selection.getQuery())) {
            return Optional.of(SqlText.readRows(result, selection.view().columns()));
        } catch (SQLException failure) {
            String state = String.valueOf(failure.getSQLState());
            if (state.startsWith("21") || state.startsWith("22")) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    private static ZSet roundDoubles(View view, ZSet rows) {
        if (view.columns().stream().noneMatch(Column::isDouble)) {
            return rows;
        }
        ZSet rounded = new ZSet();
        rows.getWeights()
                .forEach((row, weight) -> rounded.add(
                        Row.parse(
                                view.columns(),
                                index -> roundDouble(view.columns().get(index), row.getValue(index))),
                        weight));
        return rounded;
    }

    private static String roundDouble(Column column, String value) {
        return column.isDouble() && !value.equals(Column.NULL) && Double.isFinite(Double.parseDouble(value))
                ? new BigDecimal(value, DOUBLE_PRECISION).toString()
                : value;
    }

    private void loadOverflowedTables(Map<String, ZSet> rowsByTable) throws SQLException, IOException {
        overflows.dropSchema();
        if (!rowsByTable.isEmpty()) {
            overflows.createSchema(
                    rowsByTable.keySet().stream().map(schema::getTable).toList(), viewStatements);
        }
        for (Map.Entry<String, ZSet> table : rowsByTable.entrySet()) {
            loadTable(overflows.getExactName(table.getKey()), table.getValue());
        }
    }

    private void loadTable(String name, ZSet rows) throws SQLException, IOException {
        executeStatement("TRUNCATE " + name);
        var stream = new PGCopyOutputStream(connection.unwrap(PGConnection.class), "COPY " + name + " FROM STDIN");
        try (Writer writer = new BufferedWriter(new OutputStreamWriter(stream, StandardCharsets.UTF_8))) {
            for (Map.Entry<Row, Long> entry : rows.getWeights().entrySet()) {
                writer.write(SqlText.formatCopyLine(entry.getKey().values()).repeat(Math.toIntExact(entry.getValue())));
            }
        }
        executeStatement("ANALYZE " + name);
    }

    private void setTimestamp(long timestamp) throws SQLException {
        executeStatement(
                "CREATE OR REPLACE FUNCTION logical_now() RETURNS timestamptz IMMUTABLE LANGUAGE sql AS $$SELECT timestamptz '%s'$$"
                        .formatted(Instant.ofEpochMilli(timestamp)));
    }

    private void checkCollation() throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT 'B' < 'a'")) {
            if (!result.next() || !result.getBoolean(1)) {
                throw new IllegalArgumentException("the oracle's database must have the collation C");
            }
        }
    }

    private Connection openConnection(String searchPath) throws SQLException {
        Connection opened = DriverManager.getConnection(jdbcUrl);
        try (Statement statement = opened.createStatement()) {
            statement.execute("SET TIME ZONE 'UTC'; SET work_mem = '128MB'; SET search_path = " + searchPath);
        }
        return opened;
    }

    private void executeStatement(String text) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(text);
        }
    }
}
