package dev.lockstep.sequencer.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LegacyBlobListTest {
    private static final BlobId KEPT = new BlobId(1, 1);
    private static final BlobId REMOVED = new BlobId(1, 10);
    private static final BlobId RELEASED = new BlobId(1, 20);
    private static final BlobId ADDED = new BlobId(1, 30);

    private final SequencerState state = new SequencerState();

    /** A restart may take a snapshot in the new format between any two commands of the old one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaysCommandsWithTheirOriginalOutcome(boolean restarts) {
        List<Command> commands = List.of(
                createUpdate(0, List.of(KEPT, REMOVED), List.of()),
                new Command.ReleaseBlobs(List.of(KEPT, RELEASED)),
                createUpdate(1, List.of(RELEASED), List.of(KEPT)),
                createUpdate(1, List.of(ADDED), List.of(REMOVED)),
                createUpdate(2, List.of(REMOVED), List.of(KEPT)));
        List<Boolean> outcomes = new ArrayList<>();
        for (Command command : commands) {
            outcomes.add(state.applyCommand(Command.CODEC.encode(command)));
            if (restarts) {
                state.installSnapshot(state.takeSnapshot());
            }
        }

        assertThat(outcomes).containsExactly(true, true, false, true, false);
        assertThat(state.getGarbageFence().leases())
                .containsExactly(new Lease(List.of(), BlobRanges.of(List.of(KEPT, ADDED))));
    }

    private static Command createUpdate(long expectedVersion, List<BlobId> addedBlobs, List<BlobId> removedBlobs) {
        return new Command.UpdateWorkerState(expectedVersion, new byte[0], 0, addedBlobs, removedBlobs, null);
    }
}
