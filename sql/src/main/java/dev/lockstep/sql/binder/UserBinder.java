package dev.lockstep.sql.binder;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.plan.catalog.ScramVerifier;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.StatementSyntax.AccessChange;
import dev.lockstep.sql.syntax.StatementSyntax.ChangeGrants;
import dev.lockstep.sql.syntax.StatementSyntax.DefineUser;
import dev.lockstep.sql.syntax.StatementSyntax.DropUsers;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Binds the statements on users and grants to the next catalog version. */
final class UserBinder {
    private final Catalog catalog;
    private final AccessRequirements access;
    private final Catalog.Builder next;
    private final List<String> notices = new ArrayList<>();

    UserBinder(Catalog catalog, AccessRequirements access) {
        this.catalog = catalog;
        this.access = access;
        this.next = catalog.buildNextVersion();
    }

    Statement bind(AccessChange change) {
        String commandTag = switch (change) {
            case DefineUser define -> defineUser(define);
            case DropUsers drop -> dropUsers(drop);
            case ChangeGrants grants -> changeGrants(grants);
        };
        Catalog changed = next.build();
        if (hasSuperuser(catalog) && !hasSuperuser(changed)) {
            throw new LockstepException(
                    ErrorCode.DEPENDENT_OBJECTS_EXIST, "cannot remove the last superuser with a password");
        }
        return new Statement.ChangeCatalog(commandTag, changed, notices);
    }

    private String defineUser(DefineUser define) {
        if (define.isNew() || define.superuser() != null) {
            access.requireSuperuser();
        } else {
            access.requireUser(define.name());
        }
        if (define.isNew() && catalog.findUser(define.name()) != null) {
            throw LockstepException.format(ErrorCode.DUPLICATE_OBJECT, "user \"%s\" already exists", define.name());
        } else if (Objects.equals(define.password(), "")) {
            throw new LockstepException(ErrorCode.INVALID_PARAMETER_VALUE, "password must not be empty");
        }
        CatalogUser user = define.isNew() ? CatalogUser.createWithNonce(define.name()) : getUser(define.name());
        if (define.password() != null) {
            user = user.withVerifier(ScramVerifier.fromPassword(define.password()));
        }
        next.putUser(user.withSuperuser(Objects.requireNonNullElse(define.superuser(), user.superuser())));
        return define.isNew() ? "CREATE ROLE" : "ALTER ROLE";
    }

    private String dropUsers(DropUsers drop) {
        access.requireSuperuser();
        for (String name : drop.names()) {
            if (drop.ifExists() && catalog.findUser(name) == null) {
                notices.add("user \"%s\" does not exist, skipping".formatted(name));
            } else {
                next.removeUser(getUser(name).name());
            }
        }
        return "DROP ROLE";
    }

    /** A REVOKE on ALL TABLES also removes the grants on single relations. */
    private String changeGrants(ChangeGrants change) {
        boolean coversAll = change.relationNames().isEmpty();
        List<Integer> relationIds = coversAll
                ? List.of(Grant.ALL_RELATIONS)
                : change.relationNames().stream()
                        .map(name -> catalog.getRelation(name).id())
                        .toList();
        relationIds.forEach(id -> access.requireGrant(Privilege.ADMIN, id));
        for (String name : change.userNames()) {
            CatalogUser user = getUser(name);
            Set<Grant> grants = new LinkedHashSet<>(user.grants());
            if (change.isGrant()) {
                relationIds.forEach(
                        id -> change.privileges().forEach(privilege -> grants.add(new Grant(privilege, id))));
                next.putUser(user.withGrants(List.copyOf(grants)));
            } else {
                grants.removeIf(grant -> change.privileges().contains(grant.privilege())
                        && (coversAll || relationIds.contains(grant.relationId())));
                checkRevoked(user.name(), grants, change.privileges(), relationIds);
                next.putUser(user.withGrantsAfterRevocation(List.copyOf(grants)));
            }
        }
        return change.isGrant() ? "GRANT" : "REVOKE";
    }

    /** Refuses a REVOKE that a broader grant would silently override. */
    private static void checkRevoked(
            String userName, Set<Grant> remaining, Set<Privilege> privileges, List<Integer> relationIds) {
        for (Grant grant : remaining) {
            if (privileges.stream()
                    .anyMatch(privilege ->
                            relationIds.stream().anyMatch(id -> grant.implies(new Grant(privilege, id))))) {
                throw LockstepException.format(
                        ErrorCode.DEPENDENT_OBJECTS_EXIST,
                        "user \"%s\" would keep the privilege through a grant of %s%s; revoke that first",
                        userName,
                        grant.privilege(),
                        grant.relationId() == Grant.ALL_RELATIONS ? " on ALL TABLES" : "");
            }
        }
    }

    private CatalogUser getUser(String name) {
        CatalogUser user = catalog.findUser(name);
        if (user == null) {
            throw LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "user \"%s\" does not exist", name);
        }
        return user;
    }

    private static boolean hasSuperuser(Catalog catalog) {
        return catalog.getUsers().stream().anyMatch(user -> user.superuser() && user.verifier() != null);
    }
}
