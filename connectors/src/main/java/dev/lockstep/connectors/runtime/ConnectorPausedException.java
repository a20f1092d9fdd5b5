package dev.lockstep.connectors.runtime;

import dev.lockstep.plan.catalog.CatalogConnector;

/** Ends an attempt that has found its external state in the use of another cluster. Only RESUME takes that over. */
public final class ConnectorPausedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ConnectorPausedException(CatalogConnector connector, String cause) {
        super(formatMessage(connector, cause));
    }

    /** Returns cause, followed by the statement that resumes connector. */
    public static String formatMessage(CatalogConnector connector, String cause) {
        return "%s; to run it in this cluster, run ALTER %s %s RESUME"
                .formatted(cause, connector.direction(), SqlText.quoteIdentifier(connector.name()));
    }
}
