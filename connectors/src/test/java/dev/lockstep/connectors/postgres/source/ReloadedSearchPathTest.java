package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The upstream reloads its search path, which only the source's replication session sets. */
final class ReloadedSearchPathTest extends MirrorFixture {
    private static final String UPSTREAM_TABLE = "CREATE TABLE $t (id int PRIMARY KEY, value regtype)";

    private final AtomicBoolean hasCopied = new AtomicBoolean();

    @Test
    @KnownBug(id = "R119", failure = "the slots after the reload")
    void takesNoSnapshotAfterASchemaIsAppended() throws Exception {
        useOwnServer();
        executeLocally("CREATE TABLE $t (id int PRIMARY KEY, value text)");
        executeUpstream("CREATE SCHEMA v2; CREATE DOMAIN v2.amount int", UPSTREAM_TABLE);
        createSource();
        waitForStreaming();
        assertEqualityAtMarker(100);
        List<String> initialSlots = listSlots();

        reloadSearchPath("public, v2");
        executeUpstream("INSERT INTO $t VALUES (1, 'v2.amount')");

        assertEqualityAtMarker(101);
        assertThat(listSlots()).as("the slots after the reload").isEqualTo(initialSlots);
    }

    @Test
    @KnownBug(id = "W93", failure = "the rows after the reloads")
    void noticesASearchPathThatIsRevertedDuringASnapshot() throws Exception {
        useOwnServer();
        executeLocally("CREATE TABLE $t (id int PRIMARY KEY, value text)");
        executeUpstream(
                "CREATE DOMAIN amount int; CREATE SCHEMA v2; CREATE DOMAIN v2.amount int",
                UPSTREAM_TABLE,
                "INSERT INTO $t VALUES (1, 'v2.amount')",
                "CREATE PUBLICATION $t FOR TABLE $t");
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            var _ = threads.submit(() -> {
                while (true) {
                    Socket client = listener.accept();
                    Socket upstream = new Socket(listener.getInetAddress(), server.getPort());
                    var _ = threads.submit(() -> forwardBytes(client, upstream));
                    var _ = threads.submit(() -> forwardBytes(upstream, client));
                }
            });

            createSource(getOptions(listener.getLocalPort(), "postgres") + ", sslmode = 'disable'");
            waitForRows("SELECT id FROM $t", List.of("1"));

            assertThat(hasCopied).isTrue();
            assertThat(queryLocally("TABLE $t"))
                    .as("the rows after the reloads")
                    .containsExactly("1|v2.amount");
        } finally {
            threads.shutdownNow();
        }
    }

    /** Changes the search path before the first COPY statement, and reverts it before the statement after it. */
    private Void forwardBytes(Socket input, Socket output) throws IOException, SQLException {
        try (output) {
            output.setTcpNoDelay(true);
            byte[] buffer = new byte[1 << 16];
            boolean wasCopy = false;
            for (int length; (length = input.getInputStream().read(buffer)) >= 0; ) {
                boolean isCopy = new String(buffer, 0, length, UTF_8).contains("COPY (") && !hasCopied.getAndSet(true);
                if (isCopy || wasCopy) {
                    reloadSearchPath(isCopy ? "v2" : "DEFAULT");
                }
                wasCopy = isCopy;
                output.getOutputStream().write(buffer, 0, length);
            }
        }
        return null;
    }

    private void reloadSearchPath(String searchPath) throws SQLException {
        String previousPath = queryUpstream("SHOW search_path").getFirst();
        executeUpstream("ALTER SYSTEM SET search_path = " + searchPath, "SELECT pg_reload_conf()");
        waitUntil(() -> assertThat(queryUpstream("SHOW search_path")).doesNotContain(previousPath));
    }
}
