package dev.lockstep.benchmarks.cluster;

import dev.lockstep.benchmarks.workload.TransactionBuffer;
import dev.lockstep.benchmarks.workload.TransactionGenerator;
import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.client.Commit;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Creates a workload's tables and views, and writes its initial data. */
final class DataLoader {
    private static final int PRODUCER_COUNT = 4;

    private DataLoader() {}

    static void loadWorkload(LockstepClient client, Workload workload) {
        client.execute(workload.getSchemaSql() + ";\n" + workload.getViewsSql());
        IntStream.range(0, PRODUCER_COUNT)
                .mapToObj(index -> CompletableFuture.runAsync(
                        () -> loadPart(client, workload.createLoadGenerator(client::getTable, index, PRODUCER_COUNT)),
                        task -> Thread.ofPlatform()
                                .daemon()
                                .name("load-" + index)
                                .start(task)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    static Producer createProducer(LockstepClient client) {
        return client.createProducer("bench-" + UUID.randomUUID(), 1);
    }

    /** Sends what a {@link TransactionBuffer} submitted, and returns the commit of its last transaction. */
    static CompletableFuture<Commit> submitSegments(Producer producer, List<ChangeSegment> segments) {
        return segments.size() == 1
                ? producer.submitSegment(segments.getFirst()).getLast()
                : producer.submitChunks(segments);
    }

    private static void loadPart(LockstepClient client, TransactionGenerator generator) {
        try (Producer producer = createProducer(client)) {
            TransactionBuffer buffer = new TransactionBuffer(segments -> submitSegments(producer, segments));
            while (buffer.appendTransaction(generator, System.currentTimeMillis() * 1000)) {
                // The producer blocks under backpressure.
            }
            buffer.flush();
        }
    }
}
