package dev.lockstep.change;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything about a change but its values. A segment stores the changes of one shape together, column by column. Shapes
 * are immutable and meant to be created once and reused. The factories refuse a shape that its table does not allow.
 */
public final class ChangeShape {
    private static final byte[] NO_RULE = new byte[0];

    private final ChangeKind kind;
    private final int tableId;
    private final int wordCount;
    private final List<Integer> setColumns;
    private final List<Integer> addColumns;
    private final byte[] ruleBytes;
    private final byte[] bytes;
    private final long contentHash;
    private @Nullable RowRule decodedRule;

    private ChangeShape(
            ChangeKind kind,
            int tableId,
            int wordCount,
            List<Integer> setColumns,
            List<Integer> addColumns,
            byte[] ruleBytes) {
        this.kind = kind;
        this.tableId = tableId;
        this.wordCount = wordCount;
        this.setColumns = List.copyOf(setColumns);
        this.addColumns = List.copyOf(addColumns);
        this.ruleBytes = ruleBytes;
        this.bytes = new ByteWriter(32)
                .writeEnum(kind)
                .writeVarint(tableId)
                .writeVarint(wordCount)
                .writeIntList(setColumns)
                .writeIntList(addColumns)
                .writeBytes(ruleBytes)
                .toByteArray();
        this.contentHash = Hashing.hashBytes(bytes, 0, bytes.length);
    }

    public static ChangeShape forInsert(TableDefinition table) {
        return create(ChangeKind.INSERT, table, List.of(), List.of(), NO_RULE);
    }

    /** The workers replace the words of {@code defaultColumns} by their defaults, with the commit timestamp as {@code now()}. */
    static ChangeShape forInsertWithDefaults(TableDefinition table, List<Integer> defaultColumns) {
        return create(ChangeKind.INSERT, table, defaultColumns, List.of(), NO_RULE);
    }

    /** The words are the primary key in key order, then the values of {@code setColumns}, then the amounts to add. */
    public static ChangeShape forUpdate(TableDefinition table, List<Integer> setColumns, List<Integer> addColumns) {
        return create(ChangeKind.UPDATE, table, setColumns, addColumns, NO_RULE);
    }

    public static ChangeShape forDelete(TableDefinition table) {
        return create(ChangeKind.DELETE, table, List.of(), List.of(), NO_RULE);
    }

    /** DO NOTHING is a rule without assignments. */
    public static ChangeShape forInsertOnConflict(TableDefinition table, RowRule rule) {
        return createWithRule(ChangeKind.INSERT_ON_CONFLICT, table, rule);
    }

    public static ChangeShape forUpdateByRule(TableDefinition table, RowRule rule) {
        return createWithRule(ChangeKind.UPDATE_BY_RULE, table, rule);
    }

    public static ChangeShape forUpdateWhere(TableDefinition table, RowRule rule) {
        return createWithRule(ChangeKind.UPDATE_WHERE, table, rule);
    }

    public static ChangeShape forDeleteByRule(TableDefinition table, Expression predicate) {
        return createWithRule(ChangeKind.DELETE_BY_RULE, table, new RowRule(List.of(), predicate));
    }

    public static ChangeShape forUpdateByTrimmedKey(TableDefinition table, RowRule rule) {
        return createWithRule(ChangeKind.UPDATE_BY_TRIMMED_KEY, table, rule);
    }

    public static ChangeShape forDeleteByTrimmedKey(TableDefinition table, Expression predicate) {
        return createWithRule(ChangeKind.DELETE_BY_TRIMMED_KEY, table, new RowRule(List.of(), predicate));
    }

    public static ChangeShape forPaddedKeyProbe(TableDefinition table, RowRule rule) {
        return createWithRule(ChangeKind.PROBE_PADDED_KEY, table, rule);
    }

    public static ChangeShape forTruncate(TableDefinition table) {
        return createWithRule(ChangeKind.TRUNCATE, table, new RowRule(List.of(), Expressions.TRUE));
    }

    public static ChangeShape forDeleteWhere(TableDefinition table, Expression predicate) {
        return createWithRule(ChangeKind.DELETE_WHERE, table, new RowRule(List.of(), predicate));
    }

    /** Reads a shape without checking it against its table. */
    public static ChangeShape readFrom(ByteReader reader) {
        return new ChangeShape(
                reader.readEnum(ChangeKind.class),
                reader.readVarintAsInt(),
                reader.readVarintAsInt(),
                reader.readIntList(),
                reader.readIntList(),
                reader.readBytes());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeRaw(bytes);
    }

    public ChangeKind getKind() {
        return kind;
    }

    public int getTableId() {
        return tableId;
    }

    /** Returns the number of words that each change of this shape carries. */
    public int getWordCount() {
        return wordCount;
    }

    /** Returns the columns that an update sets, or those whose defaults the workers compute for an insert. */
    public List<Integer> getSetColumns() {
        return setColumns;
    }

