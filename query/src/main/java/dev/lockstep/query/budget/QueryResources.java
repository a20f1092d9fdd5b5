package dev.lockstep.query.budget;

import dev.lockstep.core.Machine;

/** What the statements of one process may use. The rest is for ingest and feeds. */
public record QueryResources(QueryMemory heap, QueryMemory nativeMemory, CpuQuota cpu) {
    /** For each user, a third of the heap and an eighth of the machine's memory; for all, half of the cores. */
    public static final QueryResources PROCESS = create(
            Runtime.getRuntime().maxMemory() / 3,
            Machine.getMemoryBytes() / 8,
            Runtime.getRuntime().availableProcessors() / 2.0);

    public static QueryResources create(long userHeapBytes, long userNativeBytes, double coreCount) {
        return new QueryResources(
                new QueryMemory("query heap memory", userHeapBytes),
                new QueryMemory("query native memory", userNativeBytes),
                new CpuQuota(coreCount));
    }
}
