package dev.lockstep.sequencer.raft;

import dev.lockstep.transport.Environment;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Presents a {@link ReplicatedStateMachine} to MicroRaft, which would otherwise swallow its exceptions. */
final class StateMachineAdapter implements StateMachine {
    /** The entry with which a leader starts its term, and the operation of a quorum read. */
    static final byte[] NO_COMMAND = new byte[0];

    private final Environment environment;
    private final ReplicatedStateMachine machine;
    private final Runnable onNoCommand;

    StateMachineAdapter(Environment environment, ReplicatedStateMachine machine, Runnable onNoCommand) {
        this.environment = environment;
        this.machine = machine;
        this.onNoCommand = onNoCommand;
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
        byte[] command = (byte[]) operation;
        if (command.length == 0) {
            onNoCommand.run();
            return true;
        }
        return callOrHalt(() -> machine.applyCommand(command));
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
        callOrHalt(machine::takeSnapshot).forEach(chunkConsumer);
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {
        callOrHalt(() -> {
            machine.installSnapshot(chunks.stream().map(byte[].class::cast).toList());
            return true;
        });
    }

    @Override
    public Object getNewTermOperation() {
        return NO_COMMAND;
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
