package dev.lockstep.change;

import com.google.common.base.Suppliers;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.SessionZones;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.SqlTimeZone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assembles changes of one table from columns that arrive in any order, as in JSON, checks them, and adds them to a
 * builder. Columns are put one by one; an {@code append} method then ends the change. Errors name the column and the
 * value. The draft is reused, and allocates only when the set of columns differs from the last update's.
 */
public final class ChangeDraft {
    private static final int MAX_CACHED_SHAPE_COUNT = 1024;

    /** What a value is to its column. */
    public enum Role {
        /** A primary key column of an update or a delete. */
        KEY,
        /** A column of an insert, or one that an update sets. */
        VALUE,
        /** An amount that an update adds. */
        ADDEND
    }

    private final TableDefinition table;
    private final ChangeSegmentBuilder builder;
    private final ValueChecker[] checkers;
    private final @Nullable Role[] roles;
    private final long[] columnWords;
    private final long[] changeWords;
    private final Map<List<Role>, Template> updateTemplates = new HashMap<>();
    private final Supplier<TargetTable> target;
    private final @Nullable Evaluator[] defaultEvaluators;
    private final long[] defaultFingerprints;
    /** The {@code now()} of each evaluator. */
    private final long[] defaultCheckMillis;

    private final BitSet givenColumns = new BitSet();
    private IntConsumer givenColumnListener = _ -> {};
    private final BitSet timeDependentDefaults = new BitSet();
    private final BitSet deferredColumns = new BitSet();
    private BitSet insertDeferredColumns = new BitSet();
    private @Nullable Template lastUpdate;
    private @Nullable Template insert;
    private @Nullable Template insertIfAbsent;
    private @Nullable Template delete;

    private record Template(
            ChangeShape shape, int[] wordColumns, @Nullable Role[] roles) {}

    /** Creates a draft of a table whose columns default to NULL. */
    public ChangeDraft(TableDefinition table, ChangeSegmentBuilder builder) {
        this(table, () -> TargetTable.of(table), builder);
    }

    /** {@code target} is asked only once an insert omits a column. */
    public ChangeDraft(TableDefinition table, Supplier<TargetTable> target, ChangeSegmentBuilder builder) {
        this.target = Suppliers.memoize(target::get);
        this.table = table;
        this.builder = builder;
        int columnCount = table.columns().size();
        checkers = new ValueChecker[columnCount];
        Arrays.setAll(checkers, column -> new ValueChecker(table, column));
        roles = new Role[columnCount];
        defaultEvaluators = new Evaluator[columnCount];
        defaultFingerprints = new long[columnCount];
        defaultCheckMillis = new long[columnCount];
        columnWords = new long[columnCount];
        changeWords = new long[columnCount];
    }

    /** Returns the word that an insert has in place of a default that it leaves to the workers. It identifies that default. */
    public static long computeFingerprint(Expression defaultValue) {
        ByteWriter writer = new ByteWriter();
        ExpressionCodec.write(
                Expressions.transform(defaultValue, node -> SessionZones.applyZone(node, SqlTimeZone.UTC)), writer);
        return Hashing.hashBytes(writer.getArray(), 0, writer.getSize()) >>> Integer.SIZE;
    }

    /** Passes each column to {@code listener} before the first insert that gives it a value is added. */
    public void setGivenColumnListener(IntConsumer listener) {
        givenColumnListener = listener;
    }

    public TableDefinition getTable() {
        return table;
    }

    /** Puts a word of the column's type and the builder's pool. */
    public ChangeDraft putWord(Role role, int column, long word) {
        if (roles[column] != null) {
            boolean isKeyUpdate = (roles[column] == Role.KEY) != (role == Role.KEY);
            throw createError(
                    ErrorCode.DUPLICATE_COLUMN,
                    column,
                    isKeyUpdate ? "is in the key and cannot be updated" : "is given more than once");
        }
        checkers[column].checkWord(word, role == Role.ADDEND, builder.getPool());
        roles[column] = role;
        columnWords[column] = word;
        return this;
    }

    /** Puts a Java value of the class that {@link Values} gives the column's type. */
    public ChangeDraft putValue(Role role, int column, @Nullable Object value) {
        Column definition = table.columns().get(column);
        if (value instanceof String text) {
            Utf8Text.checkEncodable(checkers[column]::describeColumn, text);
            // An inline word is padded with zeros, so its checker cannot see a trailing one.
            if (text.endsWith("\0")) {
                throw createError(ErrorCode.INVALID_TEXT_REPRESENTATION, column, "cannot hold a text with zero bytes");
            }
        }
        long word;
        try {
            word = Values.toWord(value, definition.type(), builder.getPool());
        } catch (ClassCastException | ArithmeticException cause) {
            throw createError(
                    ErrorCode.DATATYPE_MISMATCH, column, "has type " + definition.type() + " and cannot hold " + value);
        }
        return putWord(role, column, word);
    }

    /** Adds an insert. Omitted columns get their defaults. */
    public void appendInsert() {
        deferredColumns.clear();
        int width = roles.length;
        while (width > 0 && roles[width - 1] == null && width > target.get().minInsertWidth()) {
            width--;
        }
        for (int column = 0; column < width; column++) {
            if (roles[column] == null) {
                putDefault(column);
            } else if (roles[column] != Role.VALUE) {
                throw createError(ErrorCode.INVALID_REQUEST, column, "must be a value of the row in an insert");
            } else if (!givenColumns.get(column)) {
                givenColumns.set(column);
                givenColumnListener.accept(column);
            }
        }
        if (insert == null
                || insert.shape().getWordCount() != width
                || !deferredColumns.equals(insertDeferredColumns)) {
            insert = createTemplate(ChangeShape.forInsertWithDefaults(
                    table.withLeadingColumns(width),
                    deferredColumns.stream().boxed().toList()));
            insertDeferredColumns = (BitSet) deferredColumns.clone();
        }
        append(insert);
    }

