package dev.lockstep.plan.catalog;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DefinitionLimitsTest {
    private final DefinitionLimits limits = new DefinitionLimits();

    @Test
    void limitsTheGrantsOfAllUsersButNotTheirRevocation() {
        Catalog full = putUser(putUser(Catalog.EMPTY, "first", 250_000), "second", 250_000);
        Catalog exceeding = putUser(full, "third", 2);
        limits.checkGrowth(Catalog.EMPTY, full);

        assertThatThrownBy(() -> limits.checkGrowth(full, exceeding)).hasMessageContaining("grantCount=500002");
        limits.checkGrowth(exceeding, putUser(exceeding, "third", 1));
    }

    private static Catalog putUser(Catalog base, String name, int grantCount) {
        List<Grant> grants = IntStream.range(0, grantCount)
                .mapToObj(relationId -> new Grant(Privilege.READ, relationId))
                .toList();
        return base.buildNextVersion()
                .putUser(new CatalogUser(name, null, false, grants))
                .build();
    }
}
