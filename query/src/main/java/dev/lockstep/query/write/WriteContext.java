package dev.lockstep.query.write;

import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.TransactionWriter;
import org.jspecify.annotations.Nullable;

/** What the writes of an open transaction need to know about the rest of it. */
public interface WriteContext {
    /** Makes the commit of {@code writer} depend on the user, the grants and the names of the writes so far. */
    void authorizeWriter(TransactionWriter writer);

    /** Returns a strict snapshot, or throws if the user may no longer run the writes so far. */
    Snapshot acquireWriteSnapshot();

    /** Returns the snapshot of the transaction's queries, unless there is none or the client has chosen it by AS OF. */
    @Nullable
    Snapshot findReadSnapshot();

    /** Like {@link #findReadSnapshot}, but also with AS OF if the transaction's copy of the table is guarded. */
    @Nullable
    Snapshot findComparedSnapshot(int tableId);

    /** Returns whether the transaction's own DDL has assigned the id, which a concurrent transaction may also use. */
    boolean isUncommitted(int relationId);

    /** Returns the newest definition that the transaction has of a written table, or throws a conflict if it is dropped. */
    CatalogTable getTable(TableDefinition table, Catalog committed);

    /** Returns whether the transaction has DDL with an effect. */
    boolean hasCatalogChanges();
}
