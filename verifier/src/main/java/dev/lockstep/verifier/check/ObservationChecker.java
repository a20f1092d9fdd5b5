package dev.lockstep.verifier.check;

import dev.lockstep.verifier.history.FilteredResults;
import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.Observation;
import dev.lockstep.verifier.history.PoolHistory;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.history.Retention;
import dev.lockstep.verifier.model.Digest;
import dev.lockstep.verifier.model.Selection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.LongPredicate;

/** Compares what readers and subscribers saw with the reference feed at the same timestamp. */
final class ObservationChecker {
    /** A step of this size between two timestamps is an outage, or part of the catch-up after one. */
    private static final long OUTAGE_STEP_MILLIS = 2_000;

    private final NavigableMap<Long, List<ReferenceViews.ViewState>> timeline;
    private final FilteredResults filteredResults;
    private final PoolHistory pools;
    private final Findings findings;

    ObservationChecker(
            ReferenceViews reference, FilteredResults filteredResults, PoolHistory pools, Findings findings) {
        this.pools = pools;
        this.filteredResults = filteredResults;
        this.timeline = reference.getTimeline();
        this.findings = findings;
    }

    void checkObservation(Observation observation) {
        switch (observation) {
            case Observation.Contents contents -> checkContents(contents);
            case Observation.Succession succession -> checkSuccession(succession);
            case Observation.Expiry expiry -> checkExpiry(expiry);
            case Observation.MoveExpiry expiry -> checkMoveExpiry(expiry.expiry(), expiry.selections());
            case Observation.Failure failure -> checkFailure(failure);
        }
    }

    private void checkContents(Observation.Contents contents) {
        if (contents.timestamp() < contents.lowerTimestamp()) {
            findings.addViolation(
                    Promise.READ_TIMESTAMPS,
                    "%s used timestamp=%d, below lowerTimestamp=%d"
                            .formatted(contents.source(), contents.timestamp(), contents.lowerTimestamp()));
        }
        List<ReferenceViews.ViewState> states = timeline.get(contents.timestamp());
        if (states == null) {
            findings.addViolation(
                    Promise.CONSISTENT_READS,
                    "%s saw timestamp=%d, which the reference feed lacks"
                            .formatted(contents.source(), contents.timestamp()));
            return;
        }
        contents.digests().forEach((selection, actual) -> {
            Optional<Digest> expected = getDigest(states, selection);
            if (expected.isEmpty() && actual.isPresent() && selection.canAvoidError()) {
                checkFilteredQuery(contents, selection, actual.get());
            } else if (!actual.equals(expected)) {
                findings.addViolation(
                        Promise.CONSISTENT_READS,
                        "%s saw %s at timestamp=%d as %s; the reference feed has %s"
                                .formatted(
                                        contents.source(),
                                        selection,
                                        contents.timestamp(),
                                        describeDigest(actual),
                                        describeDigest(expected)));
            }
        });
        findings.addCount("view_contents_compared", contents.digests().size());
    }

    /** The model knows the rows of a table at every timestamp, and the oracle those of a view at each sample. */
    private void checkFilteredQuery(Observation.Contents contents, Selection selection, Digest actual) {
        Digest expected = filteredResults.findResult(contents.timestamp(), selection.view());
        findings.incrementCount(expected == null ? "filtered_queries_between_samples" : "filtered_queries_compared");
        if (expected != null && !expected.equals(actual)) {
            findings.addViolation(
                    Promise.CORRECT_RESULTS,
                    "%s saw %s at timestamp=%d as %s; expected %s or an error"
                            .formatted(contents.source(), selection, contents.timestamp(), actual, expected));
        }
    }

    private void checkSuccession(Observation.Succession succession) {
        Long expected = timeline.higherKey(succession.previousTimestamp());
        if (expected == null || expected != succession.timestamp()) {
            findings.addViolation(
                    Promise.EXACTLY_ONCE_FEEDS,
                    "%s: the next timestamp of the reference feed is %d".formatted(succession, expected));
        }
    }

    private void checkExpiry(Observation.Expiry expiry) {

        boolean isCursor = expiry.retention() == Retention.CURSORS;
        long ageMillis = expiry.timestamp() - expiry.requestedTimestamp() - (isCursor ? sumOutageMillis(expiry) : 0);
        if (ageMillis < expiry.retention().getMillis()) {
            findings.addViolation(
                    isCursor ? Promise.EXACTLY_ONCE_FEEDS : Promise.READ_TIMESTAMPS,
                    "%s was refused for timestamp=%d at ageMillis=%d, below retentionMillis=%d"
                            .formatted(
                                    expiry.source(),
                                    expiry.requestedTimestamp(),
                                    ageMillis,
                                    expiry.retention().getMillis()));
        }
        findings.incrementCount(isCursor ? "expired_cursors" : "expired_reads");
    }

    /** A move ends a feed only if one of its views is in error at the handover, or too many moves have followed its cursor. */
    private void checkMoveExpiry(Observation.Expiry expiry, List<Selection> selections) {
        long cursor = expiry.requestedTimestamp();
        List<String> pooledNames = selections.stream()
                .filter(Selection::isPooled)
                .map(Selection::relationName)
                .toList();
        LongPredicate isHandoverInError = timestamp -> {
            Long next = timeline.higherKey(timestamp);
            return next != null
                    && hasFailedView(selections, timestamp, timestamp)
                    && pooledNames.stream().anyMatch(name -> pools.mayHaveMoved(name, timestamp, next));
        };
        if (timeline.subMap(cursor, Math.max(cursor, expiry.timestamp())).keySet().stream()
                .anyMatch(isHandoverInError::test)) {
            findings.incrementCount("feeds_ended_by_moves_during_errors");
        } else if (pooledNames.stream().anyMatch(name -> pools.mayExceedRetainedMoves(name, cursor))) {
            findings.incrementCount("cursors_before_retained_moves");
        } else {
            checkExpiry(expiry);
        }
    }

    private long sumOutageMillis(Observation.Expiry expiry) {
        long outageMillis = 0;
        long previous = Math.max(expiry.requestedTimestamp(), timeline.firstKey());
        for (long timestamp : timeline.subMap(previous, true, Math.max(previous, expiry.timestamp()), true)
                .keySet()) {
            outageMillis += timestamp - previous >= OUTAGE_STEP_MILLIS ? timestamp - previous : 0;
            previous = timestamp;
        }
        return outageMillis;
    }

    private void checkFailure(Observation.Failure failure) {
        long lowerTimestamp = Math.min(failure.lowerTimestamp(), failure.timestamp());
        if (!hasFailedView(failure.selections(), lowerTimestamp, failure.timestamp())) {
            findings.addViolation(Promise.CONSISTENT_READS, "no view was in error during " + failure);
        }
        findings.incrementCount("reads_of_failed_views");
    }

    private boolean hasFailedView(List<Selection> selections, long firstTimestamp, long lastTimestamp) {
        return timeline.subMap(firstTimestamp, true, lastTimestamp, true).values().stream()
                .anyMatch(states -> selections.stream()
                        .anyMatch(selection -> getDigest(states, selection).isEmpty()));
    }

    private static Optional<Digest> getDigest(List<ReferenceViews.ViewState> states, Selection selection) {
        return states.get(selection.view().index()).getDigest(selection.isFiltered());
    }

    private static String describeDigest(Optional<Digest> digest) {
        return digest.map(Digest::toString).orElse("an error");
    }
}
