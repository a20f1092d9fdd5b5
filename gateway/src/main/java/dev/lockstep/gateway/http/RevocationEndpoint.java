package dev.lockstep.gateway.http;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.access.Tokens;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** {@code POST /v1/tokens/revoke}: revokes the request's own bearer token. */
record RevocationEndpoint(Gateway gateway) {
    void revokeToken(HttpExchange exchange, Principal principal) {
        if (principal.token() == null) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "the request of user \"%s\" has no bearer token to revoke",
                    principal.userName());
        }
        while (!tryRevokeToken(principal)) {
            // Another catalog change was committed first.
        }
        exchange.sendJson(Map.of("revoked", true));
    }

    private boolean tryRevokeToken(Principal principal) {
        try {
            gateway.changeCatalog(Tokens.revokeToken(
                            principal, gateway.fetchStrictSnapshot().join()))
                    .join();
            return true;
        } catch (CompletionException failure) {
            if (LockstepException.from(failure).getCode() != ErrorCode.CATALOG_CONFLICT) {
                throw failure;
            }
            return false;
        }
    }
}
