package dev.lockstep.sql.binder;

import com.google.common.base.Ascii;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogConnector.Direction;
import dev.lockstep.plan.catalog.CatalogConnector.Request;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.ConnectorActivation;
import dev.lockstep.plan.catalog.ConnectorTable;
import dev.lockstep.plan.catalog.TableRetention;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.syntax.StatementSyntax.AlterConnector;
import dev.lockstep.sql.syntax.StatementSyntax.AlterOptions;
import dev.lockstep.sql.syntax.StatementSyntax.CreateConnector;
import dev.lockstep.sql.syntax.StatementSyntax.ObjectKind;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Applies CREATE and ALTER of sources and sinks to a catalog. Both also add the missing {@link ConnectorTable}s. */
final class ConnectorBinder {
    private ConnectorBinder() {}

    static Catalog.Builder createConnector(Catalog catalog, CreateConnector create) {
        Direction direction = getDirection(create.kind());
        boolean isSource = direction == Direction.SOURCE;
        if (!create.system().equals("postgres") && !create.system().equals("kafka")) {
            throw SqlErrors.createUnsupported("CREATE %s for the system \"%s\"".formatted(direction, create.system()));
        }
        List<Integer> relationIds = create.relationNames().stream()
                .distinct()
                .map(name -> isSource
                        ? catalog.getWritableTable(name).id()
                        : catalog.getMaterializedView(name).id())
                .toList();
        if (relationIds.isEmpty()) {
            throw new LockstepException(ErrorCode.SYNTAX_ERROR, "CREATE SOURCE needs INTO and the tables to write");
        }
        Catalog extended = ConnectorTable.addMissingTables(catalog);
        CatalogConnector connector = new CatalogConnector(
                extended.getNextId(),
                create.name(),
                direction,
                create.system(),
                relationIds,
                ConnectorOptions.bindOptions(direction, create.system(), create.options()));
        for (CatalogConnector other : catalog.getConnectors()) {
            if (connector.isMirror() && !Collections.disjoint(other.relationIds(), relationIds)) {
                throw LockstepException.format(
                        ErrorCode.WRONG_OBJECT_TYPE,
                        "source \"%s\" cannot mirror a table that source \"%s\" writes",
                        create.name(),
                        other.name());
            }
        }
        checkRelations(catalog, connector);
        if (connector.isMirror()
                || !connector.getListOption("transaction_topic").isEmpty()) {
            connector = connector.withOption(CatalogConnector.STARTS_HIDDEN, "true");
        }
        return extended.buildNextVersion().putConnector(ConnectorActivation.CREATE.markConnector(connector));
    }

    static Catalog.Builder alterConnector(Catalog catalog, AlterConnector alter) {
        AlterOptions change = alter.change();
        CatalogConnector connector = catalog.findConnector(change.name());
        if (connector == null || connector.direction() != getDirection(change.kind())) {
            throw LockstepException.format(
                    ErrorCode.UNDEFINED_OBJECT,
                    "%s \"%s\" does not exist",
                    Ascii.toLowerCase(change.kind().getKeywords()),
                    change.name());
        }
        boolean isKafkaSource =
                connector.direction() == Direction.SOURCE && connector.system().equals("kafka");
        if (alter.request() == Request.ACCEPT_GAP && !isKafkaSource) {
            throw LockstepException.format(
                    ErrorCode.WRONG_OBJECT_TYPE,
                    "ACCEPT GAP applies only to Kafka sources; use RESNAPSHOT for \"%s\"",
                    change.name());
        }
        if (alter.request() == Request.RESNAPSHOT && isKafkaSource) {
            throw LockstepException.format(
                    ErrorCode.WRONG_OBJECT_TYPE,
                    "Kafka source \"%s\" has no snapshot; to read its topic again, drop it, truncate its tables and create it",
                    change.name());
        }
        CatalogConnector altered = connector
                .withOptions(ConnectorOptions.alterOptions(connector, change.options(), change.resetNames()))
                .withNextRevision(alter.request().getOptionName());
        if (alter.request() == Request.RESUME) {
            altered = ConnectorActivation.RESUME.markConnector(altered);
        } else if (alter.request() == Request.ACCEPT_GAP) {
            altered = altered.withOption(
                    CatalogConnector.ACCEPTED_OFFSETS, ConnectorOptions.checkAcceptedOffsets(alter.acceptedOffsets()));
        }
        checkRelations(catalog, altered);
        if (isKafkaSource) {
            KafkaSourceRules.checkAlteration(connector, altered);
        }
        return ConnectorTable.addMissingTables(catalog).buildNextVersion().putConnector(altered);
    }

