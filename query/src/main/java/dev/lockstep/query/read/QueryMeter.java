package dev.lockstep.query.read;

import dev.lockstep.core.LockstepException;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.dataflow.QueryExecutor;
import dev.lockstep.query.Waiter;
import dev.lockstep.query.budget.QueryMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the reservations of one query equal to the sum of its parts' sizes, from its start until its result is closed. */
public final class QueryMeter implements AutoCloseable {
    private final Waiter waiter;
    private final QueryMemory.Reservation heap;
    private final QueryMemory.Reservation nativeMemory;
    private final List<LongSupplier> heapGauges = new ArrayList<>();
    private @Nullable QueryExecutor executor;
    private long retainedBytes;

    /** The work of the computations since the last check. Each has a new budget, whose own check a short one never reaches. */
    private long uncheckedUnits;

    private boolean hasExceededMemory;
    private @Nullable String errorCell;

    public QueryMeter(Waiter waiter) {
        this.waiter = waiter;
        this.heap = waiter.openHeapReservation();
        this.nativeMemory = waiter.openNativeReservation();
    }

    /** Adds a part of the query, as a function that returns its current size in bytes. */
    void addHeapGauge(LongSupplier gauge) {
        heapGauges.add(gauge);
    }

    /** Counts the memory of {@code newExecutor}, or of none if it is null. */
    void setExecutor(@Nullable QueryExecutor newExecutor) {
        executor = newExecutor;
    }

    /** Notes that a scan has met a cell with an error, so that the query's failure with that error can name the cell. */
    void recordErrorCell(String message) {
        errorCell = errorCell == null ? message : errorCell;
    }

    /** Runs part of the query. A failure releases the memory. */
    <T> T runComputation(Supplier<T> computation) {
        try {
            return waiter.runComputation(
                    () -> {
                        T result = computation.get();
                        uncheckedUnits += WorkBudget.getCurrentChargedUnits();
                        if (uncheckedUnits >= WorkBudget.CHECK_INTERVAL_UNITS) {
                            uncheckedUnits = 0;
                            waiter.checkProgress();
                        }
                        retainedBytes = 0;
                        updateReservations();
                        return result;
                    },
                    sizeBytes -> {
                        retainedBytes = sizeBytes;
                        updateReservations();
                    });
        } catch (RuntimeException failure) {
            close();
            if (failure instanceof LockstepException error
                    && errorCell != null
                    && errorCell.startsWith(error.getCode().getDescription())) {
                throw new LockstepException(error.getCode(), errorCell, error);
            }
            throw failure;
        }
    }

    /** Reads the gauges now, as a part must ask for before one large allocation. */
    void updateReservations() {
        long heapBytes = retainedBytes + (executor == null ? 0 : executor.getHeapBytes());
        for (LongSupplier gauge : heapGauges) {
            heapBytes += gauge.getAsLong();
        }
        hasExceededMemory = true;
        heap.resize(heapBytes);
        nativeMemory.resize(executor == null ? 0 : executor.getNativeBytes());
        hasExceededMemory = false;
    }

    /** Returns whether the last reservation was refused. */
    boolean hasExceededMemory() {
        return hasExceededMemory;
    }

    @Override
    public void close() {
        heapGauges.clear();
        heap.close();
        nativeMemory.close();
    }
}
