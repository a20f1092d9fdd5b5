package dev.lockstep.simulation.client;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.simulation.engine.SchemaChanger;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Creates the ledger, and then keeps dropping, recreating, revoking and granting a second table. */
final class LedgerSchema {
    static final String USER_NAME = "writer";
    /** CREATE USER would draw a nonce, which the seed does not determine. */
    static final CatalogUser USER = new CatalogUser(USER_NAME, null, false, List.of());

    static final String VIEW_NAME = "ledger_rows";

    private static final String COLUMNS = " (producer_id text, sequence bigint, author bigint)";
    private static final String CREATE = "CREATE TABLE scratch" + COLUMNS;
    private static final String DROP = "DROP TABLE scratch";
    private static final String GRANT = "GRANT ALL ON ledger, scratch TO " + USER_NAME;
    private static final String REVOKE = "REVOKE ALL ON scratch FROM " + USER_NAME;

    private final Simulation simulation;
    private final Supplier<Gateway> gateways;
    private List<TableDefinition> tables = List.of();

    LedgerSchema(Simulation simulation, Supplier<Gateway> gateways) {
        this.simulation = simulation;
        this.gateways = gateways;
    }

    /** Returns the ledger and a recent incarnation of the second table, or nothing before their creation. */
    List<TableDefinition> getTables() {
        Catalog catalog = gateways.get().getCachedCatalog();
        if (catalog.findRelation("scratch") != null) {
            tables = List.of(
                    catalog.getTable("ledger").definition(),
                    catalog.getTable("scratch").definition());
        }
        return tables;
    }

    static void insertRow(
            ChangeSegmentBuilder builder, TableDefinition table, String producerId, long sequence, long author) {
        new ChangeDraft(table, builder)
                .putValue(ChangeDraft.Role.VALUE, 0, producerId)
                .putValue(ChangeDraft.Role.VALUE, 1, sequence)
                .putValue(ChangeDraft.Role.VALUE, 2, author)
                .appendInsert();
    }

    void start() {
        Gateway gateway = gateways.get();
        Catalog catalog = gateway.getCachedCatalog();
        if (catalog.getVersion() > 0) {
            SchemaChanger.runStatements(simulation, gateway, addUser(catalog), chooseStatements(catalog));
        }
        simulation.schedule(Duration.ofMillis(simulation.getRandom().nextInt(2_000)), this::start);
    }

    private static Catalog addUser(Catalog catalog) {
        return catalog.findUser(USER_NAME) != null
                ? catalog
                : catalog.buildNextVersion().putUser(USER).build().withVersion(catalog.getVersion());
    }

    private List<String> chooseStatements(Catalog catalog) {
        if (catalog.findRelation(VIEW_NAME) == null) {
            return List.of(
                    "CREATE TABLE ledger" + COLUMNS,
                    "CREATE MATERIALIZED VIEW %s AS SELECT * FROM ledger".formatted(VIEW_NAME),
                    CREATE,
                    GRANT);
        }
        if (catalog.findRelation("scratch") == null) {
            return List.of(CREATE, GRANT);
        }
        return switch (simulation.getRandom().nextInt(8)) {
            case 0 -> List.of(DROP);
            case 1 -> List.of(DROP, CREATE, GRANT);
            case 2, 3 -> List.of(REVOKE);
            default -> List.of(GRANT);
        };
    }
}
