package dev.lockstep.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.coordinator.WriteCapacity;
import dev.lockstep.worker.status.MemoryStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteAdmissionTest {
    private WriteAdmission admission;
    private boolean hasBufferedInput = true;
    private long shareBytes = 1_000;

    @Test
    void countsBufferedInputAgainstTheHeadroomUntilTheWorkersHaveComputedIt() {
        MemoryStatus memory = new MemoryStatus(0, 0, 0, 0, 2_000, 0, 0);
        Simulation simulation = new Simulation(1);
        simulation.addNode(new Address("gateway", 1), environment -> {
            admission = new WriteAdmission(environment);
            admission.pollCapacity(admittedBytes -> {
                shareBytes -= admittedBytes;
                return CompletableFuture.completedFuture(new WriteCapacity(
                        new Address("worker", 1), memory, 1, Long.MAX_VALUE, hasBufferedInput ? shareBytes : null));
            });
        });
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(admission.admitSegment(createInsert(), 600, true)).isNull();

        assertThat(admission.admitSegment(createInsert(), 600, true)).hasMessageContaining("headroom of 400 bytes");
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(admission.admitSegment(createInsert(), 600, true)).hasMessageContaining("headroom of 400 bytes");

        hasBufferedInput = false;
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(admission.admitSegment(createInsert(), 1_800, true)).isNull();
    }

    private static byte[] createInsert() {
        TableDefinition table =
                new TableDefinition(1, "events", List.of(new Column("id", DataType.BIGINT, false)), List.of());
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        builder.addChange(ChangeShape.forInsert(table), 1);
        builder.commitTransaction();
        return builder.buildSegment().getBytes();
    }
}
