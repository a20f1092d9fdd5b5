package dev.lockstep.worker.replay;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.checkpoint.PartAccess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * Serves reads of tables at timestamps before the checkpoint that the replicas restored. The first read starts a
 * {@link ShardReplay}, which later reads share and which is freed when they stop.
 */
public final class ReplayService {
    private static final long IDLE_TIMEOUT_MILLIS = 30_000;
    private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);

    /** Each table that is rebuilt is a further copy in the worker's memory budget. */
    private static final int MAX_TABLE_COUNT = 4;

    /** A table that nobody has read for this long gives way to another. */
    private static final long MIN_EVICTION_IDLE_MILLIS = 1_000;

    private record TableKey(long baseTimestamp, int tableId) {}

    private record Key(TableKey table, int shardIndex, int shardCount) {}

    private final Environment environment;
    private final SequencerClient sequencers;
    private final OutcomeReader outcomes;
    private final SharedInput input;
    private final Supplier<PartAccess> partAccessFactory;
    private final MemoryBudget memoryBudget;
    private final int threadCount;
    private final List<Executor> executors = new ArrayList<>();
    private final Map<Key, ShardReplay> replays = new LinkedHashMap<>();

    /** Registers the handler of {@link ReplayRead}. Replays share up to {@code threadCount} threads of their own. */
    public ReplayService(
            Messenger messenger,
            SequencerClient sequencers,
            OutcomeReader outcomes,
            Supplier<PartAccess> partAccessFactory,
            MemoryBudget memoryBudget,
            int threadCount) {
        this.environment = messenger.getEnvironment();
        this.sequencers = sequencers;
        this.outcomes = outcomes;
        this.input = new SharedInput(new ObjectClient(environment, sequencers.getLogClient()));
        this.partAccessFactory = partAccessFactory;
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
        Key key = new Key(
                new TableKey(read.base().timestamp(), request.relationId()), read.shardIndex(), read.shardCount());
        admitTable(key.table);
        return replays.computeIfAbsent(
                        key,
                        _ -> new ShardReplay(
                                environment,
                                sequencers,
                                outcomes,
                                input,
                                partAccessFactory.get(),
                                getExecutor(key.shardIndex),
                                ShardConfiguration.of(key.shardIndex, key.shardCount, memoryBudget),
                                key.table.tableId,
                                read.base()))
                .readPage(request);
    }

    /** Keeps the number of tables within the limit by freeing the least recently read one, or throws UNAVAILABLE. */
    private void admitTable(TableKey table) {
        Map<TableKey, Long> idleMillisByTable = new LinkedHashMap<>();
        replays.forEach((key, replay) -> idleMillisByTable.merge(key.table, replay.getIdleMillis(), Math::min));
        if (idleMillisByTable.size() < MAX_TABLE_COUNT || idleMillisByTable.containsKey(table)) {
            return;
        }
        Map.Entry<TableKey, Long> oldest = Collections.max(idleMillisByTable.entrySet(), Map.Entry.comparingByValue());
        if (oldest.getValue() < MIN_EVICTION_IDLE_MILLIS) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "the worker is rebuilding its limit of %d tables for AS OF reads",
                    MAX_TABLE_COUNT);
        }
        closeReplays((key, _) -> key.table.equals(oldest.getKey()));
    }

    private Executor getExecutor(int shardIndex) {
        while (executors.size() <= shardIndex % threadCount) {
            executors.add(environment.createComputeExecutor("replay-" + executors.size()));
        }
        return executors.get(shardIndex % threadCount);
    }

    private void closeIdleReplays() {
        closeReplays((_, replay) -> replay.isClosed() || replay.getIdleMillis() > IDLE_TIMEOUT_MILLIS);
    }

    private void closeReplays(BiPredicate<Key, ShardReplay> predicate) {
        boolean hasClosed = replays.entrySet().removeIf(entry -> {
            boolean isMatch = predicate.test(entry.getKey(), entry.getValue());
            if (isMatch) {
                entry.getValue().close();
            }
            return isMatch;
        });
        if (hasClosed && replays.isEmpty()) {
            input.clear();
        }
    }
}
