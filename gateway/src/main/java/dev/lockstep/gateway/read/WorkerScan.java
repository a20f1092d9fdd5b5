package dev.lockstep.gateway.read;

import dev.lockstep.query.RowScan;
import dev.lockstep.worker.client.ScanPosition;
import dev.lockstep.worker.client.ScanResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows a scan on the workers from page to page. Confined to the event loop. */
final class WorkerScan implements RowScan {
    private final Function<@Nullable ScanPosition, CompletableFuture<ScanResult>> pageReader;
    private @Nullable ScanPosition position;

    /** {@code pageReader} gets null for the first pages. */
    WorkerScan(Function<@Nullable ScanPosition, CompletableFuture<ScanResult>> pageReader) {
        this.pageReader = pageReader;
    }

    @Override
    public CompletableFuture<Result> fetchPages() {
        return pageReader.apply(position).thenApply(result -> {
            position = result.next();
            return new Result(result.pages(), position == null);
        });
    }
}
