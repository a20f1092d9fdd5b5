package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.ingest.IngestMemory;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ProducerEpochs;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.SqlSession;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an HTTP producer is told stays true when its requests are delayed, pipelined or sent in pieces. */
@Timeout(120)
class HttpProducerTest {
    private static final String CLOSE_HEADER = "connection: close";

    private final TestCluster cluster = TestCluster.getShared();
    private final TestHttpClient http = cluster.createHttpClient(0);
    private final String table = cluster.createAccounts();

    private String epochPath = http.openEpoch(table, 1);

    private String createLine(int id) {
        return "{'changes':[{'op':'insert','table':'%s','row':{'id':%d,'balance':1}}]}\n".formatted(table, id);
    }

    private String createPath(long sequence) {
        return epochPath + sequence;
    }

    private List<Object> readIds() {
        return cluster.administrator.query("SELECT id FROM %s ORDER BY 1".formatted(table)).toList().stream()
                .map(List::getFirst)
                .toList();
    }

    @Test
    void savesCompleteLinesWhileTheInputEndsInsideALine() throws IOException {
        try (HttpSocket upload = new HttpSocket(http)) {
            upload.sendHead("/v1/transactions", 1000);
            upload.sendText(createLine(1) + "{'changes':[");

            upload.readUntil("timestamp");
        }
        assertThat(readIds()).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesARecreatedTableInAnOpenUpload(boolean hasProducer) throws IOException {
        try (HttpSocket upload = new HttpSocket(http)) {
            upload.sendHead(
                    hasProducer ? createPath(1) : "/v1/transactions",
                    2 * createLine(1).length(),
                    CLOSE_HEADER);
            upload.sendText(createLine(1));
            upload.readUntil("timestamp");
            cluster.administrator.execute(
                    "DROP TABLE %1$s CASCADE; CREATE TABLE %1$s (id bigint, balance int)".formatted(table));

            upload.sendText(createLine(2));

            assertThat(upload.readRemaining()).contains("timestamp");
        }
        assertThat(readIds()).containsExactly(2L);
    }

    /** Blocks the gateway's event loop until the result is completed. */
    private static CompletableFuture<Void> pauseEventLoop(Gateway gateway) {
        CompletableFuture<Void> pause = new CompletableFuture<>();
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        gateway.getIngest()
                .openStream(new CommitListener() {
                    @Override
                    public void handleCommit(int transactionCount, long timestamp, int firstIndex) {}

                    @Override
                    public void handleFailure(LockstepException failure) {
                        pause.complete(null);
                        resumption.join();
                    }
                })
                .refuseNext(new LockstepException(ErrorCode.UNAVAILABLE, "the test pauses the event loop"));
        pause.join();
        return resumption;
    }

    @Test
    void writesATableThatIsRecreatedWhileTheUploadsGatewayIsPaused() throws IOException, InterruptedException {
        try (HttpSocket upload = new HttpSocket(cluster.createHttpClient(1))) {
            upload.sendHead("/v1/transactions", 2 * createLine(1).length(), CLOSE_HEADER);
            upload.sendText(createLine(1));
            upload.readUntil("timestamp");
            CompletableFuture<Void> resumption = pauseEventLoop(cluster.gateways.get(1));
            try {
                cluster.administrator.execute(
                        "DROP TABLE %1$s CASCADE; CREATE TABLE %1$s (id bigint, balance int)".formatted(table));
                upload.sendText(createLine(2));
                // The outcome must not depend on whether the line is read before the resumption.
                Thread.sleep(200);
            } finally {
                resumption.complete(null);
            }

            assertThat(upload.readRemaining()).contains("timestamp");
        }
        assertThat(readIds()).containsExactly(2L);
    }

    /** The upload's gateway hears of the other one's GRANT only with a later timestamp. */
    @RepeatedTest(5)
    void honorsAnAcknowledgedGrantInAnOpenUpload() throws IOException {
        String user = TestCluster.createName("user");
        String otherTable = cluster.createAccounts();
        SqlSession administrator = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);
        administrator.executeScript(
                "CREATE USER %s PASSWORD 'secret'; GRANT WRITE ON %s TO %1$s".formatted(user, table), _ -> {});
        String otherLine = createLine(2).replace(table, otherTable);
        try (HttpSocket upload = new HttpSocket(cluster.createHttpClient(1).withUser(user, "secret"))) {
            upload.sendHead("/v1/transactions", createLine(1).length() + otherLine.length(), CLOSE_HEADER);
            upload.sendText(createLine(1));
            upload.readUntil("timestamp");
            administrator.executeScript("GRANT WRITE ON %s TO %s".formatted(otherTable, user), _ -> {});

            upload.sendText(otherLine);

            assertThat(upload.readRemaining()).contains("timestamp").doesNotContain("permission_denied");
        }
    }

