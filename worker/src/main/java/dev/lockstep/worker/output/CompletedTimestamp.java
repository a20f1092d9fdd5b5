package dev.lockstep.worker.output;

import static com.google.common.base.Preconditions.checkArgument;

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
 * @param checksum the sum of the shards' checksums, which cover all views; 0 in history
 * @param views the views whose deltas are included
 * @param deltas for each changed view in {@code views}, one entry for each shard on which it changed
 * @param errors the errors of all views, not only those of {@code views}
 */
public record CompletedTimestamp(
        long timestamp,
        long previousTimestamp,
        long activeCatalogVersion,
        double backfillProgress,
        long checksum,
        ViewSet views,
        List<ViewDelta> deltas,
        List<ViewError> errors) {
    /** Merges the outputs of disjoint sets of shards at one timestamp, for the views that all of them include. */
    public static CompletedTimestamp merge(List<CompletedTimestamp> parts) {
        CompletedTimestamp first = parts.getFirst();
        ViewSet views = first.views;
        double backfillProgress = 1;
        long checksum = 0;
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
            views = views.intersect(part.views);
            backfillProgress = Math.min(backfillProgress, part.backfillProgress);
            checksum += part.checksum;
            deltas.addAll(part.deltas);
            errors.addAll(part.errors);
        }
        return new CompletedTimestamp(
                        first.timestamp,
                        first.previousTimestamp,
                        first.activeCatalogVersion,
                        backfillProgress,
                        checksum,
                        views,
                        deltas,
                        ViewError.combine(errors))
                .selectViews(views);
    }

    /** Returns the deltas of all views on local shards; {@link #selectViews} narrows them and sets {@code views}. */
    public static CompletedTimestamp fromShards(long previousTimestamp, List<StepOutput> outputs) {
        StepOutput first = outputs.getFirst();
        return new CompletedTimestamp(
                first.timestamp(),
                previousTimestamp,
                first.activeCatalogVersion(),
                outputs.stream().mapToDouble(StepOutput::backfillProgress).min().orElseThrow(),
                outputs.stream().mapToLong(StepOutput::getChecksum).sum(),
                ViewSet.EMPTY,
                outputs.stream().flatMap(output -> output.deltas().stream()).toList(),
                ViewError.combine(outputs.stream()
                        .flatMap(output -> output.errors().stream())
                        .toList()));
    }

    /** Keeps the deltas of {@code selectedViews}, all of which this output must include. */
    public CompletedTimestamp selectViews(ViewSet selectedViews) {
        List<ViewDelta> selected = new ArrayList<>(deltas);
        selected.removeIf(delta -> !selectedViews.contains(delta.viewId()));
        return new CompletedTimestamp(
                timestamp,
                previousTimestamp,
                activeCatalogVersion,
                backfillProgress,
                checksum,
                selectedViews,
                selected,
                errors);
    }

    /** Returns the approximate size, which is positive even without deltas. */
    public long getSizeBytes() {
        long sizeBytes = 64;
        for (ViewDelta delta : deltas) {
            sizeBytes += 32 + delta.bytes().length;
        }
        return sizeBytes;
    }
}
