package dev.lockstep.connectors.postgres.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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

/** Another schema has the mirrored one's name only while a snapshot's COPY runs. */
final class SwappedSchemaTest extends MirrorFixture {
    private static final String SWAP_SCHEMAS = """
            ALTER SCHEMA public RENAME TO swapped; ALTER SCHEMA staging RENAME TO public; ALTER SCHEMA swapped RENAME TO staging""";

    private final AtomicBoolean hasSwapped = new AtomicBoolean();

    @Test
    void neverCopiesTheTableOfAnotherSchema() throws Exception {
        useOwnServer();
        createTables(
                KEYED_TABLE,
                "INSERT INTO $t VALUES (1, 5)",
                "CREATE SCHEMA staging; CREATE TABLE staging.$t AS SELECT 1 AS id, 7 AS amount",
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

            assertThat(hasSwapped).isTrue();
            assertThat(queryLocally("TABLE $t")).as("the rows after the swaps").containsExactly("1|5");
        } finally {
            threads.shutdownNow();
        }
    }

    /** Swaps the schemas before the first COPY statement, and again before the statement after it. */
    private Void forwardBytes(Socket input, Socket output) throws IOException, SQLException {
        try (output) {
            output.setTcpNoDelay(true);
            byte[] buffer = new byte[1 << 16];
            boolean wasCopy = false;
            for (int length; (length = input.getInputStream().read(buffer)) >= 0; ) {
                boolean isCopy = new String(buffer, 0, length, UTF_8).contains("COPY (") && !hasSwapped.getAndSet(true);
                if (isCopy || wasCopy) {
                    executeUpstream(SWAP_SCHEMAS);
                }
                wasCopy = isCopy;
                output.getOutputStream().write(buffer, 0, length);
            }
        }
        return null;
    }
}
