package dev.lockstep.dataflow;

import com.google.common.base.Throwables;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task once per shard, always on the same thread for one shard; the caller's thread serves shard 0. A thread spins
 * briefly before it parks, because waking a parked thread takes longer than most stages.
 */
final class ShardThreads implements AutoCloseable {
    private static final int MAX_SPIN_COUNT = 10_000;

    private final Phaser phaser;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private Task task = (_, _) -> {};
    private Phaser taskBarrier = new Phaser();

    /** One shard's work. All shards are parties of {@code barrier}, which is terminated if one of them throws. */
    interface Task {
        void runShard(int shardIndex, Phaser barrier);
    }

    ShardThreads(int shardCount) {
        phaser = new Phaser(shardCount);
        for (int index = 1; index < shardCount; index++) {
            int shardIndex = index;
            Thread.ofPlatform().daemon().name("shard-" + index).start(() -> serveShard(shardIndex));
        }
    }

    /** Returns when every shard has run {@code newTask}, and throws the first exception of any. */
    void runOnAll(Task newTask) {
        task = newTask;
        taskBarrier = new Phaser(phaser.getRegisteredParties());
        awaitAllThreads();
        runTask(0);
        Throwable cause = failure.getAndSet(null);
        if (cause != null) {
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(cause);
        }
    }

    @Override
    public void close() {
        phaser.forceTermination();
    }

    private void serveShard(int shardIndex) {
        while (awaitAllThreads()) {
            runTask(shardIndex);
        }
    }

    private void runTask(int shardIndex) {
        try {
            task.runShard(shardIndex, taskBarrier);
        } catch (RuntimeException | Error cause) {
            failure.compareAndSet(null, cause);
            taskBarrier.forceTermination();
        }
        awaitAllThreads();
    }

    /** Returns false once closed. */
    private boolean awaitAllThreads() {
        return awaitAdvance(phaser, phaser.arrive());
    }

    /** Waits for the end of {@code phase}, and returns false if {@code barrier} is terminated. */
    static boolean awaitAdvance(Phaser barrier, int phase) {
        for (int spin = 0; spin < MAX_SPIN_COUNT && phase >= 0 && barrier.getPhase() == phase; spin++) {
            Thread.onSpinWait();
        }
        return barrier.awaitAdvance(phase) >= 0;
    }
}
