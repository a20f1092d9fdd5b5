package dev.lockstep.connectors.runtime;

import static java.util.Objects.requireNonNull;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogRelation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connector's definition, and the status that its thread reports to the supervisor. */
public final class ConnectorContext {
    /** The state of a connector. Both {@code RETRYING} and {@code FAILED} lead to another attempt. */
    public enum State {
        STARTING,
        SNAPSHOTTING,
        RUNNING,
        RETRYING,
        FAILED
    }

    public record Status(
            State state,
            @Nullable String position,
            @Nullable String lastError) {
        public static final Status INITIAL = new Status(State.STARTING, null, null);
    }

    private final GatewayAccess cluster;
    private final CatalogConnector definition;
    private volatile Status status = Status.INITIAL;

    public ConnectorContext(GatewayAccess cluster, CatalogConnector definition) {
        this.cluster = cluster;
        this.definition = definition;
    }

    public GatewayAccess getCluster() {
        return cluster;
    }

    public CatalogConnector getDefinition() {
        return definition;
    }

    /** Returns an option that the binder has validated or given a default. */
    public String getOption(String name) {
        return requireNonNull(definition.options().get(name), name);
    }

    /** Returns the tables of a source, or the views of a sink. */
    public <T extends CatalogRelation> List<T> getRelations(Class<T> type) {
        Catalog catalog = cluster.gateway().getCachedCatalog();
        return definition.relationIds().stream()
                .map(id -> type.cast(catalog.getRelation(id)))
                .toList();
    }

    /** Throws if the connector is absent from catalog, or its thread was interrupted. */
    public void checkActive(Catalog catalog) {
        if (Thread.currentThread().isInterrupted() || isDropped(catalog)) {
            throw ConnectorException.createTransient("the connector was stopped");
        }
    }

    public void reportSnapshotStart() {
        status = new Status(State.SNAPSHOTTING, null, status.lastError());
    }

    /** Reports a position through which everything is durable. */
    public void reportPosition(String position) {
        status = new Status(State.RUNNING, position, status.lastError());
    }

    /** Reports an error that stops progress until an operator corrects it, but does not end the attempt. */
    public void reportSuspension(String message) {
        reportError(State.FAILED, message);
    }

    void reportError(State state, String message) {
        status = new Status(state, status.position(), redactSecrets(message));
    }

    /** Removes the password, and the characters that a text column cannot hold. */
    public String redactSecrets(String message) {
        String password = definition.options().getOrDefault("password", "");
        return (password.isEmpty() ? message : message.replace(password, "***")).replaceAll("[\\p{Cc}\\p{Cs}]", " ");
    }

    Status getStatus() {
        return status;
    }

    boolean isDropped(Catalog catalog) {
        CatalogConnector current = catalog.findConnector(definition.name());
        return current == null || current.id() != definition.id();
    }
}
