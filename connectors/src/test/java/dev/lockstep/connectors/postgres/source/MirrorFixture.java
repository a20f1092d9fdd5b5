package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.connectors.ConnectorCluster;
import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.Drafts;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.ConnectorTable;
import dev.lockstep.testing.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Gives each test a database in each PostgreSQL release. In SQL, {@code $t} stands for a name that no other test has; it
 * names the table, the publication and the source.
 */
@ParameterizedClass
@EnumSource(MirrorFixture.Release.class)
@Execution(ExecutionMode.CONCURRENT)
@Timeout(300)
abstract class MirrorFixture {
    static final ConnectorCluster CLUSTER = ConnectorCluster.getShared();
    static final String TOASTED_VALUE = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 400))";
    static final String KEYED_TABLE = "CREATE TABLE $t (id int PRIMARY KEY, amount int)";

    private static final Map<Release, PostgresServer> SHARED_SERVERS = new ConcurrentHashMap<>();
    private static final Pattern INSERTED_TOTAL = Pattern.compile("\"weight\":1,\"row\":\\[\"?(\\w+)");

    enum Release {
        OLDEST,
        NEWEST
    }

    @Parameter
    Release release;

    PostgresServer server;
    String name;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    @BeforeEach
    void createDatabase() throws SQLException {
        server = SHARED_SERVERS.computeIfAbsent(release, _ -> startServer());
        name = server.createDatabase();
    }

    @AfterEach
    void dropObjects() throws Exception {
        if (name != null) {
            executeLocally("DROP TABLE IF EXISTS $t CASCADE");
        }
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    /** Replaces the shared server with one that the test may stop or configure. */
    void useOwnServer() throws SQLException {
        server = startServer();
        resources.push(server);
        name = server.createDatabase();
    }

    void executeLocally(String sql) {
        CLUSTER.execute(sql.replace("$t", name));
    }

    List<String> queryLocally(String query) {
        return CLUSTER.queryRows(query.replace("$t", name));
    }

    /** Runs each script as one transaction. */
    void executeUpstream(String... scripts) throws SQLException {
        try (Connection connection = server.connect(name);
                Statement statement = connection.createStatement()) {
            for (String script : scripts) {
                statement.execute(script.replace("$t", name));
            }
        }
    }

    List<String> queryUpstream(String query) throws SQLException {
        try (Connection connection = server.connect(name)) {
            return PostgresDatabase.queryRows(connection, query.replace("$t", name), row -> {
                String[] values = new String[row.getMetaData().getColumnCount()];
                for (int index = 0; index < values.length; index++) {
                    values[index] = row.getString(index + 1);
                }
                return String.join("|", values);
            });
        }
    }

    /** Creates a table on both sides, and then runs upstreamScripts. */
    void createTables(String definition, String... upstreamScripts) throws SQLException {
        executeLocally(definition);
        executeUpstream(definition);
        executeUpstream(upstreamScripts);
    }

    void createSource() throws SQLException {
        executeUpstream("CREATE PUBLICATION $t FOR TABLE $t WITH (publish_via_partition_root)");
        createSource(getOptions());
    }

    void createSource(String options) {
        executeLocally("CREATE SOURCE $t FROM postgres INTO $t WITH (publication = $t, " + options + ")");
    }

    String getOptions() {
        return getOptions(server.getPort(), "postgres");
    }

    static String getOptions(int port, String userName) {
        return "host = '127.0.0.1', port = %d, database = $t, user = %s".formatted(port, userName);
    }

    /** Runs scripts while the source cannot log in, so that it meets them all at once. */
    void executeWhileDisconnected(String... scripts) throws SQLException {
        disconnectSource();
        executeUpstream(scripts);
        reconnectSource();
    }

    void disconnectSource() {
        executeLocally("ALTER SOURCE $t SET (user = absent)");
        waitForState("failed", "\"absent\" does not exist");
    }

    void reconnectSource() {
        executeLocally("ALTER SOURCE $t SET (user = postgres)");
    }

    void deletePositions(String... positionNames) {
        long sourceId = CLUSTER.getCatalog().findConnector(name).id();
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        for (String positionName : positionNames) {
            Drafts.deleteRow(
                    CLUSTER.getAccess().createDraft(ConnectorTable.POSITIONS, builder), sourceId, positionName);
        }
        CLUSTER.getAccess()
                .gateway()
                .beginTransaction()
                .commit(builder.buildChunk())
                .join();
    }

    void waitForEquality() throws SQLException {
        waitForRows("TABLE $t", queryUpstream("TABLE $t"));
    }

    /** The catalog check between a snapshot and its stream treats changes like those during a disconnection. */
    void waitForStreaming() throws SQLException {
        waitForEquality();
        waitForState("running", "");
    }

    /** Inserts a row, and compares the tables once the mirror has it. */
    void assertEqualityAtMarker(int markerId) throws SQLException {
        assertEqualityAtMarker(markerId, "TABLE $t");
    }

    void assertEqualityAtMarker(int markerId, String query) throws SQLException {
        executeUpstream("INSERT INTO $t (id) VALUES (%d)".formatted(markerId));
        waitForRows("SELECT count(*) FROM $t WHERE id = " + markerId, List.of("1"));
        assertThat(queryLocally(query))
                .as("the rows at marker %d", markerId)
                .containsExactlyInAnyOrderElementsOf(queryUpstream(query));
    }

    void waitForRows(String query, List<String> expectedRows) {
        try {
            waitUntil(() -> assertThat(queryLocally(query)).containsExactlyInAnyOrderElementsOf(expectedRows));
        } catch (AssertionError failure) {
            throw new AssertionError("the source has status " + queryStatus(), failure);
        }
    }

    void waitForState(String expectedState, String expectedError) {
        waitUntil(() -> assertThat(queryStatus())
                .singleElement()
                .asString()
                .startsWith(expectedState + "|")
                .contains(expectedError));
    }

    void assertUnavailable(String query) {
        assertRefused(query, ErrorCode.SOURCE_UNAVAILABLE);
    }

    void assertRefused(String sql, ErrorCode expectedCode) {
        assertThatThrownBy(() -> executeLocally(sql))
                .isInstanceOfSatisfying(
                        LockstepException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
    }

    /** Returns the source's slots, whose names change with every snapshot. */
    List<String> listSlots() throws SQLException {
        return queryUpstream("SELECT slot_name FROM pg_replication_slots WHERE database = '$t'");
    }

    /** Returns a list that receives every value that a feed publishes for the view {@code $t_total}. */
    List<String> subscribeToTotal() throws IOException, InterruptedException {
        executeLocally("CREATE MATERIALIZED VIEW $t_total AS SELECT sum(amount) AS total FROM $t");
        List<String> totals = new CopyOnWriteArrayList<>();
        Stream<String> lines = CLUSTER.fetchLines("/v1/subscribe?views=" + name + "_total");
        resources.push(lines);
        AtomicReference<String> lastLine = new AtomicReference<>();
        CompletableFuture.runAsync(
                        () -> lines.filter(line -> !line.isEmpty()).forEach(line -> {
                            lastLine.set(line);
                            INSERTED_TOTAL.matcher(line).results().forEach(match -> totals.add(match.group(1)));
                        }),
                        Thread::startVirtualThread)
                .whenComplete((_, failure) ->
                        totals.add("the feed ended with failure=%s after line=%s".formatted(failure, lastLine)));
        return totals;
    }

    private List<String> queryStatus() {
        return queryLocally("SELECT state, last_error FROM lockstep.connectors WHERE name = '$t'");
    }

    private PostgresServer startServer() {
        String[] settings = {"wal_level = logical", "max_replication_slots = 40", "max_wal_senders = 40"};
        return release == Release.OLDEST
                ? PostgresServer.start(settings)
                : PostgresServer.startNewest(settings)
                        .orElseGet(() -> Assumptions.abort("POSTGRES_NEWEST_BIN is not set"));
    }
}
