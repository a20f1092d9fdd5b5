package dev.lockstep.sequencer.raft;

import dev.lockstep.sequencer.raft.RaftFileFormat.Snapshot;
import dev.lockstep.transport.Environment;
import io.microraft.impl.log.RaftLog;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Presents a {@link ReplicatedStateMachine} to MicroRaft, which would otherwise swallow its exceptions. */
final class StateMachineAdapter implements StateMachine {
    /** The entry with which a leader starts its term, and the operation of a quorum read. */
    static final byte[] NO_COMMAND = new byte[0];

    private final Environment environment;
    private final RaftStorage storage;
    private final ReplicatedStateMachine machine;
    private final Runnable onNoCommand;
    private final BooleanSupplier mayBeginTerm;

    StateMachineAdapter(
            Environment environment,
            RaftStorage storage,
            ReplicatedStateMachine machine,
            Runnable onNoCommand,
            BooleanSupplier mayBeginTerm) {
        this.mayBeginTerm = mayBeginTerm;
        this.environment = environment;
        this.storage = storage;
        this.machine = machine;
        this.onNoCommand = onNoCommand;
    }

    /**
     * Loads the stored state, and folds the entries that are known to be committed into a snapshot. Call it before Raft starts,
     * which would apply them only after an election, in one task that outlasts the new leader's timeout.
     *
     * <p>MicroRaft takes a snapshot at each multiple of {@code snapshotEntryCount}, and assumes that it still has a number of entries before
     * that, for followers that lag. Those are not folded.
     */
    void compactStoredLog(int snapshotEntryCount) {
        int maxOffset = snapshotEntryCount - RaftLog.getMaxLogEntryCountToKeepAfterSnapshot(snapshotEntryCount);
        Snapshot base = storage.getSnapshot();
        if (base != null) {
            machine.installSnapshot(base.chunks());
        }
        storage.foldCommittedEntries(
                index -> Math.min(index, index - index % snapshotEntryCount + maxOffset),
                entry -> {
                    if (entry.command().length > 0) {
                        machine.applyCommand(entry.command());
                    }
                },
                machine::takeSnapshot);
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
        storage.recordCommit(commitIndex);
        byte[] command = (byte[]) operation;
        if (command.length == 0) {
            onNoCommand.run();
            return true;
        }
        return callOrHalt(() -> machine.applyCommand(command));
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
        SnapshotPage.splitChunks(callOrHalt(machine::takeSnapshot)).forEach(chunkConsumer);
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {
        callOrHalt(() -> {
            machine.installSnapshot(SnapshotPage.joinPages(chunks));
            return true;
        });
    }

    @Override
    public @Nullable Object getNewTermOperation() {
        return mayBeginTerm.getAsBoolean() ? NO_COMMAND : null;
    }

    private <T> T callOrHalt(Supplier<T> operation) {
        try {
            return operation.get();
        } catch (RuntimeException | Error violation) {
            environment.halt(violation);
            throw violation;
        }
    }
}
