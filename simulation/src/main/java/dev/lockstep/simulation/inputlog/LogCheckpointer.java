package dev.lockstep.simulation.inputlog;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.simulation.cluster.NodeProcess;
import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Stands in for the workers' coordinator: it pins new blobs, releases some, and advances the replay floor. */
final class LogCheckpointer {
    private static final Duration INTERVAL = Duration.ofMillis(400);

    private final Environment environment;
    private final SequencerNode sequencer;
    private final InputLogOracle oracle;

    private LogCheckpointer(Environment environment, SequencerNode sequencer, InputLogOracle oracle) {
        this.environment = environment;
        this.sequencer = sequencer;
        this.oracle = oracle;
    }

    static void start(NodeProcess process, SequencerNode sequencer, InputLogOracle oracle) {
        Environment environment = process.messenger().getEnvironment();
        environment
                .getScheduler()
                .scheduleRepeating(INTERVAL, new LogCheckpointer(environment, sequencer, oracle)::writeCheckpoint);
    }

    private void writeCheckpoint() {
        if (!sequencer.isLeader()) {
            return;
        }
        byte[] data = new byte[environment.getRandom().nextInt(2_000)];
        environment.getRandom().nextBytes(data);
        CompletableFuture<Boolean> update = sequencer
                .getClient()
                .getLogClient()
                .write(data, BlobKind.CHECKPOINT)
                .thenCompose(blob -> {
                    oracle.observeWrite(blob, data);
                    WorkerState current = sequencer.getWorkerState();
                    List<BlobId> liveBlobs = Stream.concat(
                                    current.liveBlobs().stream()
                                            .filter(_ -> environment.getRandom().nextInt(12) > 0),
                                    Stream.of(blob))
                            .toList();
                    return sequencer.compareAndSetWorkerState(new WorkerState(
                            current.version() + 1, new byte[0], oracle.getConsumedTimestamp(), liveBlobs));
                });
        environment.whenComplete(update, _ -> {}, _ -> {});
    }
}