    @Test
    void appliesNoPipelinedRequestAfterARefusedOne() throws IOException {
        http.post(createPath(1), createLine(1));
        try (HttpSocket connection = new HttpSocket(http)) {
            connection.sendRequest(createPath(1), createLine(2));
            connection.sendRequest(createPath(2), createLine(3), CLOSE_HEADER);

            assertThat(connection.readRemaining()).contains("sequence_conflict").doesNotContain("timestamp");
        }
        assertThat(readIds()).containsExactly(1L);
    }

    /** Starts a request whose first line is acknowledged, and whose second and last one will get sequence_conflict. */
    private void startConflictingRequest(HttpSocket connection) throws IOException {
        http.post(createPath(1), createLine(1) + createLine(2));
        connection.sendHead(createPath(1), 2 * createLine(1).length());
        connection.sendText(createLine(1));
        connection.readUntil("timestamp");
    }

    @Test
    void appliesNoPipelinedRequestAfterOneWhoseLaterLineIsRefused() throws IOException {
        try (HttpSocket connection = new HttpSocket(http)) {
            startConflictingRequest(connection);

            connection.sendText(createLine(3)
                    + connection.formatHead(createPath(3), createLine(4).length(), CLOSE_HEADER)
                    + createLine(4));

            assertThat(connection.readRemaining()).contains("sequence_conflict");
        }
        assertThat(readIds()).containsExactly(1L, 2L);
    }

    @Test
    void keepsAConnectionUsableAfterAnErrorLine() throws IOException {
        try (HttpSocket connection = new HttpSocket(http)) {
            startConflictingRequest(connection);
            connection.sendText(createLine(3));
            connection.readUntil("sequence_conflict");

            connection.sendRequest(createPath(2), createLine(2));
            connection.readUntil("timestamp");
            connection.sendRequest(http.openEpoch(table, 3) + 3, createLine(4), CLOSE_HEADER);

            assertThat(connection.readRemaining()).contains("timestamp");
        }
    }

    @Test
    void appliesNoPipelinedRequestThatArrivesAfterTheErrorLine() throws IOException {
        try (HttpSocket connection = new HttpSocket(http)) {
            startConflictingRequest(connection);
            connection.sendText(createLine(3));
            // The second request is delayed in the network until the error line has been written.
            connection.readUntil("sequence_conflict");

            connection.sendRequest(createPath(3), createLine(4), CLOSE_HEADER);
            assertThat(connection.readRemaining()).contains("HTTP/1.1 409", "producer_fenced");
        }
        assertThat(readIds()).containsExactly(1L, 2L);
        assertThat(http.post(http.openEpoch(table, 3) + 3, createLine(4)).status())
                .isEqualTo(200);
    }

    @Test
    void appliesNoRequestWhosePredecessorIsRefusedOnAnotherConnection() throws IOException {
        http.post(createPath(1), createLine(1));
        epochPath = http.openEpoch(table, 1);
        try (HttpSocket first = new HttpSocket(http);
                HttpSocket second = new HttpSocket(http)) {
            first.sendRequest(createPath(1), createLine(2), CLOSE_HEADER);
            second.sendRequest(createPath(2), createLine(3), CLOSE_HEADER);

            // The refusal that is committed first ends the epoch.
            assertThat(first.readRemaining()).containsAnyOf("sequence_conflict", "producer_fenced");
            assertThat(second.readRemaining()).containsAnyOf("sequence_gap", "producer_fenced");
        }
        assertThat(readIds()).as("the successor of the refused line is applied").containsExactly(1L);
    }

    @Test
    void answersAProducerThatHasEndedItsInput() throws IOException {
        try (HttpSocket connection = new HttpSocket(http)) {
            connection.sendRequest(createPath(1), createLine(1));
            connection.endOutput();

            assertThat(connection.readRemaining()).contains("timestamp");
        }
    }

