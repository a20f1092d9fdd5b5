package dev.lockstep.query;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.Grant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Uploads one transaction in chunks. Nothing is applied before the commit, so the caller may abandon it. */
public interface TransactionWriter {
    /** Adds the next changes. The future completes when the writer has capacity for another chunk. */
    CompletableFuture<Void> appendChunk(ChangeSegment chunk);

    /** Adds the last changes and completes with the commit timestamp once the transaction is saved. */
    CompletableFuture<Long> commit(ChangeSegment lastChunk);

    /** Makes {@link #commit} fail unless the user who had this name at loginVersion may still write the tables. */
    void setUser(String userName, long loginVersion);

    /** Makes {@link #commit} also fail unless that user still holds grants, except those on dropped relations. */
    void requireGrants(Set<Grant> grants);

    /** Makes {@link #commit} also fail if {@code check} throws for the catalog of the commit. It replaces an earlier check, and may run on any thread. */
    void requireCatalog(Consumer<Catalog> check);

    /** Validates the later chunks against a catalog that has the transaction's own DDL. */
    void setCatalog(Catalog pendingCatalog);

    /** Adds the last changes and completes once all are uploaded, so that they can commit together with DDL. */
    CompletableFuture<PreparedWrites> prepare(ChangeSegment lastChunk);

    /** Uploaded changes, whose tables and grants the caller checks. */
    interface PreparedWrites {
        /** Saves the catalog and the changes at one timestamp and returns it. It may be repeated after CATALOG_CONFLICT. */
        CompletableFuture<Long> commit(CatalogCommit catalogCommit);
    }
}
