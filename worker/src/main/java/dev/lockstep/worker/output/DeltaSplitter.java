package dev.lockstep.worker.output;

import com.google.common.collect.Iterables;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.DeltaScanner;
import dev.lockstep.dataflow.output.ViewDelta;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the deltas of a timestamp to several selections. A view that is selected by key is scanned once, however many
 * selections name it, and each of them gets its rows of all shards as one delta. One thread owns an instance.
 */
public final class DeltaSplitter {
    /** Most rows have no receiver, and a sparse table rejects them in one probe. */
    private static final float KEY_LOAD_FACTOR = 0.25f;

    private static final int MAX_RETAINED_ROW_COUNT = 1 << 14;

    private record KeyedTarget(int selectionIndex, LongSet hashes) {}

    /** The selections that name one view by the keys of one column. */
    private static final class Scan {
        final int viewId;
        final int columnIndex;
        final List<KeyedTarget> targets = new ArrayList<>();
        final LongSet allHashes = new LongOpenHashSet(2, KEY_LOAD_FACTOR);
        final List<byte[]> pendingDeltas = new ArrayList<>();

        Scan(int viewId, int columnIndex) {
            this.viewId = viewId;
            this.columnIndex = columnIndex;
        }
    }

    private record Route(IntArrayList wholeTargets, List<Scan> scans) {}

    private final Int2ObjectOpenHashMap<Route> routesByViewId = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<Batch[]> scratchByColumnCount = new Int2ObjectOpenHashMap<>();
    private final ValuePool pool = new ValuePool();
    private final DeltaScanner scanner = new DeltaScanner(pool);
    private final DeltaCodec codec = new DeltaCodec();
    private final ByteWriter writer = new ByteWriter();
    private final int selectionCount;

    public DeltaSplitter(List<ViewSelection> selections) {
        selectionCount = selections.size();
        for (int index = 0; index < selectionCount; index++) {
            for (int viewId : selections.get(index).views().ids()) {
                addTarget(index, viewId, selections.get(index).keysByView().get(viewId));
            }
        }
    }

    /** Returns the deltas of each selection. Those of views that are selected by key have no checksum. */
    public List<List<ViewDelta>> splitDeltas(List<ViewDelta> deltas) {
        List<List<ViewDelta>> results = Stream.<List<ViewDelta>>generate(ArrayList::new)
                .limit(selectionCount)
                .toList();
        List<Scan> pendingScans = new ArrayList<>();
        for (ViewDelta delta : deltas) {
            Route route = routesByViewId.get(delta.viewId());
            if (route == null) {
                continue;
            }
            for (int index = 0; index < route.wholeTargets.size(); index++) {
                results.get(route.wholeTargets.getInt(index)).add(delta);
            }
            for (Scan scan : route.scans) {
                if (scan.pendingDeltas.isEmpty()) {
                    pendingScans.add(scan);
                }
                scan.pendingDeltas.add(delta.bytes());
            }
        }
        for (Scan scan : pendingScans) {
            runScan(scan, results);
            scan.pendingDeltas.clear();
        }
        pool.sweep();
        return results;
    }

    private void addTarget(int selectionIndex, int viewId, ViewSelection.@Nullable Keys keys) {
        Route route =
                routesByViewId.computeIfAbsent(viewId, (int _) -> new Route(new IntArrayList(), new ArrayList<>()));
        if (keys == null) {
            route.wholeTargets.add(selectionIndex);
            return;
        }
        Scan scan = Iterables.find(route.scans, other -> other.columnIndex == keys.columnIndex(), null);
        if (scan == null) {
            scan = new Scan(viewId, keys.columnIndex());
            route.scans.add(scan);
        }
        scan.targets.add(new KeyedTarget(selectionIndex, new LongOpenHashSet(keys.hashes())));
        scan.allHashes.addAll(LongArrayList.wrap(keys.hashes()));
    }

    /** A selection can name a column that the view gets only at a later timestamp. No row has a key in that. */
    private void runScan(Scan scan, List<List<ViewDelta>> results) {
        int columnCount = DeltaScanner.getColumnCount(scan.pendingDeltas.getFirst());
        if (scan.columnIndex >= columnCount) {
            return;
        }
        Batch[] scratch = getScratch(columnCount);
        Batch matches = scratch[0];
        matches.clear();
        scan.pendingDeltas.forEach(delta -> scanner.appendMatches(delta, scan.columnIndex, scan.allHashes, matches));
        for (KeyedTarget target : scan.targets) {
            Batch rows = scan.targets.size() == 1
                    ? matches
                    : selectRows(matches, scan.columnIndex, target.hashes, scratch[1]);
            if (!rows.isEmpty()) {
                writer.clear();
                codec.encode(rows, pool, writer);
                results.get(target.selectionIndex)
                        .add(new ViewDelta(scan.viewId, rows.getRowCount(), 0, writer.toByteArray()));
            }
        }
    }

    private Batch selectRows(Batch rows, int columnIndex, LongSet hashes, Batch selected) {
        selected.clear();
        long[] keys = rows.getColumn(columnIndex);
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (hashes.contains(pool.hash(keys[row]))) {
                selected.appendRow(rows, row, rows.getWeight(row));
            }
        }
        return selected;
    }

    /** Returns a batch for a scan's matches, and one for a selection's share of them. */
    private Batch[] getScratch(int columnCount) {
        Batch[] scratch = scratchByColumnCount.get(columnCount);
        if (scratch == null || scratch[0].getWeights().length > MAX_RETAINED_ROW_COUNT) {
            scratch = new Batch[] {new Batch(columnCount), new Batch(columnCount)};
            scratchByColumnCount.put(columnCount, scratch);
        }
        return scratch;
    }
}
