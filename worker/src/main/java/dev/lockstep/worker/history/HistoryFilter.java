package dev.lockstep.worker.history;

import com.google.common.base.Suppliers;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.DeltaSplitter;
import dev.lockstep.worker.output.ViewSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Compresses history, and cuts it to selections, on threads of its own, so that a reconnection storm delays no step. */
public final class HistoryFilter {
    private final Environment environment;
    private final List<Executor> executors;
    private final Executor compressionExecutor;
    private final Supplier<BlockCompressor> compressor = Suppliers.memoize(BlockCompressor::new);
    private int taskCount;

    public HistoryFilter(Environment environment, int threadCount) {
        this.environment = environment;
        this.executors = IntStream.range(0, threadCount)
                .mapToObj(index -> environment.createComputeExecutor("history-" + index))
                .toList();
        this.compressionExecutor = environment.createComputeExecutor("history-compress");
    }

    /** Runs {@code task} on the compressor's thread, and passes its result to {@code receiver} on the event loop. */
    <T> void runCompression(Function<BlockCompressor, T> task, Consumer<T> receiver) {
        compressionExecutor.execute(() -> {
            T result = task.apply(compressor.get());
            environment.getScheduler().execute(() -> receiver.accept(result));
        });
    }

    /** Returns, on the event loop, the selected rows of the decoder's page until they reach {@code maxBytes}. */
    CompletableFuture<HistoryPage> selectRows(Supplier<HistoryPage> decoder, ViewSelection selection, long maxBytes) {
        return runTask(() -> cutPage(decoder.get(), selection, maxBytes));
    }

    /** Runs {@code task} on one of the threads, and returns its result on the event loop. */
    <T> CompletableFuture<T> runTask(Supplier<T> task) {
        Executor executor = executors.get(Math.floorMod(taskCount++, executors.size()));
        return CompletableFuture.supplyAsync(task, executor)
                .whenCompleteAsync((_, _) -> {}, environment.getScheduler());
    }

    private static HistoryPage cutPage(HistoryPage page, ViewSelection selection, long maxBytes) {
        DeltaSplitter splitter = new DeltaSplitter(List.of(selection));
        List<CompletedTimestamp> selected = new ArrayList<>();
        long sizeBytes = 0;
        for (CompletedTimestamp completed : page.timestamps()) {
            if (!selected.isEmpty() && sizeBytes >= maxBytes) {
                return new HistoryPage(selected.getLast().timestamp(), selected);
            }
            selected.add(completed.withDeltas(
                    0, splitter.splitDeltas(completed.deltas()).getFirst()));
            sizeBytes += selected.getLast().getSizeBytes();
        }
        return new HistoryPage(page.throughTimestamp(), selected);
    }
}
