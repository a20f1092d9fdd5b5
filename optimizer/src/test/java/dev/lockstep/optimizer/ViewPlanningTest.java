package dev.lockstep.optimizer;

import static dev.lockstep.optimizer.TestPlans.findNodes;
import static dev.lockstep.optimizer.TestPlans.findOperators;
import static dev.lockstep.optimizer.TestPlans.planViews;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.optimizer.explain.PlanPrinter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shapes of plans. The query module compares their results. */
class ViewPlanningTest {
    private static final String BY_REGION =
            "SELECT region, sum(amount) FROM stores JOIN sales USING (store_id) GROUP BY region";

    private static String[] createFamily(int size) {
        return IntStream.range(0, size)
                .mapToObj("SELECT store_id, sum(amount) FROM sales WHERE channel = 'c%d' GROUP BY store_id"::formatted)
                .toArray(String[]::new);
    }

    private static List<String> listStateFingerprints(PhysicalPlan plan) {
        return Stream.of(Operator.Aggregate.class, Operator.Join.class)
                .flatMap(type -> findNodes(plan, type).stream())
                .map(PhysicalNode::fingerprint)
                .toList();
    }

    @Test
    void storesOneSummedRowPerJoinKeyAndProbesTheDimension() {
        PhysicalPlan plan = planViews(BY_REGION);

        PhysicalNode join = findNodes(plan, Operator.Join.class).getFirst();
        assertThat(((Operator.Join) join.operator()).rightAccess()).isEqualTo(Operator.RightAccess.TABLE);
        assertThat(plan.getInput(join, 0).valueTypes()).containsExactly(DataType.INTEGER);
        assertThat(plan.getInput(join, 0).measureTypes()).hasSize(1);
    }

    @Test
    void sortsTheLeftRowsOfAThresholdOnlyForLargeGroupsOfAKeyedTable() {
        assertThat(Stream.of(
                                "SELECT sale_id FROM sales JOIN rates USING (currency) WHERE amount * rate > 9",
                                "SELECT sale_id FROM sales JOIN buyers USING (buyer_id) WHERE amount > score",
                                "SELECT sale_id FROM refunds JOIN rates ON currency = sale_id::text WHERE refund * rate > 9")
                        .map(query -> findOperators(planViews(query), Operator.Join.class)
                                .getFirst()
                                .comparisons()
                                .size()))
                .containsExactly(1, 0, 0);
    }

