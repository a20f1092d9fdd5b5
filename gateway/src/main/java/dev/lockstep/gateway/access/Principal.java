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
import java.util.concurrent.atomic.AtomicLong;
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

    /** Returns a check against the gateway's cached catalog, which searches the revoked tokens only once for each version. */
    public Runnable createCredentialCheck(Gateway gateway) {
        AtomicLong checkedVersion = new AtomicLong(loginVersion);
        return () -> {
            Catalog catalog = gateway.getCachedCatalog();
            if (catalog.getVersion() > checkedVersion.get()) {
                checkCredentials(catalog, gateway);
                checkedVersion.set(catalog.getVersion());
            }
            checkExpiry(Tokens.getExpiryClockMillis(gateway));
        };
    }

    private void checkExpiry(long nowMillis) {
        if (token != null && nowMillis >= token.expiryMillis()) {
            throw new LockstepException(ErrorCode.AUTHENTICATION_FAILED, "the token has expired");
        }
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
        checkExpiry(nowMillis);
        if (token != null && current.revokedTokens().contains(token)) {
            throw Tokens.createInvalidTokenError();
        }
        return current;
    }
}
