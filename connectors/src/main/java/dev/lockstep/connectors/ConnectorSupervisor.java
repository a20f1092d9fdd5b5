package dev.lockstep.connectors;

import dev.lockstep.connectors.kafka.KafkaSource;
import dev.lockstep.connectors.kafka.sink.TopicWriter;
import dev.lockstep.connectors.postgres.sink.SinkWriter;
import dev.lockstep.connectors.postgres.source.PostgresSource;
import dev.lockstep.connectors.postgres.source.SlotRemover;
import dev.lockstep.connectors.runtime.Connector;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorPausedException;
import dev.lockstep.connectors.runtime.ConnectorTask;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.connectors.sink.Sink;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.ConnectorTable;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which of the catalog's connectors this gateway runs. A gateway runs a connector while the connector's status
 * row names it, and claims a connector whose row is absent or no longer renewed. That lease only avoids duplicate
 * work: every connector is correct while several gateways run it.
 */
public final class ConnectorSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectorSupervisor.class);
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private final GatewayAccess cluster;
    private final String gatewayName;
    private final StatusTable statusTable;
    private final LeaseExpiry leaseExpiry = new LeaseExpiry();
    private final Map<Integer, ConnectorTask> tasksById = new HashMap<>();

    /** A catalog version that has neither connectors nor remains of dropped ones. */
    private long idleCatalogVersion;

    /** The last catalog version whose dropped sources have released their tables. */
    private long releasedCatalogVersion;

    private ConnectorSupervisor(GatewayAccess cluster, String gatewayName) {
        this.cluster = cluster;
        this.gatewayName = gatewayName;
        this.statusTable = new StatusTable(cluster, gatewayName);
    }

    /** Supervises on a daemon thread for the life of the process. */
    public static void start(GatewayAccess cluster, String gatewayName) {
        ConnectorSupervisor supervisor = new ConnectorSupervisor(cluster, gatewayName);
        Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("connectors").daemon().factory())
                .scheduleWithFixedDelay(supervisor::tryReconcileTasks, 0, INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void tryReconcileTasks() {
        if (cluster.gateway().getHistory().isStandby()) {
            tasksById.values().forEach(ConnectorTask::stop);
            tasksById.clear();
            return;
        }
        Catalog catalog = cluster.gateway().getCachedCatalog();
        if (catalog.getVersion() == idleCatalogVersion
                || catalog.findRelation(ConnectorTable.STATUS.getTableName()) == null) {
            return;
        }
        try {
            reconcileTasks();
        } catch (RuntimeException failure) {
            LOGGER.warn("cannot read or write the status of connectors: {}", failure.toString());
        }
    }

    private void reconcileTasks() {
        StatusTable.Leases leases = statusTable.readLeases();
        leaseExpiry.observeLeases(leases, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        // The catalog is fetched after the leases, so a lease without a connector belongs to a dropped one.
        Catalog catalog = cluster.fetchCatalog();
        cluster.gateway()
                .getStatusReporter()
                .getConnectors()
                .setStatuses(catalog.getConnectors().stream()
                        .map(leases::describeConnector)
                        .toList());
        if (migrateCatalog(catalog)) {
            return;
        }
        Map<Integer, CatalogConnector> connectors = new HashMap<>();
        catalog.getConnectors().forEach(connector -> connectors.put(connector.id(), connector));
        Map<Integer, ConnectorTask> previousTasks = Map.copyOf(tasksById);
        previousTasks.forEach((id, task) -> {
            if (!task.getDefinition().equals(connectors.get(id))
                    || !leases.isHeldBy(id, gatewayName)
                    || isPaused(task.getDefinition())) {
                tasksById.remove(id);
                task.stop();
            }
        });
        // A dropped source is fenced before any other starts, since that may write the same tables.
        for (int id : leases.byConnectorId().keySet()) {
            if (!connectors.containsKey(id)) {
                SourceWriter.fenceSource(cluster, id);
                cluster.releaseHistory(id);
                statusTable.addDeletion(id);
            }
        }
        if (catalog.getVersion() != releasedCatalogVersion && ConnectorTable.hasAllTables(catalog)) {
            SourceState.releaseTables(cluster);
            releasedCatalogVersion = catalog.getVersion();
        }
        connectors
                .values()
                .forEach(connector -> superviseConnector(connector, leases, previousTasks.get(connector.id())));
        statusTable.commitChanges();
        if (connectors.isEmpty() && leases.byConnectorId().isEmpty()) {
            idleCatalogVersion = catalog.getVersion();
        }
    }

    /** Alters the connectors of release 0.1.0, which encrypts their passwords and adds the new system tables. */
    private boolean migrateCatalog(Catalog catalog) {
        String script = catalog.getConnectors().stream()
                .filter(connector -> !ConnectorTable.hasAllTables(catalog)
                        || connector.options().containsKey(CatalogConnector.PASSWORD))
                .map(connector -> "ALTER %s %s RETRY;"
                        .formatted(connector.direction(), SqlText.quoteIdentifier(connector.name())))
                .collect(Collectors.joining());
        if (!script.isEmpty()) {
            cluster.openSession().executeScript(script, _ -> {});
        }
        return !script.isEmpty();
    }

    private void superviseConnector(
            CatalogConnector connector, StatusTable.Leases leases, @Nullable ConnectorTask previousTask) {
        ConnectorContext.Status initialStatus = mayHaveNewTarget(connector, previousTask)
                ? new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0)
                : leases.getInitialStatus(connector.id());
        boolean isHeld = leases.isHeldBy(connector.id(), gatewayName);
        if (isHeld && isPaused(connector)) {
            String message = ConnectorPausedException.formatMessage(connector, "the cluster was restored or copied");
            statusTable.addStatus(
                    connector,
                    leases.timestamp(),
                    new ConnectorContext.Status(
                            ConnectorContext.State.PAUSED,
                            initialStatus.position(),
                            message,
                            initialStatus.currentAsOf()));
        } else if (isHeld) {
            ConnectorTask task =
                    tasksById.computeIfAbsent(connector.id(), _ -> startTask(connector, initialStatus, previousTask));
            statusTable.addStatus(connector, leases.timestamp(), task.getStatus());
        } else if (leaseExpiry.isExpired(connector.id())) {
            statusTable.addStatus(connector, leases.timestamp(), initialStatus);
        }
    }

    private boolean isPaused(CatalogConnector connector) {
        return connector.isPaused(cluster.gateway().getIncarnationId());
    }

    /** Returns whether a sink's last status may describe another target than the one that its options name. */
    private static boolean mayHaveNewTarget(CatalogConnector connector, @Nullable ConnectorTask previousTask) {
        if (connector.direction() != CatalogConnector.Direction.SINK) {
            return false;
        }
        if (previousTask == null) {
            return Arrays.stream(CatalogConnector.Request.values())
                    .anyMatch(request -> connector.getRevision(request) > 0);
        }
        Map<String, String> previousOptions = previousTask.getDefinition().options();
        return Stream.of("host", "port", "database", "schema", "bootstrap_servers", "topic")
                .anyMatch(name -> !Objects.equals(
                        previousOptions.get(name), connector.options().get(name)));
    }

    private ConnectorTask startTask(
            CatalogConnector definition, ConnectorContext.Status initialStatus, @Nullable ConnectorTask previousTask) {
        ConnectorContext context = new ConnectorContext(cluster, definition, initialStatus);
        if (previousTask != null) {
            context.succeedTask(previousTask);
        }
        Connector connector;
        if (definition.direction() == CatalogConnector.Direction.SINK) {
            connector = new Sink(
                    context, definition.system().equals("kafka") ? TopicWriter::openTarget : SinkWriter::openTarget);
        } else if (definition.isTombstone()) {
            connector = new SlotRemover(context);
        } else {
            connector = definition.system().equals("kafka") ? new KafkaSource(context) : new PostgresSource(context);
        }
        return ConnectorTask.start(
                context, connector, () -> StatusTable.checkLease(cluster, definition.id(), gatewayName));
    }
}
