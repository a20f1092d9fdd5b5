package dev.lockstep.optimizer.prejoin;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.optimizer.prejoin.MergedTables.TableColumn;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.JoinStep;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.JoinKind;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns {@code (facts JOIN table) JOIN dimension} under an aggregation into {@code facts JOIN (table LEFT JOIN
 * dimensions)}. Each join stores its left input, so every fact then updates one join instead of one per dimension. A change
 * of a dimension row touches the rows of {@code table} that refer to it, and their summed facts. That is cheap only for a
 * large dimension, so the rule requires a high-cardinality {@link ForeignKey}.
 *
 * <p>All dimensions of the key are merged by a full join, so that {@code table} is indexed by the key once. Aggregations
 * that start at {@code table} probe the same result by their primary key, which needs neither an exchange nor state.
 */
public final class DimensionPrejoin {
    private final ForeignKey key;
    private final Set<Relation> dimensions = new LinkedHashSet<>();
    private final Set<Relation> factRoots = new HashSet<>();

    private DimensionPrejoin(ForeignKey key) {
        this.key = key;
    }

    /** Returns the replacement of each target to which the rule applies. It prejoins one foreign key per table. */
    public static Map<RelationNode.Chained, RelationNode.Chained> rewrite(
            Collection<RelationNode.Chained> targets, Relations relations) {
        Map<Relation, DimensionPrejoin> prejoinsByTable = new LinkedHashMap<>();
        List<RelationNode.Aggregation> aggregations = targets.stream()
                .filter(RelationNode.Aggregation.class::isInstance)
                .map(RelationNode.Aggregation.class::cast)
                .toList();
        aggregations.forEach(target -> collectDimensions(target.chain(), prejoinsByTable));
        Map<RelationNode.Chained, RelationNode.Chained> replacements = new HashMap<>();
        for (DimensionPrejoin prejoin : prejoinsByTable.values()) {
            List<ChainRewrite> rewrites = aggregations.stream()
                    .filter(target -> !replacements.containsKey(target))
                    .map(prejoin::findRewrite)
                    .flatMap(Optional::stream)
                    .toList();
            prejoin.applyRewrites(rewrites, relations, replacements);
        }
        return replacements;
    }

    private static void collectDimensions(JoinChain chain, Map<Relation, DimensionPrejoin> prejoinsByTable) {
        for (int source = 1; source <= chain.steps().size(); source++) {
            ForeignKey key = ForeignKey.match(chain, source);
            JoinStep step = chain.steps().get(source - 1);
            if (key != null
                    && ForeignKey.getOwner(step) != 0
                    && !step.relation().equals(key.table())) {
                DimensionPrejoin prejoin = prejoinsByTable.computeIfAbsent(key.table(), _ -> new DimensionPrejoin(key));
                if (prejoin.key.equals(key)) {
                    prejoin.dimensions.add(step.relation());
                    prejoin.factRoots.add(chain.root());
                }
            }
        }
    }

    private Optional<ChainRewrite> findRewrite(RelationNode.Aggregation target) {
        JoinChain chain = target.chain();
        if (factRoots.contains(chain.root())) {
            for (int source = 1; source <= chain.steps().size(); source++) {
                JoinStep step = chain.steps().get(source - 1);
                if (step.relation().equals(key.table()) && ForeignKey.isTableLookup(step)) {
                    return Optional.of(new ChainRewrite(target, source, findDimensionSources(chain, source)));
                }
            }
        }
        List<Integer> sources = findDimensionSources(chain, 0);
        return sources.isEmpty() ? Optional.empty() : Optional.of(new ChainRewrite(target, 0, sources));
    }

    private List<Integer> findDimensionSources(JoinChain chain, int owner) {
        return IntStream.rangeClosed(1, chain.steps().size())
                .filter(source -> {
                    JoinStep step = chain.steps().get(source - 1);
                    return key.equals(ForeignKey.match(chain, source))
                            && ForeignKey.getOwner(step) == owner
                            && dimensions.contains(step.relation());
                })
                .boxed()
                .toList();
    }

    private void applyRewrites(
            List<ChainRewrite> rewrites,
            Relations relations,
            Map<RelationNode.Chained, RelationNode.Chained> replacements) {
        if (rewrites.stream()
                .allMatch(
                        rewrite -> rewrite.owner() == 0 || rewrite.dimensions().isEmpty())) {
            return;
        }
        Set<TableColumn> used = rewrites.stream()
                .flatMap(rewrite -> rewrite.listUsedColumns().stream())
                .collect(toImmutableSet());
        Map<Relation, TableColumn> markers = Maps.toMap(dimensions, dimension -> chooseMarker(dimension, used));
        Set<TableColumn> stored = Sets.union(used, Set.copyOf(markers.values()));
        MergedTables extended = extendTable(
                MergedTables.joinOnPrimaryKey(List.copyOf(dimensions), stored, relations), stored, relations);
        rewrites.forEach(rewrite -> replacements.put(
                rewrite.target(), rewrite.apply(extended, dimension -> requireNonNull(markers.get(dimension)))));
    }

    /** Prefers a column that is stored anyway, if it is never NULL and is text, which no increment changes. */
    private static TableColumn chooseMarker(Relation dimension, Set<TableColumn> used) {
        return IntStream.range(0, dimension.getColumnCount())
                .filter(column -> dimension.isNonNull(column)
                        && dimension.getTypes().get(column).isText())
                .mapToObj(column -> new TableColumn(dimension, column))
                .filter(used::contains)
                .findFirst()
                .orElse(new TableColumn(
                        dimension, dimension.getUniqueKeys().getFirst().getFirst()));
    }

    /** Returns the table's primary key, its other used columns and the used columns of its dimensions. */
    private MergedTables extendTable(MergedTables merged, Set<TableColumn> used, Relations relations) {
        MergedTables table = MergedTables.of(key.table());
        List<TableColumn> primaryKey =
                Scalars.mapAll(table.keyColumns(), column -> new TableColumn(key.table(), column));
        List<TableColumn> tableColumns = Stream.concat(primaryKey.stream(), table.listColumnsIn(used).stream())
                .distinct()
                .toList();
        List<TableColumn> dimensionColumns = merged.listColumnsIn(used);
        JoinStep step = merged.createStep(
                JoinKind.LEFT, List.of(key.table().getColumns().get(key.column())));
        Relation relation = relations.select(
                JoinChain.of(key.table(), step),
                Scalars.concatenate(
                        Scalars.mapAll(tableColumns, column -> table.referTo(column, 0)),
                        Scalars.mapAll(dimensionColumns, column -> merged.referTo(column, 1))));
        return new MergedTables(
                relation, Scalars.concatenate(tableColumns, dimensionColumns), Scalars.listIndexes(primaryKey.size()));
    }
}
