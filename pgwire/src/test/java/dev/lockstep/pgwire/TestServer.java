package dev.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.query.Backend;
import dev.lockstep.query.EmbeddedBackend;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** A server on an in-process engine, with feeds that a test drives by hand. */
final class TestServer implements AutoCloseable {
    static final String USER_NAME = EmbeddedBackend.USER_NAME;
    static final String PASSWORD = "correct horse";
    static final Path NODE_DIRECTORY = Path.of("target", "node").toAbsolutePath();
    private static final int MAX_CONNECTION_COUNT = 20;

    private final EmbeddedBackend backend = new EmbeddedBackend(2);
    private final BlockingQueue<ManualFeed> openedFeeds = new LinkedBlockingQueue<>();
    private final Queue<Runnable> actionsBeforeCommit = new ConcurrentLinkedQueue<>();
    private final PgwireServer server;

    TestServer() {
        this(null, MAX_CONNECTION_COUNT);
    }

    TestServer(SslContext sslContext, int maxConnectionCount) {
        executeScript("ALTER USER " + USER_NAME + " PASSWORD '" + PASSWORD + "'");
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = PgwireServer.start(
                new PgwireOptions(address, sslContext, maxConnectionCount), interceptCommits(), (request, sink) -> {
                    ManualFeed feed = new ManualFeed(request, sink);
                    sink.handleStart();
                    openedFeeds.add(feed);
                    return feed;
                });
    }

    void executeScript(String script) {
        backend.openSession().executeScript(script, rows -> {});
    }

    /** Runs a script when a client's next transaction begins its upload, which for a small one is at its commit. */
    void runBeforeCommit(String script) {
        runBeforeCommit(() -> executeScript(script));
    }

    void runBeforeCommit(Runnable action) {
        actionsBeforeCommit.add(action);
    }

    private Backend interceptCommits() {
        return Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            if (method.getName().equals("beginTransaction") && !actionsBeforeCommit.isEmpty()) {
                actionsBeforeCommit.remove().run();
            }
            return method.invoke(backend, arguments);
        });
    }

    int getPort() {
        return server.getPort();
    }

    /** {@code urlParameters} is empty or like {@code a=1&b=2}. */
    Connection connect(String urlParameters) throws SQLException {
        return DriverManager.getConnection(getJdbcUrl() + "?" + urlParameters, USER_NAME, PASSWORD);
    }

    String getJdbcUrl() {
        return "jdbc:postgresql://127.0.0.1:" + getPort() + "/lockstep";
    }

    ManualFeed takeFeed() throws InterruptedException {
        return openedFeeds.take();
    }

    /** Returns the rows of a query, with the values of each joined by {@code |}. */
    List<String> queryRows(String query) throws SQLException {
        try (Connection connection = connect("");
                Statement statement = connection.createStatement()) {
            return readRows(statement.executeQuery(query));
        }
    }

    /** Reads and closes {@code result}, taking all columns unless some are named. */
    static List<String> readRows(ResultSet result, String... columnNames) throws SQLException {
        try (result) {
            List<String> rows = new ArrayList<>();
            int columnCount = columnNames.length > 0
                    ? columnNames.length
                    : result.getMetaData().getColumnCount();
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int index = 0; index < columnCount; index++) {
                    row.add(result.getString(
                            columnNames.length > 0 ? result.findColumn(columnNames[index]) : index + 1));
                }
                rows.add(row.toString());
            }
            return rows;
        }
    }

    /** Runs a client program with libpq's connection variables, checks that it succeeds and returns its output. */
    String runClient(String input, String... command) throws IOException, InterruptedException {
        return runClient(Map.of(), input, command);
    }

    /** {@code variables} override the connection variables. */
    String runClient(Map<String, String> variables, String input, String... command)
            throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment()
                .putAll(Map.of(
                        "PGHOST",
                        "127.0.0.1",
                        "PGPORT",
                        Integer.toString(getPort()),
                        "PGUSER",
                        USER_NAME,
                        "PGPASSWORD",
                        PASSWORD,
                        "PGDATABASE",
                        "lockstep",
                        "NODE_PATH",
                        NODE_DIRECTORY.resolve("node_modules").toString()));
        builder.environment().putAll(variables);
        Process process = builder.start();
        try (OutputStream standardInput = process.getOutputStream()) {
            standardInput.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    @Override
    public void close() {
        server.close();
        backend.close();
    }
}
