package dev.lockstep.state.run;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.state.DeltaCapture;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.TableSummary;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.CheckpointManifest.Table;
import dev.lockstep.state.checkpoint.PartBuffer;
import dev.lockstep.state.checkpoint.SliceResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes one checkpoint of an offloaded delta table: its new rows as one run, and then a further piece of each merge. The
 * pieces are in proportion to the new rows, so the size of a checkpoint does not grow with the table.
 *
 * <p>New rows that retract most stored ones are merged with all runs instead. That writes fewer rows, so it may fit on full disks.
 */
public final class RunSetWriter {
    private static final int MERGE_SLICE_BLOCK_COUNT = 16;
    private static final int MIN_RUN_SLICE_BLOCK_COUNT = 3;
    private static final int MERGED_ROWS_PER_NEW_ROW = 2;

    /** Ends a piece of a merge early if its rows are much longer than the new ones. */
    private static final int MAX_MERGED_BYTES_PER_NEW_BYTE = 4;

    /** The offload threshold in bytes, divided by this, is the least number of rows by which a merge advances. */
    private static final int MERGE_ROW_DIVISOR = 16;

    /** The same for the number of rows below which all runs are in the lowest tier. */
    private static final int TIER_ROW_DIVISOR = 1024;

    private final DeltaCapture capture;
    private final PartBuffer buffer;
    private final RunReader reader;
    private final RowList rows;
    private final List<Run> idleRuns;
    private final RunWriter newRun;
    private final List<MergeWriter> merges = new ArrayList<>();
    private final long minMergedRowCount;
    private final boolean advancesMerges;
    private long newRowCount;
    private long newBytes;
    private boolean isCaptureRead;

    private final long storedRowCount;

    /** The new rows below this position have been searched for retractions. */
    private long countedPosition;

    private long retractionCount;
    private boolean mergesCapture;

    /** The merge that is being written, or -1 for the new run. */
    private int mergeIndex = -1;

    private final class MergeWriter {
        final RunSet.Merge merge;
        final RunWriter output;
        RunReader.@Nullable RangeRead nextRange;
        long position;
        long rowCount;
        long sizeBytes;
        long captureDigest;

        MergeWriter(RunSet.Merge merge, RunWriter output) {
            this.merge = merge;
            this.output = output;
            this.position = merge.position();
        }

        SliceResult writeMergedRows() {
            if (!output.hasPendingRows()) {
                if (isPieceComplete()) {
                    checkDigest();
                    reader.beginSequentialReads();
                    return output.finishRun() ? SliceResult.COMPLETE : SliceResult.INCOMPLETE;
                }
                if (!tryReadRows()) {
                    return SliceResult.WAITING;
                }
            }
            sizeBytes += writePendingRows(output);
            return SliceResult.INCOMPLETE;
        }

        private boolean isPieceComplete() {
            boolean hasWrittenEnough = rowCount > Math.max(minMergedRowCount, MERGED_ROWS_PER_NEW_ROW * newRowCount)
                    || sizeBytes > MAX_MERGED_BYTES_PER_NEW_BYTE * Math.max(PartBuffer.TARGET_PART_BYTES, newBytes);
            return position == RowPositions.LIMIT || (hasWrittenEnough && !mergesCapture);
        }

        private boolean tryReadRows() {
            List<Run> inputs = merge.inputs();
            if (nextRange == null && reader.prefetchIndexes(inputs, position)) {
                int blockCount = Math.max(MIN_RUN_SLICE_BLOCK_COUNT, MERGE_SLICE_BLOCK_COUNT / inputs.size());
                long end = reader.findRangeEnd(inputs, position, blockCount);
                nextRange = reader.openRange(
                        inputs, position, mergesCapture ? Math.min(end, capture.findBucketEnd(position)) : end);
            }
            if (nextRange == null || !nextRange.startReads()) {
                return false;
            }
            rows.clear();
            if (mergesCapture) {
                capture.copyBuckets(position, nextRange.getToPosition(), rows);
                captureDigest += rows.retainRange(position, nextRange.getToPosition());
            }
            nextRange.readRows(rows);
            position = nextRange.getToPosition();
            nextRange = null;
            rowCount += rows.getRowCount();
            addRows(output);
            return true;
        }

        private void checkDigest() {
            checkState(
                    position < RowPositions.LIMIT
                            || merge.inputDigest() == Run.UNKNOWN_DIGEST
                            || merge.inputDigest() + captureDigest == output.getDigest(),
                    "a merge of table=%s has changed digest=%s to digest=%s",
                    capture.getSummary().name(),
                    merge.inputDigest() + captureDigest,
                    output.getDigest());
        }
    }

