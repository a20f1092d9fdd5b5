package dev.lockstep.client;

import com.google.common.collect.MapMaker;
import dev.lockstep.change.Utf8Text;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.client.connection.Connector;
import dev.lockstep.client.connection.UnderscoreHostTrustManager;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.ExpressionCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of the Java client. Thread-safe. Failures are {@link LockstepException}s. Futures complete and
 * listeners run on shared event loops, so their callbacks must not block.
 *
 * {@snippet :
 * try (var client = LockstepClient.connect("lockstep://user:password@host1:7402,host2:7402");
 *         var producer = client.createProducer("payments")) {
 *     TableDefinition accounts = client.getTable("accounts");
 *     producer.beginTransaction()
 *             .update(accounts).set("account_id", 7).add("balance", new BigDecimal("-5.00"))
 *             .update(accounts).set("account_id", 8).add("balance", new BigDecimal("5.00"))
 *             .commit().join();
 *     List<List<Object>> totals = client.query("SELECT * FROM total_by_currency").toList();
 * }
 * }
 */
public final class LockstepClient implements AutoCloseable {
    private final Connector connector;
    private final RequestChannels requests;
    private final Duration requestTimeout;

    /** Kept for good, since a transaction may need them on an event loop, which cannot fetch them. */
    private final Map<TableDefinition, Message.TableDescription> descriptionsByTable = new ConcurrentHashMap<>();

    /** By the identity of a definition, since one that was fetched after SET DEFAULT equals the earlier one. */
    private final Map<TableDefinition, Message.TableDescription> fetchedDescriptions =
            new MapMaker().weakKeys().makeMap();

    private LockstepClient(ClientConfiguration configuration) {
        connector = new Connector(
                configuration.gateways(),
                configuration.userName(),
                configuration.password(),
                createSslContext(configuration),
                configuration.threadCount());
        requests = new RequestChannels(connector, configuration.gateways().size());
        requestTimeout = configuration.requestTimeout();
    }

    /** Creates a client for a URL that {@link ClientConfiguration#fromUrl} accepts. */
    public static LockstepClient connect(String url) {
        return connect(ClientConfiguration.fromUrl(url));
    }

    /** Creates a client. Connections open on first use. */
    public static LockstepClient connect(ClientConfiguration configuration) {
        return new LockstepClient(configuration);
    }

    /** Returns the highest timestamp of any commit, read or event that this client has seen. */
    public long getHighestTimestamp() {
        return connector.getHistory().getHighestTimestamp();
    }

    /** Runs statements that are separated by semicolons. They are never repeated: see {@code OUTCOME_UNKNOWN}. */
    public QueryResult execute(String sql) {
        connector.checkMayBlock("execute");
        Utf8Text.checkEncodable("sql", sql);
        return awaitResult(requests.sendWrite(id -> new Message.Execute(id, sql, getHighestTimestamp()), requestTimeout)
                .thenApply(this::toQueryResult));
    }

    /** Runs one strictly serializable query. */
    public Rows query(String query) {
        return query(List.of(query), QueryOptions.STRICT).results().getFirst();
    }

    /** Runs all queries at one timestamp. */
    public QueryResult query(List<String> queries, QueryOptions options) {
        connector.checkMayBlock("query");
        return awaitResult(queryAsync(queries, options));
    }

    /** Runs all queries at one timestamp. Calls are pipelined, and repeated on another gateway after a failure.
     * Canceling the future, like a timeout, stops the queries on the gateway. */
    public CompletableFuture<QueryResult> queryAsync(List<String> queries, QueryOptions options) {
        queries.forEach(query -> Utf8Text.checkEncodable("a query", query));
        CompletableFuture<RequestChannel.Reply> reply = requests.sendRead(
                id -> new Message.Query(
                        id,
                        queries,
                        options.asOfTimestamp(),
                        options.maxStalenessMillis(),
                        getHighestTimestamp(),
                        options.minCursor()),
                requestTimeout);
        return RequestChannel.forwardCancellation(reply.thenApply(this::toQueryResult), reply);
    }

    /** Fetches the definition that {@link Transaction} needs. It has the table's current defaults, and stays valid until the table is dropped. */
    public TableDefinition getTable(String tableName) {
        Message.TableDescription description = describeTable(tableName);
        descriptionsByTable.put(description.table(), description);
        fetchedDescriptions.put(description.table(), description);
        return description.table();
    }

