package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Messages that follow a write whose outcome is open, a cancel request, the end of a transaction or a fatal error. */
@Timeout(120)
final class MessageOrderTest {
    private static final String DUPLICATE = "INSERT INTO items VALUES (1)";

    @AutoClose
    private final TestServer server = new TestServer();

    @AutoClose
    private ProtocolClient client;

    @BeforeEach
    void connect() throws IOException {
        server.executeScript("CREATE TABLE items (id integer PRIMARY KEY); INSERT INTO items VALUES (1)");
        client = ProtocolClient.connect(server);
    }

    @Test
    void sendsAllRowsOfAPortalThatContinuesAfterAWrite() throws IOException {
        client.runQuery("BEGIN");
        client.addParse("", "SELECT repeat('x', 100) FROM generate_series(1, 5000)")
                .addBind("rows", "")
                .addExecute("rows", 10)
                .sync();

        List<String> replies = client.addStatement("INSERT INTO items VALUES (2)")
                .addExecute("rows", 0)
                .sync();

        assertThat(replies.stream().filter(reply -> reply.startsWith("D")).count())
                .isEqualTo(4990);
        assertThat(replies).startsWith("1", "2", "C INSERT 0 1").endsWith("C SELECT 4990", "Z T");
    }

    @Test
    void leavesTheCountsToTheCommitAcrossANamedParse() throws IOException {
        client.addStatement("DELETE FROM items").addParse("named", "SELECT 1");
        server.runBeforeCommit("INSERT INTO items VALUES (2)");

        assertThat(client.sync()).containsExactly("1", "2", "C DELETE 2", "1", "Z I");
    }

    @Test
    void undoesAParseThatFollowsAFailedWrite() throws IOException {
        assertThat(client.addStatement(DUPLICATE)
                        .addParse("", "DELETE FROM items")
                        .addParse("named", "SELECT 1")
                        .sync())
                .containsExactly("1", "2", "E 23505", "Z I");

        assertThat(client.addParse("named", "SELECT 1")
                        .addBind("", "")
                        .addExecute("", 0)
                        .sync())
                .containsExactly("1", "2", "E 23505", "Z I");
    }

    @Test
    void skipsASimpleQueryThatFollowsAFailedWrite() throws Exception {
        assertThat(client.addStatement(DUPLICATE)
                        .addQuery("SELECT 1")
                        .addStatement("DELETE FROM items")
                        .sync())
                .containsExactly("1", "2", "E 23505", "Z I");

        assertThat(client.runQuery("SELECT id FROM items")).containsExactly("T", "D 1", "C SELECT 1", "Z I");
    }

    @Test
    void skipsACloseThatFollowsAFailedWrite() throws IOException {
        client.addParse("named", "SELECT 1").sync();
        client.addStatement(DUPLICATE)
                .addMessage('C', body -> body.writeByte('S').writeString("named"))
                .sync();

        assertThat(client.addBind("", "named").sync())
                .as("the replies to the Bind")
                .containsExactly("2", "Z I");
    }

    @Test
    void skipsADeallocateThatFollowsAFailedWrite() throws IOException {
        client.addParse("named", "SELECT 1").sync();
        client.addStatement(DUPLICATE).addStatement("DEALLOCATE ALL").sync();

        assertThat(client.addBind("", "named").sync()).containsExactly("2", "Z I");
    }

    @Test
    void keepsTheUnnamedStatementOfAFailedWrite() throws IOException {
        client.addStatement(DUPLICATE)
                .addStatement("DELETE FROM items")
                .addQuery("SELECT 1")
                .sync();

        assertThat(client.addBind("", "").addExecute("", 0).sync()).containsExactly("2", "E 23505", "Z I");
    }

    @Test
    void undoesOnlyTheMessagesAfterTheFailedWrite() throws IOException {
        client.addParse("closed", "SELECT 1").addParse("replaced", "SELECT 2").sync();
        client.addStatement("INSERT INTO items VALUES (2)")
                .addMessage('C', body -> body.writeByte('S').writeString("closed"))
                .addStatement(DUPLICATE)
                .addMessage('C', body -> body.writeByte('S').writeString("replaced"))
                .addParse("replaced", "SELECT 3")
                .sync();

        assertThat(client.addBind("", "replaced")
                        .addExecute("", 0)
                        .addBind("", "closed")
                        .sync())
                .containsExactly("2", "D 2", "C SELECT 1", "E 26000", "Z I");
    }

    @Test
    void runsAPipelineWhoseReplacedStatementsExceedTheUndoLimit() throws Exception {
        for (int id = 2; id < 22; id++) {
            client.addStatement("INSERT INTO items VALUES (%d) -- %s".formatted(id, "x".repeat(1 << 20)));
        }

        assertThat(client.sync()).filteredOn("C INSERT 0 1"::equals).hasSize(20);
        assertThat(server.queryRows("SELECT * FROM items")).hasSize(21);
    }

    @Test
    void refusesASecondExecuteOfAWrite() throws IOException {
        assertThat(client.addStatement("INSERT INTO items VALUES (2)")
                        .addExecute("", 0)
                        .sync())
                .containsExactly("1", "2", "C INSERT 0 1", "E 55000", "Z I");
    }

    @Test
    void ignoresACancelRequestWhileIdle() throws IOException {
        client.cancelStatement();

        assertThat(client.runQuery("SELECT 1")).containsExactly("T", "D 1", "C SELECT 1", "Z I");
    }

    @Test
    void keepsAHeldCursorOnlyIfItsTransactionCommits() throws IOException {
        client.runQuery("DECLARE kept CURSOR WITH HOLD FOR SELECT 1");
        client.runQuery("BEGIN; DECLARE discarded CURSOR WITH HOLD FOR SELECT 2; ROLLBACK");

        assertThat(client.runQuery("FETCH kept; FETCH discarded"))
                .containsExactly("T", "D 1", "C FETCH 1", "E 34000", "Z I");
    }

    @Test
    void failsACommitByTheErrorOfAHeldCursor() throws Exception {
        server.executeScript("CREATE TABLE log (id integer)");
        client.runQuery("BEGIN; DECLARE held CURSOR WITH HOLD FOR SELECT 1 / (id - 1) FROM items");

        assertThat(client.runQuery("INSERT INTO log VALUES (1); COMMIT")).endsWith("E 22012", "Z I");
        assertThat(server.queryRows("SELECT * FROM log")).isEmpty();
    }

    @Test
    void reportsAFatalErrorToAClientThatIsStillSending() throws IOException {
        client.addData('d', new byte[65 << 20]);

        assertThat(client.readReplies()).containsExactly("E 08P01");
    }
}
