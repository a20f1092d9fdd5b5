package dev.lockstep.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.sequencer.raft.RaftFileFormat.Entry;
import dev.lockstep.sequencer.raft.RaftFileFormat.Snapshot;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RaftStorageTest {
    private static final int ENTRIES_PER_SNAPSHOT = 10;
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final Simulation simulation = new Simulation(1);
    private CompletableFuture<RaftStorage> storage;
    private int replacementCount;
    private long lastIndex;
    private final SimulatedNode node = simulation.addNode(
            new Address("sequencer", 0),
            environment -> storage = RaftStorage.open(
                    countReplacements(environment),
                    Reflection.newProxy(ReplicatedStateMachine.class, (_, _, arguments) -> arguments[0]),
                    true));

    @Test
    void boundsRetriesAndEntriesWhileDiskIsFull() {
        fillDiskAndTakeSnapshots(20);
        replacementCount = 0;

        simulation.runFor(SECOND.multipliedBy(10));

        assertThat(replacementCount).isBetween(1, 2 * 10);
        assertThat(storage.join().getEntries()).hasSizeLessThanOrEqualTo(2 * ENTRIES_PER_SNAPSHOT);
    }

    @Test
    void confirmsNothingUntilSnapshotOfDiscardedEntriesIsDurable() {
        fillDiskAndTakeSnapshots(3);
        appendEntries();
        CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
        storage.join().runWhenDurable(() -> confirmation.complete(true));

        node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + (32 << 10));
        simulation.runFor(SECOND.multipliedBy(5));
        assertThat(confirmation).isNotDone();

        node.getDisk().setCapacityBytes(1 << 30);
        simulation.runUntilComplete(confirmation, SECOND.multipliedBy(5));
        node.losePower();
        node.start();
        simulation.runFor(SECOND);
        assertThat(storage.join().getLastPosition()).isEqualTo(new LogPosition(1, lastIndex));
    }

    private void fillDiskAndTakeSnapshots(int snapshotCount) {
        simulation.runFor(SECOND);
        appendEntries();
        node.getDisk().setCapacityBytes(0);
        for (int count = 0; count < snapshotCount; count++) {
            appendEntries();
            storage.join().saveSnapshot(new Snapshot(new LogPosition(1, lastIndex), List.of(new byte[64 << 10])));
        }
    }

    private void appendEntries() {
        for (int count = 0; count < ENTRIES_PER_SNAPSHOT; count++) {
            storage.join().appendEntry(new Entry(++lastIndex, 1, new byte[1]));
        }
        simulation.runFor(SECOND);
    }

    private Environment countReplacements(Environment environment) {
        Disk disk = Reflection.newProxy(Disk.class, (_, method, arguments) -> {
            replacementCount += method.getName().equals("replace") ? 1 : 0;
            return method.invoke(environment.getDisk(), arguments);
        });
        return Reflection.newProxy(
                Environment.class,
                (_, method, arguments) ->
                        method.getName().equals("getDisk") ? disk : method.invoke(environment, arguments));
    }
}
