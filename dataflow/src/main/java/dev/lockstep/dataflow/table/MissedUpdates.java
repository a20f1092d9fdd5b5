package dev.lockstep.dataflow.table;

import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.StateStore;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One shard's rows of {@link TableDefinition#MISSED_UPDATES}, such as {@code account_id = 7}, {@code balance += 5.00}. The rows of
 * a table are deleted with it, and the oldest rows once all shards together have too many. For that, the shards periodically send
 * each other their row counts by age, whose sum does not depend on the shard count. The rows of a chunk have one timestamp.
 */
public final class MissedUpdates {
    static final long MAX_ROW_COUNT = 1_000_000;
    static final long MIN_AGE_MILLIS = 60_000;

    private static final long CHECK_INTERVAL_MILLIS = 30_000;
    private static final int MAX_TEXT_LENGTH = 1000;
    private static final int AGE_CLASSES_PER_DOUBLING = 32;
    private static final int TIMESTAMP_COLUMN = 0;
    private static final int TABLE_NAME_COLUMN = 1;

    private final StateStore store;
    private final ValuePool pool;
    private final KeylessTable storedRows;
    private final DeletedMissedUpdates deletedRows;
    private final Batch rows =
            new Batch(TableDefinition.MISSED_UPDATES.columns().size());
    private final Set<String> droppedNames = new HashSet<>();

    /** The row counts of all shards, by the lowest age of their class. It is empty unless this timestamp has a check. */
    private final NavigableMap<Long, Long> rowCountsByAge = new TreeMap<>();

    /** The latest catalog, or null while the log of release 0.1.0 is replayed, which neither deletes nor shortens rows. */
    private @Nullable Catalog catalog;

    /** Null before semantics revision 5, which identified a row's table by the current names. */
    private @Nullable FormerTableNames formerNames;

    private boolean needsPurge;
    private long lastTimestamp;

    MissedUpdates(StateStore store) {
        this.store = store;
        this.pool = store.getPool();
        this.lastTimestamp = store.getTimestamp();
        BlockCodec codec = new BlockCodec();
        this.storedRows = new KeylessTable(store, TableDefinition.MISSED_UPDATES, codec);
        this.deletedRows = new DeletedMissedUpdates(store, codec);
    }

    /** Returns whether the row counts are checked at {@code timestamp}, which follows {@code previousTimestamp}. */
    public static boolean isCheckDue(long previousTimestamp, long timestamp) {
        return previousTimestamp / CHECK_INTERVAL_MILLIS != timestamp / CHECK_INTERVAL_MILLIS;
    }

    public KeylessTable getTable() {
        return storedRows;
    }

    public DeletedMissedUpdates getDeletedRows() {
        return deletedRows;
    }

    /**
     * Starts a timestamp that release 0.1.0 did not write.
     *
     * @param isFirst whether it is the first such timestamp, so that rows of tables that were dropped earlier may remain
     * @param names see {@link #formerNames}
     */
    public void beginStep(Catalog previous, Catalog latest, boolean isFirst, @Nullable FormerTableNames names) {
        catalog = latest;
        formerNames = isFirst ? null : names;
        if (formerNames != null) {
            needsPurge = latest.getVersion() != previous.getVersion()
                    && formerNames.recordChange(previous, latest, store.getTimestamp());
            return;
        }
        if (latest.getVersion() != previous.getVersion()) {
            for (CatalogRelation relation : latest.listDroppedRelations(previous)) {
                if (relation instanceof CatalogTable) {
                    droppedNames.add(relation.name());
                }
            }
        }
        needsPurge = isFirst || !droppedNames.isEmpty();
    }

    /** Counts this shard's rows for a check, and returns the bytes that every other shard must get for {@link #addRowCounts}. */
    public byte[] countRows() {
        storedRows.forEachChunk((rowCount, timestamp) -> {
            long age = store.getTimestamp() - timestamp;
            long ageClass = age & -Math.max(1, Long.highestOneBit(age) / AGE_CLASSES_PER_DOUBLING);
            rowCountsByAge.merge(ageClass, (long) rowCount, Long::sum);
        });
        ByteWriter writer = new ByteWriter();
        rowCountsByAge.forEach((age, rowCount) -> writer.writeVarint(age).writeVarint(rowCount));
        return writer.toByteArray();
    }

