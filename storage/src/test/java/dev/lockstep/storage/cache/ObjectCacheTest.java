package dev.lockstep.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ObjectCacheTest {
    private static final int OBJECT_BYTES = 1_000;

    private final Simulation simulation = new Simulation(1);
    private final List<ObjectLocator> objects = LongStream.range(0, 10)
            .mapToObj(id -> new ObjectLocator(List.of(new BlobId(id, -id))))
            .toList();
    private ObjectCache cache;
    private SimulatedNode node;
    private MeterRegistry metrics;

    @BeforeEach
    void storeObjects() {
        node = simulation.addNode(new Address("worker", 1), environment -> {
            cache = new ObjectCache(environment, 8L * OBJECT_BYTES);
            metrics = environment.getMetrics();
        });
        objects.forEach(object -> waitFor(cache.storeObject(object, createBytes(object))));
    }

    @Test
    void keepsObjectsUpToItsLimitThroughARestart() {
        node.kill();
        node.start();

        assertThat(listReadableObjects()).isEqualTo(objects.subList(0, 8));
    }

    @Test
    void missesAndDeletesACorruptFile() {
        node.getDisk().corruptRandomFile();

        assertThat(objects.subList(0, 8))
                .filteredOn(object -> cache.tryReadBuffered(createRange(object)).isCompletedExceptionally())
                .hasSize(1);
        assertThat(listReadableObjects()).hasSize(7);
        assertThat(cache.getSizeBytes()).isEqualTo(7L * OBJECT_BYTES);
    }

    @Test
    void keepsOnlyTheObjectsThatAnOwnerHasSelected() {
        cache.setSelection("serving", objects.subList(0, 6));
        cache.setSelection("pending", objects.subList(0, 1));
        cache.setSelection("serving", objects.subList(1, 3));

        assertThat(listReadableObjects()).isEqualTo(objects.subList(0, 3));
    }

    @Test
    void deletesTheLeastImportantObjectsWhenTheDiskFills() {
        cache.setSelection("serving", objects.reversed());
        node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes());
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(listReadableObjects()).isEqualTo(objects.subList(4, 8));
    }

    @Test
    void preloadsEachCachedObjectOnce() {
        for (int round = 0; round < 2; round++) {
            objects.forEach(object -> cache.preloadObject(object, OBJECT_BYTES));
            simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(metrics.counter("lockstep.worker.cache.preloaded.bytes").count())
                .isEqualTo(8.0 * OBJECT_BYTES);
    }

    private List<ObjectLocator> listReadableObjects() {
        return objects.stream()
                .filter(object ->
                        waitFor(cache.readRange(createRange(object), Lane.BULK)).isPresent())
                .toList();
    }

    private ObjectRange createRange(ObjectLocator object) {
        return new ObjectRange(object, 0, OBJECT_BYTES, bytes -> Arrays.equals(bytes, createBytes(object)));
    }

    private byte[] createBytes(ObjectLocator object) {
        byte[] bytes = new byte[OBJECT_BYTES];
        Arrays.fill(bytes, (byte) objects.indexOf(object));
        return bytes;
    }

    private <T> T waitFor(CompletableFuture<T> future) {
        return simulation.runUntilComplete(future, Duration.ofSeconds(10));
    }
}
