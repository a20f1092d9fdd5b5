package dev.lockstep.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.topology.GroupRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutputCollectorTest {
    private final List<CompletedTimestamp> emitted = new ArrayList<>();
    private final AtomicInteger divergenceCount = new AtomicInteger();
    private OutputCollector collector;

    @BeforeEach
    void createCollector() {
        new Simulation(1)
                .addNode(
                        new Address("gateway", 1),
                        environment -> collector = new OutputCollector(
                                new Messenger(environment),
                                new GroupRange(0, 2).split(2),
                                false,
                                emitted::add,
                                divergenceCount::incrementAndGet));
    }

    @Test
    void emitsOnceWhenEveryGroupHasAnswered() {
        collector.acceptPart(0, createPart(5, 10, 2));
        collector.acceptPart(0, createPart(5, 10, 2));
        assertThat(emitted).isEmpty();
        collector.acceptPart(1, createPart(5, 20, 1));
        collector.acceptPart(1, createPart(5, 20, 1));
        assertThat(emitted).singleElement().satisfies(completed -> {
            assertThat(completed.selectionVersion()).isEqualTo(1);
            assertThat(completed.deltas()).hasSize(2);
        });
    }

    @Test
    void neverEmitsOlderTimestamp() {
        collector.acceptPart(0, createPart(5, 0));
        collector.acceptPart(0, createPart(6, 0));
        collector.acceptPart(1, createPart(6, 0));
        collector.acceptPart(1, createPart(5, 0));
        assertThat(emitted).extracting(CompletedTimestamp::timestamp).containsExactly(6L);
    }

    @Test
    void stopsAfterChecksumMismatch() {
        collector.acceptPart(0, createPart(5, 10));
        collector.acceptPart(1, createPart(5, 20));
        collector.acceptPart(1, createPart(5, 21));
        collector.acceptPart(0, createPart(6, 0));
        collector.acceptPart(1, createPart(6, 0));
        assertThat(divergenceCount).hasValue(1);
        assertThat(emitted).extracting(CompletedTimestamp::timestamp).containsExactly(5L);
    }

    @Test
    void waitsForTheReplicaThatHasTheEmittedSelectionVersion() {
        collector.acceptPart(0, createPart(5, 0, 2));
        collector.acceptPart(1, createPart(5, 0, 2));
        collector.acceptPart(0, createPart(6, 0, 2));
        collector.acceptPart(1, createPart(6, 0, 1));
        collector.acceptPart(1, createPart(6, 0, 2));
        assertThat(emitted).extracting(CompletedTimestamp::selectionVersion).containsExactly(2L, 2L);
    }

    @Test
    void discardsAnEarlyPartThatCoversLessThanAnEmittedTimestamp() {
        collector.acceptPart(0, createPart(6, 0, 1));
        collector.acceptPart(0, createPart(5, 0, 2));
        collector.acceptPart(1, createPart(5, 0, 2));
        collector.acceptPart(1, createPart(6, 0, 2));
        assertThat(emitted).extracting(CompletedTimestamp::timestamp).containsExactly(5L);
    }

    @Test
    void boundsIncompleteBytesAndCompletesTheOldestTimestampsOfALaggingRange() {
        for (long timestamp = 1; timestamp <= 20; timestamp++) {
            collector.acceptPart(0, createLargePart(timestamp, OutputBudget.LIMIT_BYTES * 2 / 5));
            assertThat(collector.getIncompleteBytes()).isLessThanOrEqualTo(OutputBudget.LIMIT_BYTES);
        }
        LongStream.rangeClosed(1, 20).forEach(timestamp -> collector.acceptPart(1, createPart(timestamp, 0)));
        assertThat(emitted).extracting(CompletedTimestamp::timestamp).containsExactly(1L, 2L);
    }

    @Test
    void completesATimestampAboveTheLimitAfterALostPart() {
        collector.acceptPart(0, createLargePart(1, 2 * OutputBudget.LIMIT_BYTES));
        collector.acceptPart(1, createLargePart(2, 2 * OutputBudget.LIMIT_BYTES));
        assertThat(collector.getIncompleteBytes()).isLessThan(3 * OutputBudget.LIMIT_BYTES);
        collector.acceptPart(0, createLargePart(2, 2 * OutputBudget.LIMIT_BYTES));
        assertThat(emitted).extracting(CompletedTimestamp::timestamp).containsExactly(2L);
    }

    /** The deltas share one array, so the part takes far less heap than {@code sizeBytes}. */
    private static CompletedTimestamp createLargePart(long timestamp, long sizeBytes) {
        ViewDelta delta = new ViewDelta(1, 1, 0, new byte[1 << 16]);
        return createPart(timestamp, 0).withDeltas(0, Collections.nCopies((int) (sizeBytes >> 16), delta));
    }

    private static CompletedTimestamp createPart(long timestamp, long checksum) {
        return createPart(timestamp, checksum, 0);
    }

    private static CompletedTimestamp createPart(long timestamp, long checksum, long selectionVersion) {
        List<ViewDelta> deltas = List.of(new ViewDelta(1, 1, 0, new byte[1]));
        return new CompletedTimestamp(
                timestamp, timestamp - 1, 1, 1, new OutputChecksum(1, checksum), selectionVersion, deltas, List.of());
    }
}
