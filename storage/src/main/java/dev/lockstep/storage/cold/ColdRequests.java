package dev.lockstep.storage.cold;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.storage.archive.ArchiveLocation;
import dev.lockstep.transport.Environment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs blocking requests to cold storage on threads of its own. Call it on the event loop, where its futures also complete. */
final class ColdRequests {
    private static final int MAX_QUEUED_COUNT = 64;

    interface Query<T> {
        T execute(ColdObjects objects) throws IOException;
    }

    interface Update {
        void execute(ColdObjects objects) throws IOException;
    }

    private final Environment environment;
    private final ArchiveLocation location;
    private final long clusterId;
    private final Queue<Executor> idleThreads = new ArrayDeque<>();
    private final Queue<Consumer<Executor>> queuedRequests = new ArrayDeque<>();
    private @Nullable ColdObjects objects;

    ColdRequests(Environment environment, ArchiveLocation location, long clusterId, String name, int threadCount) {
        this.environment = environment;
        this.location = location;
        this.clusterId = clusterId;
        IntStream.range(0, threadCount)
                .forEach(index -> idleThreads.add(environment.createComputeExecutor(name + "-" + index)));
    }

    <T> CompletableFuture<T> submitQuery(Query<T> query) {
        if (queuedRequests.size() >= MAX_QUEUED_COUNT) {
            return CompletableFuture.failedFuture(LockstepException.format(
                    ErrorCode.OVERLOADED,
                    "cold storage %s has queuedRequestCount=%d",
                    location,
                    queuedRequests.size()));
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        queuedRequests.add(thread -> thread.execute(() -> {
            Runnable completion = executeQuery(query, result);
            environment.getScheduler().execute(() -> {
                idleThreads.add(thread);
                startRequest();
                completion.run();
            });
        }));
        startRequest();
        return result;
    }

    CompletableFuture<Boolean> submitUpdate(Update update) {
        return submitQuery(opened -> {
            update.execute(opened);
            return true;
        });
    }

    private void startRequest() {
        if (!idleThreads.isEmpty() && !queuedRequests.isEmpty()) {
            queuedRequests.remove().accept(idleThreads.remove());
        }
    }

    /** Returns the action that completes {@code result}. */
    private <T> Runnable executeQuery(Query<T> query, CompletableFuture<T> result) {
        try {
            T value = query.execute(openObjects());
            return () -> result.complete(value);
        } catch (IOException | RuntimeException failure) {
            return () -> result.completeExceptionally(new LockstepException(
                    ErrorCode.UNAVAILABLE, "cannot access cold storage %s: %s".formatted(location, failure), failure));
        }
    }

    private synchronized ColdObjects openObjects() throws IOException {
        if (objects == null) {
            objects = new ColdObjects(location.openStore(), clusterId);
        }
        return objects;
    }
}
