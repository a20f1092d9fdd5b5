package dev.lockstep.benchmarks.cluster;

import dev.lockstep.benchmarks.workload.TransactionBuffer;
import dev.lockstep.benchmarks.workload.TransactionGenerator;
import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.client.LockstepClient;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Writes a workload's initial data. */
final class DataLoader {
    private static final int PRODUCER_COUNT = 4;

    private DataLoader() {}

    static void loadWorkload(LockstepClient client, Workload workload, TableChecker tables) {
        IntStream.range(0, PRODUCER_COUNT)
                .mapToObj(index -> CompletableFuture.runAsync(
                        () -> loadPart(
                                client, tables, workload.createLoadGenerator(client::getTable, index, PRODUCER_COUNT)),
                        task -> Thread.ofPlatform()
                                .daemon()
                                .name("load-" + index)
                                .start(task)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    static SegmentSender createProducer(LockstepClient client) {
        return SegmentSender.wrapProducer(client.createProducer("bench-" + UUID.randomUUID(), 1));
    }

    private static void loadPart(LockstepClient client, TableChecker tables, TransactionGenerator generator) {
        try (SegmentSender producer = createProducer(client)) {
            TransactionBuffer buffer = new TransactionBuffer(segments -> tables.submitSegments(producer, segments));
            while (buffer.appendTransaction(generator, System.currentTimeMillis() * 1000)) {
                // The producer blocks under backpressure.
            }
            buffer.flush();
        }
    }
}
