package dev.lockstep.worker.input;

import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.transport.Lane;
import dev.lockstep.worker.input.InputAssignment.AssignedSegment;
import dev.lockstep.worker.storage.BlobAccess;
import dev.lockstep.worker.topology.Layout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the input of the next timestamps from the log while the current one is computed. */
public final class InputPrefetcher {
    private static final int MAX_TIMESTAMP_COUNT = 32;
    private static final long MAX_PREFETCHED_BYTES = 16 << 20;
    private static final int MAX_READ_BYTES = 1 << 20;
    private static final int MAX_CONCURRENT_READS = 12;

    /** A record with the segments that this group's shards decode, in no particular order. */
    public record Input(TimestampRecord record, List<FetchedSegment> segments) {}

    private static final class PendingInput {
        final Input input;
        final int segmentCount;
        final long sizeBytes;

        PendingInput(TimestampRecord record, List<AssignedSegment> segments) {
            this.input = new Input(record, new ArrayList<>());
            this.segmentCount = segments.size();
            this.sizeBytes = segments.stream()
                    .mapToLong(segment -> segment.slice().length())
                    .sum();
        }
    }

    /** Segments that are adjacent in one blob. */
    private record Read(Input input, List<AssignedSegment> segments) {
        BlobSlice getSlice() {
            BlobSlice first = segments.getFirst().slice();
            BlobSlice last = segments.getLast().slice();
            return new BlobSlice(first.blob(), first.offset(), last.offset() + last.length() - first.offset());
        }

        boolean canAppend(BlobSlice next) {
            BlobSlice slice = getSlice();
            return slice.blob().equals(next.blob())
                    && slice.offset() + slice.length() == next.offset()
                    && slice.length() + next.length() <= MAX_READ_BYTES;
        }
    }

    private final BlobAccess blobs;
    private final RecordStream records;
    private final int shardCount;
    private final int firstShard;
    private final int shardsPerGroup;
    private final Runnable listener;
    private final Deque<PendingInput> pendingInputs = new ArrayDeque<>();
    private final Deque<Read> queuedReads = new ArrayDeque<>();
    private long prefetchedBytes;
    private int activeReadCount;

    /** Runs {@code listener} whenever a read has completed. */
    public InputPrefetcher(BlobAccess blobs, RecordStream records, Layout layout, int groupIndex, Runnable listener) {
        this.blobs = blobs;
        this.records = records;
        this.shardCount = layout.getShardCount();
        this.shardsPerGroup = layout.shardsPerGroup();
        this.firstShard = groupIndex * shardsPerGroup;
        this.listener = listener;
    }

    /** Starts the reads of the records that have arrived, as far as the limits allow. */
    public void prefetchInput() {
        while (pendingInputs.size() < MAX_TIMESTAMP_COUNT && prefetchedBytes < MAX_PREFETCHED_BYTES) {
            TimestampRecord record = records.pollRecord();
            if (record == null) {
                break;
            }
            queueReads(record);
        }
        while (activeReadCount < MAX_CONCURRENT_READS && !queuedReads.isEmpty()) {
            startRead(queuedReads.remove());
        }
    }

    /** Returns the next record, or null until it has arrived and its input is complete. */
    public @Nullable TimestampRecord peekRecord() {
        PendingInput next = pendingInputs.peek();
        return next == null || next.input.segments.size() < next.segmentCount ? null : next.input.record;
    }

    /** Removes the input of the record that {@link #peekRecord} has returned. */
    public Input takeInput() {
        PendingInput next = pendingInputs.remove();
        prefetchedBytes -= next.sizeBytes;
        prefetchInput();
        return next.input;
    }

    private void queueReads(TimestampRecord record) {
        List<AssignedSegment> segments = InputAssignment.assignSegments(record, shardCount, firstShard, shardsPerGroup);
        PendingInput pending = new PendingInput(record, segments);
        pendingInputs.add(pending);
        prefetchedBytes += pending.sizeBytes;
        Read read = null;
        for (AssignedSegment segment : segments) {
            if (read == null || !read.canAppend(segment.slice())) {
                read = new Read(pending.input, new ArrayList<>());
                queuedReads.add(read);
            }
            read.segments.add(segment);
        }
    }

    private void startRead(Read read) {
        BlobSlice slice = read.getSlice();
        activeReadCount++;
        blobs.readUntilDone(slice, Lane.LIVE, bytes -> {
            activeReadCount--;
            for (AssignedSegment segment : read.segments) {
                int offset = segment.slice().offset() - slice.offset();
                read.input.segments.add(new FetchedSegment(
                        segment.shardIndex(),
                        segment.order(),
                        segment.skipCount(),
                        bytes,
                        offset,
                        segment.slice().length()));
            }
            prefetchInput();
            listener.run();
        });
    }
}
