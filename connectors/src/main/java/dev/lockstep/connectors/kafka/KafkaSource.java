package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.kafka.format.RecordFormat;
import dev.lockstep.connectors.runtime.Connector;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.sql.binder.KafkaSourceRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.utils.Utils;

/**
 * Applies each record of a topic as one transaction, in the order of its partition, or else the upstream transactions of several topics. The position of a partition is the
 * offset of its next record.
 */
public final class KafkaSource implements Connector {
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(100);
    private static final Duration LEADER_CHANGE_DELAY = Duration.ofMillis(50);

    /** The attempt fails after this many changes in a row, each within {@link #STABLE_INTERVAL} of the previous one. */
    private static final int MAX_LEADER_CHANGE_COUNT = 10;

    private static final Duration STABLE_INTERVAL = Duration.ofSeconds(5);

    private final ConnectorContext context;

    public KafkaSource(ConnectorContext context) {
        this.context = context;
    }

    @Override
    public void runAttempt() throws InterruptedException {
        try (SourceWriter writer = SourceWriter.open(context);
                RecordFormat format = new RecordFormat(context)) {
            // A change of the source or its tables takes effect at its timestamp, not when the supervisor ends this
            // attempt.
            writer.requireUnaltered(context.getDefinition());
            reportStoppedPosition(writer);
            KafkaSourceRules.checkDeliveryConfirmation(context.getDefinition());
            String configuredServers = context.getOption("bootstrap_servers");
            String servers = configuredServers;
            int changeCount = 0;
            while (!Thread.currentThread().isInterrupted()) {
                IntervalTimer stableTimer = new IntervalTimer(STABLE_INTERVAL);
                try {
                    readFromLeaders(servers, writer, format);
                } catch (LeaderChangeException change) {
                    Node broker = change.getInformedBroker();
                    servers = broker == null ? configuredServers : Utils.formatAddress(broker.host(), broker.port());
                    writer.rollBackTransaction();
                    writer.saveCommitted();
                    changeCount = stableTimer.restartIfElapsed() ? 1 : changeCount + 1;
                    if (changeCount == MAX_LEADER_CHANGE_COUNT) {
                        throw ConnectorException.createTransient(
                                "the brokers do not agree on the leaders of topic \"%s\"", context.getOption("topic"));
                    }
                    Thread.sleep(LEADER_CHANGE_DELAY);
                } catch (ConnectorException | KafkaException failure) {
                    writer.rollBackTransaction();
                    writer.saveCommitted();
                    reportStoppedPosition(writer);
                    throw failure instanceof TimeoutException timeout
                            ? KafkaSettings.explainTimeout(context, timeout)
                            : failure;
                }
            }
        }
    }

    /** A source that is created again from a lower position would repeat records. */
    private void reportStoppedPosition(SourceWriter writer) {
        String position = formatPosition(writer.getSavedPositions());
        if (!position.isEmpty()) {
            context.reportStoppedPosition(position);
        }
    }

    private void readFromLeaders(String bootstrapServers, SourceWriter writer, RecordFormat format) {
        SourceState state = new SourceState(context, writer);
        List<String> topics = new ArrayList<>(context.getDefinition().getListOption("topic"));
        topics.addAll(context.getDefinition().getListOption("transaction_topic"));
        RecordHandler handler = topics.size() == 1
                ? new RecordApplier(context, writer, state, format)
                : new TransactionAssembler(context, writer, state, format, TransactionAssembler.Limits.DEFAULT);
        Map<String, Object> settings = KafkaSettings.createClientSettings(context, bootstrapServers);
        AdvertisedHosts hosts = new AdvertisedHosts(context);
        hosts.checkCluster(settings);
        try (Admin admin = KafkaClients.createAdmin(settings, hosts);
                BrokerClient metadataClient = new BrokerClient(settings);
                BrokerClient fetchClient = new BrokerClient(settings)) {
            TopicReader reader = new TopicReader(
                    context,
                    new TopicMetadata(admin, topics, hosts),
                    fetchClient,
                    () -> new BrokerClient(settings),
                    writer,
                    handler);
            if (state.isGapAccepted()) {
                reader.acceptGap();
            }
            try {
                reader.startReading();
                copyRecords(reader, metadataClient, writer, handler);
            } catch (GapException gap) {
                throw state.saveGap(reader.commitLosses(gap));
            }
        }
    }

    private void copyRecords(
            TopicReader reader, BrokerClient metadataClient, SourceWriter writer, RecordHandler handler) {
        IntervalTimer progressTimer = new IntervalTimer(PROGRESS_INTERVAL);
        try (WatermarkTracker watermarks = new WatermarkTracker(
                reader, metadataClient, context.getCluster().gateway()::getPublishedTimestamp)) {
            while (!Thread.currentThread().isInterrupted()) {
                reader.applyRecords();
                handler.commitCurrentAsOf(watermarks.pollReachedTimestamp());
                if (progressTimer.restartIfElapsed() && !reader.isAtMalformedRecord()) {
                    context.reportPosition(formatPosition(writer.getSavedPositions()));
                }
                writer.sendIfIdle();
            }
        }
    }

    /** Uses the syntax of the option {@code start_offsets}. */
    static String formatPosition(Map<String, Long> savedPositions) {
        AppliedCommit commit = AppliedCommit.findSaved(savedPositions);
        String offsets = formatOffsets(savedPositions);
        return commit == null ? offsets : commit.formatPosition(offsets);
    }

    static String formatOffsets(Map<String, Long> positions) {
        return positions.keySet().stream()
                .filter(name -> name.matches("([\\w.-]+/)?\\d+"))
                .sorted(Comparator.comparing((String name) -> name.substring(0, name.indexOf('/') + 1))
                        .thenComparingInt(name -> Integer.parseInt(name.substring(name.indexOf('/') + 1))))
                .map(name -> name + ":" + positions.get(name))
                .collect(Collectors.joining(","));
    }
}