    @Test
    void doesNotApplyAnAbandonedRequestAfterTheNextInstanceHasOpenedAnEpoch() throws IOException {
        IngestMemory memory = cluster.gateways.getFirst().getIngest().getMemory();
        try (MemoryAccount.Reservation otherUploads = memory.openReservation()) {
            // The upload waits for the growth permit, as it would wait in a paused gateway, until its client has left.
            IngestMemory.UserShare share = memory.getUserShare(Gateway.SUPERUSER_NAME);
            otherUploads.setSizeBytes(memory.getLimitBytes() / 2 + 1);
            assertThat(share.acquireGrowthPermit()).isTrue();
            try {
                try (HttpSocket abandoned = new HttpSocket(http)) {
                    abandoned.sendRequest(createPath(1), " ".repeat(100_000) + createLine(1));
                    TestCluster.waitUntil(share::hasWaitingUpload);
                }
                epochPath = cluster.createHttpClient(1).openEpoch(table, 1);
            } finally {
                share.releaseGrowthPermit();
            }
        }
        TestCluster.waitUntil(() -> memory.getUsedBytes() == 0);

        assertThat(http.post(createPath(1), createLine(2)).status()).isEqualTo(200);
        assertThat(readIds()).containsExactly(2L);
    }

    /** Returns the client of a new user without grants, and opens its epoch. */
    private TestHttpClient createUser() {
        cluster.administrator.execute("CREATE USER %s PASSWORD 'secret'".formatted(table));
        TestHttpClient client = http.withUser(table, "secret");
        epochPath = client.openEpoch(table, 1);
        return client;
    }

    /** Returns a connection that the gateway has already served. */
    private static HttpSocket openAcceptedSocket(TestHttpClient client) throws IOException {
        HttpSocket socket = new HttpSocket(client);
        socket.sendRequest("/v1/tickets", "");
        socket.readUntil("\"}");
        return socket;
    }

