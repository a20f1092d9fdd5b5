package dev.lockstep.benchmarks.cluster;

import com.google.common.collect.Lists;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.client.QueryResult;
import dev.lockstep.client.Rows;
import dev.lockstep.core.Column;
import dev.lockstep.plan.catalog.CatalogView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A materialized view and a sample of its rows, from which subscriptions are chosen.
 *
 * @param sampledRowCount the number of rows, up to {@link #SAMPLE_ROW_COUNT}
 * @param firstColumnValues the distinct values of the first column in the sample
 */
record ViewProfile(String name, String query, Column firstColumn, int sampledRowCount, List<Object> firstColumnValues) {
    private static final int SAMPLE_ROW_COUNT = 25_000;
    private static final int CONCURRENT_QUERY_COUNT = 32;
    private static final int MAX_UNFILTERED_ROW_COUNT = 200;

    static List<ViewProfile> sampleViews(LockstepClient client, List<CatalogView> views) {
        List<ViewProfile> profiles = new ArrayList<>();
        for (List<CatalogView> group : Lists.partition(views, CONCURRENT_QUERY_COUNT)) {
            for (CompletableFuture<QueryResult> sample :
                    group.stream().map(view -> querySample(client, view.name())).toList()) {
                CatalogView view = views.get(profiles.size());
                profiles.add(fromSample(
                        view.name(), view.queryText(), sample.join().results().getFirst()));
            }
        }
        return profiles;
    }

    private static CompletableFuture<QueryResult> querySample(LockstepClient client, String name) {
        return client.queryAsync(
                List.of("SELECT * FROM " + KeySample.quoteName(name) + " LIMIT " + SAMPLE_ROW_COUNT),
                QueryOptions.STRICT);
    }

    /** Returns whether the view may have too many rows for a subscriber to hold. */
    boolean isLarge() {
        return sampledRowCount == SAMPLE_ROW_COUNT;
    }

    boolean isInvariant() {
        return name.startsWith("invariant_");
    }

    /** Returns a predicate on one value of the first column, or null if a dashboard shows the whole view. */
    @Nullable
    String drawFilter(RandomGenerator random) {
        if (sampledRowCount <= MAX_UNFILTERED_ROW_COUNT || firstColumnValues.isEmpty()) {
            return null;
        }
        Object value = firstColumnValues.get(random.nextInt(firstColumnValues.size()));
        return "%s = '%s'"
                .formatted(
                        KeySample.quoteName(firstColumn.name()),
                        value.toString().replace("'", "''"));
    }

    private static ViewProfile fromSample(String name, String query, Rows sample) {
        List<Object> values = IntStream.range(0, sample.getRowCount())
                .mapToObj(row -> sample.getValue(row, 0))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return new ViewProfile(name, query, sample.getColumns().getFirst(), sample.getRowCount(), values);
    }
}
