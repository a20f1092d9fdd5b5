package dev.lockstep.worker.output;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.output.ViewError;
import java.util.ArrayList;
import java.util.List;

/**
 * The output of a set of shards at one timestamp. A {@code WorkerClient} delivers it only for all shards together.
 *
 * @param previousTimestamp the timestamp that precedes this one in the log, or 0
 * @param backfillProgress the smallest fraction of a running backfill that any shard has done, or 1
 * @param checksum covers all views, selected or not, up to this timestamp
 * @param selectionVersion in live output, the deltas include each row that every {@link ViewSelection} of the receiver
 *     has named from this version on; 0 in history
 * @param deltas the selected rows, in any number of entries for each view
 * @param errors the errors of all views, selected or not
 * @param restoreVersion the newest topology version at which one of the replicas began its restore; 0 in history
 * @param latestCatalogVersion the newest catalog that was committed at or before this timestamp; the active one in history
 * @param previousChecksum the checksum that the same replicas had at the previous timestamp; unknown in history
 */
public record CompletedTimestamp(
        long timestamp,
        long previousTimestamp,
        long activeCatalogVersion,
        double backfillProgress,
        OutputChecksum checksum,
        long selectionVersion,
        List<ViewDelta> deltas,
        List<ViewError> errors,
        long restoreVersion,
        long latestCatalogVersion,
        OutputChecksum previousChecksum) {

    /** Creates an entry of the history. */
    public CompletedTimestamp(
            long timestamp,
            long previousTimestamp,
            long activeCatalogVersion,
            double backfillProgress,
            OutputChecksum checksum,
            long selectionVersion,
            List<ViewDelta> deltas,
            List<ViewError> errors) {
        this(
                timestamp,
                previousTimestamp,
                activeCatalogVersion,
                backfillProgress,
                checksum,
                selectionVersion,
                deltas,
                errors,
                0,
                activeCatalogVersion,
                OutputChecksum.UNKNOWN);
    }

    /** Merges the outputs of disjoint sets of shards at one timestamp. */
    public static CompletedTimestamp merge(List<CompletedTimestamp> parts) {
        CompletedTimestamp first = parts.getFirst();
        long selectionVersion = Long.MAX_VALUE;
        double backfillProgress = 1;

        List<ViewDelta> deltas = new ArrayList<>();
        List<ViewError> errors = new ArrayList<>();
        for (CompletedTimestamp part : parts) {
            checkArgument(
                    part.timestamp == first.timestamp && part.activeCatalogVersion == first.activeCatalogVersion,
                    "outputs disagree: timestamp=%s, activeCatalogVersion=%s and timestamp=%s, activeCatalogVersion=%s",
                    first.timestamp,
                    first.activeCatalogVersion,
                    part.timestamp,
                    part.activeCatalogVersion);
            selectionVersion = Math.min(selectionVersion, part.selectionVersion);
            backfillProgress = Math.min(backfillProgress, part.backfillProgress);

            deltas.addAll(part.deltas);
            errors.addAll(part.errors);
        }
        return new CompletedTimestamp(
                first.timestamp,
                first.previousTimestamp,
                first.activeCatalogVersion,
                backfillProgress,
                parts.stream()
                        .map(CompletedTimestamp::checksum)
                        .reduce(OutputChecksum::addChecksum)
                        .orElseThrow(),
                selectionVersion,
                deltas,
                ViewError.combine(errors),
                parts.stream()
                        .mapToLong(CompletedTimestamp::restoreVersion)
                        .max()
                        .orElseThrow(),
                first.latestCatalogVersion,
                parts.stream()
                        .map(CompletedTimestamp::previousChecksum)
                        .reduce(OutputChecksum::addChecksum)
                        .orElseThrow());
    }

    /** Returns the deltas of all views on local shards, which satisfy any selection. */
    public static CompletedTimestamp fromShards(
            long previousTimestamp, OutputChecksum previousChecksum, long restoreVersion, List<StepOutput> outputs) {
        StepOutput first = outputs.getFirst();
        return new CompletedTimestamp(
                first.timestamp(),
                previousTimestamp,
                first.activeCatalogVersion(),
                outputs.stream().mapToDouble(StepOutput::backfillProgress).min().orElseThrow(),
                outputs.stream()
                        .map(StepOutput::checksum)
                        .reduce(OutputChecksum::addChecksum)
                        .orElseThrow(),
                Long.MAX_VALUE,
                outputs.stream().flatMap(output -> output.deltas().stream()).toList(),
                ViewError.combine(outputs.stream()
                        .flatMap(output -> output.errors().stream())
                        .toList()),
                restoreVersion,
                first.latestCatalogVersion(),
                previousChecksum);
    }

    public CompletedTimestamp withDeltas(long newSelectionVersion, List<ViewDelta> newDeltas) {
        return new CompletedTimestamp(
                timestamp,
                previousTimestamp,
                activeCatalogVersion,
                backfillProgress,
                checksum,
                newSelectionVersion,
                newDeltas,
                errors,
                restoreVersion,
                latestCatalogVersion,
                previousChecksum);
    }

    /** Returns the approximate size, which is positive even without deltas. */
    public long getSizeBytes() {
        long sizeBytes = 64 + 32L * errors.size();
        for (ViewDelta delta : deltas) {
            sizeBytes += 32 + delta.bytes().length;
        }
        return sizeBytes;
    }
}
