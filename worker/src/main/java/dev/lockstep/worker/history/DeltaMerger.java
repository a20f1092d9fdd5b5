package dev.lockstep.worker.history;

import com.google.common.collect.Iterables;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DeltaDecoder;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.Consolidator;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.DeltaScanner;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sums the selected rows of consecutive timestamps. One thread owns an instance at a time. */
final class DeltaMerger {
    private static final int MIN_CONSOLIDATION_ROW_COUNT = 512;

    /** A row in memory takes about this multiple of its encoded size. */
    private static final int DECODED_SIZE_FACTOR = 4;

    private final ViewSelection selection;
    private final long throughTimestamp;
    private final long maxBytes;
    private final ValuePool pool = new ValuePool();
    private final DeltaScanner scanner = new DeltaScanner(pool);
    private final DeltaCodec codec = new DeltaCodec();
    private final DeltaDecoder decoder = new DeltaDecoder();
    private final Consolidator consolidator = new Consolidator();
    private final Map<Integer, ViewSum> sumsByView = new TreeMap<>();
    private final List<CompletedTimestamp> timestamps = new ArrayList<>();
    private long consolidatedBytes;

    DeltaMerger(ViewSelection selection, long throughTimestamp, long maxBytes) {
        this.selection = selection;
        this.throughTimestamp = throughTimestamp;
        this.maxBytes = maxBytes;
    }

    /** Adds the next page. Throws LIMIT_EXCEEDED if the sum exceeds about {@code maxBytes}. */
    void addPage(HistoryPage page) {
        List<ViewDelta> deltas = new ArrayList<>();
        for (CompletedTimestamp completed : page.timestamps()) {
            if (completed.timestamp() <= throughTimestamp) {
                timestamps.add(completed.withDeltas(0, List.of()));
                deltas.addAll(completed.deltas());
            }
        }
        deltas.sort(Comparator.comparingInt(ViewDelta::viewId));
        for (ViewDelta delta :
                Iterables.filter(deltas, candidate -> selection.views().contains(candidate.viewId()))) {
            sumsByView.computeIfAbsent(delta.viewId(), _ -> new ViewSum(delta)).addDelta(delta);
        }
    }

    /** Returns the timestamps, the last of which has the deltas of all. */
    HistoryPage buildPage() {
        List<ViewDelta> deltas = new ArrayList<>();
        sumsByView.forEach((viewId, sum) -> {
            consolidator.consolidate(sum.rows);
            if (!sum.rows.isEmpty()) {
                ByteWriter writer = new ByteWriter();
                codec.encode(sum.rows, pool, writer);
                deltas.add(new ViewDelta(viewId, sum.rows.getRowCount(), 0, writer.toByteArray()));
            }
        });
        if (!timestamps.isEmpty()) {
            timestamps.add(timestamps.removeLast().withDeltas(0, deltas));
        }
        return new HistoryPage(throughTimestamp, timestamps);
    }

    private void checkSize(long decodedBytes) {
        long sizeBytes = decodedBytes / DECODED_SIZE_FACTOR + pool.getSizeBytes();
        if (sizeBytes > maxBytes) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "merged history of sizeBytes=%d exceeds maxBytes=%d",
                    sizeBytes,
                    maxBytes);
        }
    }

    private final class ViewSum {
        final Batch rows;
        private final ViewSelection.@Nullable Keys keys;
        private final LongSet keyHashes;
        private int consolidatedRowCount;

        ViewSum(ViewDelta first) {
            rows = new Batch(DeltaScanner.getColumnCount(first.bytes()));
            keys = selection.keysByView().get(first.viewId());
            keyHashes = new LongOpenHashSet(keys == null ? new long[0] : keys.hashes(), DeltaScanner.KEY_LOAD_FACTOR);
        }

        void addDelta(ViewDelta delta) {
            long rowBytes = (rows.getColumnCount() + 1L) * Long.BYTES;
            if (keys == null) {
                checkSize(delta.rowCount() * rowBytes);
                decoder.decode(new ByteReader(delta.bytes()), rows, pool);
            } else {
                scanner.appendMatches(delta.bytes(), keys.columnIndex(), keyHashes, rows);
            }
            if (rows.getRowCount() >= MIN_CONSOLIDATION_ROW_COUNT + 3 * consolidatedRowCount) {
                consolidator.consolidate(rows);
                consolidatedBytes += (rows.getRowCount() - consolidatedRowCount) * rowBytes;
                consolidatedRowCount = rows.getRowCount();
            }
            checkSize(consolidatedBytes);
        }
    }
}
