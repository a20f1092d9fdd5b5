package dev.lockstep.sql.binder;

import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.sql.statement.BoundStatement;
import dev.lockstep.sql.statement.Statement;
import java.util.LinkedHashSet;
import java.util.Set;

/** Collects what a user needs in order to run the statement that is being bound. */
final class AccessRequirements {
    private final Set<Grant> grants = new LinkedHashSet<>();
    private BoundStatement.Authority authority = new BoundStatement.AnyUser();

    void requireGrant(Privilege privilege, int relationId) {
        grants.add(new Grant(privilege, relationId));
    }

    void requireSuperuser() {
        authority = new BoundStatement.Superuser();
    }

    void requireUser(String name) {
        authority = new BoundStatement.NamedUser(name);
    }

    BoundStatement attachTo(Statement statement, boolean readsSystemView, boolean readsOnlyStatus) {
        return new BoundStatement(statement, grants, authority, readsSystemView, readsOnlyStatus);
    }
}
