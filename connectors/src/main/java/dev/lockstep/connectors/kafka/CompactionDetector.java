package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNullElse;

import dev.lockstep.connectors.runtime.ConnectorException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Finds offsets whose records no longer exist. A consumer skips them just as it skips transaction markers and aborted
 * records, so this class fetches the raw record batches, which include those.
 */
final class CompactionDetector implements AutoCloseable {
    /** The last version of the fetch request that identifies a topic by its name. */
    private static final short FETCH_VERSION = 12;

    private static final int MAX_FETCH_BYTES = 1 << 20;

    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final int timeoutMillis;

    CompactionDetector(Map<String, Object> clientSettings) {
        AdminClientConfig config = new AdminClientConfig(clientSettings);
        timeoutMillis = config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
        List<String> servers = config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG);
        client = ClientUtils.createNetworkClient(
                config,
                servers,
                "lockstep",
                metrics,
                "lockstep",
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                1,
                timeoutMillis,
                null,
                new ManualMetadataUpdater(),
                new DefaultHostResolver(),
                null,
                null);
    }

    /** Returns the end of the complete batches that one fetch finds from offset on, or offset if compaction has reached it. */
    long findIntactEnd(Node leader, TopicPartition partition, long offset) {
        PartitionData data = fetchBatches(leader, partition, offset);
        Errors.forCode(data.errorCode()).maybeThrow();
        if (FetchResponse.recordsSize(data) == 0) {
            throw ConnectorException.createTransient(
                    "partition=%s has returned nothing at offset=%d", partition, offset);
        }
        long endOffset = offset;
        for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
            if (batch.baseOffset() > endOffset
                    || requireNonNullElse(batch.countOrNull(), 1) != batch.nextOffset() - batch.baseOffset()) {
                break;
            }
            endOffset = batch.nextOffset();
        }
        return endOffset;
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }

    private PartitionData fetchBatches(Node leader, TopicPartition partition, long offset) {
        FetchRequest.Builder request = FetchRequest.Builder.forConsumer(
                FETCH_VERSION,
                0,
                0,
                Map.of(
                        partition,
                        new FetchRequest.PartitionData(
                                Uuid.ZERO_UUID,
                                offset,
                                FetchRequest.INVALID_LOG_START_OFFSET,
                                MAX_FETCH_BYTES,
                                Optional.empty())));
        try {
            if (!NetworkClientUtils.awaitReady(client, leader, Time.SYSTEM, timeoutMillis)) {
                throw new IOException("the connection has timed out");
            }
            FetchResponse response = (FetchResponse) NetworkClientUtils.sendAndReceive(
                            client,
                            client.newClientRequest(leader.idString(), request, Time.SYSTEM.milliseconds(), true),
                            Time.SYSTEM)
                    .responseBody();
            response.error().maybeThrow();
            // A throttled response has no partitions.
            return response.data().responses().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .findFirst()
                    .orElseGet(PartitionData::new);
        } catch (IOException failure) {
            throw ConnectorException.createTransient("cannot fetch from broker=%s: %s", leader, failure.getMessage());
        }
    }
}
