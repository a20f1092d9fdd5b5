package dev.lockstep.plan.catalog;

import com.google.common.base.Joiner;
import com.google.common.collect.Maps;
import java.util.SequencedMap;

/**
 * A statement that lets a connector run in the cluster's current incarnation. The binder knows neither that nor the time, so it marks
 * the connector, and the session resolves the mark before the catalog is committed.
 */
public enum ConnectorActivation {
    CREATE,
    RESUME,
    /** Resumes a connector only as the successor of the old primary's. */
    PROMOTE;

    private static final String OPTION_NAME = "activation";

    public CatalogConnector markConnector(CatalogConnector connector) {
        return connector.withOption(OPTION_NAME, name());
    }

    /** Returns catalog at the same version, with its marked connectors in the incarnation with incarnationId. */
    public static Catalog resolveMarks(Catalog catalog, long incarnationId, long wallMillis) {
        Catalog result = catalog;
        for (CatalogConnector connector : catalog.getConnectors()) {
            String mark = connector.options().get(OPTION_NAME);
            if (mark != null) {
                result = result.buildNextVersion()
                        .setVersion(catalog.getVersion())
                        .putConnector(valueOf(mark).activateConnector(connector, incarnationId, wallMillis))
                        .build();
            }
        }
        return result;
    }

    private CatalogConnector activateConnector(CatalogConnector connector, long incarnationId, long wallMillis) {
        CatalogConnector activated = connector
                .withOptions(Maps.filterKeys(connector.options(), name -> !name.equals(OPTION_NAME)))
                .withOption(CatalogConnector.INCARNATION_ID, Long.toString(incarnationId));
        if (this == CREATE) {
            return activated;
        }
        long resumeMillis = Math.max(wallMillis, connector.getResumeMillis() + 1);
        SequencedMap<Long, Long> predecessors = connector.getPredecessors();
        if (this == PROMOTE) {
            if (predecessors.isEmpty()) {
                activated = activated.withOption(
                        CatalogConnector.RESUME_BEFORE_PROMOTION_MILLIS, Long.toString(connector.getResumeMillis()));
            }
            predecessors.put(connector.getIncarnationId(), resumeMillis);
        } else if (!connector.isTombstone()) {
            predecessors.clear();
        }
        return activated
                .withOption(CatalogConnector.RESUME_MILLIS, Long.toString(resumeMillis))
                .withOption(
                        CatalogConnector.PREDECESSORS,
                        Joiner.on(',').withKeyValueSeparator(':').join(predecessors));
    }
}
