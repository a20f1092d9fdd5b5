package dev.lockstep.benchmarks.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.client.Commit;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.client.QueryResult;
import dev.lockstep.client.Rows;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the tables hold what was sent. All of a run's writes pass through it, and a thread of its own applies them
 * to a {@link TableSample} of each table, in commit order.
 */
final class TableChecker implements AutoCloseable {
    private record Change(TableSample sample, ChangeShape shape, List<@Nullable Object> values) {}

    private record CommittedChanges(Commit commit, List<Change> changes) {}

    private final LockstepClient client;
    private final Failures failures;
    private final Map<Integer, TableSample> samplesByTableId = new LinkedHashMap<>();
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("table-checker").factory());
    private final PriorityQueue<CommittedChanges> unapplied =
            new PriorityQueue<>(Comparator.comparingLong((CommittedChanges changes) -> changes.commit.timestamp())
                    .thenComparingInt(changes -> changes.commit.index()));
    private final ChangeList decoded = new ChangeList();
    private final ColumnCodec codec = new ColumnCodec();
    private final ValuePool pool = new ValuePool();

    /** Starts from the rows that the tables hold now. */
    TableChecker(LockstepClient client, List<CatalogTable> tables, Failures failures) {
        this.client = client;
        this.failures = failures;
        for (CatalogTable table : tables) {
            TableSample sample = new TableSample(client.getTable(table.name()), table);
            Rows rows;
            do {
                String limit = sample.getKeys().canNarrow() ? " LIMIT " + TableSample.MAX_ROW_COUNT : "";
                rows = runQuery(sample.formatQuery() + limit).results().getFirst();
            } while (rows.getRowCount() >= TableSample.MAX_ROW_COUNT && sample.narrowSample());
            rows.toList().forEach(sample::insertRow);
            samplesByTableId.put(sample.getTable().id(), sample);
        }
    }

    /** Sends one segment or the chunks of one transaction, and returns the commit of the last transaction. */
    CompletableFuture<Commit> submitSegments(SegmentSender sender, List<ChangeSegment> segments) {
        CompletableFuture<Commit> commit = new CompletableFuture<>();
        enqueueSegments(segments, commit);
        try {
            sender.sendSegments(segments)
                    .handle((result, failure) ->
                            failure == null ? commit.complete(result) : commit.completeExceptionally(failure));
        } catch (RuntimeException failure) {
            commit.completeExceptionally(failure);
            throw failure;
        }
        return commit;
    }

    /** Compares each table with its sample after the last commit, and returns the number of expected rows. */
    long checkTables() {
        CompletableFuture.runAsync(() -> applyChangesBefore(Long.MAX_VALUE), executor)
                .join();
        long rowCount = 0;
        for (TableSample sample : samplesByTableId.values()) {
            QueryResult result = runQuery(sample.formatQuery());
            Multiset<List<@Nullable Object>> expected = sample.listRows(result.timestamp());
            Multiset<List<@Nullable Object>> actual =
                    HashMultiset.create(result.results().getFirst().toList());
            if (!actual.equals(expected)) {
                failures.addFailure(
                        "%s returns rowCount=%d, but the transactions sent give %d; missing: %s, unexpected: %s",
                        sample.formatQuery(),
                        actual.size(),
                        expected.size(),
                        Iterables.toString(Iterables.limit(Multisets.difference(expected, actual), 3)),
                        Iterables.toString(Iterables.limit(Multisets.difference(actual, expected), 3)));
            }
            rowCount += expected.size();
        }
        return rowCount;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    /** Under the lock, no segment that is enqueued later can commit before {@code minTimestamp}. */
    private synchronized void enqueueSegments(List<ChangeSegment> segments, CompletableFuture<Commit> commit) {
        long minTimestamp = client.getHighestTimestamp();
        executor.execute(() -> {
            try {
                applyChangesBefore(minTimestamp);
                List<Change> changes = new ArrayList<>();
                segments.forEach(segment -> addSampledChanges(segment, changes));
                unapplied.add(new CommittedChanges(commit.join(), changes));
            } catch (RuntimeException failure) {
                failures.addFailure("a transaction failed: %s", failure);
            }
        });
    }

    private void applyChangesBefore(long timestamp) {
        while (!unapplied.isEmpty() && unapplied.element().commit.timestamp() < timestamp) {
            CommittedChanges next = unapplied.remove();
            next.changes.forEach(
                    change -> change.sample.applyChange(change.shape, change.values, next.commit.timestamp()));
        }
    }

    private void addSampledChanges(ChangeSegment segment, List<Change> changes) {
        segment.appendTo(decoded, codec, pool);
        List<GroupReader> readers =
                decoded.getGroups().stream().map(GroupReader::new).toList();
        int[] rows = decoded.computeRows();
        for (int index = 0; index < decoded.getChangeCount(); index++) {
            readers.get(decoded.getGroupIndex(index)).addIfSampled(rows[index], changes);
        }
        decoded.clear();
        pool.sweep();
    }

    private QueryResult runQuery(String query) {
        return client.query(List.of(query), QueryOptions.STRICT);
    }

    /** Converts the changes of one shape to values. */
    private final class GroupReader {
        private final ChangeList.Group group;
        private final TableSample sample;
        private final List<Integer> wordColumns;
        private final int keyWordIndex;

        /** Whether the sampled column takes a default, which is unknown before the commit. */
        private final boolean hasDefaultKey;

        GroupReader(ChangeList.Group group) {
            this.group = group;
            sample = requireNonNull(samplesByTableId.get(group.shape().getTableId()));
            wordColumns = group.shape().getWordColumns(sample.getTable());
            keyWordIndex = wordColumns.indexOf(sample.getKeys().columnIndex());
            hasDefaultKey =
                    group.shape().getSetColumns().contains(sample.getKeys().columnIndex());
        }

        void addIfSampled(int row, List<Change> changes) {
            if (hasDefaultKey || sample.getKeys().contains(getValue(keyWordIndex, row))) {
                List<@Nullable Object> values = new ArrayList<>(wordColumns.size());
                for (int wordIndex = 0; wordIndex < wordColumns.size(); wordIndex++) {
                    values.add(getValue(wordIndex, row));
                }
                changes.add(new Change(sample, group.shape(), values));
            }
        }

        private @Nullable Object getValue(int wordIndex, int row) {
            TableDefinition table = sample.getTable();
            return Values.toObject(
                    group.words().getWord(wordIndex, row),
                    table.columns().get(wordColumns.get(wordIndex)).type(),
                    pool);
        }
    }
}
