package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.RowFilter;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Waiter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes the pages of a scan, and fetches the next ones while the caller works on the last. */
public final class ScanSource implements RowSource, AutoCloseable {
    /** Workers decode the filter for each page, so conjuncts beyond this size are evaluated here. */
    private static final long MAX_SENT_FILTER_BYTES = 1 << 20;

    private static final long FIRST_FETCH_BYTES = 32 << 10;

    private final RowScan scan;
    private final ReadRequest request;
    private final Waiter waiter;
    private final QueryMeter meter;
    private final ValuePool pool;
    private Batch rows;
    private final @Nullable RowFilter localFilter;
    private final int scannedColumnCount;
    private final Deque<ReadPage> pages = new ArrayDeque<>();
    private @Nullable CompletableFuture<RowScan.Result> nextResult;
    private long pageBytes = FIRST_FETCH_BYTES;
    private long retainedBytes;
    private int growthFactor = ReadPage.GROWTH_AFTER_FIRST_PAGE;

    public ScanSource(
            Function<ReadRequest, RowScan> scanOpener,
            ReadRequest request,
            Waiter waiter,
            QueryMeter meter,
            ValuePool pool) {
        this.request = request;
        this.waiter = waiter;
        this.meter = meter;
        this.pool = pool;
        rows = new Batch(request.columns().size());
        long filterBytes = ExpressionCosts.estimateSizeBytes(request.filter());
        meter.addHeapGauge(() -> filterBytes + pageBytes + retainedBytes + rows.getCapacityBytes());
        meter.updateReservations();
        if (filterBytes <= MAX_SENT_FILTER_BYTES) {
            localFilter = null;
            scannedColumnCount = rows.getColumnCount();
            scan = scanOpener.apply(request);
        } else {
            List<Integer> columns = new ArrayList<>(request.columns());
            Expressions.getReferencedColumns(request.filter()).stream().forEach(columns::add);
            localFilter = new RowFilter(Expressions.remapColumns(request.filter(), columns::indexOf));
            scannedColumnCount = columns.size();
            scan = scanOpener.apply(new ReadRequest(
                    request.relationId(),
                    request.timestamp(),
                    ExpressionCosts.selectBoundedConjuncts(request.filter()),
                    columns,
                    request.position(),
                    request.keys(),
                    request.keepsFailingRows()));
        }
        nextResult = scan.fetchPages();
    }

    @Override
    public @Nullable Batch fetchBatch() {
        while (pages.isEmpty() && nextResult != null) {
            acceptResult(waiter.await(nextResult));
        }
        ReadPage page = pages.poll();
        if (page == null) {
            pageBytes = 0;
            return null;
        }
        rows.clear();
        if (page.errorCell() != null) {
            meter.recordErrorCell(page.errorCell());
        }
        if (localFilter == null) {
            page.appendTo(rows, pool, request);
        } else {
            Batch unfiltered = new Batch(scannedColumnCount);
            ValuePool pagePool = new ValuePool();
            page.appendTo(unfiltered, pagePool);
            localFilter.importMatches(unfiltered, pagePool, rows, pool);
        }
        WorkBudget.chargeCurrent(page.getSizeBytes() + page.rowCount() * WorkBudget.UNITS_PER_ROW);
        return rows;
    }

    /** Abandons the scan, and releases its memory. */
    @Override
    public void close() {
        pages.clear();
        nextResult = null;
        pageBytes = 0;
        retainedBytes = 0;
        rows = new Batch(0, 0);
    }

    private long estimateNextPageBytes(long sizeBytes) {
        return Math.max(sizeBytes, Math.min(growthFactor * sizeBytes, ReadPage.TARGET_BYTES));
    }

    /** Reserves memory for the pages of {@code result} and for the next ones, before it asks for those. */
    private void acceptResult(RowScan.Result result) {
        pages.addAll(result.pages());
        pageBytes = pages.stream()
                .mapToLong(ReadPage::getSizeBytes)
                .map(sizeBytes -> sizeBytes + (result.isLast() ? 0 : estimateNextPageBytes(sizeBytes)))
                .sum();
        retainedBytes = result.retainedBytes();
        growthFactor = 1;
        meter.updateReservations();
        nextResult = result.isLast() ? null : scan.fetchPages();
    }
}
