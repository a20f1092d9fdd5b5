package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.read.ReadRouting;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A lookup that is routed to one shard and served from an index, in the past, must find what a full scan found then. */
class KeyLookupTest {
    private static final String SCHEMA = """
            CREATE TABLE t (id integer, name text, kind text, price numeric, amount bigint, PRIMARY KEY (name, id));
            CREATE MATERIALIZED VIEW by_name AS SELECT sum(amount) AS total, kind, name FROM t GROUP BY name, kind;
            CREATE MATERIALIZED VIEW by_price AS SELECT price, count(*) AS n FROM t GROUP BY price;
            CREATE MATERIALIZED VIEW family_a AS SELECT id, sum(amount) AS total FROM t WHERE kind = 'a' GROUP BY id;
            CREATE MATERIALIZED VIEW family_b AS SELECT id, sum(amount) AS total FROM t WHERE kind = 'b' GROUP BY id;
            CREATE MATERIALIZED VIEW shifted AS SELECT id + 1 AS id, max(amount) AS highest FROM t GROUP BY id;
            CREATE MATERIALIZED VIEW large AS SELECT amount, id, name FROM t WHERE amount > 4;
            CREATE MATERIALIZED VIEW duplicates AS SELECT kind, amount FROM t;
            CREATE MATERIALIZED VIEW top AS SELECT id, name FROM t ORDER BY amount, id, name LIMIT 5;
            CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM t;
            """;

    private final LocalEngine engine = new LocalEngine(5, false);
    private final ValuePool pool = new ValuePool();
    private final Random random = new Random(1);
    private final Set<String> routedRelations = new HashSet<>();

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(engine, 1_000_000);

    private final SqlSession session = ChangeStreamSessions.openSession(backend);

    @Test
    void findsTheRowsOfAFullScanForEverySubsetOfEqualities() {
        runScript(session, SCHEMA);
        changeRows();
        long timestamp = backend.getTimestamp();
        Catalog catalog = backend.getCachedCatalog();
        PhysicalPlan plan = catalog.getPhysicalPlan();
        List<List<long[]>> scans = catalog.getRelations().stream()
                .map(relation -> readRows(engine.getShards(), createRequest(relation, timestamp, Expressions.TRUE)))
                .toList();
        changeRows();

        for (int index = 0; index < scans.size(); index++) {
            CatalogRelation relation = catalog.getRelations().get(index);
            List<long[]> rows = scans.get(index);
            assertThat(rows).isNotEmpty();
            for (long[] row : rows.subList(0, Math.min(8, rows.size()))) {
                for (int columnMask = 1; columnMask < 1 << relation.columns().size(); columnMask++) {
                    Expression filter = createFilter(relation, row, columnMask);
                    Expression other = createFilter(relation, rows.get(random.nextInt(rows.size())), columnMask);
                    checkLookup(catalog, plan, createRequest(relation, timestamp, filter), rows);
                    checkLookup(catalog, plan, createRequest(relation, timestamp, mergeIntoLists(filter, other)), rows);
                }
            }
        }

        assertThat(routedRelations).contains("t", "by_name", "family_a", "family_b", "large", "total");
    }

    private void checkLookup(Catalog catalog, PhysicalPlan plan, ReadRequest request, List<long[]> allRows) {
        String name = catalog.getRelation(request.relationId()).name();
        OptionalLong hash = ReadRouting.findPartitionHash(catalog, plan, request);
        List<Shard> shards = engine.getShards();
        if (hash.isPresent()) {
            routedRelations.add(name);
            shards = List.of(shards.get(Hashing.getRangeIndex(hash.getAsLong(), shards.size())));
        }
        Evaluator filter = Evaluator.create(request.filter(), pool);

        assertThat(readRows(shards, request).stream().map(Longs::asList))
                .as("relation=%s, filter=%s", name, request.filter())
                .containsExactlyInAnyOrderElementsOf(allRows.stream()
                        .filter(row -> filter.evaluate(row) == Words.TRUE)
                        .map(Longs::asList)
                        .toList());
    }

    private void changeRows() {
        for (int index = 0; index < 60; index++) {
            runScript(
                    session,
                    "INSERT INTO t VALUES (%d, '%s', '%s', %s, %d)"
                            .formatted(
                                    random.nextInt(12),
                                    random.nextBoolean() ? "n" + random.nextInt(3) : "a long name",
                                    random.nextBoolean() ? "a" : "b",
                                    random.nextInt(4) + (random.nextBoolean() ? ".5" : ".50"),
                                    random.nextInt(10)));
        }
        runScript(session, "DELETE FROM t WHERE id = " + random.nextInt(12));
    }

    private Expression createFilter(CatalogRelation relation, long[] row, int columnMask) {
        List<Expression> equalities = new ArrayList<>();
        for (int column = 0; column < relation.columns().size(); column++) {
            DataType type = relation.columns().get(column).type();
            if ((columnMask & (1 << column)) != 0) {
                equalities.add(Calls.bind(
                        ScalarFunction.EQUAL,
                        new Expression.ColumnReference(column, type),
                        new Expression.Literal(Values.toObject(row[column], type, pool), type)));
            }
        }
        return Expressions.and(equalities);
    }

    /** Turns two conjunctions of equalities on the same columns into one of IN lists. */
    private static Expression mergeIntoLists(Expression first, Expression second) {
        return Expressions.and(Streams.zip(
                        Expressions.splitConjuncts(first).stream(),
                        Expressions.splitConjuncts(second).stream(),
                        (left, right) -> new Expression.Or(List.of(left, right)))
                .toList());
    }

    private static ReadRequest createRequest(CatalogRelation relation, long timestamp, Expression filter) {
        List<Integer> columns =
                IntStream.range(0, relation.columns().size()).boxed().toList();
        return new ReadRequest(relation.id(), timestamp, filter, columns, ReadRequest.START);
    }

    /** Returns each row's words followed by its weight. */
    private List<long[]> readRows(List<Shard> shards, ReadRequest request) {
        Batch batch = new Batch(request.columns().size());
        for (Shard shard : shards) {
            ReadPage page = shard.read(request);
            assertThat(page.isLast()).isTrue();
            page.appendTo(batch, pool);
        }
        return IntStream.range(0, batch.getRowCount())
                .mapToObj(row -> Longs.concat(batch.copyRow(row), new long[] {batch.getWeight(row)}))
                .toList();
    }
}
