package dev.lockstep.benchmarks.compute;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import dev.lockstep.benchmarks.workload.TransactionBuffer;
import dev.lockstep.benchmarks.workload.TransactionGenerator;
import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.Catalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a workload's transactions into the segments of successive timestamps. */
public final class InputGenerator {
    private static final int LOAD_SEGMENTS_PER_SHARD = 8;

    private final Workload workload;
    private final Function<String, TableDefinition> tables;
    private final int shardCount;

    /** The input of one timestamp, which is {@code elapsedMillis} after the previous one. */
    public record Step(long elapsedMillis, List<ChangeSegment> segments) {}

    public InputGenerator(Workload workload, Catalog catalog, int shardCount) {
        this.workload = workload;
        this.tables = name -> catalog.getTable(name).definition();
        this.shardCount = shardCount;
    }

    /** Passes the initial data to {@code consumer}, generating each step's parts in parallel. */
    public void generateLoad(long timestamp, Consumer<Step> consumer) {
        List<Iterator<ChangeSegment>> parts = IntStream.range(0, shardCount)
                .mapToObj(part ->
                        iterateSegments(workload.createLoadGenerator(tables, part, shardCount), timestamp * 1000))
                .toList();
        while (parts.stream().anyMatch(Iterator::hasNext)) {
            consumer.accept(new Step(
                    1,
                    parts.parallelStream()
                            .flatMap(part ->
                                    ImmutableList.copyOf(Iterators.limit(part, LOAD_SEGMENTS_PER_SHARD)).stream())
                            .toList()));
        }
    }

    private static Iterator<ChangeSegment> iterateSegments(TransactionGenerator generator, long nowMicros) {
        Deque<ChangeSegment> ready = new ArrayDeque<>();
        TransactionBuffer buffer = new TransactionBuffer(ready::addAll);
        return new AbstractIterator<>() {
            @Override
            protected @Nullable ChangeSegment computeNext() {
                boolean hasMore = true;
                while (ready.isEmpty() && hasMore) {
                    hasMore = buffer.appendTransaction(generator, nowMicros);
                }
                if (!hasMore) {
                    buffer.flush();
                }
                return ready.isEmpty() ? endOfData() : ready.removeFirst();
            }
        };
    }

    /**
     * Returns the endless traffic that follows {@code timestamp}. Logical time advances as it would at {@code rate}
     * transactions a second, and each step's transactions are divided evenly among the shards that decode them.
     */
    public Stream<Step> generateTraffic(long timestamp, double rate, int transactionsPerStep) {
        TransactionGenerator generator = workload.createTrafficGenerator(tables, 0, 1, rate);
        Workload.PriceTicks ticks = workload.createPriceTicks(tables);
        List<ChangeSegment> segments = new ArrayList<>();
        TransactionBuffer buffer = new TransactionBuffer(segments::addAll);
        return Streams.stream(new AbstractIterator<>() {
            private long transactionCount;
            private long tickCount;
            private long elapsedMillis;

            @Override
            protected Step computeNext() {
                segments.clear();
                long firstCount = transactionCount;
                for (int shard = 1; shard <= shardCount; shard++) {
                    long end = firstCount + (long) transactionsPerStep * shard / shardCount;
                    for (; transactionCount < end; transactionCount++) {
                        buffer.appendTransaction(generator, timestamp * 1000 + (long) (transactionCount * 1e6 / rate));
                    }
                    for (; ticks != null && tickCount < transactionCount / rate * ticks.rate(); tickCount++) {
                        buffer.appendTransaction(
                                ticks.generator(), timestamp * 1000 + (long) (tickCount * 1e6 / ticks.rate()));
                    }
                    buffer.flush();
                }
                long stepMillis = Math.max(1, (long) (transactionCount * 1e3 / rate) - elapsedMillis);
                elapsedMillis += stepMillis;
                return new Step(stepMillis, List.copyOf(segments));
            }
        });
    }

    /** Returns {@code stepCount} steps of one transaction of {@code changeCount} changes, or none if the workload has none. */
    List<Step> generateSettlements(long timestamp, int stepCount, int changeCount) {
        TransactionGenerator generator = workload.createSettlementGenerator(tables, changeCount);
        List<Step> steps = new ArrayList<>();
        TransactionBuffer buffer = new TransactionBuffer(chunks -> steps.add(new Step(1, chunks)));
        for (int index = 0; generator != null && index < stepCount; index++) {
            buffer.appendTransaction(generator, timestamp * 1000);
            buffer.flush();
        }
        return steps;
    }
}
