package dev.lockstep.sql.statement;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.Grant;
import java.util.Set;

/**
 * A statement and what a user needs in order to run it.
 *
 * @param readsSystemView whether the plan contains a system catalog's rows as constants
 * @param readsOnlyStatus whether all relations that it names report the cluster's present status
 */
public record BoundStatement(
        Statement statement,
        Set<Grant> requiredGrants,
        Authority requiredAuthority,
        boolean readsSystemView,
        boolean readsOnlyStatus) {
    /** A requirement that no grant satisfies. A superuser satisfies each. */
    public sealed interface Authority {}

    /** Any user. */
    public record AnyUser() implements Authority {}

    /** The user whose password the statement changes. */
    public record NamedUser(String name) implements Authority {}

    /** Only a superuser. */
    public record Superuser() implements Authority {}

    /** Throws PERMISSION_DENIED unless {@code user} may run the statement, which was bound against {@code catalog}. */
    public void checkAccess(Catalog catalog, CatalogUser user) {
        boolean hasAuthority =
                requiredAuthority instanceof AnyUser || requiredAuthority.equals(new NamedUser(user.name()));
        if (!hasAuthority && !user.superuser()) {
            throw LockstepException.format(
                    ErrorCode.PERMISSION_DENIED, "permission denied: user \"%s\" is not a superuser", user.name());
        }
        requiredGrants.forEach(grant -> catalog.checkGrant(user, grant));
    }
}
