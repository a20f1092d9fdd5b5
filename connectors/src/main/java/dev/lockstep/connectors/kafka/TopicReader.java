package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.connectors.kafka.GapException.Reason;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.sql.binder.KafkaSourceRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.jspecify.annotations.Nullable;

/**
 * Applies the records of a source's topics from the saved positions on, and throws a {@link GapException} if any are missing. It reads from the
 * leaders that it finds at its start, and throws a {@link LeaderChangeException} once they or the partitions have changed.
 */
final class TopicReader {
    private static final String TOPIC_ID_NAME = "topic_id";

    /** How long a gap's error waits for the other partitions. The next error names those that it has not examined. */
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

    /** Exceeds the timeout of a request. */
    private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(15);

    private final ConnectorContext context;
    private final TopicMetadata metadata;
    private final GroupOffsets groupOffsets;
    private final SourceWriter writer;
    private final RecordHandler handler;
    private final BatchReader batchReader;
    private final BatchMerger merger;
    private final HistoryReader history;
    private final TopicMetadata.Description topic;
    private final Map<TopicPartition, Integer> epochs;
    private final RecordFetcher fetcher;
    private final Supplier<BrokerClient> clientFactory;
    private final SavedGap savedGap;
    private final CompactionCheck compaction;
    private final Map<TopicPartition, PartitionCursor> cursors;

    TopicReader(
            ConnectorContext context,
            TopicMetadata metadata,
            BrokerClient fetchClient,
            Supplier<BrokerClient> clientFactory,
            SourceWriter writer,
            RecordHandler handler) {
        this.handler = handler;
        this.context = context;
        this.metadata = metadata;
        this.writer = writer;
        this.clientFactory = clientFactory;
        savedGap = new SavedGap(writer, metadata);
        groupOffsets = new GroupOffsets(context, metadata);
        batchReader = new BatchReader(handler, this::readHistory);
        merger = new BatchMerger(batchReader);
        history = new HistoryReader(metadata, batchReader);
        topic = metadata.fetchDescription();
        epochs = getEpochs(metadata.fetchOffsets(topic.getPartitions(), OffsetSpec.latest()));
        fetcher = new RecordFetcher(fetchClient, topic, epochs, this::fetchUnchangedTopic);
        compaction = new CompactionCheck(context, writer, metadata::fetchTombstoneRetentionMillis);
        cursors = Maps.toMap(
                topic.getPartitions(),
                partition -> new PartitionCursor(
                        partition, metadata.formatPartition(partition), writer, groupOffsets, compaction, false));
    }

    /** Passes the losses that the saved gap has named, in one transaction with {@link RecordHandler#endGap}. */
    void acceptGap() {
        if (metadata.topics().size() > 1 && isTopicReplaced()) {
            throw ConnectorException.createPermanent(
                    "one of the topics %s was replaced, so their transactions no longer match; drop the source, truncate its tables and create it",
                    metadata.topics());
        }
        boolean isDescribed = savedGap.describesTopic(topic.getIdHash());
        Map<TopicPartition, PartitionCursor> verifiedCursors = Map.of();
        if (isDescribed && !isTopicReplaced()) {
            // A log that has got its records back keeps its position, since an earlier one would repeat them.
            verifiedCursors = verifyNamedPartitions();
        }
        Map<TopicPartition, Long> resumeOffsets = isDescribed ? chooseResumeOffsets(verifiedCursors) : Map.of();
        handler.endGap(isDescribed);
        savedGap.removeLosses();
        if (!isDescribed) {
            writer.commitPart();
            return;
        }
        if (isTopicReplaced()) {
            writer.getPositions().keySet().stream()
                    .filter(name -> name.matches("(.* of )?\\d+"))
                    .forEach(writer::removePosition);
            cursors.values().forEach(cursor -> cursor.resumeAt(0));
        }
        for (PartitionCursor cursor : cursors.values()) {
            Long resumeOffset = resumeOffsets.get(cursor.getPartition());
            if (resumeOffset != null) {
                cursor.resumeAt(resumeOffset);
            }
            Long compactionEnd = savedGap.getCompactionEnd(cursor.getPartition());
            if (compactionEnd != null) {
                cursor.acceptCompaction(compactionEnd);
            }
        }
        writer.commitTransaction(TOPIC_ID_NAME, topic.getIdHash());
    }