    public void addRowCounts(ByteReader reader) {
        while (reader.hasRemaining()) {
            rowCountsByAge.merge(reader.readVarint(), reader.readVarint(), Long::sum);
        }
    }

    /** Deletes the rows of dropped tables and those beyond the limit. It precedes the timestamp's changes. */
    void deleteOldRows(ApplyContext outerContext) {
        ApplyContext context = deletedRows.recordDeletions(outerContext);
        if (needsPurge) {
            storedRows.deleteRows(_ -> true, this::isOfDroppedTable, context);
            Optional.ofNullable(formerNames).ifPresent(FormerTableNames::removeDroppedTables);
        }
        long rowCount = 0;
        for (Map.Entry<Long, Long> ageClass : rowCountsByAge.entrySet()) {
            rowCount += ageClass.getValue();
            if (rowCount > MAX_ROW_COUNT) {
                long cutoff = context.timestamp() - Math.max(MIN_AGE_MILLIS, ageClass.getKey());
                storedRows.deleteRows(timestamp -> timestamp <= cutoff, _ -> true, context);
                break;
            }
        }
        if (isCheckDue(lastTimestamp, context.timestamp())) {
            deletedRows.expireRows();
        }
        lastTimestamp = context.timestamp();
        needsPurge = false;
        droppedNames.clear();
        rowCountsByAge.clear();
    }

    /** Stores the rows that {@link #record} has collected. */
    void flushRows(ApplyContext context) {
        storedRows.appendRows(rows, 0, rows.getRowCount(), context);
        rows.clear();
    }

    void record(long timestamp, TableDefinition table, ChangeList.Group group, int row) {
        if (catalog != null && catalog.findRelation(table.id()) == null) {
            return;
        }
        ChangeShape shape = group.shape();
        List<Integer> wordColumns = shape.getWordColumns(table);
        int firstAddendIndex = wordColumns.size() - shape.getAddColumns().size();
        StringJoiner key = new StringJoiner(", ");
        StringJoiner change = new StringJoiner(", ");
        for (int index = 0; index < wordColumns.size(); index++) {
            Column column = table.columns().get(wordColumns.get(index));
            long word = group.words().getWord(index, row);
            String value = word == Words.NULL
                    ? describeNull(shape, wordColumns.get(index))
                    : TextOutput.format(word, column.type(), pool);
            (index < table.primaryKey().size() ? key : change)
                    .add(column.name() + (index < firstAddendIndex ? " = " : " += ") + value);
        }
        if (shape.getKind().hasRule()) {
            shape.getRule()
                    .assignments()
                    .forEach(assignment -> change.add(
                            table.columns().get(assignment.columnIndex()).name() + " = (expression)"));
        }
        rows.appendRow(
                new long[] {timestamp, toWord(table.name()), toWord(key.toString()), toWord(change.toString())}, 1);
    }

    /** In an update by a rule, NULL stands for a key with too many decimal places, which the rule's predicate names. */
    private static String describeNull(ChangeShape shape, int column) {
        if (shape.getKind() == ChangeKind.UPDATE_BY_RULE) {
            for (Expression conjunct :
                    Expressions.splitConjuncts(shape.getRule().predicate())) {
                if (conjunct instanceof Expression.Call call
                        && Expressions.getReferencedColumns(call).get(column)
                        && call.arguments().getLast() instanceof Expression.Literal(BigDecimal key, DataType _)) {
                    return key.toPlainString();
                }
            }
        }
        return "NULL";
    }

    private long toWord(String text) {
        boolean isShortened = catalog != null && text.codePointCount(0, text.length()) > MAX_TEXT_LENGTH;
        return TextWords.fromString(
                isShortened ? text.substring(0, text.offsetByCodePoints(0, MAX_TEXT_LENGTH)) + "..." : text, pool);
    }

    private boolean isOfDroppedTable(long[] row) {
        String name = TextWords.toString(row[TABLE_NAME_COLUMN], pool);
        if (formerNames != null) {
            return formerNames.isDropped(name, row[TIMESTAMP_COLUMN]);
        }
        return droppedNames.contains(name)
                || !(Objects.requireNonNull(catalog).findRelation(name) instanceof CatalogTable);
    }
}
