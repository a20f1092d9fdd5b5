package dev.lockstep.dataflow.table;

import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.state.RowTable;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes to a {@link KeyedTable} in their order. The keys of a block of changes, whatever their shapes, are
 * looked up together so that their cache misses overlap. Once a change of the block has inserted or deleted a row, the
 * block's later lookups are repeated, from the cache.
 */
final class KeyedChangeApplier {
    private static final int BLOCK_SIZE = TableDelta.MAX_ROW_COUNT / 2;

    private final KeyedTable table;
    private final TableDefinition definition;
    private final RowTable rows;
    private final KeyedRowWriter writer;
    private final int width;
    private final long[][] blockKeys;
    private final int[] blockRows = new int[BLOCK_SIZE];
    private final long[] key;
    private final long[] ruleRow;
    private final @Nullable ColumnAdder[] adderByColumn;
    private final int[] updatedRows = new int[BLOCK_SIZE];
    private final int[] sourceRows = new int[BLOCK_SIZE];
    private boolean areBlockRowsStale;

    /** The object that holds each chunk of the current list's changes in turn, whose groups are prepared only once. */
    private @Nullable TableChanges preparedChanges;

    private PreparedGroup[] preparedGroups = {};

    /** A group of changes with its columns resolved against the table. */
    private record PreparedGroup(
            ChangeList.Group group,
            ChangeKind kind,
            long[][] keyColumns,
            int[] setColumns,
            int[] addColumns,
            ColumnAdder[] adders,
            @Nullable RuleEvaluator rule) {}

    KeyedChangeApplier(KeyedTable table, KeyedRowWriter writer) {
        this.table = table;
        this.writer = writer;
        definition = table.getDefinition();
        rows = table.getRows();
        width = definition.columns().size();
        key = new long[definition.primaryKey().size()];
        blockKeys = new long[key.length][BLOCK_SIZE];
        ruleRow = new long[2 * width];
        adderByColumn = new ColumnAdder[width];
    }

    void applyChanges(TableChanges changes, ApplyContext context) {
        if (changes != preparedChanges) {
            preparedChanges = changes;
            preparedGroups = new PreparedGroup[changes.getGroupCount()];
        }
        PreparedGroup[] groups = preparedGroups;
        for (int from = 0; from < changes.getCount(); ) {
            int to = gatherBlock(changes, from, groups, context);
            if (to == from) {
                applyBroadcast(groups[changes.getGroupIndex(from++)], context);
            } else {
                applyBlock(changes, from, to, groups, context);
                from = to;
            }
            writer.flush(context);
        }
    }

    void forgetChanges() {
        preparedChanges = null;
        preparedGroups = new PreparedGroup[0];
    }

    /** Copies the keys of the changes from {@code from} up to the next broadcast change, and returns their end. */
    private int gatherBlock(TableChanges changes, int from, PreparedGroup[] groups, ApplyContext context) {
        int limit = Math.min(changes.getCount(), from + BLOCK_SIZE);
        int index = from;
        while (index < limit) {
            int groupIndex = changes.getGroupIndex(index);
            if (groups[groupIndex] == null) {
                groups[groupIndex] = prepareGroup(changes.getGroup(index), context);
            }
            if (groups[groupIndex].kind().isBroadcast()) {
                break;
            }
            int runEnd = changes.findRunEnd(index, limit);
            for (int column = 0; column < key.length; column++) {
                long[] source = groups[groupIndex].keyColumns()[column];
                System.arraycopy(source, changes.getRow(index), blockKeys[column], index - from, runEnd - index);
            }
            index = runEnd;
        }
        return index;
    }

    private void applyBlock(TableChanges changes, int from, int to, PreparedGroup[] groups, ApplyContext context) {
        rows.findAllForUpdate(blockKeys, to - from, blockRows);
        areBlockRowsStale = false;
        for (int start = from, end; start < to; start = end) {
            PreparedGroup group = groups[changes.getGroupIndex(start)];
            end = changes.findRunEnd(start, to);
            int updateCount = 0;
            for (int index = start; index < end; index++) {
                int sourceRow = changes.getRow(index);
                if (group.kind().isInsert()) {
                    applyInsert(group, sourceRow, index - from);
                    continue;
                }
                if (group.kind().hasTrimmedKey()) {
                    applyToPaddedKeys(group, loadKey(index - from), context);
                    continue;
                }
                int row = areBlockRowsStale ? rows.find(loadKey(index - from)) : blockRows[index - from];
                // Only the probes that no shard has found are applied.
                if (row == RowTable.ABSENT || group.kind() == ChangeKind.PROBE_PADDED_KEY) {
                    recordMissedChange(group, sourceRow, context);
                } else if (group.kind() == ChangeKind.UPDATE) {
                    updatedRows[updateCount] = row;
                    sourceRows[updateCount++] = sourceRow;
                } else {
                    applyToRow(group, row);
                }
            }
            if (updateCount > 0) {
                applyUpdates(group, updateCount, context);
            }
        }
    }

    /** The delta has room for only one row for each change of the block, so it is passed on before any further row. */
    private void applyToPaddedKeys(PreparedGroup group, long[] trimmedKey, ApplyContext context) {
        int foundCount = 0;
        for (long[] paddedKey : table.listPaddedKeys(trimmedKey)) {
            int row = rows.find(paddedKey);
            if (row != RowTable.ABSENT) {
                if (foundCount++ > 0) {
                    writer.flush(context);
                }
                applyToRow(group, row);
            }
        }
    }