    /**
     * Returns the partitions that cannot keep their positions, with their next offsets. Throws if one of those is below its position
     * and the operator has not named it: the brokers may get the applied records back, which would look like new ones.
     */
    private Map<TopicPartition, Long> chooseResumeOffsets(Map<TopicPartition, PartitionCursor> verifiedCursors) {
        Map<TopicPartition, Long> offsets = parseOffsets(
                "ACCEPT GAP AT", context.getDefinition().options().getOrDefault(CatalogConnector.ACCEPTED_OFFSETS, ""));
        Map<String, Long> lowerOffsets = new HashMap<>();
        cursors.forEach((partition, cursor) -> {
            Long nearestOffset = savedGap.getResumeOffset(partition);
            PartitionCursor verified = verifiedCursors.get(partition);
            if (nearestOffset == null) {
                if (offsets.containsKey(partition) && !isTopicReplaced()) {
                    throw ConnectorException.createPermanent(
                            "ACCEPT GAP AT names partition=%s, which has no gap at its position", partition);
                }
            } else if (verified != null && verified.canKeepPosition(nearestOffset)) {
                offsets.remove(partition);
            } else if (offsets.putIfAbsent(partition, nearestOffset) == null
                    && !isTopicReplaced()
                    && nearestOffset < cursor.getNextOffset()) {
                lowerOffsets.put(metadata.formatPartition(partition), nearestOffset);
            }
        });
        if (!lowerOffsets.isEmpty()) {
            throw ConnectorException.createPermanent(
                    "ACCEPT GAP lowers no position, since applied records may return and would apply twice; if the topic has only new"
                            + " records from these offsets on, run ALTER SOURCE %s ACCEPT GAP AT '%s', or else name other offsets",
                    SqlText.quoteIdentifier(context.getDefinition().name()), KafkaSource.formatOffsets(lowerOffsets));
        }
        return offsets;
    }

    /** Returns the named partitions that no longer have a gap. Throws if that is unknown for one that would be read again. */
    private Map<TopicPartition, PartitionCursor> verifyNamedPartitions() {
        Set<TopicPartition> partitions =
                Sets.filter(cursors.keySet(), partition -> savedGap.getResumeOffset(partition) != null);
        GapFinder.Result result = findGaps(partitions, fetchFirstOffsets(), requireEndOffsets(), VERIFICATION_TIMEOUT);
        for (TopicPartition partition : partitions) {
            if (!result.verifiedCursors().containsKey(partition)
                    && !result.reasons().containsKey(partition)
                    && !getCursor(partition).canKeepPosition(requireNonNull(savedGap.getResumeOffset(partition)))) {
                throw ConnectorException.createTransient(
                        "partition=%s has not returned the offset of its last applied record within %d s;"
                                + " the broker is slow, or an open transaction precedes that offset",
                        partition, VERIFICATION_TIMEOUT.toSeconds());
            }
        }
        return result.verifiedCursors();
    }

    /**
     * Commits gap together with those of the other partitions, and returns the message that names them. It discards the open
     * transaction, and throws unless the leaders are confirmed.
     */
    String commitLosses(GapException gap) {
        writer.rollBackTransaction();
        Map<TopicPartition, Long> firstOffsets = fetchFirstOffsets();
        Map<TopicPartition, Long> endOffsets = requireEndOffsets();
        boolean isReplaced = gap.getReason() == Reason.REPLACED;
        Map<TopicPartition, Reason> reasons = new HashMap<>();
        if (isReplaced) {
            Maps.filterValues(firstOffsets, offset -> offset > 0)
                    .keySet()
                    .forEach(partition -> reasons.put(partition, Reason.UNREAD_DELETED));
        } else {
            reasons.put(requireNonNull(gap.getPartition()), gap.getReason());
            reasons.putAll(findGaps(cursors.keySet(), firstOffsets, endOffsets, REPORT_TIMEOUT)
                    .reasons());
        }
        List<SavedGap.Loss> losses = new ArrayList<>();
        reasons.forEach((partition, reason) -> losses.add(new SavedGap.Loss(
                partition,
                reason,
                isReplaced ? 0 : requireNonNull(writer.getPosition(metadata.formatPartition(partition))),
                requireNonNull(firstOffsets.get(partition)),
                requireNonNull(endOffsets.get(partition)))));
        String message = savedGap.commitLosses(topic.getIdHash(), losses);
        return isReplaced
                ? "topic \"%s\" was replaced%s"
                        .formatted(metadata.formatTopics(), message.isEmpty() ? "" : "; " + message)
                : message;
    }