    private void grantWrite() {
        new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME)
                .executeScript("GRANT WRITE ON %1$s TO %1$s".formatted(table), _ -> {});
    }

    @Test
    void doesNotApplyADelayedCopyOfARefusedRetry() throws IOException {
        TestHttpClient producer = createUser();
        // The first attempt is delayed by a partition, or by a proxy that keeps its own connection to the gateway open.
        try (HttpSocket delayed = openAcceptedSocket(producer)) {
            assertThat(producer.post(createPath(1), createLine(1)).getError()).isEqualTo("403 permission_denied");
            grantWrite();

            delayed.sendRequest(createPath(1), createLine(1));
            assertThat(delayed.readRemaining()).contains("producer_fenced");
        }
        assertThat(readIds()).isEmpty();
        try (HttpSocket repeated = new HttpSocket(producer)) {
            repeated.sendRequest(producer.openEpoch(table, 1) + 1, createLine(1), CLOSE_HEADER);
            assertThat(repeated.readRemaining()).contains("timestamp");
        }
    }

    @Test
    void doesNotApplyALaterLineOfADelayedCopyAfterTheRefusedLineIsSentAgain() throws IOException {
        TestHttpClient producer = createUser();
        String lines = createLine(1) + createLine(2);
        try (HttpSocket delayed = openAcceptedSocket(producer)) {
            assertThat(producer.post(createPath(1), lines).getError()).isEqualTo("403 permission_denied");
            grantWrite();
            try (HttpSocket repeated = new HttpSocket(producer)) {
                repeated.sendRequest(producer.openEpoch(table, 1) + 1, createLine(1), CLOSE_HEADER);
                assertThat(repeated.readRemaining()).contains("timestamp");
            }

            delayed.sendRequest(createPath(1), lines, CLOSE_HEADER);
            assertThat(delayed.readRemaining()).contains("producer_fenced");
        }
        assertThat(readIds()).containsExactly(1L);
    }

    @Test
    void doesNotApplyACopyThatWaitsInTheBacklogOfAPausedGateway() throws IOException {
        TestHttpClient producer = createUser();
        CompletableFuture<Void> pause = new CompletableFuture<>();
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        cluster.servers.get(1).getEventLoops().execute(() -> {
            pause.complete(null);
            resumption.join();
        });
        pause.join();
        List<HttpSocket> copies = new ArrayList<>();
        try {
            // More connections than the event loop accepts in one iteration.
            for (int index = 0; index < 40; index++) {
                copies.add(new HttpSocket(cluster.createHttpClient(1).withUser(table, "secret")));
                copies.getLast().sendRequest(createPath(1), createLine(1), CLOSE_HEADER);
            }
            assertThat(producer.post(createPath(1), createLine(1)).getError()).isEqualTo("403 permission_denied");
            grantWrite();
            cluster.gateways.get(1).fetchCatalog().join();
            resumption.complete(null);

            for (HttpSocket copy : copies) {
                assertThat(copy.readRemaining()).contains("producer_fenced");
            }
        } finally {
            resumption.complete(null);
            for (HttpSocket copy : copies) {
                copy.close();
            }
        }
        assertThat(readIds()).isEmpty();
    }

    @Test
    void appliesACorrectedLineOnTheConnectionThatReportedItsRefusal() throws IOException {
        String line = createLine(2).replace(table, table + "_new");
        try (HttpSocket connection = new HttpSocket(http)) {
            connection.sendHead(createPath(1), createLine(1).length() + line.length());
            connection.sendText(createLine(1));
            connection.readUntil("timestamp");
            connection.sendText(line);
            connection.readUntil("undefined_table");
            cluster.administrator.execute("CREATE TABLE %s_new (id bigint, balance int)".formatted(table));

            connection.sendRequest(http.openEpoch(table, 2) + 2, line, CLOSE_HEADER);

            assertThat(connection.readRemaining()).contains("timestamp").doesNotContain("outcome_unknown");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void appliesACorrectedLineOnANewConnectionRightAfterTheGrant(int gatewayIndex) throws IOException {
        TestHttpClient producer = createUser();
        for (int sequence = 1; sequence <= 10; sequence++) {
            assertThat(producer.post(createPath(sequence), createLine(sequence)).getError())
                    .isEqualTo("403 permission_denied");
            grantWrite();

            epochPath = producer.openEpoch(table, sequence);
            try (HttpSocket corrected =
                    new HttpSocket(cluster.createHttpClient(gatewayIndex).withUser(table, "secret"))) {
                corrected.sendRequest(createPath(sequence), createLine(sequence), CLOSE_HEADER);
                assertThat(corrected.readRemaining()).contains("timestamp");
            }
            cluster.administrator.execute("REVOKE WRITE ON %1$s FROM %1$s".formatted(table));
        }
    }

    @Test
    void doesNotApplyADelayedSubmissionWhoseRetryGotASequenceGap() {
        Gateway gateway = cluster.gateways.get(1);
        Catalog catalog = gateway.fetchCatalog().join();
        long epochId = ProducerEpochs.parseId(epochPath.split("[=&]", -1)[3]);
        CompletableFuture<String> outcome = new CompletableFuture<>();
        IngestStream stream = gateway.getIngest()
                .openProducer(
                        ProducerIds.qualify(catalog.findUser(Gateway.SUPERUSER_NAME), table),
                        epochId,
                        2,
                        null,
                        new CommitListener() {
                            @Override
                            public void handleCommit(int transactionCount, long timestamp, int firstIndex) {
                                outcome.complete("applied");
                            }

                            @Override
                            public void handleFailure(LockstepException failure) {
                                outcome.complete(failure.getCode().getWireName());
                            }
                        });
        CompletableFuture<Void> pause = new CompletableFuture<>();
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        builder.addChange(ChangeShape.forDelete(catalog.getTable(table).definition()), 1);
        builder.commitTransaction();
        try {
            // The gateway pauses in the last check before the submission.
            stream.appendSegment(ValidSegment.validate(builder.buildSegment(), catalog, Gateway.SUPERUSER_NAME)
                    .withCatalogCheck(_ -> {
                        pause.complete(null);
                        resumption.join();
                    }));
            pause.join();
            assertThat(http.post(createPath(2), createLine(2)).getError()).isEqualTo("409 sequence_gap");
            assertThat(http.post(http.openEpoch(table, 1) + 1, createLine(1)).status())
                    .isEqualTo(200);
        } finally {
            resumption.complete(null);
        }

        assertThat(outcome.join()).isEqualTo("producer_fenced");
        assertThat(readIds()).containsExactly(1L);
    }

    @Test
    void fencesAnOpenUploadAfterASequenceGapOnAnotherConnection() throws IOException {
        try (HttpSocket upload = new HttpSocket(http)) {
            upload.sendHead(createPath(1), 3 * createLine(1).length(), CLOSE_HEADER);
            upload.sendText(createLine(1));
            upload.readUntil("timestamp");
            assertThat(http.post(createPath(3), createLine(9)).getError()).isEqualTo("409 sequence_gap");

            upload.sendText(createLine(2) + createLine(3));

            assertThat(upload.readRemaining()).contains("producer_fenced");
        }
        assertThat(readIds()).containsExactly(1L);
    }

    @Test
    void doesNotApplyADelayedCopyToATableThatIsCreatedAfterTheRefusal() throws IOException {
        String line = createLine(1).replace(table, table + "_new");
        try (HttpSocket delayed = openAcceptedSocket(http);
                HttpSocket reused = new HttpSocket(http)) {
            assertThat(http.post(createPath(1), line).getError()).isEqualTo("400 undefined_table");
            reused.sendRequest("/v1/sql", "{'sql':'CREATE TABLE %s_new (id bigint, balance int)'}".formatted(table));
            reused.readUntil("results");

            delayed.sendRequest(createPath(1), line, CLOSE_HEADER);
            assertThat(delayed.readRemaining()).contains("producer_fenced");

            reused.sendRequest(http.openEpoch(table, 1) + 1, line, CLOSE_HEADER);
            assertThat(reused.readRemaining()).contains("index");
        }
    }

    @Test
    void appliesACorrectedLineOnAConnectionThatIsOlderThanTheRefusal() throws IOException {
        try (HttpSocket pooled = openAcceptedSocket(http)) {
            assertThat(http.post(createPath(1), createLine(1).replace("balance", "absent"))
                            .status())
                    .isEqualTo(400);

            pooled.sendRequest(http.openEpoch(table, 1) + 1, createLine(1), CLOSE_HEADER);

            assertThat(pooled.readRemaining()).contains("timestamp");
        }
    }

    @Test
    void doesNotApplyACopyThatAProxyForwardsOnANewConnection() throws IOException {
        TestHttpClient producer = createUser();
        assertThat(producer.post(createPath(1), createLine(1)).getError()).isEqualTo("403 permission_denied");
        grantWrite();

        try (HttpSocket forwarded = new HttpSocket(producer)) {
            forwarded.sendRequest(createPath(1), createLine(1), CLOSE_HEADER);
            forwarded.readRemaining();
        }
        assertThat(readIds()).as("the refused transaction is applied").isEmpty();
    }

    @Test
    void doesNotApplyACopyOnAnOpenConnectionAfterASequenceGap() throws IOException {
        try (HttpSocket delayed = openAcceptedSocket(http)) {
            assertThat(http.post(createPath(2), createLine(2)).getError()).isEqualTo("409 sequence_gap");
            assertThat(http.post(http.openEpoch(table, 1) + 1, createLine(1)).status())
                    .isEqualTo(200);

            delayed.sendRequest(createPath(2), createLine(2), CLOSE_HEADER);
            delayed.readRemaining();
        }
        assertThat(readIds()).as("the refused transaction is applied").containsExactly(1L);
    }

    @Test
    void doesNotApplyACopyThatAProxyForwardsOnARecentlyUsedConnection() throws IOException {
        TestHttpClient producer = createUser();
        assertThat(producer.post(createPath(1), createLine(1)).getError()).isEqualTo("403 permission_denied");
        grantWrite();
        try (HttpSocket forwarded = openAcceptedSocket(producer)) {
            forwarded.sendRequest(createPath(1), createLine(1), CLOSE_HEADER);
            forwarded.readRemaining();
        }

        assertThat(readIds()).as("the refused transaction is applied").isEmpty();
    }

    /** The relay stands for a partition: it has the first attempt before the retry, and connects to the gateway afterward. */
    @Test
    void doesNotApplyAFirstAttemptWhoseHandshakeIsDelayed() throws IOException {
        TestHttpClient producer = createUser();
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket relay = new ServerSocket(0, 1, loopback);
                HttpSocket firstAttempt = new HttpSocket(producer, relay.getLocalPort());
                Socket inbound = relay.accept()) {
            String request =
                    firstAttempt.formatHead(createPath(1), createLine(1).length(), CLOSE_HEADER) + createLine(1);
            firstAttempt.sendText(request);
            assertThat(producer.post(createPath(1), createLine(1)).getError()).isEqualTo("403 permission_denied");
            grantWrite();

            try (Socket outbound = new Socket(loopback, producer.port())) {
                outbound.getOutputStream().write(inbound.getInputStream().readNBytes(request.length()));
                outbound.getInputStream().transferTo(inbound.getOutputStream());
            }
        }

        assertThat(readIds()).as("the refused transaction is applied").isEmpty();
    }
}
