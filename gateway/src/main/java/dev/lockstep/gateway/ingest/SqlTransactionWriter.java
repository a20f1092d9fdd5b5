package dev.lockstep.gateway.ingest;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.SegmentValidator;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.read.CatalogCache;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.query.TransactionWriter;
import dev.lockstep.transport.Environment;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Saves one transaction of a SQL session, whose statements have been authorized already. */
public final class SqlTransactionWriter implements TransactionWriter, CommitListener {
    private final Environment environment;
    private final CatalogCache catalogs;
    private final IngestStream stream;
    private final SegmentValidator validator = SegmentValidator.forBoundStatements();
    private final CompletableFuture<Long> commitTimestamp = new CompletableFuture<>();

    private final Set<Grant> requiredGrants = new HashSet<>();

    private @Nullable Catalog pendingCatalog;
    private Consumer<Catalog> catalogCheck = _ -> {};
    private UnaryOperator<ValidSegment> authorizer = UnaryOperator.identity();

    public SqlTransactionWriter(IngestService service) {
        this.environment = service.environment;
        this.catalogs = service.catalogs;
        this.stream = service.openStream(this);
    }

    @Override
    public CompletableFuture<Void> appendChunk(ChangeSegment chunk) {
        return stream.appendChunk(validateChunk(chunk))
                .thenCompose(_ -> commitTimestamp.isDone()
                        ? commitTimestamp.thenAccept(_ -> {})
                        : CompletableFuture.completedFuture(null));
    }

    @Override
    public CompletableFuture<Long> commit(ChangeSegment lastChunk) {
        stream.appendSegment(validateChunk(lastChunk));
        return commitTimestamp.copy();
    }

    @Override
    public void setUser(String userName, long loginVersion) {
        authorizer = segment -> segment.withUser(userName, requiredGrants);
        stream.setLoginVersion(loginVersion);
    }

    @Override
    public void requireGrants(Set<Grant> grants) {
        requiredGrants.addAll(grants);
    }

    @Override
    public void requireCatalog(Consumer<Catalog> check) {
        catalogCheck = check;
    }

    @Override
    public void setCatalog(Catalog catalog) {
        pendingCatalog = catalog;
    }

    @Override
    public CompletableFuture<PreparedWrites> prepare(ChangeSegment lastChunk) {
        CompletableFuture<PreparedWrites> prepared = new CompletableFuture<>();
        commitTimestamp.exceptionally(failure -> {
            prepared.completeExceptionally(failure);
            return 0L;
        });
        stream.commitSegment(validateChunk(lastChunk), entry -> {
            stream.close();
            prepared.complete(
                    commit -> EventLoopCalls.callOnEventLoop(environment, () -> catalogs.commitCatalog(commit, entry)));
            return new CompletableFuture<>();
        });
        return prepared;
    }

    @Override
    public void handleCommit(int transactionCount, long timestamp, int firstIndex) {
        commitTimestamp.complete(timestamp);
    }

    @Override
    public void handleFailure(LockstepException failure) {
        commitTimestamp.completeExceptionally(failure);
    }

    private ValidSegment validateChunk(ChangeSegment chunk) {
        if (pendingCatalog != null) {
            return authorizer.apply(ValidSegment.validate(chunk, validator, pendingCatalog));
        }
        Catalog catalog = catalogs.getCatalog();
        catalogCheck.accept(catalog);
        return authorizer.apply(ValidSegment.validate(chunk, validator, catalog).withCatalogCheck(catalogCheck));
    }
}