    /** Returns the sequence number of a producer's last applied transaction, or 0. */
    public long getLastSequence(String producerId) {
        connector.checkMayBlock("fetching a producer's last sequence number");
        Utf8Text.checkEncodable("producerId", producerId);
        RequestChannel.Reply reply =
                awaitResult(requests.sendRead(id -> new Message.GetProducer(id, producerId), requestTimeout));
        return ((Message.ProducerState) reply.message()).lastSequence();
    }

    /**
     * Creates a producer that continues after the last transaction that was applied under producerId. It returns once all
     * earlier producers with that id are fenced, and ends with {@code PRODUCER_FENCED} itself if a later one is created.
     */
    public Producer createProducer(String producerId) {
        connector.checkMayBlock("opening a producer's epoch");
        ProducerChannel channel = openChannel(producerId, null);
        channel.awaitEpoch(requestTimeout);
        return new Producer(channel, this::getTargetTable, this::findDefaults, requestTimeout);
    }

    /**
     * Creates a producer that numbers its transactions from firstSequence, and so may repeat applied ones. It returns at
     * once, and fences the other producers with that id before it sends a transaction.
     */
    public Producer createProducer(String producerId, long firstSequence) {
        return new Producer(
                openChannel(producerId, firstSequence), this::getTargetTable, this::findDefaults, requestTimeout);
    }

    /** Starts a feed on a connection of its own, and returns at once. */
    public Subscription subscribe(SubscriptionRequest request, SubscriptionListener listener) {
        return Subscription.start(connector, request, listener);
    }

    /** Closes all connections. Unacknowledged commits fail with {@code OUTCOME_UNKNOWN}, so close producers first. */
    @Override
    public void close() {
        connector.close();
    }

    private ProducerChannel openChannel(String producerId, @Nullable Long replayFirstSequence) {
        Utf8Text.checkEncodable("producerId", producerId);
        return new ProducerChannel(connector, producerId, replayFirstSequence);
    }

    private Message.TableDescription describeTable(String tableName) {
        connector.checkMayBlock("fetching table \"%s\", as getTable does,".formatted(tableName));
        Utf8Text.checkEncodable("tableName", tableName);
        return (Message.TableDescription)
                awaitResult(requests.sendRead(id -> new Message.DescribeTable(id, tableName), requestTimeout))
                        .message();
    }

    private Message.@Nullable TableDescription findDescription(TableDefinition table) {
        Message.TableDescription description = fetchedDescriptions.get(table);
        return description != null ? description : descriptionsByTable.get(table);
    }

    private @Nullable ByteBuffer findDefaults(TableDefinition table) {
        Message.TableDescription description = findDescription(table);
        return description == null ? null : ByteBuffer.wrap(description.defaults());
    }

    /** Returns the column defaults, and fetches them if {@code table} is from another client. */
    private TargetTable getTargetTable(TableDefinition table) {
        Message.TableDescription description = findDescription(table);
        if (description == null) {
            description = describeTable(table.name());
            if (!description.table().equals(table)) {
                throw LockstepException.format(
                        ErrorCode.UNDEFINED_TABLE, "table \"%s\" with id=%d was dropped", table.name(), table.id());
            }
            descriptionsByTable.put(table, description);
        }
        return new TargetTable(
                table,
                new ByteReader(description.defaults()).readList(ExpressionCodec::read),
                description.minInsertWidth(),
                false);
    }

    private QueryResult toQueryResult(RequestChannel.Reply reply) {
        Message.ResultEnd end = (Message.ResultEnd) reply.message();
        connector.getHistory().recordReadTimestamp(end.timestamp());
        return new QueryResult(
                end.timestamp(),
                Objects.toString(end.cursor(), null),
                IntStream.range(0, end.schemas().size())
                        .mapToObj(index -> new Rows(end.schemas().get(index), index, reply.pages()))
                        .toList(),
                end.rowCounts());
    }

    static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException wrapper) {
            LockstepException cause = LockstepException.from(wrapper);
            throw new LockstepException(cause.getCode(), cause.getMessage(), cause);
        }
    }

    private static @Nullable SslContext createSslContext(ClientConfiguration configuration) {
        if (!configuration.isTls()) {
            return null;
        }
        SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
        if (configuration.gateways().stream()
                .anyMatch(gateway -> UnderscoreHostTrustManager.hasUnderscore(gateway.getHostString()))) {
            builder.trustManager(new UnderscoreHostTrustManager(configuration.trustedCertificateFile()));
        } else if (configuration.trustedCertificateFile() != null) {
            builder.trustManager(configuration.trustedCertificateFile().toFile());
        }
        try {
            return builder.build();
        } catch (SSLException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
