package dev.lockstep.benchmarks.cluster;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.client.QueryResult;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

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
            boolean isOptional = checkedCount > 0 && !principalNames.contains(view.name());
            long timeoutNanos = isOptional ? deadlineNanos - System.nanoTime() : Long.MAX_VALUE;
            QueryResult result = timeoutNanos > 0 ? queryViewAndDefinition(client, view, timeoutNanos) : null;
            if (result != null) {
                compareResults(view, result, failures);
                checkedCount++;
            }
        }
        if (checkedCount == 0 && !views.isEmpty()) {
            failures.addFailure("none of the %d views could be evaluated from scratch", views.size());
        }
        return checkedCount;
    }

    /** Returns null if the evaluation takes too long, or needs more memory than a gateway allows a query. */
    private static @Nullable QueryResult queryViewAndDefinition(
            LockstepClient client, ViewProfile view, long timeoutNanos) {
        try {
            return client.queryAsync(
                            List.of("SELECT * FROM " + KeySample.quoteName(view.name()), view.query()),
                            QueryOptions.STRICT)
                    .orTimeout(timeoutNanos, TimeUnit.NANOSECONDS)
                    .join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof TimeoutException
                    || LockstepException.from(failure).getCode() == ErrorCode.LIMIT_EXCEEDED) {
                return null;
            }
            throw failure;
        }
    }

    private static void compareResults(ViewProfile view, QueryResult result, Failures failures) {
        RowDigest actual = RowDigest.EMPTY.addRows(result.results().getFirst());
        RowDigest expected = RowDigest.EMPTY.addRows(result.results().getLast());
        if (!actual.equals(expected)) {
            failures.addFailure(
                    "%s is %s, but its query gives %s at timestamp=%d",
                    view.name(), actual, expected, result.timestamp());
        }
    }
}
