package dev.lockstep.plan.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.lockstep.plan.logical.LogicalPlan;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each level of these plans uses the one below twice, so their trees have 2^60 leaves. */
final class ViewEqualityTest {
    @Test
    void comparesEachSharedSubplanOnce() {
        assertTimeoutPreemptively(Duration.ofSeconds(30), () -> {
            assertThat(createView(1).equals(createView(1))).isTrue();
            assertThat(createView(1).hashCode()).isEqualTo(createView(1).hashCode());
            assertThat(createView(1).equals(createView(2))).isFalse();
            assertThat(createView(1).equals(createView(1).withHistoryRetention(Duration.ZERO)))
                    .isFalse();
        });
    }

    private static CatalogView createView(int tableId) {
        LogicalPlan plan = new LogicalPlan.TableScan(tableId, List.of());
        for (int level = 0; level < 60; level++) {
            plan = new LogicalPlan.UnionAll(List.of(plan, plan));
        }
        return new CatalogView(
                3, "doubled", List.of(), false, plan, List.of(), "", List.of(), CatalogView.DEFAULT_HISTORY_RETENTION);
    }
}
