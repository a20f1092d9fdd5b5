package dev.lockstep.dataflow.output;

import dev.lockstep.core.Hashing;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * Computes a shard's {@link OutputChecksum} from the sum of each view's delta checksums since it became active. A checkpoint
 * has a row (view id, low half, high half) for each view; a restore into another shard count adds up such rows.
 */
public final class ViewChecksums {
    private static final long LOW_HALF_MASK = 0xFFFF_FFFFL;

    private final RowTable table;
    private final Int2LongOpenHashMap sumsByView = new Int2LongOpenHashMap();
    private long total;
    private long catalogVersion;

    /** Loads the sums of a restored {@code store}, whose active catalog has {@code catalogVersion}. */
    public ViewChecksums(StateStore store, long catalogVersion) {
        this.catalogVersion = catalogVersion;
        table = store.openTable("checksums", TableLayout.of(1, 2).withPartitioning(Partitioning.LOCAL));
        for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
            addSum((int) table.get(row, 0), table.get(row, 1) + (table.get(row, 2) << Integer.SIZE));
        }
    }

    /** Adds a timestamp's output, and returns the checksum of the views of {@code pool} in {@code catalog} that have not failed. */
    public OutputChecksum addStep(Catalog catalog, String pool, List<ViewDelta> deltas, List<ViewError> errors) {
        if (catalog.getVersion() != catalogVersion) {
            catalogVersion = catalog.getVersion();
            Arrays.stream(sumsByView.keySet().toIntArray())
                    .filter(viewId -> catalog.findRelation(viewId) == null
                            || !catalog.getPlacement(viewId).pool().equals(pool))
                    .forEach(this::removeView);
            deltas.stream()
                    .filter(delta -> catalog.findRelation(delta.viewId()) != null)
                    .forEach(this::addDelta);
        } else {
            deltas.forEach(this::addDelta);
        }
        long scope = 0;
        long errorSum = 0;
        for (ViewError error : errors) {
            if (error.failure() != null) {
                removeView(error.viewId());
                scope += hashViewId(error.viewId());
            } else {
                errorSum += error.rowCount()
                        * Hashing.combine(
                                hashViewId(error.viewId()), error.code().getId());
            }
        }
        return new OutputChecksum(scope | 1, total + errorSum);
    }

    /** Stores the sums, for a checkpoint that is about to begin. */
    public void saveSums() {
        for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
            table.remove(row);
        }
        for (Int2LongMap.Entry entry : sumsByView.int2LongEntrySet()) {
            int row = table.findOrInsert(new long[] {entry.getIntKey()});
            table.set(row, 1, entry.getLongValue() & LOW_HALF_MASK);
            table.set(row, 2, entry.getLongValue() >>> Integer.SIZE);
        }
    }

    private void addDelta(ViewDelta delta) {
        addSum(delta.viewId(), delta.checksum() * hashViewId(delta.viewId()));
    }

    private void addSum(int viewId, long sum) {
        sumsByView.addTo(viewId, sum);
        total += sum;
    }

    private void removeView(int viewId) {
        total -= sumsByView.remove(viewId);
    }

    private static long hashViewId(int viewId) {
        return Hashing.combine(Hashing.SEED, viewId) | 1;
    }
}
