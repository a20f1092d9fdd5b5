package dev.lockstep.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.gateway.TestHttpClient.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HttpTransactionsTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final TestHttpClient first = cluster.createHttpClient(0);
    private final TestHttpClient second = cluster.createHttpClient(1);
    private final String table = cluster.createAccounts();
    private final String producerPath = first.openEpoch(table, 1);

    private String createInsert(int id) {
        return "{'op':'insert','table':'%s','row':{'id':%d,'balance':'1.00'}}".formatted(table, id);
    }

    private String createAdd(String amount) {
        return "{'changes':[{'op':'update','table':'%s','key':{'id':1},'add':{'balance':%s}}]}"
                .formatted(table, amount);
    }

    private String createTransaction(int rowCount) {
        return IntStream.rangeClosed(1, rowCount)
                .mapToObj(this::createInsert)
                .collect(Collectors.joining(",", "{'changes':[", "]}"));
    }

    private String queryTotal() {
        return second.post("/v1/query", "{'queries':['SELECT * FROM %s_total']}".formatted(table))
                .getJson()
                .at("/results/0/rows/0")
                .toString()
                .replace('"', '\'');
    }

    @Test
    void repliesToEachLineInApplicationOrder() {
        String[] lines = Stream.concat(
                        Stream.of(createTransaction(1)),
                        Stream.generate(() -> createAdd("1")).limit(20_000))
                .toArray(String[]::new);

        List<JsonNode> replies = first.post("/v1/transactions", lines).getLines();

        assertThat(replies)
                .hasSize(lines.length)
                .doesNotHaveDuplicates()
                .isSortedAccordingTo(Comparator.<JsonNode>comparingLong(
                                line -> line.get("timestamp").asLong())
                        .thenComparingInt(line -> line.get("index").asInt()));
        assertThat(queryTotal()).isEqualTo("[1,'20001.00']");
    }

    @Test
    void repeatsTheReplyToAnInsertWhoseDefaultUsesNow() {
        cluster.administrator.execute(
                "CREATE TABLE %s_events (id bigint, at timestamptz DEFAULT now())".formatted(table));
        String line = "{'changes':[{'op':'insert','table':'%s_events','row':{'id':1}}]}".formatted(table);

        assertThat(first.post(producerPath + 1, line).body())
                .contains("index")
                .isEqualTo(second.post(producerPath + 1, line).body());
        assertThat(first.post("/v1/sql", "{'sql':'DELETE FROM %s_events WHERE at IS NOT NULL'}".formatted(table))
                        .getJson()
                        .get("row_counts"))
                .hasToString("[1]");
    }

    @Test
    void endsTheReplyAtTheFirstInvalidLine() {
        Reply reply = first.post(producerPath + 1, createTransaction(1), createAdd("'many'"), createAdd("5"));

        assertThat(reply.getLines()).hasSize(2);
        assertThat(reply.getError()).isEqualTo("200 invalid_text_representation");
        assertThat(reply.body()).contains("line 2", "balance", "many");
        assertThat(second.get("/v1/producers/" + table)
                        .getJson()
                        .get("last_sequence")
                        .asInt())
                .isEqualTo(1);
        assertThat(first.post(first.openEpoch(table, 2) + 2, createAdd("true")).getError())
                .isEqualTo("400 datatype_mismatch");
        assertThat(queryTotal()).isEqualTo("[1,'1.00']");
    }

    @Test
    void answersAnOverlappingRetryWithTheOriginalReply() {
        List<JsonNode> original = new ArrayList<>(first.post(producerPath + 1, createTransaction(1), createAdd("10"))
                .getLines());
        original.addAll(first.post(producerPath + 3, createAdd("100")).getLines());

        List<JsonNode> retry = second.post(producerPath + 2, createAdd("'10.00'"), createAdd("100"), createAdd("1000"))
                .getLines();

        assertThat(retry).hasSize(3).startsWith(original.get(1), original.get(2));
        assertThat(first.post(producerPath + 4, createAdd("1000")).getLines()).containsExactly(retry.get(2));
        assertThat(queryTotal()).isEqualTo("[1,'1111.00']");
    }

    @Test
    void appliesNothingAfterAConflictOrAGap() {
        first.post(producerPath + 1, createTransaction(1), createAdd("10"));

        Reply conflict = second.post(producerPath + 1, createTransaction(1), createAdd("11"), createAdd("100"));

        assertThat(conflict.getLines()).hasSize(2);
        assertThat(conflict.getError()).isEqualTo("200 sequence_conflict");
        assertThat(second.post(second.openEpoch(table, 3) + 4, createAdd("100")).getError())
                .isEqualTo("409 sequence_gap");
        assertThat(queryTotal()).isEqualTo("[1,'11.00']");
    }

    @Test
    void recognizesTheRetryOfAChunkedTransaction() {
        Reply original = first.post(producerPath + 1, createTransaction(30_000));

        assertThat(second.post(producerPath + 1, createTransaction(30_000)).body())
                .isEqualTo(original.body());
        assertThat(second.post(producerPath + 1, createTransaction(30_001)).getError())
                .isEqualTo("409 sequence_conflict");
        assertThat(queryTotal()).isEqualTo("[30000,'30000.00']");
    }

    @Test
    void appliesNothingOfAnUploadThatIsCutOffAndDoesNotStallOthers() throws IOException {
        byte[] body = createTransaction(60_000).replace('\'', '"').getBytes(UTF_8);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), first.port())) {
            socket.getOutputStream()
                    .write("POST %s1 HTTP/1.1\r\nauthorization: %s\r\ncontent-length: %d\r\n\r\n"
                            .formatted(producerPath, first.headers().get("authorization"), body.length)
                            .getBytes(UTF_8));
            socket.getOutputStream().write(body, 0, body.length / 2);

            assertThat(first.post("/v1/transactions", createTransaction(1)).status())
                    .isEqualTo(200);
            assertThat(queryTotal()).isEqualTo("[1,'1.00']");
        }
        assertThat(first.post(producerPath + 1, createTransaction(2)).status()).isEqualTo(200);
        assertThat(queryTotal()).isEqualTo("[2,'2.00']");
    }

    @Test
    void acceptsFilesAsUsersSaveThem() {
        String reordered = "{'changes':[{'add':{'BALANCE':2e0},'key':{'id':'1'},'op':'Update','table':'%s'}]}"
                .formatted(table.toUpperCase(Locale.ROOT));

        Reply reply = first.post(
                "/v1/transactions",
                "\uFEFF" + createTransaction(1) + "\r",
                "\r",
                " ",
                reordered + "\r",
                "{'changes':[]}",
                "");

        assertThat(reply.getLines()).hasSize(3).allMatch(line -> line.has("timestamp"));
        assertThat(queryTotal()).isEqualTo("[1,'3.00']");
    }

    @Test
    void writesToATableThatAnotherGatewayHasJustRecreated() {
        second.post("/v1/transactions", createTransaction(1));
        cluster.administrator.execute(
                "DROP TABLE %1$s CASCADE; CREATE TABLE %1$s (id bigint PRIMARY KEY, balance numeric(18,2))"
                        .formatted(table));

        assertThat(second.post("/v1/transactions", createTransaction(3)).status())
                .isEqualTo(200);
        assertThat(cluster.administrator.query("SELECT * FROM " + table).getRowCount())
                .isEqualTo(3);
    }

    @Test
    void refusesAMisspeltOrIncompleteProducer() {
        assertThat(first.post(producerPath.replace("&sequence=", ""), createTransaction(1))
                        .getError())
                .isEqualTo("400 invalid_request");
        assertThat(first.post("/v1/transactions?producr=a&seq=1", createTransaction(1))
                        .getError())
                .isEqualTo("400 invalid_request");
        assertThat(first.post(producerPath + 0, createTransaction(1)).getError())
                .isEqualTo("400 invalid_parameter_value");
    }
}
