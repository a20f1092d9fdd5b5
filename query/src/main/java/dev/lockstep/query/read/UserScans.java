package dev.lockstep.query.read;

import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.query.Backend;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;

/** Opens scans whose errors name a row and its key only to a user who may read its table, and not just a view of it. */
final class UserScans {
    private UserScans() {}

    static RowScan openScan(Backend backend, String userName, Snapshot snapshot, ReadRequest request) {
        RowScan scan = backend.openScan(snapshot, request);
        CatalogUser user = backend.getCachedCatalog().findUser(userName);
        if (user != null && user.hasGrant(new Grant(Privilege.READ, request.relationId()))) {
            return scan;
        }
        return () -> scan.fetchPages().handle((result, failure) -> {
            if (failure != null) {
                throw redactFailure(LockstepException.from(failure));
            }
            return new RowScan.Result(
                    result.pages().stream().map(UserScans::redactPage).toList(),
                    result.isLast(),
                    result.retainedBytes());
        });
    }

    /** A message that names a row begins with the description of its code. */
    private static LockstepException redactFailure(LockstepException failure) {
        String description = failure.getCode().getDescription();
        return failure.getMessage().startsWith(description)
                ? new LockstepException(failure.getCode(), description)
                : failure;
    }

    private static ReadPage redactPage(ReadPage page) {
        return new ReadPage(
                page.rowCount(), page.rows(), page.deferredRows(), page.nextPosition(), page.errors(), null);
    }
}
