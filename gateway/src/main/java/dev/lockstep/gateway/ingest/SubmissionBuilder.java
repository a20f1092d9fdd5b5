package dev.lockstep.gateway.ingest;

import com.google.common.collect.Lists;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * The entries of one submission. Consecutive small entries of a stream are merged, because the sequencers' work, messages
 * and memory grow with the number of entries. Confined to the event loop.
 */
final class SubmissionBuilder {
    /** These limits bound what the comparison of a retry reads for one original entry. */
    private static final int MAX_MERGED_COUNT = 8;

    private static final long MAX_MERGEABLE_BYTES = 64 << 10;

    private record Part(InputEntry entry, CompletableFuture<EntryOutcome> outcome) {}

    private final List<List<Part>> runs = new ArrayList<>();

    /** Returns the outcome that entry would have if it were not merged. */
    CompletableFuture<EntryOutcome> addEntry(InputEntry entry) {
        if (runs.isEmpty()
                || runs.getLast().size() == MAX_MERGED_COUNT
                || !canMerge(runs.getLast().getLast().entry(), entry)) {
            runs.add(new ArrayList<>());
        }
        Part part = new Part(entry, new CompletableFuture<>());
        runs.getLast().add(part);
        return part.outcome();
    }

    List<InputEntry> buildEntries() {
        return List.copyOf(Lists.transform(runs, SubmissionBuilder::mergeRun));
    }

    /** Completes the futures, given one outcome for each of {@link #buildEntries}. */
    void completeEntries(List<EntryOutcome> outcomes) {
        for (int index = 0; index < runs.size(); index++) {
            EntryOutcome outcome = outcomes.get(index);
            for (Part part : runs.get(index)) {
                part.outcome().complete(outcome);
                if (outcome instanceof EntryOutcome.Accepted(long timestamp, int firstIndex)) {
                    outcome = new EntryOutcome.Accepted(
                            timestamp, firstIndex + part.entry().getAppliedCount());
                }
            }
        }
    }

    void failEntries(Throwable failure) {
        runs.forEach(run -> run.forEach(part -> part.outcome().completeExceptionally(failure)));
    }

    /** Returns whether the sequencers would admit next exactly if they admit previous. */
    private static boolean canMerge(InputEntry previous, InputEntry next) {
        return next.isChained()
                && next.streamId() == previous.streamId()
                && Objects.equals(next.producer(), previous.producer())
                && (next.producer() == null || next.firstSequence() == previous.getLastSequence() + 1)
                && isMergeable(previous)
                && isMergeable(next);
    }

    private static boolean isMergeable(InputEntry entry) {
        return entry.skipCount() == 0
                && entry.chunks().size() == 1
                && entry.chunks().getFirst().length() <= MAX_MERGEABLE_BYTES;
    }

    private static InputEntry mergeRun(List<Part> run) {
        InputEntry first = run.getFirst().entry();
        if (run.size() == 1) {
            return first;
        }
        List<BlobSlice> segments = new ArrayList<>(run.size());
        int transactionCount = 0;
        for (Part part : run) {
            segments.addAll(part.entry().chunks());
            transactionCount += part.entry().transactionCount();
        }
        return new InputEntry(first.producer(), first.firstSequence(), transactionCount, 0, segments)
                .withStream(first.streamId(), first.isChained());
    }
}
