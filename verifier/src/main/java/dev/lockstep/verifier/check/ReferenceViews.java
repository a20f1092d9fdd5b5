package dev.lockstep.verifier.check;

import dev.lockstep.verifier.history.FeedEvent;
import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.history.Retention;
import dev.lockstep.verifier.model.Digest;
import dev.lockstep.verifier.model.View;
import dev.lockstep.verifier.model.ZSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The contents of all views according to the reference feed, and their digests at each recent timestamp. */
final class ReferenceViews {
    private static final long RETENTION_MILLIS =
            Retention.MAX_CURSOR_AGE.plusMinutes(1).toMillis();
    private static final int MIN_RETAINED_TIMESTAMP_COUNT = 20_000;

    record ViewState(Digest digest, Digest filteredDigest, boolean isFailed) {
        Optional<Digest> getDigest(boolean isFiltered) {
            return isFailed ? Optional.empty() : Optional.of(isFiltered ? filteredDigest : digest);
        }
    }

    private final List<View> views;
    private final Findings findings;
    private final List<ZSet> rows;
    private final NavigableMap<Long, List<ViewState>> timeline = new TreeMap<>();
    private List<ViewState> states;

    ReferenceViews(List<View> views, Findings findings) {
        this.views = views;
        this.findings = findings;
        this.rows = views.stream().map(_ -> new ZSet()).toList();
        this.states = Collections.nCopies(views.size(), new ViewState(Digest.EMPTY, Digest.EMPTY, false));
    }

    void applyEvent(FeedEvent event) {
        states = views.stream().map(view -> applyDelta(view, event)).toList();
        timeline.put(event.timestamp(), states);
        while (timeline.size() > MIN_RETAINED_TIMESTAMP_COUNT
                && timeline.firstKey() < event.timestamp() - RETENTION_MILLIS) {
            timeline.pollFirstEntry();
        }
    }

    ZSet getRows(View view) {
        return rows.get(view.index());
    }

    boolean isFailed(View view) {
        return states.get(view.index()).isFailed();
    }

    NavigableMap<Long, List<ViewState>> getTimeline() {
        return timeline;
    }

    private ViewState applyDelta(View view, FeedEvent event) {
        ViewState previous = states.get(view.index());
        Digest filteredDigest = previous.filteredDigest();
        for (FeedEvent.WeightedRow change : event.getChanges(view.name())) {
            if (getRows(view).add(change.row(), change.weight()) < 0) {
                findings.addViolation(
                        Promise.EXACTLY_ONCE_FEEDS,
                        "view=%s retracts absent row=%s at timestamp=%d"
                                .formatted(view.name(), change.row(), event.timestamp()));
            }
            if (view.matchesFilter(change.row())) {
                filteredDigest = filteredDigest.add(change.row(), change.weight());
            }
        }
        ViewState state = new ViewState(
                getRows(view).getDigest(),
                filteredDigest,
                event.failedRelations().contains(view.name()));
        if (view.isInvariant() && (state.isFailed() || state.digest().rowCount() != 0)) {
            findings.addViolation(
                    Promise.CORRECT_RESULTS,
                    "view=%s is not empty at timestamp=%d: %s"
                            .formatted(
                                    view.name(),
                                    event.timestamp(),
                                    getRows(view).describeDifference(new ZSet())));
        }
        return state.equals(previous) ? previous : state;
    }
}
