package dev.lockstep.verifier.actor;

import com.google.common.collect.ImmutableList;
import dev.lockstep.verifier.Polling;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.HttpProducerStream;
import dev.lockstep.verifier.protocol.JavaClient;
import dev.lockstep.verifier.protocol.ProducerStream;
import dev.lockstep.verifier.protocol.SqlConnection;
import dev.lockstep.verifier.protocol.SubmitReply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeoutException;

/** Runs competing and restarted producers, and retries across DDL and REVOKE, alternately over HTTP and the Java client. */
public final class StreamProbe implements Actor {
    private static final Duration STEP_DELAY = Duration.ofSeconds(1);
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(20);

    /** Each transaction adds its own power of ten, so the total shows how often each is applied. */
    private static final ImmutableList<Long> AMOUNTS = ImmutableList.of(1L, 10L, 100L, 1_000L, 10_000L);

    private static final long COMPETITOR_AMOUNT = 100_000;
    private static final int MAX_LINE_GAP_MILLIS = 8;

    private final Context context;
    private final Random random;
    private final Optional<JavaClient.Factory> javaClients;
    private final Deque<ProbeSchema> undeletedSchemas = new ArrayDeque<>();
    private boolean usesJava;

    private interface StreamFactory {
        ProducerStream openProducer(String producerId, long firstSequence) throws IOException, InterruptedException;
    }

    public StreamProbe(Context context, Random random, Optional<JavaClient.Factory> javaClients) {
        this.context = context;
        this.random = random;
        this.javaClients = javaClients;
    }

    public static String getCountName(boolean usesJava) {
        return usesJava ? "java_producer_probes" : "http_producer_probes";
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        Thread.sleep(STEP_DELAY);
        deleteSchemas();
        ProbeSchema schema = ProbeSchema.createRandom();
        undeletedSchemas.add(schema);
        executeStatements(schema.formatCreation());
        usesJava = javaClients.isPresent() && !usesJava;
        if (usesJava) {
            probeJavaClient(schema);
        } else {
            probeHttp(schema);
        }
        context.findings().incrementCount(getCountName(usesJava));
    }

    @Override
    public void close() throws IOException {
        deleteSchemas();
    }

    private void probeHttp(ProbeSchema schema) throws IOException, InterruptedException {
        String userInfo = schema.name() + ":" + schema.password() + "@";
        try (Gateway first = context.pickGateway(random).createWithUserInfo(userInfo);
                Gateway second = context.pickGateway(random).createWithUserInfo(userInfo)) {
            StreamFactory streams = (id, sequence) ->
                    new HttpProducerStream((random.nextBoolean() ? first : second).getHttp(), id, sequence);
            checkCompetitors(schema, streams);
            checkRetry(schema, streams);
        }
    }

    private void probeJavaClient(ProbeSchema schema) throws IOException, InterruptedException {
        try (JavaClient client = javaClients.orElseThrow().connect(schema.name(), schema.password())) {
            NavigableMap<Long, Long> sumsByTimestamp = new ConcurrentSkipListMap<>(Map.of(0L, 0L));
            CompletableFuture<String> end = client.subscribe(
                    schema.getViewName(), "", (timestamp, sum) -> sumsByTimestamp.merge(timestamp, sum, Long::sum));
            checkCompetitors(schema, client::openProducer);
            checkRetry(schema, client::openProducer);
            checkFeed(schema, sumsByTimestamp, end);
        }
    }

    private void checkFeed(ProbeSchema schema, NavigableMap<Long, Long> sumsByTimestamp, CompletableFuture<String> end)
            throws IOException, InterruptedException {
        try (SqlConnection connection = context.pickGateway(random).openSql(Context.READ_TIMEOUT)) {
            waitUntil(() -> end.isDone() || sumsByTimestamp.size() > 1);
            long total = connection.queryNumber("SELECT total FROM " + schema.getViewName());
            long timestamp = connection.getTimestamp("last_read_timestamp");
            waitUntil(() -> end.isDone() || sumsByTimestamp.lastKey() >= timestamp);
            long feedTotal =
                    sumsByTimestamp.headMap(timestamp, true).values().stream().reduce(0L, Long::sum);
            if (end.isDone() || feedTotal != total) {
                context.findings()
                        .addViolation(
                                Promise.EXACTLY_ONCE_FEEDS,
                                "a Java feed has total=%d instead of %d at timestamp=%d, and end=%s"
                                        .formatted(feedTotal, total, timestamp, end.getNow("none")));
            }
        }
    }

