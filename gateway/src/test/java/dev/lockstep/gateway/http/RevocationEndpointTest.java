package dev.lockstep.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import org.junit.jupiter.api.Test;

class RevocationEndpointTest {
    private final LockstepException conflict = new LockstepException(ErrorCode.CATALOG_CONFLICT, "conflict");
    private int attemptCount;

    @Test
    void retriesAfterACatalogConflict() {
        RevocationEndpoint.retryOnConflict(() -> ++attemptCount < 3 ? failedFuture(conflict) : completedFuture(1L));
        assertThat(attemptCount).isEqualTo(3);
    }

    @Test
    void reportsTheConflictAfterTheLastAttempt() {
        assertThatThrownBy(() -> RevocationEndpoint.retryOnConflict(() -> {
                    assertThat(++attemptCount).isLessThanOrEqualTo(RevocationEndpoint.MAX_ATTEMPT_COUNT);
                    return failedFuture(conflict);
                }))
                .hasCause(conflict);
    }
}
