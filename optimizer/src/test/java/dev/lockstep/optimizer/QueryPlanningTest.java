package dev.lockstep.optimizer;

import static dev.lockstep.optimizer.TestPlans.planQuery;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.expression.ExpressionFormatter;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.physical.Operator;
import org.junit.jupiter.api.Test;

class QueryPlanningTest {
    @Test
    void pushesFiltersAndProjectionsIntoScans() {
        QueryPlan query = planQuery("SELECT sum(amount) FROM sales WHERE store_id = 3 AND sold_at < now()");

        assertThat(query.scans()).singleElement().satisfies(scan -> {
            assertThat(scan.columns()).containsExactly(5);
            assertThat(Expressions.splitConjuncts(scan.filter())).hasSize(2).noneMatch(Expressions::containsNow);
        });
        assertThat(TestPlans.findNodes(query.plan(), Operator.Exchange.class)).isEmpty();
    }

    @Test
    void passesAKeyConstantAcrossAJoin() {
        QueryPlan query = planQuery(
                "SELECT tier, amount FROM sales s JOIN buyers b ON b.buyer_id = s.buyer_id WHERE s.buyer_id = 7");

        assertThat(query.scans())
                .extracting(scan -> ExpressionFormatter.format(scan.filter()))
                .containsExactly("(#1 = 7)", "(#0 = 7)");
    }

    @Test
    void limitsAScanOnlyWhenAnyRowsWillDo() {
        assertThat(planQuery("SELECT amount FROM sales WHERE store_id = 3 LIMIT 5 OFFSET 2")
                        .scans()
                        .getFirst()
                        .rowLimit())
                .isEqualTo(7);
        assertThat(planQuery("SELECT amount FROM sales ORDER BY 1 LIMIT 5")
                        .scans()
                        .getFirst()
                        .rowLimit())
                .isEqualTo(Long.MAX_VALUE);
    }
}
