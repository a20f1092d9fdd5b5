package dev.lockstep.gateway.read;

import dev.lockstep.transport.Environment;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.OutputQueue;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Publishes completed timestamps, each only once every catalog up to it is loaded. So no feed delivers a
 * timestamp at which its view was already dropped. Confined to the event loop.
 */
public final class Publisher {
    private static final int MAX_HELD_COUNT = 256;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final Environment environment;
    private final CatalogCache catalogs;
    private final Consumer<CompletedTimestamp> listener;
    private final OutputQueue held = new OutputQueue(MAX_HELD_COUNT);
    private boolean isLoading;

    public Publisher(Environment environment, CatalogCache catalogs, Consumer<CompletedTimestamp> listener) {
        this.environment = environment;
        this.catalogs = catalogs;
        this.listener = listener;
    }

    public void addTimestamp(CompletedTimestamp completed) {
        held.addOutput(completed);
        publishHeld();
    }

    private void publishHeld() {
        while (!held.isEmpty()
                && held.getFirst().latestCatalogVersion()
                        <= catalogs.getCatalog().getVersion()) {
            listener.accept(held.removeFirst());
        }
        if (!held.isEmpty() && !isLoading) {
            isLoading = true;
            environment.whenComplete(
                    catalogs.loadVersion(held.getFirst().latestCatalogVersion()),
                    _ -> finishLoad(),
                    _ -> environment.getScheduler().schedule(RETRY_DELAY, this::finishLoad));
        }
    }

    private void finishLoad() {
        isLoading = false;
        publishHeld();
    }
}
