package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** As in PostgreSQL, a portal ends with the subtransaction that has opened it. */
@Timeout(60)
final class PortalSavepointTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void keepsAnEarlierPortalAcrossAFailureAndItsRollback() throws IOException {
        try (ProtocolClient client = ProtocolClient.connect(server)) {
            client.runQuery("BEGIN");
            client.addParse("s", "SELECT * FROM generate_series(1, 3) ORDER BY 1")
                    .addBind("earlier", "s")
                    .addExecute("earlier", 1)
                    .sync();
            client.runQuery("SAVEPOINT p");
            client.addBind("later", "s").sync();

            client.runQuery("SELECT 1 / 0");
            assertThat(client.addExecute("earlier", 1).sync()).containsExactly("E 25P02", "Z E");
            client.runQuery("ROLLBACK TO p");

            assertThat(client.addExecute("earlier", 1).sync()).containsExactly("D 2", "s", "Z T");
            assertThat(client.addExecute("later", 1).sync()).containsExactly("E 34000", "Z E");
        }
    }
}
