package dev.lockstep.worker.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.table.PrescanRequest;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.rpc.Futures;
import dev.lockstep.worker.shard.ShardThread;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves reads from one replica's shards. A read for a timestamp that is about to complete waits for it. */
public final class ReadService {
    private static final int MAX_PENDING_READ_COUNT = 4_096;

    /** A replica that is further behind a read than this refuses it, so that the caller asks the other at once. */
    private static final long MAX_WAIT_MILLIS = 2_000;

    private static final long LOOKUP_EXPIRY_MILLIS = 500;
    private static final long SCAN_EXPIRY_MILLIS = 3_000;

    private static final int SLICE_COUNT = 16;
    private static final long SLICE_NANOS = 2_000_000;

    private record ReadKey(int shardIndex, ByteBuffer request) {}

    private final Map<ReadKey, CompletableFuture<ReadPage>> pendingReads = new HashMap<>();
    private final Clock clock;
    private final List<ShardThread> threads;
    private final TreeMap<Long, CompletableFuture<Long>> awaitedTimestamps = new TreeMap<>();
    private final List<ReadBacklog> backlogs;
    private long completedTimestamp;
    private boolean hasScans;
    private @Nullable CompletableFuture<GroupStatistics> statistics;

    public ReadService(Clock clock, List<ShardThread> threads, long startTimestamp) {
        this.clock = clock;
        this.threads = threads;
        this.backlogs = threads.stream().map(_ -> new ReadBacklog(clock)).toList();
        this.completedTimestamp = startTimestamp;
    }

    /** Releases the reads that wait for {@code timestamp} or an earlier one. */
    public void completeTimestamp(long timestamp) {
        completedTimestamp = timestamp;
        backlogs.forEach(ReadBacklog::countStep);
        while (!awaitedTimestamps.isEmpty() && awaitedTimestamps.firstKey() <= timestamp) {
            awaitedTimestamps.pollFirstEntry().getValue().complete(timestamp);
        }
    }

    /** Reads one key, ahead of any scans. */
    public CompletableFuture<ReadPage> lookUp(ShardRead read) {
        return submitRead(read, true, LOOKUP_EXPIRY_MILLIS);
    }

    /** Returns whether a page of a scan has been requested since the last call. */
    public boolean takeScanFlag() {
        boolean flag = hasScans;
        hasScans = false;
        return flag;
    }

    public CompletableFuture<ReadPage> scan(ShardRead read) {
        hasScans = true;
        return submitRead(read, false, SCAN_EXPIRY_MILLIS);
    }

    /** A first page that expires in the {@link ReadBacklog} is refused, and the client asks again at a new timestamp. */
    private CompletableFuture<ReadPage> queueRead(ShardRead read, boolean isUrgent, long expiryMillis) {
        int threadIndex = read.shardIndex() % threads.size();
        ReadBacklog backlog = backlogs.get(threadIndex);
        ReadBacklog.Deadline deadline = backlog.addRead(expiryMillis);
        return threads.get(threadIndex)
                .runRead(
                        shard -> {
                            boolean hasExpired = backlog.removeRead(deadline);
                            ReadRequest request = ReadRequest.decode(read.request());
                            if (hasExpired
                                    && request.position() == ReadRequest.START
                                    && shard.getTimestamp() > read.timestamp()) {
                                throw LockstepException.format(
                                        ErrorCode.OVERLOADED, "the read waited for over expiryMillis=%d", expiryMillis);
                            }
                            return shard.read(request);
                        },
                        isUrgent);
    }

    /** A repeated request shares the pending one's answer, so that resending adds no load to a busy shard. */
    private CompletableFuture<ReadPage> submitRead(ShardRead read, boolean isUrgent, long expiryMillis) {
        ReadKey key = new ReadKey(read.shardIndex(), ByteBuffer.wrap(read.request()));
        CompletableFuture<ReadPage> pending = pendingReads.get(key);
        if (pending != null) {
            return pending;
        }
        checkAdmission(read.timestamp());
        CompletableFuture<ReadPage> result = read.timestamp() <= completedTimestamp
                ? queueRead(read, isUrgent, expiryMillis)
                : awaitedTimestamps
                        .computeIfAbsent(read.timestamp(), _ -> new CompletableFuture<>())
                        .thenCompose(_ -> queueRead(read, isUrgent, expiryMillis));
        pendingReads.put(key, result);
        return result.whenComplete((_, _) -> pendingReads.remove(key));
    }

    private void checkAdmission(long timestamp) {
        if (timestamp - completedTimestamp > MAX_WAIT_MILLIS) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "timestamp=%d is ahead of completedTimestamp=%d",
                    timestamp,
                    completedTimestamp);
        }
        if (pendingReads.size() >= MAX_PENDING_READ_COUNT) {
            throw LockstepException.format(
                    ErrorCode.OVERLOADED, "the worker has pendingReadCount=%d", pendingReads.size());
        }
    }

    public CompletableFuture<ShardTimeRanges> listTimeRanges(ShardTimeRanges.Request request) {
        return threads.get(request.shardIndex() % threads.size())
                .runRead(
                        shard -> new ShardTimeRanges(shard.listTimeRanges(request.tableId(), request.column())), false);
    }

    /** Runs a few slices on each shard, which take turns with the pages of scans. */
    public CompletableFuture<PrescanRequest.Status> advancePrescan(PrescanRequest request) {
        return Futures.collectAll(threads.stream()
                        .map(thread -> runSlices(thread, request, SLICE_COUNT))
                        .toList())
                .thenApply(Collections::max);
    }

    private CompletableFuture<PrescanRequest.Status> runSlices(
            ShardThread thread, PrescanRequest request, int sliceCount) {
        return thread.runRead(
                        shard -> {
                            long startNanos = clock.getNanos();
                            return shard.advancePrescan(request, () -> clock.getNanos() - startNanos < SLICE_NANOS);
                        },
                        false)
                .thenCompose(status -> status == PrescanRequest.Status.INCOMPLETE && sliceCount > 1
                        ? runSlices(thread, request, sliceCount - 1)
                        : CompletableFuture.completedFuture(status));
    }

    /** Calls that overlap share one answer. */
    public CompletableFuture<GroupStatistics> getStatistics() {
        if (statistics == null || statistics.isDone()) {
            statistics = Futures.collectAll(threads.stream()
                            .map(thread -> thread.runRead(Shard::getStatistics, true))
                            .toList())
                    .thenApply(GroupStatistics::new);
        }
        return statistics;
    }
}
