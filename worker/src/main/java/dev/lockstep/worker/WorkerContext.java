package dev.lockstep.worker;

import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.cache.ObjectCache;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.checkpoint.ManifestThread;
import dev.lockstep.worker.checkpoint.PartAccess;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.exchange.ExchangeSpool;
import dev.lockstep.worker.history.HistoryThreads;
import dev.lockstep.worker.rpc.ReplicaCaller;
import dev.lockstep.worker.shard.ReplicaSupervisor;
import dev.lockstep.worker.shard.ShardThread;
import dev.lockstep.worker.topology.Layout;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * What the replicas of one worker share.
 *
 * @param idleExecutors threads of closed replicas, which new ones reuse
 */
record WorkerContext(
        Messenger messenger,
        SequencerClient sequencers,
        CoordinatorClient coordinator,
        ReplicaCaller caller,
        HistoryThreads historyThreads,
        ManifestThread manifestThread,
        ExchangeSpool exchangeSpool,
        ObjectCache cache,
        WorkerConfiguration configuration,
        Deque<Executor> idleExecutors) {
    Environment getEnvironment() {
        return messenger.getEnvironment();
    }

    PartAccess createPartAccess() {
        return new PartAccess(
                getEnvironment(),
                new ObjectClient(getEnvironment(), sequencers.getLogClient()),
                cache,
                manifestThread,
                configuration);
    }

    /** Creates the threads of one group's shards. {@code corruptionListener} runs if one of them has discarded its state. */
    List<ShardThread> createThreads(
            Layout layout,
            int groupIndex,
            PartAccess parts,
            ReplicaSupervisor supervisor,
            Runnable corruptionListener) {
        List<ShardThread> threads = new ArrayList<>();
        for (int index = 0; index < layout.shardsPerGroup(); index++) {
            Executor executor = idleExecutors.isEmpty()
                    ? getEnvironment().createComputeExecutor("shard-" + index)
                    : idleExecutors.remove();
            int shardIndex = groupIndex * layout.shardsPerGroup() + index;
            threads.add(new ShardThread(
                    getEnvironment(),
                    executor,
                    ShardConfiguration.of(shardIndex, layout.getShardCount(), configuration.memoryBudget())
                            .withPartSource(parts)
                            .withPool(configuration.getPool())
                            .withLimits(configuration.dataflow().limits())
                            .withBackfillRowsPerStep(configuration.dataflow().backfillRowsPerStep()),
                    supervisor,
                    corruptionListener));
        }
        return threads;
    }
}
