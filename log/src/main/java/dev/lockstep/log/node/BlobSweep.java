package dev.lockstep.log.node;

import dev.lockstep.log.BlobId;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Applies a background operation to a list of blobs, one at a time, and starts over with a new list after a pause. */
final class BlobSweep {
    private final Environment environment;
    private final Duration pause;
    private final Supplier<List<BlobId>> source;
    private final Function<BlobId, CompletableFuture<?>> operation;

    private BlobSweep(
            Environment environment,
            Duration pause,
            Supplier<List<BlobId>> source,
            Function<BlobId, CompletableFuture<?>> operation) {
        this.environment = environment;
        this.pause = pause;
        this.source = source;
        this.operation = operation;
    }

    /** Starts after one pause. A blob whose operation fails is skipped until {@code source} lists it again. */
    static void start(
            Environment environment,
            Duration pause,
            Supplier<List<BlobId>> source,
            Function<BlobId, CompletableFuture<?>> operation) {
        new BlobSweep(environment, pause, source, operation).processNext(Collections.emptyIterator());
    }

    private void processNext(Iterator<BlobId> blobs) {
        Scheduler scheduler = environment.getScheduler();
        if (!blobs.hasNext()) {
            scheduler.schedule(pause, () -> processNext(source.get().iterator()));
            return;
        }
        Runnable next = () -> processNext(blobs);
        environment.whenComplete(
                operation.apply(blobs.next()), _ -> scheduler.execute(next), _ -> scheduler.execute(next));
    }
}
