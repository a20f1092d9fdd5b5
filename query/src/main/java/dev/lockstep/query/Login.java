package dev.lockstep.query;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.ScramVerifier;
import org.jspecify.annotations.Nullable;

/**
 * The identity of an authenticated user.
 *
 * @param catalogVersion the version of the catalog that the credentials were checked against, which tells the user from a
 *     later one of the same name
 * @param requiredVerifier unless null, the login also ends when the user gets another password
 */
public record Login(
        String userName, long catalogVersion, @Nullable ScramVerifier requiredVerifier) {
    /** Creates a login that outlasts a change of the password. */
    public Login(String userName, long catalogVersion) {
        this(userName, catalogVersion, null);
    }

    /** Returns a login of the user who has this name in {@code catalog}, or if there is none, of any later one. */
    static Login forCurrentUser(String userName, Catalog catalog) {
        return new Login(userName, catalog.findUser(userName) == null ? Long.MAX_VALUE : catalog.getVersion());
    }

    /** Returns the user in {@code catalog}, or throws PERMISSION_DENIED if the login has ended there. */
    public CatalogUser getUser(Catalog catalog) {
        CatalogUser user = catalog.getUser(userName, catalogVersion);
        if (requiredVerifier != null
                && catalog.getVersion() > catalogVersion
                && !requiredVerifier.equals(user.verifier())) {
            throw LockstepException.format(
                    ErrorCode.PERMISSION_DENIED, "the password of user \"%s\" was changed; log in again", userName);
        }
        return user;
    }
}