    /** Uses connections of its own, since the reader's may have pending fetches. */
    private GapFinder.Result findGaps(
            Set<TopicPartition> partitions,
            Map<TopicPartition, Long> firstOffsets,
            Map<TopicPartition, Long> endOffsets,
            Duration timeout) {
        List<PartitionCursor> dryRuns = partitions.stream()
                .map(partition -> getCursor(partition).createDryRun())
                .toList();
        try (BrokerClient client = clientFactory.get()) {
            GapFinder.Result result = new GapFinder(new RecordFetcher(client, topic, epochs, () -> {}), batchReader)
                    .findGaps(dryRuns, firstOffsets, endOffsets, timeout);
            fetchUnchangedTopic();
            return result;
        }
    }

    private void readHistory(long timeMillis) {
        if (!history.coversTime(timeMillis)) {
            try (BrokerClient client = clientFactory.get()) {
                history.readRecords(
                        new RecordFetcher(client, topic, epochs, this::fetchUnchangedTopic), cursors, timeMillis);
            }
        }
    }

    /** Gives each partition a position, and starts at its last applied record. */
    void startReading() {
        if (requireNonNullElse(writer.getPosition(TOPIC_ID_NAME), topic.getIdHash()) != topic.getIdHash()) {
            throw new GapException(Reason.REPLACED, null);
        }
        Map<TopicPartition, Long> firstOffsets = fetchFirstOffsets();
        // Only the partitions of the source's first start may lack their oldest records.
        boolean isFirstStart = KafkaSource.formatOffsets(writer.getPositions()).isEmpty();
        Map<TopicPartition, Long> startOffsets = isFirstStart ? listStartOffsets(firstOffsets) : Map.of();
        for (TopicPartition partition : cursors.keySet()) {
            String name = metadata.formatPartition(partition);
            if (writer.getPosition(name) == null) {
                writer.putPosition(name, startOffsets.getOrDefault(partition, 0L));
            }
        }
        compaction.recordStart();
        writer.commitTransaction(TOPIC_ID_NAME, topic.getIdHash());
        firstOffsets.forEach((partition, firstOffset) -> getCursor(partition).rewindToLastRecord(firstOffset));
        writer.commitTransaction(PartitionCursor.RECORDS_DELETIONS_NAME, 1);
        history.setUnreadEndOffsets(copyPositions());
        handler.startReading(cursors.values(), this::requireEndOffsets);
    }

    /** Returns offsets that include every record acknowledged before this call, or null if the leaders cannot be confirmed. Any thread may call it with a client of its own. */
    @Nullable
    Map<TopicPartition, Long> fetchEndOffsets(BrokerClient client) {
        TopicMetadata.Description current = fetchUnchangedTopic();
        Map<TopicPartition, ListOffsetsResultInfo> offsets =
                metadata.fetchOffsets(cursors.keySet(), OffsetSpec.latest());
        if (!getEpochs(offsets).equals(epochs)) {
            throw new LeaderChangeException(null);
        }
        return new LeaderVerifier(client).confirmEpochs(current, epochs)
                ? Maps.transformValues(offsets, ListOffsetsResultInfo::offset)
                : null;
    }

    /** Like {@link #fetchEndOffsets}, but throws unless the leaders are confirmed. A deposed one may lack any records. */
    private Map<TopicPartition, Long> requireEndOffsets() {
        Map<TopicPartition, Long> endOffsets;
        try (BrokerClient client = clientFactory.get()) {
            endOffsets = fetchEndOffsets(client);
        }
        if (endOffsets == null) {
            throw ConnectorException.createTransient(
                    "a replica of topic \"%s\" does not answer, so its leaders cannot be confirmed",
                    metadata.formatTopics());
        }
        return endOffsets;
    }

    Map<TopicPartition, Long> copyPositions() {
        return Map.copyOf(Maps.transformValues(cursors, PartitionCursor::getNextOffset));
    }

    /** Throws if a partition ends before its position. It skips those that have moved from the positions before endOffsets were requested. */
    void checkEndOffsets(Map<TopicPartition, Long> endOffsets, Map<TopicPartition, Long> positions) {
        endOffsets.forEach((partition, endOffset) -> {
            if (getCursor(partition).getNextOffset() == requireNonNull(positions.get(partition))) {
                getCursor(partition).checkEndOffset(endOffset, requireNonNull(epochs.get(partition)));
            }
        });
    }

