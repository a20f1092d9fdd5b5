package dev.lockstep.worker.input;

import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.LatencyStage;
import dev.lockstep.transport.StageTimer;
import dev.lockstep.worker.input.InputAssignment.AssignedSegment;
import dev.lockstep.worker.storage.BlobAccess;
import dev.lockstep.worker.topology.Layout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the input of the next timestamps from the log while the current one is computed. The reads of a proposed record
 * start during its commit. Blobs are immutable, so whichever record is committed may use those that it needs.
 */
public final class InputPrefetcher {
    private static final int MAX_TIMESTAMP_COUNT = 32;
    private static final long MAX_PREFETCHED_BYTES = 16 << 20;
    private static final int MAX_READ_BYTES = 1 << 20;
    private static final int MAX_CONCURRENT_READS = 12;

    /** A record with the segments of one part of its input that this group's shards decode, in no particular order. */
    public record Input(TimestampRecord record, int partIndex, int partCount, List<FetchedSegment> segments) {}

    private static final class PendingInput {
        final Input input;
        final List<AssignedSegment> segments;
        final long sizeBytes;

        /** When the reads were queued, and later when the last has completed. */
        long stageStartNanos;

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
    private final BlobAccess blobs;
    private final StagedChunks stagedChunks;
    private final RecordStream records;
    private final int shardCount;
    private final int firstShard;
    private final int shardsPerGroup;
    private final Runnable listener;
    private final Deque<PendingInput> pendingInputs = new ArrayDeque<>();
    private final Deque<PendingInput> unreadParts = new ArrayDeque<>();
    private final Deque<Runnable> queuedReads = new ArrayDeque<>();
    private final Map<BlobSlice, CompletableFuture<byte[]>> proposalReads = new HashMap<>();
    private long prefetchedBytes;
    private int activeReadCount;

    /** Runs {@code listener} whenever a read has completed. */
    public InputPrefetcher(BlobAccess blobs, RecordStream records, Layout layout, int groupIndex, Runnable listener) {
        this.clock = blobs.getEnvironment().getClock();
        this.readTimer = LatencyStage.INPUT_READ.createTimer(blobs.getEnvironment());
        this.queueTimer = LatencyStage.INPUT_QUEUE.createTimer(blobs.getEnvironment());
        this.blobs = blobs;
        this.stagedChunks = new StagedChunks(blobs);
        this.records = records;
        this.shardCount = layout.getShardCount();
        this.shardsPerGroup = layout.shardsPerGroup();
        this.firstShard = groupIndex * shardsPerGroup;
        this.listener = listener;
        records.setProposalListener(this::readProposal);
    }

    /** Reads a chunk that a later record will probably assign to this group. */
    public void stageChunk(BlobSlice chunk) {
        stagedChunks.addChunk(chunk);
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

    /** Returns when the next part of the input became complete. */
    public long getCompletionNanos() {
        return pendingInputs.element().stageStartNanos;
    }

    /** Removes the next part of the input, which must be complete. */
    public Input takeInput() {
        PendingInput next = pendingInputs.remove();
        queueTimer.recordSince(next.stageStartNanos);
        prefetchedBytes -= next.sizeBytes;
        prefetchInput();
        return next.input;
    }

    /** Queues the parts of the next record, and returns false if none has arrived. */
    private boolean splitNextRecord() {
        TimestampRecord record = records.pollRecord();
        if (record != null) {
            List<List<AssignedSegment>> parts =
                    InputAssignment.assignSegments(record, shardCount, firstShard, shardsPerGroup);
            for (int index = 0; index < parts.size(); index++) {
                unreadParts.add(new PendingInput(record, parts, index));
            }
        }
        return record != null;
    }

    private void queueReads(PendingInput pending) {
        pending.stageStartNanos = clock.getNanos();
        pendingInputs.add(pending);
        prefetchedBytes += pending.sizeBytes;
        mergeSegments(pending.segments).forEach(read -> queuedReads.add(() -> startRead(pending, read)));
    }

    private static List<Read> mergeSegments(List<AssignedSegment> segments) {
        List<Read> reads = new ArrayList<>();
        for (AssignedSegment segment : segments) {
            if (reads.isEmpty() || !reads.getLast().canAppend(segment)) {
                reads.add(new Read(new ArrayList<>()));
            }
            reads.getLast().segments.add(segment);
        }
        return reads;
    }

    private void readProposal(TimestampRecord proposal) {
        proposalReads.clear();
        List<Read> reads =
                mergeSegments(InputAssignment.assignSegments(proposal, shardCount, firstShard, shardsPerGroup)
                        .getFirst());
        reads.removeIf(Read::isStaged);
        for (Read read : reads.subList(0, Math.min(reads.size(), MAX_CONCURRENT_READS - activeReadCount))) {
            proposalReads.put(read.getSlice(), blobs.read(read.getSlice(), Lane.LIVE));
        }
    }

    private void startRead(PendingInput pending, Read read) {
        BlobSlice slice = read.getSlice();
        activeReadCount++;
        Consumer<byte[]> receiver = bytes -> finishRead(pending, read, bytes);
        CompletableFuture<byte[]> earlier =
                read.isStaged() ? stagedChunks.takeChunk(slice) : proposalReads.remove(slice);
        if (earlier == null) {
            blobs.readUntilDone(slice, Lane.LIVE, receiver);
        } else {
            blobs.continueRead(earlier, slice, Lane.LIVE, receiver);
        }
    }

    private void finishRead(PendingInput pending, Read read, byte[] bytes) {
        activeReadCount--;
        int startOffset = read.getSlice().offset();
        for (AssignedSegment segment : read.segments) {
            pending.input.segments.add(new FetchedSegment(
                    segment.shardIndex(),
                    segment.order(),
                    segment.skipCount(),
                    bytes,
                    segment.slice().offset() - startOffset,
                    segment.slice().length()));
        }
        if (pending.isComplete()) {
            readTimer.recordSince(pending.stageStartNanos);
            pending.stageStartNanos = clock.getNanos();
        }
        prefetchInput();
        listener.run();
    }
}
