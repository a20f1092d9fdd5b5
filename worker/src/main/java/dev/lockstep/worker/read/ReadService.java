package dev.lockstep.worker.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.rpc.Futures;
import dev.lockstep.worker.shard.ShardThread;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/** Serves reads from one replica's shards. A read for a timestamp that is about to complete waits for it. */
public final class ReadService {
    private static final int MAX_PENDING_READ_COUNT = 4_096;

    /** A replica that is further behind a read than this refuses it, so that the caller asks the other at once. */
    private static final long MAX_WAIT_MILLIS = 2_000;

    private static final long LOOKUP_EXPIRY_MILLIS = 500;
    private static final int LOOKUP_EXPIRY_STEP_COUNT = 3;

    private final Clock clock;
    private final List<ShardThread> threads;
    private final TreeMap<Long, CompletableFuture<Long>> awaitedTimestamps = new TreeMap<>();
    private final AtomicLong stepCount = new AtomicLong();
    private long completedTimestamp;
    private int pendingReadCount;

    public ReadService(Clock clock, List<ShardThread> threads, long startTimestamp) {
        this.clock = clock;
        this.threads = threads;
        this.completedTimestamp = startTimestamp;
    }

    /** Releases the reads that wait for {@code timestamp} or an earlier one. */
    public void completeTimestamp(long timestamp) {
        completedTimestamp = timestamp;
        stepCount.incrementAndGet();
        while (!awaitedTimestamps.isEmpty() && awaitedTimestamps.firstKey() <= timestamp) {
            awaitedTimestamps.pollFirstEntry().getValue().complete(timestamp);
        }
    }

    /**
     * Reads one key. A lookup costs more the further the shard has moved on, so a backlog of them would never clear: one
     * that has been passed over for a while is refused instead.
     */
    public CompletableFuture<ReadPage> lookUp(ShardRead read) {
        long expiryMillis = clock.getMonotonicMillis() + LOOKUP_EXPIRY_MILLIS;
        long expiryStepCount = stepCount.get() + LOOKUP_EXPIRY_STEP_COUNT;
        long startTimestamp = Math.max(completedTimestamp, read.timestamp());
        return submitRead(read, shard -> {
            if (shard.getTimestamp() > startTimestamp
                    && stepCount.get() > expiryStepCount
                    && clock.getMonotonicMillis() > expiryMillis) {
                throw LockstepException.format(
                        ErrorCode.OVERLOADED, "the lookup waited for over expiryMillis=%d", LOOKUP_EXPIRY_MILLIS);
            }
            return readPage(shard, read);
        });
    }

    public CompletableFuture<ReadPage> scan(ShardRead read) {
        return submitRead(read, shard -> readPage(shard, read));
    }

    private static ReadPage readPage(Shard shard, ShardRead read) {
        return shard.read(ReadRequest.decode(read.request()));
    }

    private CompletableFuture<ReadPage> submitRead(ShardRead read, Function<Shard, ReadPage> task) {
        if (read.timestamp() - completedTimestamp > MAX_WAIT_MILLIS) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "timestamp=%d is ahead of completedTimestamp=%d",
                    read.timestamp(),
                    completedTimestamp);
        }
        ShardThread thread = threads.get(read.shardIndex() % threads.size());

        return admitRead(() -> read.timestamp() <= completedTimestamp
                ? thread.runInBackground(task)
                : awaitedTimestamps
                        .computeIfAbsent(read.timestamp(), _ -> new CompletableFuture<>())
                        .thenCompose(_ -> thread.runInBackground(task)));
    }

    public CompletableFuture<GroupStatistics> getStatistics() {
        return admitRead(() -> Futures.collectAll(threads.stream()
                        .map(thread -> thread.runInBackground(Shard::getStatistics))
                        .toList())
                .thenApply(GroupStatistics::new));
    }

    private <T> CompletableFuture<T> admitRead(Supplier<CompletableFuture<T>> read) {
        if (pendingReadCount == MAX_PENDING_READ_COUNT) {
            throw LockstepException.format(
                    ErrorCode.OVERLOADED, "the worker has pendingReadCount=%d", pendingReadCount);
        }
        pendingReadCount++;
        return read.get().whenComplete((_, _) -> pendingReadCount--);
    }
}
