package dev.lockstep.dataflow;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.ViewGroups;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Two keyed tables and a keyless one, each of (id, k, v, label), with random transactions and their expected content. */
final class TestTables {
    static final List<TableDefinition> TABLES =
            List.of(createTable(1, List.of(0)), createTable(2, List.of(0)), createTable(3, List.of()));
    static final List<String> LABELS = List.of("a", "b", "a label in the pool", "another label in the pool");

    private final Random random;
    private final int idCount;
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final Map<Integer, List<List<@Nullable Object>>> rowsByTable = new HashMap<>();

    TestTables(Random random, int idCount) {
        this.random = random;
        this.idCount = idCount;
    }

    private static TableDefinition createTable(int id, List<Integer> primaryKey) {
        List<Column> columns = List.of(
                new Column("id", DataType.BIGINT, false),
                new Column("k", DataType.BIGINT, true),
                new Column("v", DataType.BIGINT, true),
                new Column("label", DataType.TEXT, true));
        return new TableDefinition(id, "t" + id, columns, primaryKey);
    }

    /** Returns the catalog after {@code previous} that has these tables and {@code plan}. */
    static Catalog createCatalog(Catalog previous, PhysicalPlan plan) {
        Catalog.Builder catalog = previous.buildNextVersion();
        TABLES.forEach(table -> catalog.putRelation(CatalogTable.of(table)));
        return catalog.build().withPhysicalPlan(plan, ViewGroups.EMPTY);
    }

    List<List<@Nullable Object>> getRows(int tableId) {
        return rowsByTable.computeIfAbsent(tableId, _ -> new ArrayList<>());
    }

    /** Returns one transaction of random changes. */
    ChangeSegment generateSegment(int changeCount) {
        for (int index = 0; index < changeCount; index++) {
            TableDefinition table = TABLES.get(random.nextInt(TABLES.size()));
            long id = random.nextInt(idCount);
            switch (random.nextInt(4)) {
                case 0 -> deleteRows(table, id);
                case 1 -> updateValue(table.hasPrimaryKey() ? table : TABLES.getFirst(), id, generateNumber(40));
                default -> insertRow(table, id, generateNumber(5), generateNumber(40), generateLabel());
            }
        }
        return buildSegment();
    }

    ChangeSegment buildSegment() {
        builder.commitTransaction();
        return builder.buildSegment();
    }

    void insertRow(TableDefinition table, long id, @Nullable Long key, @Nullable Long value, @Nullable String label) {
        List<@Nullable Object> row = Arrays.asList(id, key, value, label);
        if (table.hasPrimaryKey()) {
            getRows(table.id()).removeIf(other -> Objects.equals(other.getFirst(), id));
        }
        getRows(table.id()).add(row);
        long[] words = new long[row.size()];
        Arrays.setAll(
                words,
                column -> Values.toWord(
                        row.get(column), table.columns().get(column).type(), builder.getPool()));
        builder.addChange(ChangeShape.forInsert(table), words);
    }

    void deleteRows(TableDefinition table, long id) {
        getRows(table.id()).removeIf(row -> Objects.equals(row.getFirst(), id));
        if (table.hasPrimaryKey()) {
            builder.addChange(ChangeShape.forDelete(table), id);
        } else {
            builder.addChange(ChangeShape.forDeleteWhere(
                    table, PlanFixtures.call("=", PlanFixtures.number(0), PlanFixtures.literal(id))));
        }
    }

    private void updateValue(TableDefinition table, long id, @Nullable Long value) {
        getRows(table.id()).stream()
                .filter(row -> Objects.equals(row.getFirst(), id))
                .forEach(row -> row.set(2, value));
        builder.addChange(ChangeShape.forUpdate(table, List.of(2), List.of()), id, value == null ? Words.NULL : value);
    }

    private @Nullable Long generateNumber(int bound) {
        return random.nextInt(10) == 0 ? null : Long.valueOf(random.nextInt(bound));
    }

    private @Nullable String generateLabel() {
        return random.nextInt(10) == 0 ? null : LABELS.get(random.nextInt(LABELS.size()));
    }
}
