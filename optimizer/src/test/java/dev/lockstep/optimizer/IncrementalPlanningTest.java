package dev.lockstep.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.DefinitionLimits;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncrementalPlanningTest {
    private static final ImmutableList<String> QUERIES = ImmutableList.of(
            "SELECT channel, sum(amount) FROM sales WHERE store_id = %d GROUP BY 1",
            "SELECT sale_id, amount FROM sales WHERE store_id = %d",
            "SELECT store_id, sum(amount) FROM sales WHERE amount > %d GROUP BY 1",
            "SELECT store_id, sum(amount + %d) FROM sales GROUP BY 1",
            "SELECT region, count(*) FROM sales JOIN stores USING (store_id) WHERE buyer_id = %d GROUP BY 1",
            "SELECT max(score) FROM buyers WHERE score < %d");

    @Test
    void plansViewsOneAtATimeAsInOneBlock() {
        RandomGenerator random = new SplittableRandom(1);
        Catalog unplanned = TestPlans.createCatalog();
        Catalog planned = unplanned;
        Catalog replica = planned;
        for (int step = 0; step < 150; step++) {
            int index = random.nextInt(60);
            String upstream = "v" + random.nextInt(60);
            String query = index % 5 == 0 && planned.findRelation(upstream) != null
                    ? "SELECT count(*) + %d FROM " + upstream
                    : QUERIES.get(random.nextInt(QUERIES.size()));
            String statement = planned.findRelation("v" + index) == null
                    ? formatCreation(index, query)
                    : "DROP MATERIALIZED VIEW v%d CASCADE".formatted(index);
            Catalog base = planned;
            unplanned = TestPlans.applyScript(unplanned, statement);
            planned = applyAndPlan(base, statement);
            replica = CatalogCodec.applyDifference(replica, CatalogCodec.encodeDifference(base, planned));

            assertThat(listFingerprints(planned)).isEqualTo(listFingerprints(Optimizer.attachPlan(unplanned)));
            assertThat(CatalogCodec.encode(replica)).isEqualTo(CatalogCodec.encode(planned));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void storesASmallDifferenceBesideManyViews(int queryIndex) {
        String query = QUERIES.get(queryIndex);
        int viewCount = ViewGrouping.MAX_VIEW_COUNT + 300;
        Catalog base = applyAndPlan(
                TestPlans.createCatalog(),
                IntStream.range(0, viewCount)
                        .mapToObj(index -> formatCreation(index, query))
                        .collect(Collectors.joining()));

        for (String statement :
                List.of(formatCreation(viewCount, query), "CREATE USER alice; GRANT READ ON v1 TO alice")) {
            assertThat(CatalogCodec.encodeDifference(base, applyAndPlan(base, statement)))
                    .hasSizeLessThan(3000);
        }
        assertThat(base.getMaterializedViews())
                .allMatch(view -> base.getPhysicalPlan().findSink(view.id()) != null);
        assertThat(listFingerprints(applyAndPlan(base, "DROP TABLE sales, buyers CASCADE")))
                .isEmpty();
    }

    @Test
    void refusesOnlyGrowthBeyondTheHeapOfAShard() {
        Catalog base = applyAndPlan(TestPlans.createCatalog(), formatCreation(0, QUERIES.getFirst()));
        Catalog grown = applyAndPlan(base, formatCreation(1, QUERIES.getLast()));

        assertThatThrownBy(() -> DefinitionLimits.checkShardHeap(base, grown, 1000))
                .hasMessageContaining("on each shard");
        DefinitionLimits.checkShardHeap(base, grown, 1 << 20);
        DefinitionLimits.checkShardHeap(base, applyAndPlan(base, "DROP MATERIALIZED VIEW v0"), 1000);
    }

    private static String formatCreation(int index, String query) {
        return "CREATE MATERIALIZED VIEW v%d AS %s;".formatted(index, query.formatted(index));
    }

    private static Catalog applyAndPlan(Catalog base, String script) {
        return Optimizer.attachPlan(TestPlans.applyScript(base, script));
    }

    private static List<String> listFingerprints(Catalog catalog) {
        return catalog.getPhysicalPlan().nodes().stream()
                .map(PhysicalNode::fingerprint)
                .sorted()
                .toList();
    }
}