    public List<Integer> getAddColumns() {
        return addColumns;
    }

    /** Decodes the rule of a kind that has one. */
    public RowRule getRule() {
        // The rule is immutable, so a race only decodes it twice.
        RowRule rule = decodedRule;
        if (rule == null) {
            rule = RowRule.decode(ruleBytes);
            decodedRule = rule;
        }
        return rule;
    }

    /** Returns the table column that each word belongs to. */
    public List<Integer> getWordColumns(TableDefinition table) {
        return listWordColumns(kind, table, setColumns, addColumns);
    }

    public int getSizeBytes() {
        return bytes.length;
    }

    long getContentHash() {
        return contentHash;
    }

    /** Returns this insert's shape for a table that has since grown to {@code columnCount} columns. */
    ChangeShape withColumnCount(int columnCount) {
        byte[] rule = NO_RULE;
        if (kind.hasRule()) {
            IntUnaryOperator mapping = column -> column < wordCount ? column : column - wordCount + columnCount;
            List<RowRule.Assignment> assignments = getRule().assignments().stream()
                    .map(assignment -> new RowRule.Assignment(
                            assignment.columnIndex(), Expressions.remapColumns(assignment.value(), mapping)))
                    .toList();
            rule = new RowRule(assignments, Expressions.remapColumns(getRule().predicate(), mapping)).encode();
        }
        return new ChangeShape(kind, tableId, columnCount, setColumns, addColumns, rule);
    }

    /** Throws unless a factory could have returned this shape for {@code table}. */
    void checkAgainst(TableDefinition table) {
        if (!equals(create(kind, table, setColumns, addColumns, kind.hasRule() ? ruleBytes : NO_RULE))) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "%s with wordCount=%d does not match the columns of table \"%s\"",
                    kind,
                    wordCount,
                    table.name());
        }
    }

    @Override
    public boolean equals(Object other) {
        return this == other || (other instanceof ChangeShape shape && Arrays.equals(bytes, shape.bytes));
    }

    @Override
    public int hashCode() {
        return Long.hashCode(contentHash);
    }

    private static ChangeShape createWithRule(ChangeKind kind, TableDefinition table, RowRule rule) {
        checkAssignedColumns(
                table,
                rule.assignments().stream().map(RowRule.Assignment::columnIndex).toList());
        return create(kind, table, List.of(), List.of(), rule.encode());
    }

    private static ChangeShape create(
            ChangeKind kind, TableDefinition table, List<Integer> setColumns, List<Integer> addColumns, byte[] rule) {
        if (table.id() == TableDefinition.MISSED_UPDATES.id()) {
            throw LockstepException.format(ErrorCode.PERMISSION_DENIED, "table \"%s\" is read-only", table.name());
        }
        if (!table.hasPrimaryKey() && kind != ChangeKind.INSERT && !kind.isBroadcast()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST, "%s needs a primary key, but table \"%s\" has none", kind, table.name());
        }
        List<Integer> sets = kind == ChangeKind.UPDATE || kind == ChangeKind.INSERT ? setColumns : List.of();
        List<Integer> adds = kind == ChangeKind.UPDATE ? addColumns : List.of();
        checkAssignedColumns(table, concatenate(sets, adds));
        adds.forEach(column -> ValueChecker.checkAddable(table, column));
        return new ChangeShape(
                kind, table.id(), listWordColumns(kind, table, sets, adds).size(), sets, adds, rule);
    }

    private static void checkAssignedColumns(TableDefinition table, List<Integer> columns) {
        Set<Integer> assigned = new HashSet<>();
        for (int column : columns) {
            if (column < 0 || column >= table.columns().size()) {
                throw LockstepException.format(
                        ErrorCode.UNDEFINED_COLUMN, "table \"%s\" has no column with index=%d", table.name(), column);
            }
            String name = table.columns().get(column).name();
            if (table.primaryKey().contains(column)) {
                throw LockstepException.format(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "column \"%s\" is in the primary key of table \"%s\" and cannot be updated; delete and insert"
                                + " the row instead",
                        name,
                        table.name());
            }
            if (!assigned.add(column)) {
                throw LockstepException.format(
                        ErrorCode.DUPLICATE_COLUMN, "multiple assignments to column \"%s\"", name);
            }
        }
    }

    private static List<Integer> listWordColumns(
            ChangeKind kind, TableDefinition table, List<Integer> setColumns, List<Integer> addColumns) {
        if (kind.isInsert()) {
            return IntStream.range(0, table.columns().size()).boxed().toList();
        }
        return kind.isBroadcast() ? List.of() : concatenate(table.primaryKey(), concatenate(setColumns, addColumns));
    }

    private static List<Integer> concatenate(List<Integer> first, List<Integer> second) {
        List<Integer> result = new ArrayList<>(first);
        result.addAll(second);
        return result;
    }
}
