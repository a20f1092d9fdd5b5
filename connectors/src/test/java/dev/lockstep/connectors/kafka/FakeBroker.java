package dev.lockstep.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** A broker of one topic that answers from its own {@link State}, as one does that has lost its controller. */
final class FakeBroker implements AutoCloseable {
    static final String TOPIC = "events";

    /** Precedes the key of a record without a value. */
    static final String TOMBSTONE_PREFIX = "tombstone of ";

    /** The value that stands for a transaction marker. */
    static final String MARKER = "marker";

    /** Precedes the value of a record with Debezium's header for an updated key. */
    static final String OLD_KEY_PREFIX = "with old key ";

    /** A value with its own timestamp and key. */
    private static final Pattern KEYED_VALUE = Pattern.compile("at (\\d+) for (\\S+) (.*)");

    private static final Uuid TOPIC_ID = Uuid.randomUuid();

    /** The last versions that identify a topic by its name. */
    private static final Map<ApiKeys, Short> TOPIC_NAME_VERSIONS =
            Map.of(ApiKeys.FETCH, (short) 12, ApiKeys.OFFSET_COMMIT, (short) 9, ApiKeys.OFFSET_FETCH, (short) 9);

    /** The value that starts one compressed batch with all later values. Its record has 65 MiB. */
    static final String OVERSIZED = "oversized";

    /** The value that stands for a record that compaction has deleted. It cannot be the last one. */
    static final String COMPACTED = "compacted";

    /**
     * One partition, with a value for each offset from 0 on. Each record has recordEpoch and timestamp.
     *
     * @param isOneBatch whether all records share a batch, of which a fetch also returns those before firstOffset
     */
    record Log(List<String> values, int firstOffset, int recordEpoch, long timestamp, boolean isOneBatch) {
        Log(List<String> values, int firstOffset) {
            this(values, firstOffset, 0, 0, false);
        }
    }

    /** The first of replicas is the leader. */
    record State(List<FakeBroker> replicas, List<Log> logs, int leaderEpoch) {
        State(List<FakeBroker> replicas, int leaderEpoch, List<String> values, int firstOffset) {
            this(replicas, List.of(new Log(values, firstOffset)), leaderEpoch);
        }

        State(List<FakeBroker> replicas, int leaderEpoch, List<String> values) {
            this(replicas, leaderEpoch, values, 0);
        }
    }

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final Map<String, Map<Integer, Long>> groupOffsets = new ConcurrentHashMap<>();
    private volatile Duration responseDelay = Duration.ZERO;
    private volatile State state = new State(List.of(this), 0, List.of());
    private volatile String advertisedHost = "127.0.0.1";
    private volatile Duration fetchDelay = Duration.ZERO;
    private volatile Duration tombstoneRetention = Duration.ofDays(1);
    private volatile Runnable metadataListener = () -> {};

    FakeBroker() throws IOException {
        var _ = threads.submit(() -> {
            while (true) {
                Socket socket = listener.accept();
                connectionCount.incrementAndGet();
                var _ = threads.submit(() -> serveConnection(socket));
            }
        });
    }

    /** Returns the port, which is also the broker's id. */
    int getPort() {
        return listener.getLocalPort();
    }

    int getConnectionCount() {
        return connectionCount.get();
    }

    /** host must resolve to the loopback address. */
    void setAdvertisedHost(String host) {
        advertisedHost = host;
    }

    void setTombstoneRetention(Duration retention) {
        tombstoneRetention = retention;
    }

    /** listener runs after each description of the cluster is created. */
    void setMetadataListener(Runnable listener) {
        metadataListener = listener;
    }

    void setFetchDelay(Duration delay) {
        fetchDelay = delay;
    }

    /** Delays every response, like a long round trip. */
    void setResponseDelay(Duration delay) {
        responseDelay = delay;
    }

    /** Deletes the committed offsets, as a restore of the broker does. */
    void clearGroupOffsets() {
        groupOffsets.clear();
    }

