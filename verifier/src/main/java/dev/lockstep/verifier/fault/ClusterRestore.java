package dev.lockstep.verifier.fault;

import dev.lockstep.verifier.Polling;
import dev.lockstep.verifier.actor.ProbeSchema;
import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.model.Column;
import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.model.View;
import dev.lockstep.verifier.protocol.Feed;
import dev.lockstep.verifier.protocol.FeedRequest;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.HttpConnection;
import dev.lockstep.verifier.protocol.HttpProducerStream;
import dev.lockstep.verifier.protocol.JavaClient;
import dev.lockstep.verifier.protocol.ProducerStream;
import dev.lockstep.verifier.protocol.RequestException;
import dev.lockstep.verifier.protocol.SubmitReply;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** Restores all disks from a copy, and checks that cursors and clients of the discarded history are refused. */
public final class ClusterRestore {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String EXPIRED = "cursor_expired";

    private final LocalCluster cluster;
    private final Findings findings;
    private final Gateway gateway;
    private final JavaClient.Factory javaClients;
    private final ProbeSchema schema = ProbeSchema.createRandom();
    private final List<Selection> selections = List.of(Selection.selectAll(new View(
            0, schema.getViewName(), View.Kind.QUERY, "", List.of(new Column("total", "int8", 0, Column.NO_SCALE)))));

    private interface Request {
        void sendRequest() throws IOException, InterruptedException;
    }

    public ClusterRestore(LocalCluster cluster, Findings findings, Gateway gateway, JavaClient.Factory javaClients) {
        this.cluster = cluster;
        this.findings = findings;
        this.gateway = gateway;
        this.javaClients = javaClients;
    }

    /** Discards only its own transactions, so no other client may be running. */
    public void checkRestore() throws IOException, InterruptedException, TimeoutException {
        findings.logMessage("fault " + Fault.RESTORE);
        ProbeSchema.executeStatements(gateway, schema.formatCreation());
        commitAmount(new HttpProducerStream(gateway.getHttp(), schema.name(), 1));
        String keptCursor = readCursor(gateway.getHttp().openFeed(new FeedRequest(selections, "", 0), false, TIMEOUT));
        restartCluster(false);
        try (JavaClient oldClient = javaClients.connect(schema.name(), schema.password());
                JavaClient newClient = javaClients.connect(schema.name(), schema.password())) {
            AtomicLong feedTimestamp = new AtomicLong();
            CompletableFuture<String> oldFeed = oldClient.subscribe(
                    schema.getViewName(), keptCursor, (timestamp, _) -> feedTimestamp.set(timestamp));
            long lostTimestamp = commitAmount(oldClient.openProducer("lost", 1));
            Polling.waitUntil(() -> feedTimestamp.get() >= lostTimestamp, TIMEOUT, () -> "a Java feed had resumed");
            String lostCursor = gateway.getHttp().fetchCursor(keptCursor);
            restartCluster(true);

            checkCursor(keptCursor, "", "", "");
            checkCursor(lostCursor, EXPIRED, "72000", "history_mismatch");
            checkCode("a running Java feed", EXPIRED, HttpConnection.awaitReply(oldFeed, TIMEOUT));
            checkCode(
                    "a new Java feed",
                    EXPIRED,
                    HttpConnection.awaitReply(
                            newClient.subscribe(schema.getViewName(), lostCursor, (_, _) -> {}), TIMEOUT));
            checkCode(
                    "a running Java client's producer",
                    "history_mismatch",
                    submitAmount(oldClient.openProducer("later", 1)).getErrorCode());
        }
        ProbeSchema.executeStatements(gateway, schema.formatDeletion());
        findings.incrementCount("faults_restore");
    }

    /** Kills all nodes, saves their directories or replaces them by the saved ones, and starts them. */
    private void restartCluster(boolean isRestoring) throws IOException, InterruptedException {
        List<Node> nodes = cluster.getStatus().getNodes();
        cluster.killNodes(nodes);
        for (Node node : nodes) {
            if (isRestoring) {
                NodeFaults.replaceDirectory(node);
            } else {
                NodeFaults.saveDirectory(node);
            }
        }
        cluster.startNodes();
    }

    private SubmitReply submitAmount(ProducerStream stream) throws IOException, InterruptedException {
        stream.sendTransaction(ProbeSchema.createInsert(schema.name(), 1));
        return stream.finishStream(TIMEOUT);
    }

    private long commitAmount(ProducerStream stream) throws IOException, InterruptedException {
        SubmitReply reply = submitAmount(stream);
        if (reply.error().isPresent()) {
            throw reply.error().get();
        }
        return reply.positions().getFirst().timestamp();
    }

    private void checkCursor(String cursor, String expectedHttpCode, String expectedSqlState, String expectedReadCode)
            throws IOException, InterruptedException, TimeoutException {
        FeedRequest request = new FeedRequest(selections, cursor, 0);
        checkRequest(
                "an HTTP feed after cursor=" + cursor,
                expectedHttpCode,
                () -> readCursor(gateway.getHttp().openFeed(request, false, TIMEOUT)));
        checkRequest(
                "a SQL feed after cursor=" + cursor,
                expectedSqlState,
                () -> readCursor(gateway.openSql(TIMEOUT).openFeed(request, false)));
        checkRequest(
                "a read with min_timestamp=" + cursor,
                expectedReadCode,
                () -> gateway.getHttp().fetchCursor(cursor));
    }

    private static String readCursor(Feed feed) throws IOException {
        try (feed) {
            return feed.readEvent().cursor();
        }
    }

    /** Repeats request until it succeeds, which has the empty code, or fails permanently. */
    private void checkRequest(String description, String expectedCode, Request request)
            throws IOException, InterruptedException, TimeoutException {
        try {
            Polling.waitUntil(
                    () -> {
                        request.sendRequest();
                        return true;
                    },
                    TIMEOUT,
                    () -> description + " was answered");
            checkCode(description, expectedCode, "");
        } catch (RequestException refusal) {
            checkCode(description, expectedCode, refusal.getCode());
        }
    }

    private void checkCode(String description, String expectedCode, String code) {
        if (!code.equals(expectedCode)) {
            findings.addViolation(
                    Promise.SINGLE_HISTORY,
                    "after a restore, %s got code=\"%s\" instead of \"%s\"".formatted(description, code, expectedCode));
        }
    }
}
