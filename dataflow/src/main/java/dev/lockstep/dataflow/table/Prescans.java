package dev.lockstep.dataflow.table;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Column;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The {@link Prescan}s of one table. */
public final class Prescans {
    private static final int MAX_SCAN_COUNT = 16;
    private static final int SLICE_ROW_COUNT = 65_536;
    private static final long EXPIRY_MILLIS = 20_000;

    private final BaseTable table;
    private final Map<PrescanRequest, Prescan> scansByRequest = new LinkedHashMap<>(0);

    /** The values of {@link #scansByRequest}, which every change of a row must reach. */
    Prescan[] scans = {};

    Prescans(BaseTable table) {
        this.table = table;
    }

    /** Returns the newest complete scan whose candidates include the rows for which {@code predicate} is true or fails. */
    public @Nullable Prescan findScan(Expression predicate) {
        for (int index = scans.length - 1; index >= 0; index--) {
            if (scans[index].coversPredicate(predicate)) {
                return scans[index];
            }
        }
        return null;
    }

    /** Scans one slice, which ends early once {@code hasTime} is false. */
    PrescanRequest.Status advanceScan(PrescanRequest request, BooleanSupplier hasTime) {
        if (table.getRowCount() < SLICE_ROW_COUNT) {
            return PrescanRequest.Status.UNNECESSARY;
        }
        if (Expressions.containsNode(request.predicate(), this::isUnknownValue)
                || (!scansByRequest.containsKey(request) && table.hasIndexFor(request.predicate()))) {
            return PrescanRequest.Status.COMPLETE;
        }
        if (!scansByRequest.containsKey(request) && !tryAddScan(request)) {
            return PrescanRequest.Status.INCOMPLETE;
        }
        Prescan scan = requireNonNull(scansByRequest.get(request));
        scan.useTimestamp = table.store.getTimestamp();
        int[] remainingCount = {SLICE_ROW_COUNT};
        if (!scan.isComplete
                && table.advancePrescan(scan, rowCount -> {
                    remainingCount[0] -= rowCount;
                    return remainingCount[0] > 0 && hasTime.getAsBoolean();
                })) {
            scan.markComplete(table.store.getTimestamp());
        }
        return scan.isComplete ? PrescanRequest.Status.COMPLETE : PrescanRequest.Status.INCOMPLETE;
    }

    /** Returns whether no scan remains. */
    boolean removeExpiredScans() {
        removeScans(scan -> scan.useTimestamp < table.store.getTimestamp() - EXPIRY_MILLIS);
        return scans.length == 0;
    }

    private void removeScans(Predicate<Prescan> filter) {
        if (scansByRequest.values().removeIf(filter)) {
            scans = scansByRequest.values().toArray(Prescan[]::new);
        }
    }

    private boolean tryAddScan(PrescanRequest request) {
        if (scans.length == MAX_SCAN_COUNT) {
            Arrays.stream(scans)
                    .filter(scan -> scan.isComplete)
                    .min(Comparator.comparingLong(scan -> scan.useTimestamp))
                    .ifPresent(oldest -> removeScans(oldest::equals));
        }
        if (scans.length == MAX_SCAN_COUNT) {
            return false;
        }
        scansByRequest.put(
                request,
                new Prescan(
                        request.predicate(), table instanceof KeylessTable keyless ? keyless.getFirstPosition() : 0));
        scans = scansByRequest.values().toArray(Prescan[]::new);
        return true;
    }

    /** The transaction may have altered the table, and this shard may be behind its catalog. */
    private boolean isUnknownValue(Expression node) {
        List<Column> columns = table.getDefinition().columns();
        return node instanceof Expression.ColumnReference column
                ? column.index() >= columns.size()
                        || columns.get(column.index()).type().kind()
                                != column.type().kind()
                : node.getChildren().isEmpty() && !(node instanceof Expression.Literal);
    }
}
