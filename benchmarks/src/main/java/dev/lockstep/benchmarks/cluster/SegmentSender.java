package dev.lockstep.benchmarks.cluster;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.client.Commit;
import dev.lockstep.client.Producer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One ordered, pipelined connection for a run's transactions. */
public interface SegmentSender extends AutoCloseable {
    /** Sends one segment or the chunks of one transaction, and returns the commit of the last transaction. */
    CompletableFuture<Commit> sendSegments(List<ChangeSegment> segments);

    /** Waits until everything is acknowledged, and closes the connection. */
    @Override
    void close();

    static SegmentSender wrapProducer(Producer producer) {
        return new SegmentSender() {
            @Override
            public CompletableFuture<Commit> sendSegments(List<ChangeSegment> segments) {
                return segments.size() == 1
                        ? producer.submitSegment(segments.getFirst()).getLast()
                        : producer.submitChunks(segments);
            }

            @Override
            public void close() {
                producer.close();
            }
        };
    }
}
