package dev.lockstep.log.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BlobStoreTest {
    private final Simulation simulation = new Simulation(1);
    private Environment environment;
    private final SimulatedNode machine = simulation.addNode(new Address("log", 0), started -> environment = started);

    @Test
    void keepsBlobsOfASegmentWhoseNameHadOnlyAnIndex() {
        // A segment is sealed like this when its file cannot be created.
        new Segment(BlobKind.INPUT, 1, 0).seal(environment);
        simulation.runFor(Duration.ofSeconds(1));
        BlobId blob = new BlobId(1, 2);
        ByteBuffer data = ByteBuffer.wrap(new byte[] {7});

        waitFor(restartStore().writeBlob(blob, BlobKind.INPUT, data));

        assertThat(waitFor(restartStore().readBlob(blob))).isEqualTo(Optional.of(data));
    }

    private BlobStore restartStore() {
        machine.losePower();
        machine.start();
        BlobStore store = new BlobStore(environment, _ -> {});
        waitFor(store.loadSegments());
        return store;
    }

    private <T> T waitFor(CompletableFuture<T> future) {
        return simulation.runUntilComplete(future, Duration.ofSeconds(10));
    }
}