    /** A failure at a work limit suspends every view of the operator. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT store_id, %s FROM sales GROUP BY 1",
                "SELECT region, %s FROM sales JOIN stores USING (store_id) GROUP BY 1"
            })
    void sharesNoStateWithAViewOfUnboundedCost(String query) {
        String plainView = query.formatted("count(*)");
        String costlyView = query.formatted("count(*) FILTER (WHERE channel ~ 'a.*b')");

        assertThat(listStateFingerprints(planViews(plainView, costlyView)))
                .containsAll(listStateFingerprints(planViews(plainView)));
    }

    @Test
    void formsNoFamilyOfViewsOfUnboundedCost() {
        String query = "SELECT store_id, count(*) FROM sales WHERE currency = '%s' AND channel ~ 'a.*b' GROUP BY 1";

        assertThat(findOperators(planViews(query.formatted("EUR"), query.formatted("USD")), Operator.Sink.class))
                .hasSize(2);
    }

    @Test
    void prunesAJoinThatSumsAndExtremaShare() {
        PhysicalPlan plan = planViews(
                "SELECT region, sum(amount), max(amount) FROM stores JOIN sales USING (store_id) GROUP BY region");

        assertThat(findOperators(plan, Operator.Scan.class))
                .hasSize(2)
                .allSatisfy(scan -> assertThat(scan.columns()).hasSize(2));
    }

    @Test
    void sumsBelowTheJoinsThatSupplyFactors() {
        PhysicalPlan plan = planViews(
                "SELECT region, sum(amount * rate * 2) FROM sales JOIN rates USING (currency) JOIN stores USING (store_id) JOIN buyers USING (buyer_id) GROUP BY 1");
        assertThat(findNodes(plan, Operator.Join.class))
                .hasSize(3)
                .allSatisfy(join -> assertThat(plan.getInput(join, 0).valueTypes())
                        .noneMatch(type -> type.kind() == TypeKind.NUMERIC));
    }

    @Test
    void routesAFamilyFromOneAggregateWithoutACopy() {
        PhysicalPlan plan = planViews(createFamily(3));

        assertThat(findNodes(plan, Operator.Aggregate.class)).hasSize(1);
        assertThat(findOperators(plan, Operator.Sink.class)).singleElement().satisfies(sink -> {
            assertThat(sink.routes()).hasSize(3);
            assertThat(sink.readsInputState()).isTrue();
        });
    }

    @Test
    void keepsStateWhenALargeFamilyGrows() {
        assertThat(listStateFingerprints(planViews(createFamily(7))))
                .isEqualTo(listStateFingerprints(planViews(createFamily(6))));
    }

    @Test
    void keepsStateWhenAnUnrelatedViewIsAdded() {
        PhysicalPlan extended = planViews(BY_REGION, "SELECT sold_at::date, count(*) FROM sales GROUP BY 1");

        assertThat(listStateFingerprints(extended)).containsAll(listStateFingerprints(planViews(BY_REGION)));
    }

    @Test
    void sharesAJoinAndItsExchange() {
        PhysicalPlan plan = planViews(
                BY_REGION,
                "SELECT region, channel, count(*) FROM sales s, stores t WHERE t.store_id = s.store_id GROUP BY 1, 2",
                "SELECT store_id, channel, sum(amount) FROM sales GROUP BY 1, 2");

        assertThat(findNodes(plan, Operator.Join.class)).hasSize(1);
        assertThat(findNodes(plan, Operator.Exchange.class))
                .filteredOn(node -> node.stage() == 2)
                .hasSize(1);
    }

    @Test
    void doesNotShareAJoinThatWouldLoseItsFilter() {
        PhysicalPlan plan = planViews(
                BY_REGION, "SELECT sale_id, region FROM sales JOIN stores USING (store_id) WHERE amount > 1000");

        assertThat(findNodes(plan, Operator.Join.class)).hasSize(2);
    }

    @Test
    void rollsUpFromFinerPartialSums() {
        PhysicalPlan plan = planViews(
                "SELECT channel, sum(amount) FROM sales GROUP BY 1",
                "SELECT channel, currency, sum(amount) FROM sales GROUP BY 1, 2");

        assertThat(findNodes(plan, Operator.Scan.class)).hasSize(1);
    }

    @Test
    void ordersCommaJoinsWithoutCrossProducts() {
        PhysicalPlan plan = planViews("""
                SELECT sale_id FROM stores t, buyers b, rates r, sales s
                WHERE (s.store_id = t.store_id AND tier = 'a' OR s.store_id = t.store_id AND rate > 1)
                  AND s.buyer_id = b.buyer_id AND s.currency = r.currency""");

        assertThat(findOperators(plan, Operator.Join.class))
                .hasSize(3)
                .allMatch(join -> join.rightAccess() == Operator.RightAccess.TABLE);
    }

    @Test
    void turnsARowNumberBoundIntoTopK() {
        PhysicalPlan plan = planViews(
                "SELECT sale_id FROM (SELECT *, row_number() OVER (PARTITION BY store_id ORDER BY amount) n FROM sales) s WHERE n = 2");

        assertThat(findNodes(plan, Operator.Window.class)).isEmpty();
        assertThat(findOperators(plan, Operator.TopK.class))
                .singleElement()
                .matches(topK -> topK.offset() == 1 && topK.limit() == 1);
    }

    @Test
    void selectsTheCandidatesOfAGlobalTopKOnEachShard() {
        PhysicalPlan plan = planViews("SELECT sale_id FROM sales ORDER BY amount LIMIT 10 OFFSET 5");
        assertThat(findOperators(plan, Operator.TopK.class))
                .extracting(Operator.TopK::limit)
                .containsExactly(15L, 10L);
        assertThat(findNodes(plan, Operator.Exchange.class)).hasSize(1);
    }

    @Test
    void spreadsAGlobalTopKOfUnhashedRowsOverBuckets() {
        PhysicalPlan plan = planViews("SELECT sale_id FROM refunds ORDER BY refund LIMIT 10");
        assertThat(findOperators(plan, Operator.TopK.class))
                .extracting(topK -> topK.partitionColumns().size())
                .containsExactly(1, 0);
    }

    @Test
    void spreadsGlobalExtremaOverBuckets() {
        PhysicalPlan plan = planViews("SELECT min(amount), max(sold_at) FROM sales");

        assertThat(findOperators(plan, Operator.OrderedAggregate.class))
                .extracting(Operator.OrderedAggregate::keyCount)
                .containsExactly(1, 0);
    }

    @Test
    void spreadsTheExtremaOfAPeriodOverBuckets() {
        PhysicalPlan plan = planViews(
                "SELECT date_trunc('hour', sold_at), max(amount) FROM sales GROUP BY 1",
                "SELECT store_id, max(amount) FROM sales GROUP BY 1");
        assertThat(findOperators(plan, Operator.OrderedAggregate.class))
                .extracting(Operator.OrderedAggregate::keyCount)
                .containsExactly(2, 1, 1);
    }

    @Test
    void sumsTheDuplicateKeysOfASemiJoinBeforeTheirExchange() {
        PhysicalPlan plan = planViews("SELECT region FROM stores WHERE store_id IN (SELECT store_id FROM sales)");
        assertThat(findOperators(plan, Operator.Combine.class))
                .filteredOn(Operator.Combine::hashed)
                .hasSize(1);
    }

    @Test
    void factorsAnIntegerProductAfterATemporalFilter() {
        PhysicalPlan plan =
                planViews("SELECT sum(-store_id * rate) FROM sales JOIN rates USING (currency) WHERE sold_at < now()");
        assertThat(findNodes(plan, Operator.Join.class))
                .singleElement()
                .satisfies(join -> assertThat(join.measureTypes()).containsExactly(DataType.BIGINT));
    }

    @Test
    void joinsTheGroupsOfAnAggregateThatAnotherViewNeeds() {
        PhysicalPlan plan = planViews(BY_REGION, "SELECT store_id, sum(amount) FROM sales GROUP BY 1");

        PhysicalNode left = plan.getInput(findNodes(plan, Operator.Join.class).getFirst(), 0);
        assertThat(plan.getInput(left, 0).operator()).isInstanceOf(Operator.Aggregate.class);
    }

    @Test
    void joinsFactsOnceWithATableAndItsDimension() {
        PhysicalPlan plan = planViews(
                "SELECT tier, sum(refund) FROM refunds JOIN sales USING (sale_id) JOIN buyers USING (buyer_id) GROUP BY 1",
                "SELECT tier, sum(amount) FROM sales JOIN buyers USING (buyer_id) GROUP BY 1");

        assertThat(findNodes(plan, Operator.Index.class)).hasSize(1);
        assertThat(findOperators(plan, Operator.Join.class))
                .extracting(Operator.Join::rightAccess)
                .containsExactly(
                        Operator.RightAccess.TABLE, Operator.RightAccess.UNIQUE, Operator.RightAccess.EXTENSION);
    }

    @Test
    void sharesOneMeasureAmongSumsBySign() {
        PhysicalPlan plan = planViews(
                "SELECT region, sum(abs(amount)), sum(CASE WHEN amount < 0 THEN -amount ELSE 0 END) AS outflow FROM sales JOIN stores USING (store_id) GROUP BY 1");

        assertThat(findNodes(plan, Operator.Join.class).getFirst().measureTypes())
                .hasSize(1);
    }

    @Test
    void solvesComparisonsForNow() {
        PhysicalPlan plan = planViews(
                "SELECT count(*) FROM sales WHERE sold_at > now() - interval '1 hour' AND sold_at::date <= current_date");

        assertThat(findOperators(plan, Operator.TemporalFilter.class))
                .extracting(Operator.TemporalFilter::comparison)
                .containsExactly(Operator.Comparison.LESS, Operator.Comparison.GREATER_OR_EQUAL);
    }

    @Test
    void refusesOtherUsesOfNow() {
        for (String query : List.of(
                "SELECT now() - sold_at FROM sales",
                "SELECT 1 FROM sales WHERE extract(hour FROM now()) = amount",
                "SELECT 1 FROM sales WHERE sold_at > now() AT TIME ZONE interval '1 hour'")) {
            assertThatThrownBy(() -> planViews(query))
                    .isInstanceOfSatisfying(
                            LockstepException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.FEATURE_NOT_SUPPORTED))
                    .hasMessageContaining("now()");
        }
    }

    @Test
    void growsLinearlyWithStackedFullJoins() {
        StringBuilder query = new StringBuilder("SELECT store_id, s0.region FROM stores s0");
        for (int index = 1; index <= 30; index++) {
            query.append(" FULL JOIN stores s%d USING (store_id)".formatted(index));
        }

        assertThat(findNodes(planViews(query.toString()), Operator.Join.class)).hasSize(60);
    }

    @Test
    void survivesEncodingAndIsDeterministic() {
        String[] queries = {
            BY_REGION,
            "SELECT store_id, min(amount), count(DISTINCT buyer_id) FROM sales WHERE sold_at < now() GROUP BY 1",
            "SELECT lag(amount) OVER (ORDER BY sold_at) FROM sales UNION ALL SELECT 1.5 ORDER BY 1 LIMIT 3"
        };
        Catalog catalog = Optimizer.attachPlan(TestPlans.createCatalog(queries));

        assertThat(CatalogCodec.decode(CatalogCodec.encode(catalog)).getPhysicalPlan())
                .isEqualTo(catalog.getPhysicalPlan())
                .isEqualTo(planViews(queries));
    }

    @Test
    void explainsExchangesSharingAndStateSize() {
        Catalog catalog = TestPlans.createCatalog(createFamily(5));
        PhysicalPlan plan = Optimizer.attachPlan(catalog).getPhysicalPlan();
        Map<String, Long> stateBytes =
                Map.of(findNodes(plan, Operator.Aggregate.class).getFirst().fingerprint(), 3L << 19);

        assertThat(PlanPrinter.printView(
                        plan, catalog, catalog.getRelation("v1").id(), stateBytes))
                .containsExactly(
                        "#0 stage 1: Scan sales (store_id, channel, amount) [shared by 5 views]",
                        "#1 stage 1: Combine #0 hashed (store_id, channel) measures (sum(amount)) [shared by 5 views]",
                        "#2 stage 2: Exchange #1 by (store_id, channel) [shared by 5 views]",
                        "#3 stage 2: Aggregate #2 by (store_id, channel) [shared by 5 views] [state 1.5 MiB]",
                        "#4 stage 2: Sink #3 v0 and 4 more, routed by (channel), read from the aggregate [shared by 5 views]");
    }
}
