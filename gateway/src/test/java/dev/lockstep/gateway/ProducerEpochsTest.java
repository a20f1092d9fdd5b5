package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.gateway.TestHttpClient.Reply;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How the epochs of an HTTP producer are opened, continued and ended. */
@Timeout(120)
class ProducerEpochsTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final TestHttpClient first = cluster.createHttpClient(0);
    private final TestHttpClient second = cluster.createHttpClient(1);

    /** The name of the table and the producer. */
    private final String name = cluster.createAccounts();

    private String[] createInserts(int... ids) {
        return IntStream.of(ids)
                .mapToObj(id ->
                        "{'changes':[{'op':'insert','table':'%s','row':{'id':%d,'balance':0}}]}".formatted(name, id))
                .toArray(String[]::new);
    }

    private void assertIds(Object... expectedIds) {
        assertThat(cluster.administrator.query("SELECT id FROM " + name).toList())
                .map(List::getFirst)
                .containsExactlyInAnyOrder(expectedIds);
    }

    @Test
    void answersOnlyRetriesInAFencedEpoch() {
        String fencedPath = first.openEpoch(name, 1);
        Reply original = first.post(fencedPath + 1, createInserts(1, 2));

        assertThat(second.requestEpoch(name, 3).getJson().get("last_sequence").asLong())
                .isEqualTo(2);

        Reply retry = second.post(fencedPath + 1, createInserts(1, 2, 3));
        assertThat(retry.body()).startsWith(original.body());
        assertThat(retry.getError()).isEqualTo("200 producer_fenced");
        assertThat(first.post(fencedPath + 2, createInserts(9)).getError()).isEqualTo("409 producer_fenced");
        assertThat(first.post(fencedPath + 3, createInserts(3)).getError()).isEqualTo("409 producer_fenced");
        assertIds(1L, 2L);
    }

    @Test
    void appliesALineOnceAllEarlierOnesAreMatchedInAnyOrder() {
        Reply original = first.post(first.openEpoch(name, 1) + 1, createInserts(1, 2, 3, 4));
        String path = first.openEpoch(name, 2);

        for (int sequence : List.of(3, 4, 2)) {
            assertThat(second.post(path + sequence, createInserts(sequence)).getJson())
                    .isEqualTo(original.getLines().get(sequence - 1));
        }

        assertThat(first.post(path + 5, createInserts(5)).status()).isEqualTo(200);
        assertIds(1L, 2L, 3L, 4L, 5L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesALineWhileAnEarlierOneIsUnmatched(int matchedSequence) {
        first.post(first.openEpoch(name, 1) + 1, createInserts(1, 2));
        String path = first.openEpoch(name, 1);
        assertThat(first.post(path + matchedSequence, createInserts(matchedSequence))
                        .status())
                .isEqualTo(200);

        Reply refusal = second.post(path + 3, createInserts(3));

        assertThat(refusal.getError()).isEqualTo("409 sequence_gap");
        assertThat(refusal.body()).contains("next sequence is " + (3 - matchedSequence));
        assertThat(first.post(path + 1, createInserts(1, 2, 3)).body())
                .contains("producer_fenced", "ended by sequence_gap at sequence=3");
        assertIds(1L, 2L);
    }

    @Test
    void ignoresTheMatchesAndRefusalsOfAFencedEpoch() {
        String fencedPath = first.openEpoch(name, 1);
        first.post(fencedPath + 1, createInserts(1));
        String path = first.openEpoch(name, 2);
        assertThat(first.post(fencedPath + 2, "{'changes':7}").getError()).isEqualTo("409 producer_fenced");
        assertThat(first.post(path + 2, createInserts(2)).status()).isEqualTo(200);

        String replayPath = first.openEpoch(name, 2);
        assertThat(first.post(path + 2, createInserts(2)).status()).isEqualTo(200);

        assertThat(first.post(replayPath + 3, createInserts(3)).getError()).isEqualTo("409 sequence_gap");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void keepsTheEpochAfterABrokenUpload(int sequence) throws IOException {
        String path = first.openEpoch(name, 1);
        first.post(path + 1, createInserts(1));
        try (HttpSocket upload = new HttpSocket(first)) {
            upload.sendHead(path + sequence, 1000);
            upload.sendText("{'changes':[");
            upload.endOutput();
            assertThat(upload.readRemaining()).contains("outcome_unknown");
        }

        assertThat(second.post(path + 2, createInserts(2)).status()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'first_sequence':2}   | 409 sequence_gap
            {'first_sequence':0}   | 400 invalid_parameter_value
            {'first_sequence':'a'} | 400 invalid_request
            {'first_sequence':1.5} | 400 invalid_request
            {'sequence':1}         | 400 invalid_request
            {}                     | 400 invalid_request
            ""                     | 400 invalid_request
            """)
    void keepsTheEpochAfterARefusedOpening(String body, String expectedError) {
        String path = first.openEpoch(name, 1);

        assertThat(second.post("/v1/producers/%s/epochs".formatted(name), body).getError())
                .isEqualTo(expectedError);

        assertThat(first.post(path + 1, createInserts(1)).status()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "'', 400 producer_epoch_required",
        "&producer_epoch=1, 400 invalid_parameter_value",
        "&producer_epoch=0000000000000000, 400 invalid_parameter_value",
        "&producer_epoch=0123456789abcdef, 409 producer_fenced"
    })
    void refusesAProducerWithoutAnIssuedEpoch(String parameter, String expectedError) {
        assertThat(first.post("/v1/transactions?sequence=1&producer=" + name + parameter, createInserts(1))
                        .getError())
                .isEqualTo(expectedError);
        assertIds();
    }

    @Test
    void leavesOneOfConcurrentlyOpenedEpochsOpen() {
        List<CompletableFuture<String>> openings = IntStream.range(0, 8)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> cluster.createHttpClient(index % 2).openEpoch(name, 1), Thread::startVirtualThread))
                .toList();
        List<String> paths = openings.stream().map(CompletableFuture::join).toList();

        assertThat(paths).doesNotHaveDuplicates();
        assertThat(paths)
                .map(path -> first.post(path + 2, createInserts(2)).getError())
                .containsOnly("409 producer_fenced", "409 sequence_gap")
                .containsOnlyOnce("409 sequence_gap");
    }

    @Test
    void acceptsAnIdThatEndsLikeThePathOfEpochs() {
        first.post(first.openEpoch(name + "/epochs", 1) + 1, createInserts(1));

        assertThat(first.get("/v1/producers/%s/epochs".formatted(name)).body()).contains("\"last_sequence\":1");
    }
}
