package dev.lockstep.client;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent, pipelined writer. Its transactions apply in the order of their commit calls, each exactly once,
 * across gateway failures. Threads take turns: {@link #beginTransaction} blocks while another thread's transaction is
 * open, and while 32 MiB are unacknowledged.
 *
 * <p>A refusal by the cluster, such as a missing grant or a dropped table, ends the producer and fails every
 * unacknowledged commit. None of those transactions is applied by this producer.
 */
public final class Producer implements AutoCloseable {
    /** How long commits are collected into one segment while earlier ones are unacknowledged. */
    private static final long LINGER_MICROS = 4000;

    private static final long LOCK_RETRY_MICROS = 1000;

    private final ProducerChannel channel;
    private final ReentrantLock lock = new ReentrantLock();
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final Map<Integer, ChangeDraft> draftsByTableId = new HashMap<>();
    private final List<CompletableFuture<Commit>> unsentCommits = new ArrayList<>();
    private @Nullable CompletableFuture<Commit> lastCommit;
    private boolean hasOpenChunks;
    /** Set by the linger timer when it finds a transaction open, so that the transaction's end sends the segment. */
    private volatile boolean isSendDue;

    private volatile @Nullable CompletableFuture<Commit> firstUnsentCommit;

    Producer(ProducerChannel channel) {
        this.channel = channel;
    }

    /** Opens a transaction, which this thread must commit or close. Unsent commits wait while it is open. */
    public Transaction beginTransaction() {
        acquireLock();
        return new Transaction(this);
    }

    /** Commits the transactions of an encoded segment, and returns one future for each. */
    public List<CompletableFuture<Commit>> submitSegment(ChangeSegment segment) {
        return submitEncoded(List.of(), segment);
    }

    /** Commits one transaction that was encoded as several chunks. */
    public CompletableFuture<Commit> submitChunks(List<ChangeSegment> chunks) {
        return submitEncoded(chunks.subList(0, chunks.size() - 1), chunks.getLast())
                .getFirst();
    }

    /** Blocks until every committed transaction is acknowledged. */
    public void flush() {
        acquireLock();
        CompletableFuture<Commit> commit = lastCommit;
        sendCommitted();
        lock.unlock();
        if (commit != null) {
            LockstepClient.awaitResult(commit);
        }
    }

    /** Flushes, then closes the connection. */
    @Override
    public void close() {
        try {
            flush();
        } finally {
            abort();
        }
    }

    /** Closes the connection at once. Unacknowledged commits fail with {@code OUTCOME_UNKNOWN}. */
    public void abort() {
        channel.close();
    }

    ChangeDraft getDraft(TableDefinition table) {
        ChangeDraft draft = draftsByTableId.get(table.id());
        if (draft == null) {
            draft = new ChangeDraft(table, builder);
            draftsByTableId.put(table.id(), draft);
        }
        return draft;
    }

    ValuePool getPool() {
        return builder.getPool();
    }

    /** Streams the open transaction once it outgrows a segment. */
    void handleChangeAdded() {
        if (builder.isFull() && builder.getTransactionCount() > 0) {
            sendCommitted();
        } else if (builder.isFull()) {
            channel.sendChunk(builder.buildChunk().getBytes());
            hasOpenChunks = true;
        }
    }

    CompletableFuture<Commit> commitTransaction() {
        CompletableFuture<Commit> commit = new CompletableFuture<>();
        try {
            builder.commitTransaction();
            unsentCommits.add(commit);
            lastCommit = commit;
            if (hasOpenChunks || isSendDue || builder.isFull()) {
                hasOpenChunks = false;
                sendCommitted();
            } else if (unsentCommits.size() == 1) {
                firstUnsentCommit = commit;
                scheduleSend(commit, channel.isIdle() ? 0 : LINGER_MICROS);
            }
        } finally {
            lock.unlock();
        }
        return commit;
    }

    void rollBackTransaction() {
        builder.rollBackTransaction();
        if (hasOpenChunks) {
            hasOpenChunks = false;
            channel.discardChunks();
        }
        lock.unlock();
    }

    private List<CompletableFuture<Commit>> submitEncoded(List<ChangeSegment> leadingChunks, ChangeSegment segment) {
        List<CompletableFuture<Commit>> commits = Stream.generate(CompletableFuture<Commit>::new)
                .limit(segment.getTransactionCount())
                .toList();
        if (commits.isEmpty()) {
            return commits;
        }
        acquireLock();
        try {
            sendCommitted();
            leadingChunks.forEach(chunk -> channel.sendChunk(chunk.getBytes()));
            channel.sendSegment(segment.getBytes(), commits);
            lastCommit = commits.getLast();
        } finally {
            lock.unlock();
        }
        return commits;
    }

    private void acquireLock() {
        if (lock.isHeldByCurrentThread()) {
            throw new IllegalStateException("this thread's previous transaction is still open");
        }
        channel.awaitCapacity();
        lock.lock();
    }

    private void sendCommitted() {
        isSendDue = false;
        firstUnsentCommit = null;
        if (!unsentCommits.isEmpty()) {
            channel.sendSegment(builder.buildSegment().getBytes(), List.copyOf(unsentCommits));
            unsentCommits.clear();
        }
    }

    private void scheduleSend(CompletableFuture<Commit> firstCommit, long delayMicros) {
        channel.getEventLoop().schedule(() -> sendIfUnsent(firstCommit), delayMicros, TimeUnit.MICROSECONDS);
    }

    /** Runs on the event loop, which must not wait for the lock. */
    private void sendIfUnsent(CompletableFuture<Commit> firstCommit) {
        if (lock.tryLock()) {
            try {
                if (firstCommit == firstUnsentCommit) {
                    sendCommitted();
                }
            } finally {
                lock.unlock();
            }
        } else if (firstCommit == firstUnsentCommit) {
            isSendDue = true;
            scheduleSend(firstCommit, LOCK_RETRY_MICROS);
        }
    }
}
