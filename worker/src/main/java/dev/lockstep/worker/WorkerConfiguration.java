package dev.lockstep.worker;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.state.memory.MemoryBudget;

/**
 * The settings of one worker.
 *
 * @param threadCount the shards that the worker can run at once; a layout uses the smallest count among its workers
 * @param isSpare whether the worker only replaces others, and never makes the cluster grow
 * @param memoryBudget limits the native memory of the state, for all shards together
 * @param exchangeRetentionBytes heap for the messages that a lagging or restarting replica of another group needs
 * @param historyBufferBytes heap for feed history that is not in the blob store yet
 * @param checkpointBytesPerSecond the highest rate at which checkpoints are uploaded
 */
public record WorkerConfiguration(
        int threadCount,
        boolean isSpare,
        MemoryBudget memoryBudget,
        long exchangeRetentionBytes,
        long historyBufferBytes,
        long checkpointBytesPerSecond,
        DataflowOptions dataflow,
        StorageOptions storage) {
    private static final long CHECKPOINT_BYTES_PER_THREAD_SECOND = 24 << 20;

    public WorkerConfiguration {
        checkArgument(threadCount >= 1, "threadCount=%s must be positive", threadCount);
        checkArgument(
                checkpointBytesPerSecond > 0, "checkpointBytesPerSecond=%s must be positive", checkpointBytesPerSecond);
    }

    /** Sizes the buffers from the JVM's maximum heap. */
    public static WorkerConfiguration createDefault(int threadCount, MemoryBudget memoryBudget) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        long checkpointBytesPerSecond = threadCount * CHECKPOINT_BYTES_PER_THREAD_SECOND;
        return new WorkerConfiguration(
                threadCount,
                false,
                memoryBudget,
                heapBytes / 4,
                heapBytes / 6,
                checkpointBytesPerSecond,
                DataflowOptions.DEFAULT,
                StorageOptions.DEFAULT);
    }

    public String getPool() {
        return dataflow.pool();
    }

    public WorkerConfiguration withPool(String pool) {
        return withDataflow(dataflow.withPool(pool));
    }

    public WorkerConfiguration withSpare(boolean spare) {
        return new WorkerConfiguration(
                threadCount,
                spare,
                memoryBudget,
                exchangeRetentionBytes,
                historyBufferBytes,
                checkpointBytesPerSecond,
                dataflow,
                storage);
    }

    public WorkerConfiguration withBufferBytes(long exchangeBytes, long historyBytes) {
        return new WorkerConfiguration(
                threadCount,
                isSpare,
                memoryBudget,
                exchangeBytes,
                historyBytes,
                checkpointBytesPerSecond,
                dataflow,
                storage);
    }

    public WorkerConfiguration withDataflow(DataflowOptions options) {
        return new WorkerConfiguration(
                threadCount,
                isSpare,
                memoryBudget,
                exchangeRetentionBytes,
                historyBufferBytes,
                checkpointBytesPerSecond,
                options,
                storage);
    }

    public WorkerConfiguration withStorage(StorageOptions options) {
        return new WorkerConfiguration(
                threadCount,
                isSpare,
                memoryBudget,
                exchangeRetentionBytes,
                historyBufferBytes,
                checkpointBytesPerSecond,
                dataflow,
                options);
    }
}
