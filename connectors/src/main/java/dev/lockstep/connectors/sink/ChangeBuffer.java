package dev.lockstep.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One view's consolidated changes that are not written yet: a map in memory, and sorted runs in a temporary file. */
public final class ChangeBuffer {
    private static final int ROW_OVERHEAD_BYTES = 96;
    private static final int MAX_RUN_COUNT = 64;

    /** A merge holds one row of each run, so wide rows allow fewer runs. */
    private static final int MAX_MERGE_BYTES = 32 << 20;

    private static final Comparator<Change> ROW_ORDER = Comparator.comparing(Change::row);

    /** {@code row} is in COPY's text format, with a tab after each value. */
    public record Change(String row, long weight) {}

    /** Consumes the net changes, none of which has weight 0. */
    public interface ChangeReader {
        void readChanges(Iterator<Change> changes) throws IOException, SQLException;
    }

    private final List<Long> runOffsets = new ArrayList<>();
    private SpillFile file = new SpillFile(0);
    private Map<String, Long> weightsByRow = new HashMap<>();
    private long memoryBytes;
    private int maxRowLength = 1;

    public long getMemoryBytes() {
        return memoryBytes;
    }

    public boolean hasSpilled() {
        return !runOffsets.isEmpty();
    }

    public boolean isEmpty() {
        return weightsByRow.isEmpty() && runOffsets.isEmpty();
    }

    public void addChange(String row, long weight) {
        maxRowLength = Math.max(maxRowLength, row.length());
        int previousRowCount = weightsByRow.size();
        weightsByRow.merge(row, weight, (left, right) -> left + right == 0 ? null : left + right);
        memoryBytes += (long) (weightsByRow.size() - previousRowCount) * (row.length() + ROW_OVERHEAD_BYTES);
    }

    /** Moves the changes in memory to a run. Too many runs are merged, which also cancels their changes. */
    public void spillChanges() throws IOException, SQLException {
        if (runOffsets.size() < Math.clamp(MAX_MERGE_BYTES / maxRowLength, 2, MAX_RUN_COUNT)) {
            runOffsets.add(file.getSizeBytes());
            writeRun(sortMemory(), file);
            clearMemory();
            return;
        }
        SpillFile merged = new SpillFile(0);
        try {
            scanChanges(changes -> writeRun(changes, merged));
        } finally {
            clearChanges();
            file = merged;
            runOffsets.add(0L);
        }
    }

    public void scanChanges(ChangeReader reader) throws IOException, SQLException {
        if (runOffsets.isEmpty()) {
            reader.readChanges(Iterators.transform(weightsByRow.entrySet().iterator(), ChangeBuffer::createChange));
            return;
        }
        List<Iterator<Change>> inputs = new ArrayList<>(List.of(sortMemory()));
        for (long offset : runOffsets) {
            inputs.add(readRun(new DataInputStream(file.openInput(offset))));
        }
        reader.readChanges(consolidateChanges(Iterators.peekingIterator(Iterators.mergeSorted(inputs, ROW_ORDER))));
    }

    /** Also deletes the file. */
    public void clearChanges() throws IOException {
        clearMemory();
        runOffsets.clear();
        file.close();
    }

    private void clearMemory() {
        weightsByRow = new HashMap<>();
        memoryBytes = 0;
    }

    private Iterator<Change> sortMemory() {
        return weightsByRow.entrySet().stream()
                .map(ChangeBuffer::createChange)
                .sorted(ROW_ORDER)
                .iterator();
    }

    private static Change createChange(Map.Entry<String, Long> entry) {
        return new Change(entry.getKey(), entry.getValue());
    }

    /** Writes each change as its weight, length and row, and then the weight 0. */
    private static void writeRun(Iterator<Change> changes, SpillFile target) throws IOException {
        DataOutputStream output = new DataOutputStream(new BufferedOutputStream(target));
        while (changes.hasNext()) {
            Change change = changes.next();
            byte[] row = change.row.getBytes(UTF_8);
            output.writeLong(change.weight);
            output.writeInt(row.length);
            output.write(row);
        }
        output.writeLong(0);
        output.flush();
    }

    private static Iterator<Change> readRun(DataInputStream input) {
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Change computeNext() {
                try {
                    long weight = input.readLong();
                    return weight == 0
                            ? endOfData()
                            : new Change(new String(input.readNBytes(input.readInt()), UTF_8), weight);
                } catch (IOException failure) {
                    throw new UncheckedIOException(failure);
                }
            }
        };
    }

    private static Iterator<Change> consolidateChanges(PeekingIterator<Change> sorted) {
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Change computeNext() {
                while (sorted.hasNext()) {
                    String row = requireNonNull(sorted.peek()).row;
                    long weight = 0;
                    while (sorted.hasNext() && requireNonNull(sorted.peek()).row.equals(row)) {
                        weight = Math.addExact(weight, requireNonNull(sorted.next()).weight);
                    }
                    if (weight != 0) {
                        return new Change(row, weight);
                    }
                }
                return endOfData();
            }
        };
    }
}