    /**
     * Restarts the Kafka sources of a table whose retention changes. Makes the source that mirrors it copy it again, unless the new
     * retention drops every row that the old one did.
     */
    static void recordRetentionChange(Catalog catalog, CatalogTable altered, Catalog.Builder next) {
        TableRetention previous = catalog.getTable(altered.id()).retention();
        TableRetention current = altered.retention();
        for (CatalogConnector source : listUsers(catalog, altered)) {
            if (source.system().equals("kafka") && !Objects.equals(previous, current)) {
                next.putConnector(source.withNextRevision(Request.RETRY.getOptionName()));
            }
        }
        if (previous != null
                && (current == null
                        || current.columnIndex() != previous.columnIndex()
                        || !Objects.equals(current.zone(), previous.zone())
                        || current.period().compareTo(previous.period()) > 0)) {
            CatalogConnector.findMirror(catalog, altered.id())
                    .ifPresent(
                            source -> next.putConnector(source.withNextRevision(CatalogConnector.RETENTION_REVISION)));
        }
    }

    /** Throws unless the options of connector fit its tables or views. */
    private static void checkRelations(Catalog catalog, CatalogConnector connector) {
        if (connector.direction() == Direction.SOURCE && connector.system().equals("kafka")) {
            KafkaSourceRules.checkSource(catalog, connector);
        }
        for (int id : connector.relationIds()) {
            if (catalog.getRelation(id) instanceof CatalogView view) {
                connector.findKeyIndexes(view);
            }
        }
    }

    /** Returns the next version, in which the sources that write an altered table restart. Throws if a connector cannot follow the change. */
    static Catalog.Builder recordAlteration(Catalog catalog, CatalogRelation relation) {
        Catalog.Builder next = catalog.buildNextVersion();
        for (CatalogConnector connector : listUsers(catalog, relation)) {
            if (connector.isMirror() || connector.direction() == Direction.SINK) {
                throw createUseError(connector, relation, "altering");
            }
            next.putConnector(connector.withNextRevision(Request.RETRY.getOptionName()));
        }
        return next;
    }

    /** Throws if a source writes {@code relation} or a sink reads it. {@code action} describes the change, such as "renaming". */
    static void checkUnused(Catalog catalog, CatalogRelation relation, String action) {
        List<CatalogConnector> users = listUsers(catalog, relation);
        if (!users.isEmpty()) {
            throw createUseError(users.getFirst(), relation, action);
        }
    }

    private static List<CatalogConnector> listUsers(Catalog catalog, CatalogRelation relation) {
        return catalog.getConnectors().stream()
                .filter(connector -> connector.relationIds().contains(relation.id()))
                .toList();
    }

    private static LockstepException createUseError(
            CatalogConnector connector, CatalogRelation relation, String action) {
        return SqlErrors.createUnsupported("%s \"%s\" while %s \"%s\" uses it"
                .formatted(
                        action,
                        relation.name(),
                        Ascii.toLowerCase(connector.direction().name()),
                        connector.name()));
    }

    private static Direction getDirection(ObjectKind kind) {
        return kind == ObjectKind.SOURCE ? Direction.SOURCE : Direction.SINK;
    }
}
