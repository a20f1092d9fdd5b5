package dev.lockstep.query.read;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.query.Backend;
import dev.lockstep.query.Waiter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The statistics of one pool's shards at two moments, {@code elapsedNanos} apart. */
record LoadSample(List<ShardStatistics> earlier, List<ShardStatistics> later, long elapsedNanos) {
    private static final long INTERVAL_MILLIS = 500;
    private static final long TIMEOUT_MILLIS = 10_000;

    /** Samples {@code pools} at once, and returns those that have answered, by name. */
    static Map<String, LoadSample> samplePools(Backend backend, Waiter waiter, Set<String> pools) {
        Map<String, LoadSample> samples = new TreeMap<>();
        Maps.toMap(pools, pool -> samplePool(backend, pool))
                .forEach((pool, sample) -> waiter.await(sample).ifPresent(value -> samples.put(pool, value)));
        return samples;
    }

    private static CompletableFuture<Optional<LoadSample>> samplePool(Backend backend, String pool) {
        return backend.fetchStatistics(pool)
                .thenCompose(earlier -> {
                    Stopwatch stopwatch = Stopwatch.createStarted();
                    return new CompletableFuture<String>()
                            .completeOnTimeout(pool, INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
                            .thenCompose(backend::fetchStatistics)
                            .thenApply(later -> Optional.of(new LoadSample(
                                    earlier.size() == later.size() ? earlier : later,
                                    later,
                                    stopwatch.elapsed().toNanos())));
                })
                .exceptionally(_ -> Optional.empty())
                .completeOnTimeout(Optional.empty(), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns, for each key of {@code nanosByKey}, the largest share of the elapsed time that it has taken on a shard. */
    <K> Map<K, Double> computeBusyFractions(Function<ShardStatistics, Map<K, Long>> nanosByKey) {
        Map<K, Double> fractions = new HashMap<>();
        for (int index = 0; index < later.size(); index++) {
            Map<K, Long> earlierNanos = nanosByKey.apply(earlier.get(index));
            nanosByKey
                    .apply(later.get(index))
                    .forEach((key, nanos) -> fractions.merge(
                            key,
                            Math.clamp((double) (nanos - earlierNanos.getOrDefault(key, 0L)) / elapsedNanos, 0, 1),
                            Math::max));
        }
        return fractions;
    }
}
