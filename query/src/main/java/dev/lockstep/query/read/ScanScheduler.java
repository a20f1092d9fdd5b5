package dev.lockstep.query.read;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Multimaps;
import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.index.IndexConditions;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.QueryPlan;
import dev.lockstep.optimizer.ScanRequest;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.query.read.JoinLinks.Link;
import dev.lockstep.query.read.JoinLinks.ScanColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the scans of an ad hoc query one after the other, the smallest first, and restricts each to the join keys of the earlier ones. A short list of
 * keys becomes part of a scan's filter, where an index can serve it. Otherwise rows are discarded here, before an operator stores them.
 */
final class ScanScheduler {
    /** A whole relation is read first if it has at most this many rows. */
    private static final int MAX_SMALL_ROW_COUNT = 1024;

    private final Catalog catalog;
    private final List<ScanRequest> scans;
    private final List<Link> links;
    private final ScanReductions reductions;
    private final Function<ScanRequest, ScanSource> scanOpener;
    private final Supplier<Map<Integer, Long>> relationSizes;
    private final ValuePool pool;
    private final Map<ScanColumn, JoinKeys> keysByColumn = new HashMap<>();
    private final SequencedSet<Integer> pendingScans = new TreeSet<>();
    private final Set<Integer> largeRelationIds = new HashSet<>();

    /** @param relationSizes is asked only if several large relations are joined */
    ScanScheduler(
            Catalog catalog,
            QueryPlan plan,
            ScanReductions reductions,
            Function<ScanRequest, ScanSource> scanOpener,
            Supplier<Map<Integer, Long>> relationSizes,
            ValuePool pool) {
        this.catalog = catalog;
        this.scans = plan.scans();
        this.reductions = reductions;
        this.links = JoinLinks.findLinks(plan.plan());
        this.scanOpener = scanOpener;
        this.relationSizes = Suppliers.memoize(relationSizes::get);
        this.pool = pool;
    }

    boolean hasLinks() {
        return !links.isEmpty();
    }

    long getSizeBytes() {
        return keysByColumn.values().stream().mapToLong(JoinKeys::getSizeBytes).sum();
    }

    /** Passes each scan's rows and index to {@code consumer}. A further call is also restricted by the keys of this one's complete scans. */
    void runScans(ObjIntConsumer<Batch> consumer, boolean collectsAllKeys) {
        IntStream.range(0, scans.size()).forEach(pendingScans::add);
        Multimaps.index(
                        pendingScans,
                        index -> List.of(
                                scans.get(index).relationId(), scans.get(index).filter()))
                .asMap()
                .values()
                .forEach(indexes -> mergeScans(indexes, consumer));
        while (!pendingScans.isEmpty()) {
            List<Integer> sources = links.stream()
                    .filter(link -> pendingScans.contains(link.source().scanIndex())
                            && pendingScans.contains(link.target().scanIndex()))
                    .map(link -> link.source().scanIndex())
                    .distinct()
                    .toList();
            Optional<Integer> lookup = sources.stream().filter(this::isLookup).findFirst();
            if (lookup.isPresent()
                    || sources.stream().noneMatch(index -> tryReadSmallRelation(index, consumer, collectsAllKeys))) {
                int index = lookup.orElseGet(() -> selectScan(sources));
                try (ScanSource scan = scanOpener.apply(restrictScan(index))) {
                    readRows(index, scan, consumer, collectsAllKeys);
                }
            }
        }
    }

    /** The optimizer plans sums and extrema as separate scans. Unless a join may restrict them, they are read as one. */
    private void mergeScans(Collection<Integer> indexes, ObjIntConsumer<Batch> consumer) {
        ScanRequest first = scans.get(indexes.iterator().next());
        List<Integer> columns = indexes.stream()
                .flatMap(index -> scans.get(index).columns().stream())
                .distinct()
                .toList();
        ScanRequest merged = new ScanRequest(first.relationId(), first.filter(), columns, LogicalPlan.TopK.UNLIMITED);
        if (indexes.size() == 1
                || reductions.findReduction(merged) == null
                || links.stream()
                        .anyMatch(link -> indexes.contains(link.target().scanIndex())
                                && !indexes.contains(link.source().scanIndex()))) {
            return;
        }
        try (ScanSource scan = scanOpener.apply(merged)) {
            for (Batch rows; (rows = scan.fetchBatch()) != null; ) {
                // Each consumer may sweep the pool.
                int rowCount = rows.getRowCount();
                long[] handles = Arrays.stream(rows.getColumns())
                        .flatMapToLong(words -> Arrays.stream(words, 0, rowCount))
                        .filter(Words::isHandle)
                        .toArray();
                Arrays.stream(handles).forEach(pool::retain);
                for (int index : indexes) {
                    Batch copy = new Batch(scans.get(index).columns().size());
                    copy.appendAll(Batches.projectColumns(
                            rows,
                            scans.get(index).columns().stream()
                                    .mapToInt(columns::indexOf)
                                    .toArray()));
                    consumer.accept(copy, index);
                }
                Arrays.stream(handles).forEach(pool::release);
            }
        }
        pendingScans.removeAll(indexes);
    }

