package dev.lockstep.worker.input;

import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.LatencyStage;
import dev.lockstep.transport.StageTimer;
import dev.lockstep.worker.input.InputAssignment.AssignedSegment;
import dev.lockstep.worker.topology.Layout;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the input of the next timestamps from the log while the current one is computed. The reads of a proposed record start
 * during its commit, and those of a large transaction during its upload.
 */
public final class InputPrefetcher {
    private static final int MAX_TIMESTAMP_COUNT = 32;
    private static final long MAX_PREFETCHED_BYTES = 16 << 20;
    private static final int MAX_READ_BYTES = 1 << 20;
    private static final int MAX_CONCURRENT_READS = 12;
    private static final Duration CHUNK_EXPIRY = Duration.ofSeconds(10);
    private static final Duration PROPOSAL_EXPIRY = Duration.ofSeconds(1);
    private static final Comparator<AssignedSegment> BLOB_ORDER = Comparator.<AssignedSegment>comparingLong(
                    segment -> segment.slice().blob().uniqueId())
            .thenComparingInt(segment -> segment.slice().offset());

    /** A record with the segments of one part of its input that this group's shards decode, in no particular order. */
    public record Input(TimestampRecord record, int partIndex, int partCount, List<FetchedSegment> segments) {}

    private static final class PendingInput {
        final Input input;
        final List<AssignedSegment> segments;
        final long sizeBytes;
        long phaseStartNanos;

        PendingInput(TimestampRecord record, List<List<AssignedSegment>> parts, int partIndex) {
            this.input = new Input(record, partIndex, parts.size(), new ArrayList<>());
            this.segments = parts.get(partIndex);
            this.sizeBytes = segments.stream()
                    .mapToLong(segment -> segment.slice().length())
                    .sum();
        }

        boolean isComplete() {
            return input.segments.size() == segments.size();
        }
    }

    /** Segments that are adjacent in one blob. */
    private record Read(List<AssignedSegment> segments) {
        BlobSlice getSlice() {
            BlobSlice first = segments.getFirst().slice();
            BlobSlice last = segments.getLast().slice();
            return new BlobSlice(first.blob(), first.offset(), last.offset() + last.length() - first.offset());
        }

        boolean isStaged() {
            return segments.getFirst().isStaged();
        }

        boolean canAppend(AssignedSegment segment) {
            BlobSlice next = segment.slice();
            BlobSlice slice = getSlice();
            return !segment.isStaged()
                    && !isStaged()
                    && slice.blob().equals(next.blob())
                    && slice.offset() + slice.length() == next.offset()
                    && slice.length() + next.length() <= MAX_READ_BYTES;
        }
    }

    private final Clock clock;
    private final StageTimer readTimer;
    private final StageTimer queueTimer;
    private final ObjectClient blobs;
    private final StagedReads chunkReads;
    private final StagedReads proposalReads;
    private final RecordStream records;
    private final int shardCount;
    private final int firstShard;
    private final int shardsPerGroup;
    private final Runnable listener;
    private final Deque<PendingInput> pendingInputs = new ArrayDeque<>();
    private final Deque<PendingInput> unreadParts = new ArrayDeque<>();
    private final Deque<Runnable> queuedReads = new ArrayDeque<>();
    private long prefetchedBytes;
    private int activeReadCount;

    /** Runs {@code listener} whenever a read has completed. */
    public InputPrefetcher(
            Environment environment,
            ObjectClient blobs,
            RecordStream records,
            Layout layout,
            int groupIndex,
            Runnable listener) {
        this.clock = environment.getClock();
        this.readTimer = LatencyStage.INPUT_READ.createTimer(environment);
        this.queueTimer = LatencyStage.INPUT_QUEUE.createTimer(environment);
        this.blobs = blobs;
        this.chunkReads = new StagedReads(environment, blobs, "chunk", CHUNK_EXPIRY);
        this.proposalReads = new StagedReads(environment, blobs, "proposal", PROPOSAL_EXPIRY);
        this.records = records;
        this.shardCount = layout.getShardCount();
        this.shardsPerGroup = layout.shardsPerGroup();
        this.firstShard = groupIndex * shardsPerGroup;
        this.listener = listener;
        records.setProposalListener(this::readProposal);
    }

