package dev.lockstep.verifier.history;

import dev.lockstep.verifier.model.Digest;
import dev.lockstep.verifier.model.Row;
import dev.lockstep.verifier.model.Selection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A subscriber's cursor and the digests of what it has received. Immutable, so a subscriber can go back to one. */
public record FeedState(long timestamp, String cursor, boolean isResumable, Map<Selection, Digest> digests) {
    public static FeedState createEmpty(List<Selection> selections) {
        return new FeedState(
                0, "", false, selections.stream().collect(Collectors.toMap(Function.identity(), _ -> Digest.EMPTY)));
    }

    public boolean hasSnapshot() {
        return timestamp != 0;
    }

    /** Checks that the event is in order and consolidated, and returns the state after it. */
    public FeedState applyEvent(FeedEvent event, String source, Findings findings) {
        if (event.timestamp() <= timestamp) {
            findings.addViolation(
                    Promise.EXACTLY_ONCE_FEEDS,
                    "%s got timestamp=%d after timestamp=%d".formatted(source, event.timestamp(), timestamp));
        }
        Map<Selection, Digest> sums = new HashMap<>();
        digests.forEach((selection, digest) ->
                sums.put(selection, digest.add(digestDelta(event, selection, source, findings))));
        return new FeedState(event.timestamp(), event.cursor(), event.isResumable(), sums);
    }

    public Observation.Contents createObservation(String source, long lowerTimestamp, Set<String> failedRelations) {
        Map<Selection, Optional<Digest>> contents = new HashMap<>();
        digests.forEach((selection, digest) -> contents.put(
                selection,
                failedRelations.contains(selection.relationName()) ? Optional.empty() : Optional.of(digest)));
        return new Observation.Contents(source, lowerTimestamp, timestamp, contents);
    }

    private Digest digestDelta(FeedEvent event, Selection selection, String source, Findings findings) {
        boolean isFailed = event.failedRelations().contains(selection.relationName());
        Set<Row> rows = new HashSet<>();
        Digest digest = Digest.EMPTY;
        for (FeedEvent.WeightedRow change : event.getChanges(selection.relationName())) {
            if (isFailed || change.weight() == 0 || (!rows.add(change.row()) && hasSnapshot())) {
                findings.addViolation(
                        Promise.EXACTLY_ONCE_FEEDS,
                        "%s got change=%s of %s at timestamp=%d, which is %s"
                                .formatted(
                                        source,
                                        change,
                                        selection,
                                        event.timestamp(),
                                        isFailed ? "in error" : "not consolidated"));
            }
            digest = digest.add(change.row(), change.weight());
        }
        return digest;
    }
}
