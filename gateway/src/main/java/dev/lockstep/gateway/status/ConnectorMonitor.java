package dev.lockstep.gateway.status;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.gateway.json.JsonSupport;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.Dependencies;
import dev.lockstep.transport.Environment;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The last known status of all connectors of the cluster, for the metrics and the status reports. Thread-safe. */
public final class ConnectorMonitor {
    /** The lag of a source that has never caught up. */
    public static final long UNKNOWN_LAG = Long.MAX_VALUE;

    private final Environment environment;
    private final MultiGauge runningGauge;
    private final MultiGauge stateGauge;
    private final MultiGauge lagGauge;
    private volatile List<ConnectorStatus> statuses = List.of();

    ConnectorMonitor(Environment environment) {
        this.environment = environment;
        runningGauge = MultiGauge.builder("lockstep.connector.running").register(environment.getMetrics());
        stateGauge = MultiGauge.builder("lockstep.connector.state").register(environment.getMetrics());
        lagGauge = MultiGauge.builder("lockstep.connector.lag.seconds").register(environment.getMetrics());
    }

    public List<ConnectorStatus> getStatuses() {
        return statuses;
    }

    public synchronized void setStatuses(List<ConnectorStatus> newStatuses) {
        statuses = List.copyOf(newStatuses);
        List<MultiGauge.Row<?>> runningRows = new ArrayList<>();
        List<MultiGauge.Row<?>> stateRows = new ArrayList<>();
        List<MultiGauge.Row<?>> lagRows = new ArrayList<>();
        for (ConnectorStatus status : statuses) {
            String name = status.name();
            Tags tags = Tags.of("connector", name, "direction", status.direction());
            runningRows.add(MultiGauge.Row.of(
                    tags,
                    () -> findStatus(name).filter(ConnectorStatus::isRunning).isPresent() ? 1 : 0));
            stateRows.add(MultiGauge.Row.of(tags.and("state", status.state()), 1));
            lagRows.add(MultiGauge.Row.of(
                    tags,
                    () -> findStatus(name)
                            .map(this::getLagMillis)
                            .map(millis -> millis / 1000.0)
                            .orElse(Double.POSITIVE_INFINITY)));
        }
        runningGauge.register(runningRows);
        stateGauge.register(stateRows);
        lagGauge.register(lagRows);
    }

    /** Describes the connectors in JSON. {@code hasDetails} adds their gateways and errors, which may name hosts and values. */
    public ArrayNode describeConnectors(boolean hasDetails) {
        ArrayNode connectors = JsonSupport.MAPPER.createArrayNode();
        for (ConnectorStatus status : statuses) {
            ObjectNode fields = connectors
                    .addObject()
                    .put("name", status.name())
                    .put("direction", status.direction())
                    .put("state", status.state())
                    .put("lag_ms", getLagMillis(status));
            if (hasDetails) {
                fields.put("gateway", status.gateway()).put("last_error", status.lastError());
            }
        }
        return connectors;
    }

    /** Returns the highest lag of the sources that each relation depends on, by relation id. It may be {@link #UNKNOWN_LAG}. */
    public Map<Integer, Long> computeSourceLags(Catalog catalog) {
        Map<Integer, Long> lagsByRelationId = new HashMap<>();
        for (CatalogConnector connector : catalog.getConnectors()) {
            if (connector.direction() == CatalogConnector.Direction.SOURCE) {
                long lagMillis =
                        findStatus(connector.name()).map(this::getLagMillis).orElse(UNKNOWN_LAG);
                Dependencies.findDependents(catalog, connector.relationIds())
                        .forEach(id -> lagsByRelationId.merge(id, lagMillis, Math::max));
            }
        }
        return lagsByRelationId;
    }

    private Optional<ConnectorStatus> findStatus(String name) {
        return statuses.stream().filter(status -> status.name().equals(name)).findFirst();
    }

    /** Measures against the clock, so that the lag also grows while this gateway cannot read the statuses. */
    private @Nullable Long getLagMillis(ConnectorStatus status) {
        return status.currentAsOf() == 0
                ? null
                : Long.valueOf(Math.max(0, environment.getClock().getWallMillis() - status.currentAsOf()));
    }
}
