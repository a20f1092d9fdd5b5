package dev.lockstep.worker.replay;

import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Serves reads of tables at timestamps before the checkpoint that the replicas restored. The first read starts a
 * {@link ShardReplay}, which later reads share and which is freed when they stop.
 */
public final class ReplayService {
    private static final long IDLE_TIMEOUT_MILLIS = 30_000;
    private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);

    private record Key(long baseTimestamp, int tableId, int shardIndex, int shardCount) {}

    private final Environment environment;
    private final SequencerClient sequencers;
    private final OutcomeReader outcomes;
    private final MemoryBudget memoryBudget;
    private final int threadCount;
    private final List<Executor> executors = new ArrayList<>();
    private final Map<Key, ShardReplay> replays = new LinkedHashMap<>();

    /** Registers the handler of {@link ReplayRead}. Replays share up to {@code threadCount} threads of their own. */
    public ReplayService(
            Messenger messenger,
            SequencerClient sequencers,
            OutcomeReader outcomes,
            MemoryBudget memoryBudget,
            int threadCount) {
        this.environment = messenger.getEnvironment();
        this.sequencers = sequencers;
        this.outcomes = outcomes;
        this.memoryBudget = memoryBudget;
        this.threadCount = threadCount;
        messenger.register(ReplayRead.TYPE, (_, read) -> readPage(read));
        environment.getScheduler().scheduleRepeating(EXPIRY_INTERVAL, this::closeIdleReplays);
    }

    /** Frees the native memory from the calling thread, which is safe only if the replays' threads have stopped. */
    public void freeState() {
        replays.values().forEach(ShardReplay::freeState);
    }

    private CompletableFuture<ReadPage> readPage(ReplayRead read) {
        ReadRequest request = ReadRequest.decode(read.request());
        Key key = new Key(read.base().timestamp(), request.relationId(), read.shardIndex(), read.shardCount());
        return replays.computeIfAbsent(
                        key,
                        _ -> new ShardReplay(
                                environment,
                                sequencers,
                                outcomes,
                                getExecutor(key.shardIndex),
                                ShardConfiguration.of(key.shardIndex, key.shardCount, memoryBudget),
                                key.tableId,
                                read.base()))
                .readPage(request);
    }

    private Executor getExecutor(int shardIndex) {
        while (executors.size() <= shardIndex % threadCount) {
            executors.add(environment.createComputeExecutor("replay-" + executors.size()));
        }
        return executors.get(shardIndex % threadCount);
    }

    private void closeIdleReplays() {
        replays.values().removeIf(replay -> {
            boolean isIdle = replay.isClosed() || replay.getIdleMillis() > IDLE_TIMEOUT_MILLIS;
            if (isIdle) {
                replay.close();
            }
            return isIdle;
        });
    }
}