    /** @param advancesMerges false to write as little as possible */
    public RunSetWriter(StateStore store, DeltaCapture capture, boolean advancesMerges, PartBuffer buffer) {
        TableLayout layout = capture.getSummary().layout();
        long minOffloadBytes = store.getPartSource().getMinOffloadBytes();
        this.capture = capture;
        this.buffer = buffer;
        this.advancesMerges = advancesMerges;
        this.reader = store.createRunReader(layout);
        reader.beginSequentialReads();
        this.rows = new RowList(layout, store.getPool());
        this.newRun = new RunWriter(Run.EMPTY, layout.getWidth(), store, buffer);
        this.minMergedRowCount = minOffloadBytes / MERGE_ROW_DIVISOR;
        RunSet plan = MergePolicy.addMerges(capture.getRuns(), minOffloadBytes / TIER_ROW_DIVISOR);
        this.idleRuns = new ArrayList<>(plan.idleRuns());
        this.storedRowCount =
                plan.listRuns().stream().mapToLong(Run::getRowCount).sum();
        this.countedPosition = retractsMostRows(capture.getSummary().rowCount()) ? 0 : RowPositions.LIMIT;
        for (RunSet.Merge merge : plan.merges()) {
            merges.add(new MergeWriter(merge, new RunWriter(merge.output(), layout.getWidth(), store, buffer)));
        }
    }

    /** Writes a few thousand rows. It blocks only on the reads of long values. */
    public SliceResult writeSlice() {
        if (countedPosition < RowPositions.LIMIT) {
            countRetractions();
            return SliceResult.INCOMPLETE;
        }
        SliceResult result =
                mergeIndex < 0 ? writeNewRows() : merges.get(mergeIndex).writeMergedRows();
        return result == SliceResult.COMPLETE && advancesMerges && ++mergeIndex < merges.size()
                ? SliceResult.INCOMPLETE
                : result;
    }

    /** Releases the values that the writer retains. */
    public void close() {
        reader.releaseValues();
        newRun.close();
        merges.forEach(writer -> writer.output.close());
    }

    /** Returns the table's entry in the manifest. */
    public Table describeTable(long timestamp, List<byte[]> locators) {
        List<Run> runs = new ArrayList<>(idleRuns);
        if (!mergesCapture) {
            runs.add(newRun.describeRun(locators, true));
        }
        List<RunSet.Merge> openMerges = new ArrayList<>();
        for (MergeWriter writer : merges) {
            Run output = writer.output.describeRun(locators, !writer.merge.isMajor());
            if (writer.position == RowPositions.LIMIT) {
                runs.add(output);
            } else {
                List<Run> inputs = writer.merge.inputs().stream()
                        .map(run -> run.skipTo(writer.position))
                        .toList();
                openMerges.add(new RunSet.Merge(
                        inputs, output, writer.position, writer.merge.isMajor(), writer.merge.inputDigest()));
            }
        }
        runs.removeIf(run -> run.parts().isEmpty());
        RunSet runSet = new RunSet(runs, openMerges);
        TableSummary table = capture.getSummary();
        return new Table(
                table.name(),
                table.layout(),
                true,
                timestamp,
                0,
                0,
                List.of(),
                Part.sumBytes(runSet.listParts()),
                runSet);
    }

    private boolean retractsMostRows(long count) {
        return storedRowCount > 0 && 2 * count > storedRowCount;
    }

    /** Searches one bucket, and replaces the planned merges by one of all rows once it has found enough retractions. */
    private void countRetractions() {
        long end = capture.findBucketEnd(countedPosition);
        rows.clear();
        capture.copyBuckets(countedPosition, end, rows);
        rows.consolidateRows(capture.getConsolidator());
        retractionCount += rows.countRetractions();
        mergesCapture = retractsMostRows(retractionCount);
        countedPosition = mergesCapture ? RowPositions.LIMIT : end;
        if (mergesCapture) {
            merges.forEach(writer -> writer.output.close());
            merges.clear();
            idleRuns.clear();
            merges.add(new MergeWriter(RunSet.Merge.ofInputs(capture.getRuns().listRuns(), true), newRun));
            mergeIndex = 0;
        }
    }

    private SliceResult writeNewRows() {
        if (!newRun.hasPendingRows()) {
            if (isCaptureRead) {
                return newRun.finishRun() ? SliceResult.COMPLETE : SliceResult.INCOMPLETE;
            }
            rows.clear();
            isCaptureRead = capture.readRows(rows);
            addRows(newRun);
            newRowCount += rows.getRowCount();
        }
        newBytes += writePendingRows(newRun);
        return SliceResult.INCOMPLETE;
    }

    private void addRows(RunWriter output) {
        rows.consolidateRows(capture.getConsolidator());
        output.addRows(rows);
    }

    /** Returns the bytes written. */
    private long writePendingRows(RunWriter output) {
        long oldBytes = buffer.getTotalBytes();
        output.writePendingRows();
        return buffer.getTotalBytes() - oldBytes;
    }
}
