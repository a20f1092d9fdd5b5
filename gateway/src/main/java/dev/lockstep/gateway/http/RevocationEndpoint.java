package dev.lockstep.gateway.http;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.access.Tokens;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** {@code POST /v1/tokens/revoke}: revokes the request's own bearer token. */
record RevocationEndpoint(Gateway gateway) {
    static final int MAX_ATTEMPT_COUNT = 100;

    void revokeToken(HttpExchange exchange, Principal principal) {
        if (principal.token() == null) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "the request of user \"%s\" has no bearer token to revoke",
                    principal.userName());
        }
        retryOnConflict(() -> gateway.changeCatalog(
                Tokens.revokeToken(principal, gateway.fetchStrictSnapshot().join())));
        exchange.sendJson(Map.of("revoked", true));
    }

    /** Repeats change while another catalog change commits first, and throws CATALOG_CONFLICT after the last attempt. */
    static void retryOnConflict(Supplier<CompletableFuture<?>> change) {
        for (int attempt = 1; ; attempt++) {
            try {
                change.get().join();
                return;
            } catch (CompletionException failure) {
                if (LockstepException.from(failure).getCode() != ErrorCode.CATALOG_CONFLICT
                        || attempt == MAX_ATTEMPT_COUNT) {
                    throw failure;
                }
            }
        }
    }
}