    boolean hasReached(Map<TopicPartition, Long> offsets) {
        return offsets.entrySet().stream()
                .allMatch(entry -> getCursor(entry.getKey()).hasReached(entry.getValue()));
    }

    boolean isAtMalformedRecord() {
        return cursors.values().stream().anyMatch(PartitionCursor::isAtMalformedRecord);
    }

    /** Applies the records that have arrived. While the source is at a malformed record, no other partition moves. */
    void applyRecords() {
        compaction.refreshRetention();
        Map<TopicPartition, FetchResponseData.PartitionData> partitions;
        if (handler.needsTimeOrder()) {
            partitions = fetcher.pollPartitions(
                    merger.selectUnfetched(cursors.values()),
                    BatchMerger.computePartitionBytes(cursors.size()),
                    merger.hasBatches());
            merger.addFetches(partitions.entrySet().stream()
                    .collect(Collectors.toMap(entry -> getCursor(entry.getKey()), Map.Entry::getValue)));
            merger.applyBatches(cursors.values());
        } else {
            Collection<PartitionCursor> readCursors = isAtMalformedRecord()
                    ? cursors.values().stream()
                            .filter(PartitionCursor::isAtMalformedRecord)
                            .toList()
                    : Collections2.filter(cursors.values(), handler::hasCapacity);
            partitions = fetcher.pollPartitions(readCursors);
            partitions.forEach((partition, data) -> batchReader.applyFetch(getCursor(partition), data));
        }
        handler.applyQueuedRecords();
        groupOffsets.commitDeletions(Collections2.transform(partitions.keySet(), this::getCursor));
    }

    private Map<TopicPartition, Long> listStartOffsets(Map<TopicPartition, Long> firstOffsets) {
        // Debezium's deleted records may be a part of its snapshot, so they are a gap unless start_offsets omits them.
        boolean isDebezium = context.getOption("envelope", "none").equals("debezium");
        Map<TopicPartition, Long> startOffsets = new HashMap<>(isDebezium ? Map.of() : firstOffsets);
        startOffsets.putAll(parseOffsets("start_offsets", context.getOption("start_offsets")));
        return startOffsets;
    }

    private Map<TopicPartition, Long> parseOffsets(String parameterName, String text) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        for (String item : Splitter.on(',').trimResults().omitEmptyStrings().split(text)) {
            if (item.startsWith(KafkaSourceRules.COMMIT_PREFIX)) {
                continue;
            }
            List<String> parts = Splitter.on(':').splitToList(item);
            int slashIndex = parts.get(0).indexOf('/');
            String topicName =
                    slashIndex < 0 ? metadata.formatTopics() : parts.get(0).substring(0, slashIndex);
            TopicPartition partition =
                    new TopicPartition(topicName, Integer.parseInt(parts.get(0).substring(slashIndex + 1)));
            if (!cursors.containsKey(partition)) {
                throw ConnectorException.createPermanent(
                        "%s names partition=%s, which does not exist", parameterName, partition);
            }
            offsets.put(partition, Long.parseLong(parts.get(1)));
        }
        return offsets;
    }

    private boolean isTopicReplaced() {
        return !Long.valueOf(topic.getIdHash()).equals(writer.getPosition(TOPIC_ID_NAME));
    }

    private Map<TopicPartition, Long> fetchFirstOffsets() {
        return Maps.transformValues(
                metadata.fetchOffsets(cursors.keySet(), OffsetSpec.earliest()), ListOffsetsResultInfo::offset);
    }

    /** Topic ids are never reused, so all records fetched before a success belong to the saved topic. */
    private TopicMetadata.Description fetchUnchangedTopic() {
        TopicMetadata.Description current = metadata.fetchDescription();
        if (!current.ids().equals(topic.ids()) || !current.leaders().equals(topic.leaders())) {
            throw new LeaderChangeException(null);
        }
        return current;
    }

    /** Returns -1 for a broker that reports no epoch. */
    private static Map<TopicPartition, Integer> getEpochs(Map<TopicPartition, ListOffsetsResultInfo> latestOffsets) {
        return Map.copyOf(Maps.transformValues(
                latestOffsets, offset -> offset.leaderEpoch().orElse(-1)));
    }

    private PartitionCursor getCursor(TopicPartition partition) {
        return requireNonNull(cursors.get(partition));
    }
}
