package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Waiter;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decodes the pages of a scan, and fetches the next ones while the caller works on the last. */
final class ScanSource implements RowSource {
    private final RowScan scan;
    private final Waiter waiter;
    private final ValuePool pool;
    private final Batch rows;
    private @Nullable CompletableFuture<RowScan.Result> nextResult;

    ScanSource(RowScan scan, int columnCount, Waiter waiter, ValuePool pool) {
        this.scan = scan;
        this.waiter = waiter;
        this.pool = pool;
        rows = new Batch(columnCount);
        nextResult = scan.fetchPages();
    }

    @Override
    public @Nullable Batch fetchBatch() {
        if (nextResult == null) {
            return null;
        }
        RowScan.Result result = waiter.await(nextResult);
        nextResult = result.isLast() ? null : scan.fetchPages();
        rows.clear();
        result.pages().forEach(page -> page.appendTo(rows, pool));
        return rows;
    }
}
