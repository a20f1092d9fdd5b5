package dev.lockstep.query;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;

/**
 * One attempt to commit a transaction's DDL. It succeeds only if {@code catalog} directly follows the newest version.
 *
 * @param readTimestamp unless 0, it also succeeds only if nothing was written after this timestamp
 * @param readsExpiringRows whether even a timestamp without writes is a conflict
 */
public record CatalogCommit(Catalog catalog, long readTimestamp, boolean readsExpiringRows) {
    public CatalogCommit(Catalog catalog) {
        this(catalog, 0, false);
    }

    public LockstepException createConflictError() {
        return LockstepException.format(
                ErrorCode.CATALOG_CONFLICT,
                "catalog version=%d conflicts with a concurrent transaction; retry the transaction",
                catalog.getVersion());
    }
}
