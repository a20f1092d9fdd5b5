package dev.lockstep.gateway.access;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogUser.RevokedToken;
import dev.lockstep.query.Login;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated caller. A token narrows its user's grants and never extends them.
 *
 * @param user the user in the catalog that the credentials were checked against
 * @param loginVersion the version of that catalog
 * @param viewNames if not empty, the caller may only subscribe, and only to these views
 * @param token the caller's token, or null for a password
 */
public record Principal(
        CatalogUser user,
        long loginVersion,
        Scope scope,
        List<String> viewNames,
        @Nullable RevokedToken token) {
    /** What a caller may do; each scope includes those before it. */
    public enum Scope {
        SUBSCRIBE,
        READ,
        ALL,
        /** The caller has presented the password, and so may also create tokens. */
        PASSWORD
    }

    public String userName() {
        return user.name();
    }

    /** Returns the login of the caller's SQL session, which ends with its password. */
    public Login toLogin() {
        return new Login(user.name(), loginVersion, user.verifier());
    }

    public void checkScope(Scope required) {
        if (scope.compareTo(required) < 0) {
            throw LockstepException.format(
                    ErrorCode.PERMISSION_DENIED,
                    "the token has scope=%s, and this request needs %s",
                    scope.name().toLowerCase(Locale.ROOT),
                    required == Scope.PASSWORD
                            ? "the password"
                            : "scope=" + required.name().toLowerCase(Locale.ROOT));
        }
    }

    public void checkView(String viewName) {
        if (!viewNames.isEmpty() && !viewNames.contains(viewName)) {
            throw LockstepException.format(
                    ErrorCode.PERMISSION_DENIED, "the token does not cover view \"%s\"", viewName);
        }
    }

    /** Returns the user in a catalog that is not older than the login, or throws if the credentials have ended since. */
    public CatalogUser checkCredentials(Catalog catalog, Gateway gateway) {
        return checkCredentials(catalog, Tokens.getExpiryClockMillis(gateway));
    }

    CatalogUser checkCredentials(Catalog catalog, long nowMillis) {
        CatalogUser current = catalog.findUser(user.name());
        if (current == null
                || current.nonce() != user.nonce()
                || current.passwordNonce() != user.passwordNonce()
                || !Objects.equals(current.verifier(), user.verifier())) {
            throw LockstepException.format(
                    ErrorCode.AUTHENTICATION_FAILED, "the credentials of user \"%s\" have been revoked", user.name());
        }
        if (token != null && nowMillis >= token.expiryMillis()) {
            throw new LockstepException(ErrorCode.AUTHENTICATION_FAILED, "the token has expired");
        }
        if (token != null && current.revokedTokens().contains(token)) {
            throw Tokens.createInvalidTokenError();
        }
        return current;
    }
}