    private void recordMissedChange(PreparedGroup group, int sourceRow, ApplyContext context) {
        if (!group.kind().isDelete()) {
            context.missedUpdates().record(context.timestamp(), definition, group.group(), sourceRow);
        }
    }

    /** Applies a run of updates column by column. Each changes only its own column, so a row may repeat. */
    private void applyUpdates(PreparedGroup group, int count, ApplyContext context) {
        long[][] columns = group.group().words().getColumns();
        int firstDeltaRow = writer.beginUpdates(updatedRows, count);
        int wordIndex = key.length;
        for (int column : group.setColumns()) {
            long[] words = columns[wordIndex++];
            for (int index = 0; index < count; index++) {
                long cell = rows.get(updatedRows[index], column);
                long word = context.isAssignable(cell) ? words[sourceRows[index]] : cell;
                writer.replaceCell(updatedRows[index], column, firstDeltaRow + 2 * index, cell, word);
            }
        }
        for (int addIndex = 0; addIndex < group.addColumns().length; addIndex++) {
            int column = group.addColumns()[addIndex];
            ColumnAdder adder = group.adders()[addIndex];
            long[] amounts = columns[wordIndex++];
            for (int index = 0; index < count; index++) {
                long cell = rows.get(updatedRows[index], column);
                long amount = amounts[sourceRows[index]];
                long sum = adder.add(cell, amount);
                if (sum == OverflowSums.OVERFLOW && !context.hasPermanentOverflows()) {
                    sum = table.getOverflowSums().addAmount(updatedRows[index], column, adder.getType(), amount);
                }
                writer.replaceCell(updatedRows[index], column, firstDeltaRow + 2 * index, cell, sum);
            }
        }
    }

    private void applyInsert(PreparedGroup group, int sourceRow, int blockIndex) {
        long[][] columns = group.group().words().getColumns();
        int oldRowCount = rows.getRowCount();
        int row = rows.findOrInsert(loadKey(blockIndex));
        if (rows.getRowCount() > oldRowCount) {
            writer.fillNewRow(row, columns, sourceRow);
            areBlockRowsStale = true;
        } else if (group.kind() == ChangeKind.INSERT) {
            writer.beginUpdate(row);
            for (int column = key.length; column < width; column++) {
                writer.setCell(row, column, columns[table.getTableColumn(column)][sourceRow]);
            }
        } else {
            for (int column = 0; column < width; column++) {
                ruleRow[width + column] = columns[column][sourceRow];
            }
            updateByRule(group, row);
        }
    }

    private void applyToRow(PreparedGroup group, int row) {
        if (!group.kind().isDelete()) {
            updateByRule(group, row);
        } else if (group.rule() == null || group.rule().matches(loadRuleRow(row))) {
            writer.deleteRow(row);
            areBlockRowsStale = true;
        }
    }

    private void applyBroadcast(PreparedGroup group, ApplyContext context) {
        PredicateScan.visitMatches(table, Objects.requireNonNull(group.rule()).getPredicate(), row -> {
            if (group.kind() == ChangeKind.UPDATE_WHERE) {
                updateByRule(group, row);
            } else if (group.kind() == ChangeKind.TRUNCATE
                    || Objects.requireNonNull(group.rule()).matches(loadRuleRow(row))) {
                writer.deleteRow(row);
            }
            writer.flushIfFull(context);
            return true;
        });
    }

    private void updateByRule(PreparedGroup group, int row) {
        if (Objects.requireNonNull(group.rule()).assign(loadRuleRow(row))) {
            writer.beginUpdate(row);
            for (int column = key.length; column < width; column++) {
                writer.setCell(row, column, ruleRow[table.getTableColumn(column)]);
            }
        }
    }

    private long[] loadRuleRow(int row) {
        for (int column = 0; column < width; column++) {
            ruleRow[column] = rows.get(row, table.getStoredColumn(column));
        }
        return ruleRow;
    }

    private long[] loadKey(int blockIndex) {
        for (int column = 0; column < key.length; column++) {
            key[column] = blockKeys[column][blockIndex];
        }
        return key;
    }

    private PreparedGroup prepareGroup(ChangeList.Group group, ApplyContext context) {
        ChangeShape shape = group.shape();
        ChangeKind kind = shape.getKind();
        ColumnAdder[] adders = new ColumnAdder[shape.getAddColumns().size()];
        Arrays.setAll(adders, index -> getAdder(shape.getAddColumns().get(index)));
        return new PreparedGroup(
                group,
                kind,
                kind.isBroadcast() ? new long[0][] : table.prepareKeyColumns(group, table.getPool()),
                toStoredColumns(shape.getSetColumns()),
                toStoredColumns(shape.getAddColumns()),
                adders,
                kind.hasRule() ? new RuleEvaluator(shape.getRule(), definition, table.getPool(), context) : null);
    }

    private ColumnAdder getAdder(int column) {
        ColumnAdder adder = adderByColumn[column];
        if (adder == null) {
            adder = new ColumnAdder(definition.columns().get(column).type(), table.getPool());
            adderByColumn[column] = adder;
        }
        return adder;
    }

    private int[] toStoredColumns(List<Integer> tableColumns) {
        int[] storedColumns = new int[tableColumns.size()];
        Arrays.setAll(storedColumns, index -> table.getStoredColumn(tableColumns.get(index)));
        return storedColumns;
    }
}