    /** Reads a chunk that a later record will probably assign to this group. */
    public void stageChunk(BlobSlice chunk) {
        chunkReads.startRead(chunk);
    }

    /** Starts the reads of the records that have arrived, as far as the limits allow. */
    public void prefetchInput() {
        while (pendingInputs.size() < MAX_TIMESTAMP_COUNT && prefetchedBytes < MAX_PREFETCHED_BYTES) {
            if (unreadParts.isEmpty() && !splitNextRecord()) {
                break;
            }
            queueReads(unreadParts.remove());
        }
        while (activeReadCount < MAX_CONCURRENT_READS && !queuedReads.isEmpty()) {
            queuedReads.remove().run();
        }
    }

    /** Returns the next record, or null until it has arrived and the first part of its input is complete. */
    public @Nullable TimestampRecord peekRecord() {
        return hasInput() && pendingInputs.element().input.partIndex == 0 ? pendingInputs.element().input.record : null;
    }

    /** Returns whether the next part of the input is complete. */
    public boolean hasInput() {
        PendingInput next = pendingInputs.peek();
        return next != null && next.isComplete();
    }

    /** Removes the next part of the input, which must be complete. */
    public Input takeInput() {
        PendingInput next = pendingInputs.remove();
        prefetchedBytes -= next.sizeBytes;
        queueTimer.recordSince(next.phaseStartNanos);
        prefetchInput();
        return next.input;
    }

    /** Queues the parts of the next record, and returns false if none has arrived. */
    private boolean splitNextRecord() {
        TimestampRecord record = records.pollRecord();
        if (record != null) {
            List<List<AssignedSegment>> parts = InputAssignment.assignSegments(
                    record.timestamp(), record.entries(), shardCount, firstShard, shardsPerGroup);
            for (int index = 0; index < parts.size(); index++) {
                unreadParts.add(new PendingInput(record, parts, index));
            }
        }
        return record != null;
    }

    private void queueReads(PendingInput pending) {
        pendingInputs.add(pending);
        pending.phaseStartNanos = clock.getNanos();
        prefetchedBytes += pending.sizeBytes;
        mergeSegments(pending.segments).forEach(read -> queuedReads.add(() -> startRead(pending, read)));
    }

    private static List<Read> mergeSegments(List<AssignedSegment> segments) {
        List<Read> reads = new ArrayList<>();
        for (AssignedSegment segment : segments.stream().sorted(BLOB_ORDER).toList()) {
            if (reads.isEmpty() || !reads.getLast().canAppend(segment)) {
                reads.add(new Read(new ArrayList<>()));
            }
            reads.getLast().segments.add(segment);
        }
        return reads;
    }

    private void readProposal(SequencerProtocol.Proposal proposal) {
        List<AssignedSegment> segments = InputAssignment.assignSegments(
                        proposal.timestamp(), proposal.entries(), shardCount, firstShard, shardsPerGroup)
                .getFirst();
        mergeSegments(segments).stream()
                .filter(read -> !read.isStaged())
                .limit(MAX_CONCURRENT_READS)
                .forEach(read -> proposalReads.startRead(read.getSlice()));
    }

    private void startRead(PendingInput pending, Read read) {
        BlobSlice slice = read.getSlice();
        activeReadCount++;
        StagedReads source = read.isStaged() ? chunkReads : proposalReads;
        blobs.readUntilDone(() -> source.takeRead(slice), bytes -> {
            activeReadCount--;
            for (AssignedSegment segment : read.segments) {
                int offset = segment.slice().offset() - slice.offset();
                pending.input.segments.add(new FetchedSegment(
                        segment.shardIndex(),
                        segment.order(),
                        segment.skipCount(),
                        bytes,
                        offset,
                        segment.slice().length()));
            }
            if (pending.isComplete()) {
                readTimer.recordSince(pending.phaseStartNanos);
                pending.phaseStartNanos = clock.getNanos();
            }
            prefetchInput();
            listener.run();
        });
    }
}
