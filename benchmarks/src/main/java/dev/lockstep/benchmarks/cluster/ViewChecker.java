package dev.lockstep.benchmarks.cluster;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.client.QueryResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/** Compares maintained views with their defining queries, evaluated from scratch at the same timestamp. */
final class ViewChecker {
    private ViewChecker() {}

    /** Checks the principal views, then the others in random order until the time is used. Returns the count. */
    static int checkViews(
            LockstepClient client,
            List<ViewProfile> views,
            List<String> principalNames,
            Duration timeBudget,
            Failures failures) {
        long deadlineNanos = System.nanoTime() + timeBudget.toNanos();
        List<ViewProfile> candidates = new ArrayList<>(views);
        Collections.shuffle(candidates, new Random());
        candidates.sort(Comparator.comparing((ViewProfile view) -> !principalNames.contains(view.name()))
                .thenComparing(ViewProfile::isLarge));
        int checkedCount = 0;
        for (ViewProfile view : candidates) {
            if (checkedCount >= principalNames.size() && System.nanoTime() > deadlineNanos) {
                break;
            }
            checkView(client, view, failures);
            checkedCount++;
        }
        return checkedCount;
    }

    private static void checkView(LockstepClient client, ViewProfile view, Failures failures) {
        QueryResult result = client.query(List.of("SELECT * FROM " + view.name(), view.query()), QueryOptions.STRICT);
        RowDigest actual = RowDigest.EMPTY.addRows(result.results().getFirst());
        RowDigest expected = RowDigest.EMPTY.addRows(result.results().getLast());
        if (!actual.equals(expected)) {
            failures.addFailure(
                    "%s is %s, but its query gives %s at timestamp=%d",
                    view.name(), actual, expected, result.timestamp());
        }
    }
}