    /** Lets a second instance race for the number 2, while the first sends further transactions or is aborted. */
    private void checkCompetitors(ProbeSchema schema, StreamFactory streams) throws IOException, InterruptedException {
        ProducerStream first = streams.openProducer("competing", 1);
        first.sendTransaction(ProbeSchema.createInsert(schema.name(), AMOUNTS.getFirst()));
        waitUntil(() -> schema.readTotal(context.pickGateway(random)) > 0);
        ProducerStream competitor = streams.openProducer("competing", 2);
        competitor.sendTransaction(ProbeSchema.createInsert(schema.name(), COMPETITOR_AMOUNT));
        Thread.sleep(random.nextInt(10 * MAX_LINE_GAP_MILLIS));
        for (long amount : AMOUNTS.subList(1, AMOUNTS.size())) {
            first.sendTransaction(ProbeSchema.createInsert(schema.name(), amount));
            Thread.sleep(random.nextInt(MAX_LINE_GAP_MILLIS));
        }
        SubmitReply firstReply = first.finishStream(random.nextInt(4) == 0 ? Duration.ZERO : REPLY_TIMEOUT);
        SubmitReply competitorReply = competitor.finishStream(REPLY_TIMEOUT);
        long total = schema.readTotal(context.pickGateway(random));
        String firstDigits = Long.toString(total % COMPETITOR_AMOUNT);
        long competitorCount = total / COMPETITOR_AMOUNT;
        boolean isPrefix = firstDigits.matches(competitorCount == 0 ? "1+" : "1") && competitorCount <= 1;
        checkInput(
                isPrefix
                        && isTruthful(firstReply, firstDigits.length())
                        && isTruthful(competitorReply, competitorCount),
                "competing producers got %s and %s, and left total=%d".formatted(firstReply, competitorReply, total));
    }

    private static boolean isTruthful(SubmitReply reply, long appliedCount) {
        return reply.getErrorCode().equals("outcome_unknown")
                ? reply.positions().size() <= appliedCount
                : reply.positions().size() == appliedCount;
    }

    /** Repeats two applied transactions, as after a lost reply, when the first one's table is no longer writable. */
    private void checkRetry(ProbeSchema schema, StreamFactory streams) throws IOException, InterruptedException {
        SubmitReply original = submitPair(schema, streams);
        String drop = "DROP TABLE " + schema.getSecondTableName();
        String statements = switch (random.nextInt(3)) {
            case 0 -> drop;
            case 1 -> drop + ";" + schema.formatSecondTableCreation();
            default -> "REVOKE ALL ON %s FROM %s".formatted(schema.getSecondTableName(), schema.name());
        };
        executeStatements(statements);
        SubmitReply retry = submitPair(schema, streams);
        checkInput(
                original.error().isEmpty() && retry.equals(original),
                "after %s, a retry got %s instead of %s".formatted(statements, retry, original));
    }

    private static SubmitReply submitPair(ProbeSchema schema, StreamFactory streams)
            throws IOException, InterruptedException {
        ProducerStream stream = streams.openProducer("retried", 1);
        stream.sendTransaction(ProbeSchema.createInsert(schema.getSecondTableName(), 1));
        stream.sendTransaction(ProbeSchema.createInsert(schema.name(), 10 * COMPETITOR_AMOUNT));
        SubmitReply reply = stream.finishStream(REPLY_TIMEOUT);
        if (reply.isRetryable()) {
            throw reply.error().orElseThrow();
        }
        return reply;
    }

    /** A timeout is a retryable failure of the step, since a fault may last longer. */
    private static void waitUntil(Polling.Condition condition) throws IOException, InterruptedException {
        try {
            Polling.waitUntil(condition, REPLY_TIMEOUT, () -> "a probe's transaction was visible");
        } catch (TimeoutException timeout) {
            throw new IOException(timeout);
        }
    }

    private void checkInput(boolean holds, String message) {
        if (!holds) {
            context.findings().addViolation(Promise.EXACTLY_ONCE_INPUT, (usesJava ? "Java: " : "HTTP: ") + message);
        }
    }

    private void deleteSchemas() throws IOException {
        while (!undeletedSchemas.isEmpty()) {
            executeStatements(undeletedSchemas.getFirst().formatDeletion());
            undeletedSchemas.remove();
        }
    }

    private void executeStatements(String statements) throws IOException {
        ProbeSchema.executeStatements(context.pickGateway(random), statements);
    }
}
