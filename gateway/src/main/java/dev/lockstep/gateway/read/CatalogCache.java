package dev.lockstep.gateway.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The newest catalog that this gateway knows. Confined to the event loop, except for {@link #getCatalog}. */
public final class CatalogCache {
    private final SequencerClient sequencer;
    private final Executor decoder;
    private final Consumer<Catalog> listener;
    private final Scheduler scheduler;
    private volatile Catalog catalog = Catalog.EMPTY;
    private @Nullable CompletableFuture<Catalog> load;

    /** Passes each newer catalog to listener before any other thread can see it. */
    public CatalogCache(Environment environment, SequencerClient sequencer, Consumer<Catalog> listener) {
        this.sequencer = sequencer;
        this.scheduler = environment.getScheduler();
        this.decoder = environment.createComputeExecutor("catalog");
        this.listener = listener;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Returns a catalog whose version is at least version, which must have been committed. */
    public CompletableFuture<Catalog> loadVersion(long version) {
        if (catalog.getVersion() >= version) {
            return CompletableFuture.completedFuture(catalog);
        }
        if (load == null || load.isDone()) {
            load = decodeCatalog(sequencer.getCatalog()).thenApply(this::adoptCatalog);
        }
        return load.thenCompose(_ -> loadVersion(version));
    }

    /** Returns a strict timestamp with its catalog. */
    public CompletableFuture<Snapshot> acquireStrictSnapshot() {
        return sequencer
                .getStrictTimestamp()
                .thenCompose(strict -> loadVersion(strict.catalogVersion())
                        .thenApply(loaded -> new Snapshot(strict.timestamp(), loaded)));
    }

    /** Commits next, or fails with CATALOG_CONFLICT unless it directly follows the newest version. */
    public CompletableFuture<Void> commitCatalog(Catalog next) {
        long expectedVersion = next.getVersion() - 1;
        boolean invalidatesInput = catalog.getTables().stream().anyMatch(table -> !hasTable(next, table.definition()));
        return CompletableFuture.supplyAsync(() -> CatalogCodec.encode(next), decoder)
                .thenComposeAsync(
                        bytes -> sequencer.compareAndSetCatalog(expectedVersion, bytes, invalidatesInput), scheduler)
                .thenAccept(timestamp -> {
                    if (timestamp.isEmpty()) {
                        throw LockstepException.format(
                                ErrorCode.CATALOG_CONFLICT,
                                "the catalog has changed since version=%d",
                                expectedVersion);
                    }
                    adoptCatalog(next);
                });
    }

    /** Returns whether changes that were valid for table are valid in catalog. */
    public static boolean hasTable(Catalog catalog, TableDefinition table) {
        return catalog.findRelation(table.id()) instanceof CatalogTable current
                && (current.definition() == table || current.definition().equals(table));
    }

    private CompletableFuture<Catalog> decodeCatalog(CompletableFuture<StoredCatalog> stored) {
        return stored.thenApplyAsync(
                        value -> value.version() == 0 ? Catalog.EMPTY : CatalogCodec.decode(value.bytes()), decoder)
                .thenApplyAsync(Function.identity(), scheduler);
    }

    private Catalog adoptCatalog(Catalog loaded) {
        if (loaded.getVersion() > catalog.getVersion()) {
            listener.accept(loaded);
            catalog = loaded;
        }
        return catalog;
    }
}