    private int selectScan(List<Integer> sources) {
        return sources.stream()
                .min(Comparator.comparing(this::isUnfiltered)
                        .thenComparing(index -> relationSizes
                                .get()
                                .getOrDefault(scans.get(index).relationId(), 0L)))
                .orElseGet(pendingScans::getFirst);
    }

    private boolean isUnfiltered(int index) {
        return restrictScan(index).filter().equals(Expressions.TRUE);
    }

    private boolean isLookup(int index) {
        ScanRequest scan = restrictScan(index);
        IndexConditions conditions = IndexConditions.forRead(scan.filter(), new ValuePool());
        Stream<Integer> keyColumns = catalog.getRelation(scan.relationId()) instanceof CatalogTable table
                ? table.definition().primaryKey().stream().limit(1)
                : Stream.empty();
        return Stream.concat(
                        keyColumns,
                        catalog.getIndexes(scan.relationId()).stream()
                                .map(found -> found.getColumns().getFirst()))
                .anyMatch(conditions::fixesColumn);
    }

    private boolean tryReadSmallRelation(int index, ObjIntConsumer<Batch> consumer, boolean collectsAllKeys) {
        if (largeRelationIds.contains(scans.get(index).relationId()) || !isUnfiltered(index)) {
            return false;
        }
        Batch allRows = new Batch(scans.get(index).columns().size());
        try (ScanSource scan = scanOpener.apply(scans.get(index))) {
            for (Batch rows; (rows = scan.fetchBatch()) != null; allRows.appendAll(rows)) {
                if (allRows.getRowCount() + rows.getRowCount() > MAX_SMALL_ROW_COUNT
                        || allRows.getSizeBytes(pool) > ReadPage.TARGET_BYTES) {
                    largeRelationIds.add(scans.get(index).relationId());
                    return false;
                }
            }
        }
        readRows(index, RowSource.of(allRows), consumer, collectsAllKeys);
        return true;
    }

    private void readRows(int index, RowSource source, ObjIntConsumer<Batch> consumer, boolean collectsAllKeys) {
        Map<ScanColumn, JoinKeys> newKeys = new HashMap<>();
        links.stream()
                .filter(link -> link.source().scanIndex() == index
                        && (collectsAllKeys
                                || pendingScans.contains(link.target().scanIndex())))
                .forEach(link -> newKeys.computeIfAbsent(link.source(), _ -> new JoinKeys()));
        List<Link> restrictions = listRestrictions(index);
        long rowCount = 0;
        for (Batch rows; rowCount < scans.get(index).rowLimit() && (rows = source.fetchBatch()) != null; ) {
            rowCount += rows.getRowCount();
            for (Link link : restrictions) {
                rows = selectRows(rows, link);
            }
            for (Map.Entry<ScanColumn, JoinKeys> entry : newKeys.entrySet()) {
                entry.getValue().addWords(rows.getColumn(entry.getKey().column()), rows.getRowCount(), pool);
            }
            consumer.accept(rows, index);
        }
        keysByColumn.putAll(newKeys);
        pendingScans.remove(index);
    }

    private Batch selectRows(Batch rows, Link link) {
        JoinKeys keys = requireNonNull(keysByColumn.get(link.source()));
        Batch selected = new Batch(rows.getColumnCount());
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (keys.mayMatch(rows.getWord(link.target().column(), row), pool)) {
                selected.appendRow(rows, row, rows.getWeight(row));
            }
        }
        return selected;
    }

    private List<Link> listRestrictions(int index) {
        return links.stream()
                .filter(link -> link.target().scanIndex() == index && keysByColumn.containsKey(link.source()))
                .toList();
    }

    private ScanRequest restrictScan(int index) {
        ScanRequest scan = scans.get(index);
        List<Expression> keyLists = new ArrayList<>();
        for (Link link : listRestrictions(index)) {
            int column = scan.columns().get(link.target().column());
            DataType type =
                    catalog.getRelation(scan.relationId()).columns().get(column).type();
            keyLists.add(
                    requireNonNull(keysByColumn.get(link.source())).createCondition(new ColumnReference(column, type)));
        }
        // A shard hashes only one list, and would compare each row with every key of the others.
        Expression shortestList = keyLists.stream()
                .filter(list -> !list.equals(Expressions.TRUE))
                .min(Comparator.comparingInt(list -> list.getChildren().size()))
                .orElse(Expressions.TRUE);
        return new ScanRequest(
                scan.relationId(), Expressions.and(shortestList, scan.filter()), scan.columns(), scan.rowLimit());
    }
}
