package dev.lockstep.state.run;

import static java.util.Objects.requireNonNull;

import dev.lockstep.state.DeltaCapture;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.TableSummary;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.CheckpointManifest.Table;
import dev.lockstep.state.checkpoint.PartBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Writes one checkpoint of an offloaded delta table: its new rows as one run, and then a further piece of each merge. The
 * pieces are in proportion to the new rows, so the size of a checkpoint does not grow with the table.
 */
public final class RunSetWriter {
    private static final int MERGE_SLICE_BLOCK_COUNT = 16;
    private static final int MIN_RUN_SLICE_BLOCK_COUNT = 3;
    private static final int MERGED_ROWS_PER_NEW_ROW = 2;

    /** The offload threshold in bytes, divided by this, is the least number of rows by which a merge advances. */
    private static final int MERGE_ROW_DIVISOR = 16;

    /** The same for the number of rows below which all runs are in the lowest tier. */
    private static final int TIER_ROW_DIVISOR = 1024;

    private final DeltaCapture capture;
    private final RunReader reader;
    private final RowList rows;
    private final List<Run> idleRuns;
    private final RunWriter newRun;
    private final List<MergeWriter> merges = new ArrayList<>();
    private final long minMergedRowCount;
    private long newRowCount;

    /** The merge that is being written, or -1 for the new run. */
    private int mergeIndex = -1;

    private static final class MergeWriter {
        final RunSet.Merge merge;
        final RunWriter output;
        long position;
        long rowCount;

        MergeWriter(RunSet.Merge merge, RunWriter output) {
            this.merge = merge;
            this.output = output;
            this.position = merge.position();
        }
    }

    /** @param isRetained whether the checkpoint may refer to a part; the runs that have any other are written again */
    public RunSetWriter(StateStore store, DeltaCapture capture, Predicate<Part> isRetained, PartBuffer buffer) {
        TableLayout layout = capture.getSummary().layout();
        long minOffloadBytes = store.getPartSource().getMinOffloadBytes();
        this.capture = capture;
        this.reader = store.createRunReader(layout);
        this.rows = new RowList(layout, store.getPool());
        this.newRun = new RunWriter(Run.EMPTY, layout.getWidth(), store.getPool(), buffer);
        Map<Boolean, List<Run>> runsByRetention = capture.getRuns().listRuns().stream()
                .collect(Collectors.partitioningBy(
                        run -> run.parts().stream().map(RunPart::part).allMatch(isRetained)));
        List<Run> releasedRuns = requireNonNull(runsByRetention.get(false));
        RunSet plan = releasedRuns.isEmpty()
                ? MergePolicy.addMerges(capture.getRuns(), minOffloadBytes / TIER_ROW_DIVISOR)
                : new RunSet(
                        requireNonNull(runsByRetention.get(true)),
                        List.of(new RunSet.Merge(releasedRuns, Run.EMPTY, 0, false)));
        this.minMergedRowCount = releasedRuns.isEmpty() ? minOffloadBytes / MERGE_ROW_DIVISOR : Long.MAX_VALUE;
        this.idleRuns = plan.idleRuns();
        for (RunSet.Merge merge : plan.merges()) {
            merges.add(
                    new MergeWriter(merge, new RunWriter(merge.output(), layout.getWidth(), store.getPool(), buffer)));
        }
    }

    /** Writes a few thousand rows, and returns whether the table is complete. */
    public boolean writeSlice() {
        rows.clear();
        if (mergeIndex < 0 ? writeNewRows() : advanceMerge(merges.get(mergeIndex))) {
            (mergeIndex < 0 ? newRun : merges.get(mergeIndex).output).endPart();
            mergeIndex++;
        }
        return mergeIndex == merges.size();
    }

    /** Returns the table's entry in the manifest. */
    public Table describeTable(long timestamp, List<byte[]> locators) {
        List<Run> runs = new ArrayList<>(idleRuns);
        runs.add(newRun.describeRun(locators, true));
        List<RunSet.Merge> openMerges = new ArrayList<>();
        for (MergeWriter writer : merges) {
            Run output = writer.output.describeRun(locators, !writer.merge.isMajor());
            if (writer.position == RowPositions.LIMIT) {
                runs.add(output);
            } else {
                List<Run> inputs = writer.merge.inputs().stream()
                        .map(run -> run.skipTo(writer.position))
                        .toList();
                openMerges.add(new RunSet.Merge(inputs, output, writer.position, writer.merge.isMajor()));
            }
        }
        runs.removeIf(run -> run.parts().isEmpty());
        TableSummary table = capture.getSummary();
        return new Table(
                table.name(), table.layout(), true, timestamp, 0, 0, 0, List.of(), new RunSet(runs, openMerges));
    }

    private boolean writeNewRows() {
        boolean isComplete = capture.readRows(rows);
        writeRows(newRun);
        newRowCount += rows.getRowCount();
        return isComplete;
    }

    private boolean advanceMerge(MergeWriter writer) {
        List<Run> inputs = writer.merge.inputs();
        int blockCount = Math.max(MIN_RUN_SLICE_BLOCK_COUNT, MERGE_SLICE_BLOCK_COUNT / inputs.size());
        long end = reader.findRangeEnd(inputs, writer.position, blockCount);
        reader.openRange(inputs, writer.position, end).readRows(rows);
        writer.position = end;
        writer.rowCount += rows.getRowCount();
        writeRows(writer.output);
        return end == RowPositions.LIMIT
                || writer.rowCount >= Math.max(minMergedRowCount, MERGED_ROWS_PER_NEW_ROW * newRowCount);
    }

    private void writeRows(RunWriter output) {
        rows.consolidateRows(capture.getConsolidator());
        output.writeRows(rows);
    }
}