    /**
     * Adds an insert that leaves an existing row as it is. Only a source may send it, since validation refuses errors.
     *
     * @param errorColumns the omitted columns whose cells get {@code error}. The others get their defaults.
     * @param nowMillis the value of {@code now()} in those defaults
     */
    public void appendInsertIfAbsent(BitSet errorColumns, ErrorCode error, long nowMillis) {
        for (int column = 0; column < roles.length; column++) {
            if (errorColumns.get(column)) {
                columnWords[column] = Words.fromError(error);
            } else if (roles[column] == null) {
                putDefault(column);
                if (timeDependentDefaults.get(column)) {
                    Expression value =
                            Expressions.bindNow(target.get().defaults().get(column), nowMillis);
                    roles[column] = null;
                    putWord(
                            Role.VALUE,
                            column,
                            Evaluator.create(value, builder.getPool()).evaluate(columnWords));
                }
            }
        }
        if (insertIfAbsent == null) {
            insertIfAbsent =
                    createTemplate(ChangeShape.forInsertOnConflict(table, new RowRule(List.of(), Expressions.TRUE)));
        }
        append(insertIfAbsent);
    }

    public void appendUpdate() {
        if (lastUpdate == null || !Arrays.equals(roles, lastUpdate.roles())) {
            checkKey();
            if (updateTemplates.size() == MAX_CACHED_SHAPE_COUNT) {
                updateTemplates.clear();
            }
            lastUpdate = updateTemplates.computeIfAbsent(
                    new ArrayList<>(Arrays.asList(roles)),
                    _ -> createTemplate(
                            ChangeShape.forUpdate(table, listColumns(Role.VALUE), listColumns(Role.ADDEND))));
        }
        append(lastUpdate);
    }

    public void appendDelete() {
        if (delete == null || !Arrays.equals(roles, delete.roles())) {
            ChangeShape shape = ChangeShape.forDelete(table);
            checkKey();
            for (int column = 0; column < roles.length; column++) {
                if (roles[column] != null && roles[column] != Role.KEY) {
                    throw createError(ErrorCode.INVALID_REQUEST, column, "cannot be given a value in a delete");
                }
            }
            delete = createTemplate(shape);
        }
        append(delete);
    }

    /** Forgets the columns that were put. It must follow an error before the draft is used again. */
    public void clear() {
        Arrays.fill(roles, null);
    }

    /** Leaves a default that uses {@code now()} to the workers, and puts a constant, so that a retry has the same content. */
    private void putDefault(int column) {
        Evaluator evaluator = defaultEvaluators[column];
        if (evaluator == null) {
            Expression value = target.get().defaults().get(column);
            timeDependentDefaults.set(column, Expressions.containsNow(value));
            defaultFingerprints[column] = computeFingerprint(value);
        }
        long checkMillis =
                timeDependentDefaults.get(column) && target.get().checksCurrentTime() ? System.currentTimeMillis() : 0;
        if (evaluator == null || checkMillis != defaultCheckMillis[column]) {
            Expression value = Expressions.bindNow(target.get().defaults().get(column), checkMillis);
            evaluator = Evaluator.create(value, builder.getPool());
            defaultEvaluators[column] = evaluator;
            defaultCheckMillis[column] = checkMillis;
        }
        if (timeDependentDefaults.get(column)) {
            if (table.primaryKey().contains(column)) {
                throw createError(
                        ErrorCode.INVALID_REQUEST,
                        column,
                        "must be given: it is in the primary key, and its default uses now()");
            }
            deferredColumns.set(column);
        }
        if (timeDependentDefaults.get(column) && !target.get().checksCurrentTime()) {
            roles[column] = Role.VALUE;
        } else {
            putWord(Role.VALUE, column, ValueChecker.checkDefault(table, column, evaluator.evaluate(columnWords)));
        }
        if (timeDependentDefaults.get(column)) {
            columnWords[column] = defaultFingerprints[column];
        }
    }

    private void append(Template template) {
        int[] wordColumns = template.wordColumns();
        for (int index = 0; index < wordColumns.length; index++) {
            changeWords[index] = columnWords[wordColumns[index]];
        }
        builder.addChange(template.shape(), changeWords);
        clear();
    }

    private Template createTemplate(ChangeShape shape) {
        int[] wordColumns =
                shape.getWordColumns(table).stream().mapToInt(Integer::intValue).toArray();
        return new Template(shape, wordColumns, roles.clone());
    }

    private void checkKey() {
        for (int column = 0; column < roles.length && table.hasPrimaryKey(); column++) {
            boolean isKey = table.primaryKey().contains(column);
            if (isKey != (roles[column] == Role.KEY)) {
                throw createError(
                        ErrorCode.INVALID_REQUEST,
                        column,
                        isKey ? "is in the primary key and missing from the key" : "is not in the primary key");
            }
        }
    }

    private List<Integer> listColumns(Role role) {
        return IntStream.range(0, roles.length)
                .filter(column -> roles[column] == role)
                .boxed()
                .toList();
    }

    private LockstepException createError(ErrorCode code, int column, String problem) {
        return LockstepException.format(code, "%s %s", checkers[column].describeColumn(), problem);
    }
}
