package dev.lockstep.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** A broker of one partition that answers from its own {@link State}, as one does that has lost its controller. */
final class FakeBroker implements AutoCloseable {
    static final String TOPIC = "events";

    /** The value that stands for a transaction marker. */
    static final String MARKER = "marker";

    private static final Uuid TOPIC_ID = Uuid.randomUuid();
    private static final short MAX_FETCH_VERSION = 12;

    /** The value that starts one compressed batch with all later values. Its record has 65 MiB. */
    static final String OVERSIZED = "oversized";

    /** The first of replicas is the leader. Each record has the leader epoch 0. */
    record State(List<FakeBroker> replicas, int leaderEpoch, List<String> values, int firstOffset) {
        State(List<FakeBroker> replicas, int leaderEpoch, List<String> values) {
            this(replicas, leaderEpoch, values, 0);
        }
    }

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private volatile State state = new State(List.of(this), 0, List.of());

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

    private static ApiMessage createResponse(AbstractRequest request, State state) throws InterruptedException {
        return switch (request.apiKey()) {
            case METADATA -> describeTopic(state);
            case LIST_OFFSETS -> listOffset((ListOffsetsRequest) request, state);
            case FETCH -> fetchRecord((FetchRequest) request, state);
            default -> listVersions();
        };
    }

    private static ApiMessage listVersions() {
        ApiVersionsResponseData response = new ApiVersionsResponseData();
        for (ApiKeys key : List.of(ApiKeys.API_VERSIONS, ApiKeys.METADATA, ApiKeys.LIST_OFFSETS, ApiKeys.FETCH)) {
            response.apiKeys()
                    .add(new ApiVersionsResponseData.ApiVersion()
                            .setApiKey(key.id)
                            .setMinVersion(key.oldestVersion())
                            .setMaxVersion(key == ApiKeys.FETCH ? MAX_FETCH_VERSION : key.latestVersion(false)));
        }
        return response;
    }

    private static ApiMessage describeTopic(State state) {
        List<Integer> ids = state.replicas.stream().map(FakeBroker::getPort).toList();
        MetadataResponseData response =
                new MetadataResponseData().setClusterId("cluster").setControllerId(ids.getFirst());
        ids.forEach(id -> response.brokers()
                .add(new MetadataResponseData.MetadataResponseBroker()
                        .setNodeId(id)
                        .setHost("127.0.0.1")
                        .setPort(id)));
        response.topics()
                .add(new MetadataResponseData.MetadataResponseTopic()
                        .setName(TOPIC)
                        .setTopicId(TOPIC_ID)
                        .setPartitions(List.of(new MetadataResponseData.MetadataResponsePartition()
                                .setLeaderId(ids.getFirst())
                                .setLeaderEpoch(state.leaderEpoch)
                                .setReplicaNodes(ids)
                                .setIsrNodes(ids))));
        return response;
    }

    private static ApiMessage listOffset(ListOffsetsRequest request, State state) {
        boolean isLatest =
                request.topics().getFirst().partitions().getFirst().timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP;
        return new ListOffsetsResponseData()
                .setTopics(List.of(new ListOffsetsResponseData.ListOffsetsTopicResponse()
                        .setName(TOPIC)
                        .setPartitions(List.of(new ListOffsetsResponseData.ListOffsetsPartitionResponse()
                                .setOffset(isLatest ? state.values.size() : state.firstOffset)
                                .setLeaderEpoch(state.leaderEpoch)))));
    }

    private static ApiMessage fetchRecord(FetchRequest request, State state) throws InterruptedException {
        int offset =
                (int) request.data().topics().getFirst().partitions().getFirst().fetchOffset();
        FetchResponseData.PartitionData data = new FetchResponseData.PartitionData()
                .setHighWatermark(state.values.size())
                .setLogStartOffset(state.firstOffset)
                .setRecords(MemoryRecords.EMPTY);
        if (offset < state.firstOffset || offset > state.values.size()) {
            data.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
        } else if (offset == state.values.size()) {
            Thread.sleep(request.maxWait());
        } else if (state.values.subList(0, offset + 1).contains(OVERSIZED)) {
            int baseOffset = state.values.indexOf(OVERSIZED);
            SimpleRecord[] records = state.values.stream()
                    .skip(baseOffset)
                    .map(value ->
                            new SimpleRecord(0, value.equals(OVERSIZED) ? new byte[65 << 20] : value.getBytes(UTF_8)))
                    .toArray(SimpleRecord[]::new);
            data.setRecords(
                    MemoryRecords.withRecords(baseOffset, Compression.gzip().build(), 0, records));
        } else if (state.values.get(offset).equals(MARKER)) {
            data.setRecords(MemoryRecords.withEndTransactionMarker(
                    offset, 0, 0, 1, (short) 0, new EndTransactionMarker(ControlRecordType.COMMIT, 0)));
        } else {
            data.setRecords(MemoryRecords.withRecords(
                    offset,
                    Compression.NONE,
                    0,
                    new SimpleRecord(0, state.values.get(offset).getBytes(UTF_8))));
        }
        return new FetchResponseData()
                .setResponses(List.of(new FetchResponseData.FetchableTopicResponse()
                        .setTopic(TOPIC)
                        .setPartitions(List.of(data))));
    }
}
