package dev.lockstep.connectors.kafka;

import com.google.common.collect.Maps;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.plan.catalog.CatalogConnector;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of the source's consumer group. Once a partition's last applied record is deleted, nothing in the topic shows a restore
 * of the brokers, so the source commits that record's end offset. A restore to before the record loses the commit too.
 */
final class GroupOffsets {
    /** Brokers delete an offset 7 days after its commit by default. */
    private static final Duration RENEWAL_INTERVAL = Duration.ofHours(1);

    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

    private record Commit(Map<TopicPartition, Long> offsets, KafkaFuture<Void> result) {}

    private final ConnectorContext context;
    private final TopicMetadata metadata;
    private final String groupId;
    private final IntervalTimer renewalTimer = new IntervalTimer(RENEWAL_INTERVAL);

    /** The offsets that this instance has committed since the last renewal. */
    private final Map<TopicPartition, Long> acknowledgedOffsets = new HashMap<>();

    private final Map<Long, Map<TopicPartition, OffsetAndMetadata>> initialOffsetsByIncarnation = new HashMap<>();
    private @Nullable Commit pendingCommit;
    private IntervalTimer retryTimer = new IntervalTimer(Duration.ZERO);

    GroupOffsets(ConnectorContext context, TopicMetadata metadata) {
        this.context = context;
        this.metadata = metadata;
        groupId = formatGroupId(getIncarnationId());
    }

    /** Each incarnation commits to a group of its own, so that a copy of the cluster does not overwrite the original's offsets. */
    long getIncarnationId() {
        return context.getDefinition().getIncarnationId();
    }

    /**
     * Returns whether the group of incarnationId had the commit of offset at the first call. Another incarnation may have accepted a gap
     * since, so a higher offset of its group proves nothing.
     */
    boolean hasInitialOffset(long incarnationId, TopicPartition partition, long offset) {
        OffsetAndMetadata initial = initialOffsetsByIncarnation
                .computeIfAbsent(
                        incarnationId,
                        _ -> KafkaFutures.awaitResult(metadata.admin()
                                .listConsumerGroupOffsets(formatGroupId(incarnationId))
                                .partitionsToOffsetAndMetadata()))
                .get(partition);
        return initial != null
                && (incarnationId == getIncarnationId() ? initial.offset() >= offset : initial.offset() == offset);
    }

    private String formatGroupId(long incarnationId) {
        return "lockstep_%s_%x".formatted(context.getOption(CatalogConnector.INSTANCE_ID), incarnationId);
    }

    boolean isAcknowledged(TopicPartition partition, long offset) {
        return acknowledgedOffsets.getOrDefault(partition, -1L) == offset;
    }

    /** Starts or completes a commit for the cursors whose last records are deleted. It does not block. */
    void commitDeletions(Collection<PartitionCursor> cursors) {
        if (pendingCommit != null) {
            if (pendingCommit.result.isDone()) {
                completeCommit(pendingCommit);
                pendingCommit = null;
            }
            return;
        }
        if (renewalTimer.restartIfElapsed()) {
            acknowledgedOffsets.clear();
        }
        Map<TopicPartition, Long> offsets = new HashMap<>();
        for (PartitionCursor cursor : cursors) {
            long offset = cursor.getDeletedEndOffset();
            if (offset > 0 && !isAcknowledged(cursor.getPartition(), offset)) {
                offsets.put(cursor.getPartition(), offset);
            }
        }
        if (!offsets.isEmpty() && retryTimer.restartIfElapsed()) {
            pendingCommit = new Commit(
                    offsets,
                    metadata.admin()
                            .alterConsumerGroupOffsets(
                                    groupId, Map.copyOf(Maps.transformValues(offsets, OffsetAndMetadata::new)))
                            .all());
        }
    }

    private void completeCommit(Commit commit) {
        try {
            KafkaFutures.awaitResult(commit.result);
            acknowledgedOffsets.putAll(commit.offsets);
            retryTimer = new IntervalTimer(Duration.ZERO);
        } catch (KafkaException failure) {
            retryTimer = new IntervalTimer(RETRY_INTERVAL);
            context.reportWarning(
                    ("cannot commit offsets to group=%s, so a partition whose last applied record was deleted"
                                    + " has a gap at the next connection: %s")
                            .formatted(groupId, failure.getMessage()));
        }
    }
}