    void setState(State newState) {
        state = newState;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private Void serveConnection(Socket socket) throws IOException, InterruptedException {
        try (socket) {
            socket.setTcpNoDelay(true);
            DataInputStream input = new DataInputStream(socket.getInputStream());
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            while (true) {
                ByteBuffer bytes = ByteBuffer.wrap(input.readNBytes(input.readInt()));
                RequestHeader header = RequestHeader.parse(bytes);
                AbstractRequest request = AbstractRequest.parseRequest(
                                header.apiKey(), header.apiVersion(), new ByteBufferAccessor(bytes))
                        .request;
                if (request instanceof FetchRequest) {
                    Thread.sleep(fetchDelay);
                }
                Thread.sleep(responseDelay);
                ResponseHeader responseHeader = header.toResponseHeader();
                ByteBuffer response = RequestUtils.serialize(
                        responseHeader.data(),
                        responseHeader.headerVersion(),
                        createResponse(request, state),
                        header.apiVersion());
                output.writeInt(response.remaining());
                output.write(response.array(), response.arrayOffset(), response.remaining());
            }
        }
    }

    private ApiMessage createResponse(AbstractRequest request, State state) throws InterruptedException {
        return switch (request.apiKey()) {
            case METADATA -> describeTopic(state);
            case LIST_OFFSETS -> listOffsets((ListOffsetsRequest) request, state);
            case FETCH -> fetchRecords((FetchRequest) request, state);
            case FIND_COORDINATOR -> findCoordinator((FindCoordinatorRequest) request, state);
            case OFFSET_COMMIT -> commitOffsets((OffsetCommitRequest) request);
            case OFFSET_FETCH -> fetchOffsets((OffsetFetchRequest) request);
            case DESCRIBE_CONFIGS -> describeConfigs();
            default -> listVersions();
        };
    }

    private ApiMessage describeConfigs() {
        return new DescribeConfigsResponseData()
                .setResults(List.of(new DescribeConfigsResponseData.DescribeConfigsResult()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(TOPIC)
                        .setConfigs(List.of(new DescribeConfigsResponseData.DescribeConfigsResourceResult()
                                .setName(TopicConfig.DELETE_RETENTION_MS_CONFIG)
                                .setConfigSource(DescribeConfigsResponse.ConfigSource.TOPIC_CONFIG.id())
                                .setValue(Long.toString(tombstoneRetention.toMillis()))))));
    }

    private static ApiMessage listVersions() {
        ApiVersionsResponseData response = new ApiVersionsResponseData();
        for (ApiKeys key : List.of(
                ApiKeys.API_VERSIONS,
                ApiKeys.METADATA,
                ApiKeys.DESCRIBE_CONFIGS,
                ApiKeys.LIST_OFFSETS,
                ApiKeys.FETCH,
                ApiKeys.FIND_COORDINATOR,
                ApiKeys.OFFSET_COMMIT,
                ApiKeys.OFFSET_FETCH)) {
            response.apiKeys()
                    .add(new ApiVersionsResponseData.ApiVersion()
                            .setApiKey(key.id)
                            .setMinVersion(key.oldestVersion())
                            .setMaxVersion(TOPIC_NAME_VERSIONS.getOrDefault(key, key.latestVersion(false))));
        }
        return response;
    }

    private static ApiMessage findCoordinator(FindCoordinatorRequest request, State state) {
        int port = state.replicas.getFirst().getPort();
        return FindCoordinatorResponse.prepareResponse(
                        Errors.NONE, request.data().coordinatorKeys().getFirst(), new Node(port, "127.0.0.1", port))
                .data();
    }

    private ApiMessage commitOffsets(OffsetCommitRequest request) {
        for (var partition : request.data().topics().getFirst().partitions()) {
            groupOffsets
                    .computeIfAbsent(request.data().groupId(), _ -> new ConcurrentHashMap<>())
                    .put(partition.partitionIndex(), partition.committedOffset());
        }
        return OffsetCommitRequest.getErrorResponse(request.data(), Errors.NONE);
    }

    private ApiMessage fetchOffsets(OffsetFetchRequest request) {
        var topic = new OffsetFetchResponseData.OffsetFetchResponseTopics().setName(TOPIC);
        String groupId = request.data().groups().getFirst().groupId();
        groupOffsets
                .getOrDefault(groupId, Map.of())
                .forEach((index, offset) -> topic.partitions()
                        .add(new OffsetFetchResponseData.OffsetFetchResponsePartitions()
                                .setPartitionIndex(index)
                                .setCommittedOffset(offset)));
        return new OffsetFetchResponseData()
                .setGroups(List.of(new OffsetFetchResponseData.OffsetFetchResponseGroup()
                        .setGroupId(groupId)
                        .setTopics(List.of(topic))));
    }

    private ApiMessage describeTopic(State state) {
        List<Integer> ids = state.replicas.stream().map(FakeBroker::getPort).toList();
        MetadataResponseData response =
                new MetadataResponseData().setClusterId("cluster").setControllerId(ids.getFirst());
        ids.forEach(id -> response.brokers()
                .add(new MetadataResponseData.MetadataResponseBroker()
                        .setNodeId(id)
                        .setHost(advertisedHost)
                        .setPort(id)));
        response.topics()
                .add(new MetadataResponseData.MetadataResponseTopic()
                        .setName(TOPIC)
                        .setTopicId(TOPIC_ID)
                        .setPartitions(IntStream.range(0, state.logs.size())
                                .mapToObj(index -> new MetadataResponseData.MetadataResponsePartition()
                                        .setPartitionIndex(index)
                                        .setLeaderId(ids.getFirst())
                                        .setLeaderEpoch(state.leaderEpoch)
                                        .setReplicaNodes(ids)
                                        .setIsrNodes(ids))
                                .toList()));
        metadataListener.run();
        return response;
    }

    private static ApiMessage listOffsets(ListOffsetsRequest request, State state) {
        ListOffsetsResponseData.ListOffsetsTopicResponse topic =
                new ListOffsetsResponseData.ListOffsetsTopicResponse().setName(TOPIC);
        for (var partition : request.topics().getFirst().partitions()) {
            Log log = state.logs.get(partition.partitionIndex());
            boolean isLatest = partition.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP;
            topic.partitions()
                    .add(new ListOffsetsResponseData.ListOffsetsPartitionResponse()
                            .setPartitionIndex(partition.partitionIndex())
                            .setOffset(isLatest ? log.values.size() : findOffset(log, partition.timestamp()))
                            .setLeaderEpoch(state.leaderEpoch));
        }
        return new ListOffsetsResponseData().setTopics(List.of(topic));
    }

    /** Returns the first offset whose record may have timeMillis or a later time, or -1. A negative time stands for the log's start. */
    private static int findOffset(Log log, long timeMillis) {
        for (int offset = log.firstOffset; offset < log.values.size(); offset++) {
            Matcher keyed = KEYED_VALUE.matcher(log.values.get(offset));
            if (!keyed.matches() || Long.parseLong(keyed.group(1)) >= timeMillis) {
                return offset;
            }
        }
        return timeMillis < 0 ? log.firstOffset : -1;
    }

    private static ApiMessage fetchRecords(FetchRequest request, State state) throws InterruptedException {
        List<FetchResponseData.PartitionData> partitions = new ArrayList<>();
        boolean isAtEnd = true;
        for (var partition : request.data().topics().getFirst().partitions()) {
            Log log = state.logs.get(partition.partition());
            isAtEnd &= partition.fetchOffset() == log.values.size();
            partitions.add(readBatch(log, (int) partition.fetchOffset()).setPartitionIndex(partition.partition()));
        }
        if (isAtEnd) {
            Thread.sleep(request.maxWait());
        }
        return new FetchResponseData()
                .setResponses(List.of(new FetchResponseData.FetchableTopicResponse()
                        .setTopic(TOPIC)
                        .setPartitions(partitions)));
    }

    private static FetchResponseData.PartitionData readBatch(Log log, int offset) {
        FetchResponseData.PartitionData data = new FetchResponseData.PartitionData()
                .setHighWatermark(log.values.size())
                .setLastStableOffset(log.values.size())
                .setLogStartOffset(log.firstOffset)
                .setRecords(MemoryRecords.EMPTY);
        if (offset < log.firstOffset || offset > log.values.size()) {
            return data.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
        }
        if (offset == log.values.size()) {
            return data;
        }
        if (log.values.subList(0, offset + 1).contains(OVERSIZED)) {
            int baseOffset = log.values.indexOf(OVERSIZED);
            SimpleRecord[] records = log.values.stream()
                    .skip(baseOffset)
                    .map(value ->
                            new SimpleRecord(0, value.equals(OVERSIZED) ? new byte[65 << 20] : value.getBytes(UTF_8)))
                    .toArray(SimpleRecord[]::new);
            return data.setRecords(
                    MemoryRecords.withRecords(baseOffset, Compression.gzip().build(), 0, records));
        }
        if (log.isOneBatch) {
            SimpleRecord[] records =
                    log.values.stream().map(value -> createRecord(log, value)).toArray(SimpleRecord[]::new);
            return data.setRecords(MemoryRecords.withRecords(0, Compression.NONE, log.recordEpoch, records));
        }
        String value = log.values.get(offset);
        return switch (value) {
            case COMPACTED -> readBatch(log, offset + 1);
            case MARKER ->
                data.setRecords(MemoryRecords.withEndTransactionMarker(
                        offset, 0, 0, 1, (short) 0, new EndTransactionMarker(ControlRecordType.COMMIT, 0)));
            default ->
                data.setRecords(
                        MemoryRecords.withRecords(offset, Compression.NONE, log.recordEpoch, createRecord(log, value)));
        };
    }

    private static SimpleRecord createRecord(Log log, String value) {
        Matcher keyed = KEYED_VALUE.matcher(value);
        if (keyed.matches()) {
            return new SimpleRecord(
                    Long.parseLong(keyed.group(1)),
                    keyed.group(2).equals("none") ? null : keyed.group(2).getBytes(UTF_8),
                    keyed.group(3).equals("none") ? null : keyed.group(3).getBytes(UTF_8));
        } else if (value.startsWith(TOMBSTONE_PREFIX)) {
            return new SimpleRecord(
                    log.timestamp, value.substring(TOMBSTONE_PREFIX.length()).getBytes(UTF_8), null);
        } else if (value.startsWith(OLD_KEY_PREFIX)) {
            return new SimpleRecord(
                    log.timestamp,
                    null,
                    value.substring(OLD_KEY_PREFIX.length()).getBytes(UTF_8),
                    new Header[] {new RecordHeader(SourceRecord.OLD_KEY_HEADER, new byte[0])});
        }
        return new SimpleRecord(log.timestamp, value.getBytes(UTF_8));
    }
}
