package dev.lockstep.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent, pipelined writer. Its transactions apply in the order of their commit calls, each exactly once,
 * across gateway failures. Threads take turns: {@link #beginTransaction} blocks while another thread's transaction is
 * open, and while 32 MiB are unacknowledged.
 *
 * <p>A refusal by the cluster, such as a missing grant or a newer instance, ends the producer and fails every
 * unacknowledged commit. The applied transactions are always a prefix of the committed ones. A failed commit is not
 * applied, unless its code is {@code ALREADY_APPLIED}, after which the producer continues, or {@code OUTCOME_UNKNOWN}.
 */
public final class Producer implements AutoCloseable {
    /** How long commits are collected into one segment while earlier ones are unacknowledged. */
    private static final long LINGER_MICROS = 4000;

    private static final long LOCK_RETRY_MICROS = 1000;

    /** How often a thread that waits for another's transaction checks whether to give up. */
    private static final long LOCK_CHECK_MILLIS = 50;

    private final ProducerChannel channel;
    private final Duration callbackTimeout;
    private final Function<TableDefinition, TargetTable> targetsByTable;
    private final Function<TableDefinition, @Nullable ByteBuffer> defaultsByTable;
    private final ReentrantLock lock = new ReentrantLock();
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final Map<DraftKey, ChangeDraft> drafts = new HashMap<>();

    /** The last of {@link #drafts} that was used for each table, which has several definitions if it has been altered. */
    private final Map<Integer, UsedDraft> draftsByTableId = new HashMap<>();

    /** Guarded by its own monitor, so that the end of the producer need not wait for an open transaction. */
    private final List<CompletableFuture<Commit>> unsentCommits = new ArrayList<>();

    private volatile @Nullable CompletableFuture<Commit> lastCommit;
    private boolean hasOpenChunks;
    /** Set by the linger timer when it finds a transaction open, so that the transaction's end sends the segment. */
    private volatile boolean isSendDue;

    private volatile @Nullable CompletableFuture<Commit> firstUnsentCommit;

    private record DraftKey(TableDefinition table, @Nullable ByteBuffer defaults) {}

    /** @param table the instance that the caller has passed, whose defaults the draft has */
    private record UsedDraft(TableDefinition table, ChangeDraft draft) {}

    /**
     * @param defaultsByTable gives the encoded defaults of a definition, or null unless this client has got it from its cluster
     * @param callbackTimeout how long an event loop waits for another thread's transaction
     */
    Producer(
            ProducerChannel channel,
            Function<TableDefinition, TargetTable> targetsByTable,
            Function<TableDefinition, @Nullable ByteBuffer> defaultsByTable,
            Duration callbackTimeout) {
        this.defaultsByTable = defaultsByTable;
        this.callbackTimeout = callbackTimeout;
        this.targetsByTable = targetsByTable;
        this.channel = channel;
        channel.getEnd().thenAccept(this::failUnsentCommits);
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

    /** Blocks until every committed transaction is applied, or throws the failure of the last one. */
    public void flush() {
        checkNoOpenTransaction();
        CompletableFuture<?> completion;
        if (acquireLockUnlessEnded()) {
            try {
                sendCommitted();
                completion = getLastCompletion();
            } finally {
                lock.unlock();
            }
        } else {
            completion = getLastCompletion();
        }
        if (!completion.isDone()) {
            channel.checkMayBlock("flush");
        }
        LockstepClient.awaitResult(completion);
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

    /** Flushes for at most timeout, then closes the connection. Throws {@code OUTCOME_UNKNOWN} after the timeout. */
    public void close(Duration timeout) {
        channel.scheduleTask(this::abort, Math.max(1, TimeUnit.MICROSECONDS.convert(timeout)));
        close();
    }

    /** Closes the connection at once. Unacknowledged commits fail with {@code OUTCOME_UNKNOWN}. */
    public void abort() {
        channel.close();
    }

    ChangeDraft getDraft(TableDefinition table) {
        UsedDraft last = draftsByTableId.get(table.id());
        if (last != null && last.table() == table) {
            return last.draft();
        }
        ByteBuffer defaults = defaultsByTable.apply(table);
        if (last != null
                && !last.table().equals(table)
                && (defaults == null || defaultsByTable.apply(last.table()) == null)) {
            throw LockstepException.format(
                    ErrorCode.HISTORY_MISMATCH,
                    "tables \"%s\" and \"%s\" both have id=%d, so one is from another cluster or a discarded history",
                    last.table().name(),
                    table.name(),
                    table.id());
        }
        ChangeDraft draft = drafts.computeIfAbsent(new DraftKey(table, defaults), _ -> {
            channel.declareTable(table);
            ChangeDraft created = new ChangeDraft(table, () -> targetsByTable.apply(table), builder);
            created.setGivenColumnListener(column -> channel.declareColumn(table.id(), column));
            return created;
        });
        draftsByTableId.put(table.id(), new UsedDraft(table, draft));
        return draft;
    }

    ValuePool getPool() {
        return builder.getPool();
    }

    /** Streams the open transaction once it outgrows a segment. */
    void handleChangeAdded() {
        if (builder.getOpenContentBytes() > ChangeSegmentBuilder.MAX_SEGMENT_BYTES) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "one change exceeds the limit of %d encoded bytes",
                    ChangeSegmentBuilder.MAX_SEGMENT_BYTES);
        }
        if (builder.isFull() && builder.getTransactionCount() > 0) {
            sendCommitted();
        }
        // A large change must not share its chunk with the next one.
        if (builder.isFull()) {
            channel.sendChunk(builder.buildChunk().getBytes());
            hasOpenChunks = true;
        }
    }

    CompletableFuture<Commit> commitTransaction() {
        CompletableFuture<Commit> commit = new CompletableFuture<>();
        try {
            builder.commitTransaction();
            synchronized (unsentCommits) {
                unsentCommits.add(commit);
            }
            lastCommit = commit;
            if (hasOpenChunks
                    || isSendDue
                    || builder.isFull()
                    || channel.getEnd().isDone()) {
                hasOpenChunks = false;
                sendCommitted();
            } else if (firstUnsentCommit == null) {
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

    private void checkNoOpenTransaction() {
        if (lock.isHeldByCurrentThread()) {
            throw new IllegalStateException("this thread's previous transaction is still open");
        }
    }

    private void acquireLock() {
        checkNoOpenTransaction();
        do {
            // This throws once the producer has ended.
            channel.awaitCapacity();
        } while (!acquireLockUnlessEnded());
    }

    /**
     * Returns false if the producer ends while another thread's transaction is open. An event loop throws after
     * {@link #callbackTimeout}, because that thread may be waiting for a reply that only the event loop can deliver.
     */
    private boolean acquireLockUnlessEnded() {
        if (lock.tryLock()) {
            return true;
        }
        long startNanos = System.nanoTime();
        while (!Uninterruptibles.tryLockUninterruptibly(lock, LOCK_CHECK_MILLIS, TimeUnit.MILLISECONDS)) {
            if (channel.getEnd().isDone()) {
                return false;
            }
            if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(callbackTimeout) > 0) {
                channel.checkMayBlock("another thread's transaction, open for over requestTimeout=%s, possibly"
                        .formatted(callbackTimeout));
            }
        }
        return true;
    }

    private void sendCommitted() {
        isSendDue = false;
        firstUnsentCommit = null;
        List<CompletableFuture<Commit>> commits = removeUnsentCommits();
        if (builder.getTransactionCount() > 0) {
            byte[] segment = builder.buildSegment().getBytes();
            // Without commits, the end of the producer has failed them.
            if (!commits.isEmpty()) {
                channel.sendSegment(segment, commits);
            }
        }
    }

    /** Returns a future that completes once the last committed transaction is applied. */
    private CompletableFuture<?> getLastCompletion() {
        CompletableFuture<Commit> commit = lastCommit;
        return commit == null
                ? completedFuture(null)
                : commit.exceptionallyCompose(
                        failure -> LockstepException.from(failure).getCode() == ErrorCode.ALREADY_APPLIED
                                ? completedFuture(null)
                                : failedFuture(failure));
    }

    private List<CompletableFuture<Commit>> removeUnsentCommits() {
        synchronized (unsentCommits) {
            List<CompletableFuture<Commit>> commits = List.copyOf(unsentCommits);
            unsentCommits.clear();
            return commits;
        }
    }

    private void failUnsentCommits(LockstepException cause) {
        removeUnsentCommits().forEach(commit -> commit.completeExceptionally(cause));
    }

    private void scheduleSend(CompletableFuture<Commit> firstCommit, long delayMicros) {
        channel.scheduleTask(() -> sendIfUnsent(firstCommit), delayMicros);
    }

    /** Runs on the event loop, which must not wait for the lock, and holds it if a callback has left a transaction open. */
    private void sendIfUnsent(CompletableFuture<Commit> firstCommit) {
        if (!lock.isHeldByCurrentThread() && lock.tryLock()) {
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
