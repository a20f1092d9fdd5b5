package dev.lockstep.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.cli.options.AccessOptions;
import dev.lockstep.cli.options.SizeConverter;
import dev.lockstep.core.Machine;
import dev.lockstep.core.Pools;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.server.RoleSettings;
import dev.lockstep.server.Secrets;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.transport.Address;
import dev.lockstep.worker.StorageOptions;
import dev.lockstep.worker.WorkerConfiguration;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code lockstep node} that concern one role. Other roles ignore them, so that nodes can share a file. */
final class RoleOptions {
    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Worker: shard threads. Gateway: network threads. Default: the cores, less one in eight.")
    private @Nullable Integer threadCount;

    @Option(
            names = "--memory-budget",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Worker: state beyond this goes to disk. Default: half of the memory.")
    private @Nullable Long memoryBudgetBytes;

    @Option(
            names = "--spill-limit",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Worker: growing writes are refused with this much on disk. Default: 90%% of the free space.")
    private @Nullable Long spillLimitBytes;

    @Option(
            names = "--cache-limit",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "Worker: disk for copies of checkpoint parts. Default: half of the free space.")
    private @Nullable Long cacheLimitBytes;

    @Option(names = "--spare", description = "Worker: only replace failed workers.")
    private boolean isSpare;

    @Option(names = "--pool", paramLabel = "NAME", description = "Worker: the pool whose views it computes.")
    private String pool = Pools.DEFAULT;

    @Option(names = "--replicas", paramLabel = "N", description = "Sequencer: workers in each replica group.")
    private int replicaCount = CoordinatorConfiguration.DEFAULT.replicaCount();

    @Option(
            names = "--initial-workers",
            paramLabel = "N",
            description = "Sequencer: a new cluster waits for this many workers; 0 takes those that have joined.")
    private int initialWorkerCount;

    @Option(names = "--log-copies", paramLabel = "N", description = "Sequencer: copies of all stored data.")
    private int logCopyCount = 3;

    @Option(
            names = "--min-log-copies",
            paramLabel = "N",
            description = "Sequencer: the copies until there are more log nodes than this. Default: --log-copies.")
    private @Nullable Integer minLogCopyCount;

    @Option(
            names = "--timestamp-interval",
            paramLabel = "DURATION",
            description = "Sequencer: the shortest time between timestamps. Longer saves CPU and adds latency.")
    private @Nullable Duration timestampInterval;

    @Option(
            names = "--checkpoint-interval",
            paramLabel = "DURATION",
            description = "Sequencer: the time between checkpoints; half of it under heavy input.")
    private @Nullable Duration checkpointInterval;

    @Option(names = "--replace", paramLabel = "HOST:PORT", description = "Sequencer: take over from this dead member.")
    private @Nullable Address replacedMember;

    @Option(
            names = "--discard-after",
            paramLabel = "TIMESTAMP",
            showDefaultValue = Visibility.NEVER,
            description = "Sequencer: start from a log that ends at TIMESTAMP, although later transactions existed.")
    private long discardAfterTimestamp;

    @Mixin
    private final ArchiveOptions archiveOptions = new ArchiveOptions();

    @Option(names = "--sql-port", paramLabel = "PORT", description = "Gateway: the PostgreSQL protocol.")
    private int sqlPort = 7432;

    @Option(names = "--http-port", paramLabel = "PORT", description = "Gateway: HTTP and the web console.")
    private int httpPort = 7480;

    @Option(names = "--client-port", paramLabel = "PORT", description = "Gateway: the Java client's protocol.")
    private int clientPort = 7402;

    @Option(names = "--max-connections", paramLabel = "N", description = "Gateway: the limit for each port.")
    private int maxConnectionCount = 10_000;

    @Option(
            names = "--allowed-origins",
            split = ",",
            paramLabel = "ORIGIN",
            showDefaultValue = Visibility.NEVER,
            description = "Gateway: other sites whose pages may call the HTTP interface.")
    private List<String> allowedOrigins = new ArrayList<>();

    @Option(
            names = "--password-file",
            paramLabel = "FILE",
            description = "Gateway: a new cluster's administrator password. Default: 'password' in --certificates.")
    private @Nullable Path passwordFile;

    RoleSettings createSettings(NodeRole role, List<Address> sequencers, Path dataDirectory, AccessOptions access)
            throws IOException {
        return switch (role) {
            case SEQUENCER -> createSequencerSettings(sequencers);
            case LOG -> archiveOptions.createLogSettings();
            case WORKER -> {
                MemoryBudget budget = MemoryBudget.create(
                        getMemoryBudgetBytes(),
                        MemoryBudget.getDefaultHeapLimitBytes(),
                        spillLimitBytes != null ? spillLimitBytes : Long.MAX_VALUE,
                        Files.createDirectories(dataDirectory));
                yield new RoleSettings.Worker(WorkerConfiguration.createDefault(getThreadCount(), budget)
                        .withStorage(StorageOptions.DEFAULT.withCacheLimitBytes(
                                cacheLimitBytes != null ? cacheLimitBytes : Long.MAX_VALUE))
                        .withPool(pool)
                        .withSpare(isSpare));
            }
            case GATEWAY -> {
                String password = access.readSecret(passwordFile, Secrets.PASSWORD_FILE, "--password-file");
                yield new RoleSettings.Gateway(
                        sqlPort,
                        httpPort,
                        clientPort,
                        getThreadCount(),
                        maxConnectionCount,
                        password,
                        archiveOptions.createStandbyPassword(password),
                        allowedOrigins);
            }
        };
    }

    /** Refuses the values that some role would refuse at its start. */
    void checkValues() {
        checkArgument(getThreadCount() >= 1, "threads=%s must be positive", threadCount);
        archiveOptions.createLogSettings();
        createSequencerSettings(List.of(new Address("localhost", 0)));
    }

    private RoleSettings createSequencerSettings(List<Address> members) {
        SequencerConfiguration sequencer = SequencerConfiguration.createDefault(members)
                .withLogCopyCount(logCopyCount)
                .withMinLogCopyCount(minLogCopyCount != null ? minLogCopyCount : logCopyCount)
                .withReplacedMember(replacedMember);
        CoordinatorConfiguration coordinator = CoordinatorConfiguration.DEFAULT
                .withReplicaCount(replicaCount)
                .withInitialWorkerCount(initialWorkerCount);
        return new RoleSettings.Sequencer(
                timestampInterval == null ? sequencer : sequencer.withTimestampInterval(timestampInterval),
                checkpointInterval == null ? coordinator : coordinator.withCheckpointInterval(checkpointInterval),
                discardAfterTimestamp,
                archiveOptions.getInitialStandby(),
                archiveOptions.isSynchronous());
    }

    private int getThreadCount() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return threadCount != null ? threadCount : coreCount - coreCount / 8;
    }

    private long getMemoryBudgetBytes() {
        return memoryBudgetBytes != null ? memoryBudgetBytes : Machine.getMemoryBytes() / 2;
    }
}
