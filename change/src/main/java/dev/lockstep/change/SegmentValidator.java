package dev.lockstep.change;

import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks segments before they enter the log. Workers trust the log, so whatever passes must be safe to apply: well
 * formed, within the limits, and with canonical values of the right types. One thread owns a validator.
 */
public final class SegmentValidator {
    private final ValuePool pool = new ValuePool();
    private final ColumnCodec codec = new ColumnCodec();
    private final boolean allowsRules;
    private ChangeList changes = new ChangeList();

    /** The first invalid row of a group. */
    private record Violation(int row, LockstepException error) {}

    private SegmentValidator(boolean allowsRules) {
        this.allowsRules = allowsRules;
    }

    /** Returns a validator for clients' bytes. It refuses {@link RowRule}s, whose expressions it cannot check. */
    public static SegmentValidator forUntrustedInput() {
        return new SegmentValidator(false);
    }

    /** Returns a validator for segments whose rules come from this process's SQL binder. */
    public static SegmentValidator forBoundStatements() {
        return new SegmentValidator(true);
    }

    /**
     * Validates a segment.
     *
     * @param tables returns the table with an id, or throws a {@link LockstepException} if it may not be written
     * @throws LockstepException for the first invalid transaction, or with PROTOCOL_VIOLATION or LIMIT_EXCEEDED if the
     *     bytes are not a segment
     */
    public SegmentSummary validate(ChangeSegment segment, IntFunction<TableDefinition> tables) {
        return validate(segment, tables, id -> tables.apply(id).columns().size());
    }

    /** Like {@link #validate(ChangeSegment, IntFunction)}; an insert needs only as many leading columns as {@code minInsertWidths} gives for its table's id. */
    public SegmentSummary validate(
            ChangeSegment segment, IntFunction<TableDefinition> tables, IntUnaryOperator minInsertWidths) {
        boolean isValid = false;
        try {
            int[] transactionStarts = decode(segment);
            Set<Integer> tableIds = new HashSet<>();
            @Nullable Violation[] violations = new Violation[changes.getGroups().size()];
            boolean hasViolation = false;
            for (ChangeList.Group group : changes.getGroups()) {
                if (!group.words().isEmpty()) {
                    tableIds.add(group.shape().getTableId());
                    violations[group.index()] = findViolation(group, tables, minInsertWidths);
                    hasViolation |= violations[group.index()] != null;
                }
            }
            if (hasViolation) {
                throw locateFirst(violations, transactionStarts);
            }
            isValid = true;
            return new SegmentSummary(transactionStarts.length - 1, changes.getChangeCount(), tableIds);
        } finally {
            // The buffers of invalid shapes are not kept, because no table bounds their size.
            changes = isValid ? changes : new ChangeList();
            pool.sweep();
        }
    }

    /** Returns the changes of the segment that has just passed {@link #validate}, without their long values. */
    public ChangeList getChanges() {
        return changes;
    }

    private int[] decode(ChangeSegment segment) {
        try {
            if (segment.hasPermanentOverflows()) {
                throw new LockstepException(
                        ErrorCode.PROTOCOL_VIOLATION,
                        "the segment has the format of release 0.1.0; upgrade the client");
            }
            if (!allowsRules && segment.findHeader() != null) {
                throw new LockstepException(
                        ErrorCode.PROTOCOL_VIOLATION, "conditional transactions are available only through SQL");
            }
            changes.clear();
            return segment.appendTo(changes, codec, pool);
        } catch (LockstepException cause) {
            throw cause.getCode() == ErrorCode.DATA_CORRUPTED
                    ? new LockstepException(
                            ErrorCode.PROTOCOL_VIOLATION, "invalid segment: " + cause.getMessage(), cause)
                    : cause;
        }
    }

    private @Nullable Violation findViolation(
            ChangeList.Group group, IntFunction<TableDefinition> tables, IntUnaryOperator minInsertWidths) {
        ChangeShape shape = group.shape();
        TableDefinition table;
        try {
            if (shape.getKind().hasRule() && !allowsRules) {
                throw LockstepException.format(
                        ErrorCode.FEATURE_NOT_SUPPORTED, "%s is available only through SQL", shape.getKind());
            }
            table = tables.apply(shape.getTableId());
            int width = shape.getWordCount();
            if (shape.getKind().isInsert()
                    && width < table.columns().size()
                    && width >= minInsertWidths.applyAsInt(table.id())) {
                table = table.withLeadingColumns(width);
            }
            shape.checkAgainst(table);
        } catch (LockstepException error) {
            return new Violation(0, error);
        }
        List<Integer> wordColumns = shape.getWordColumns(table);
        int firstAddendIndex = wordColumns.size() - shape.getAddColumns().size();
        Violation first = null;
        for (int index = 0; index < wordColumns.size(); index++) {
            if (shape.getKind().isInsert() && shape.getSetColumns().contains(index)) {
                // The workers replace these words.
                continue;
            }
            Violation violation = checkColumn(
                    ValueChecker.forChange(shape.getKind(), table, wordColumns.get(index)),
                    group.words().getColumn(index),
                    first == null ? group.words().getRowCount() : first.row(),
                    index >= firstAddendIndex);
            first = violation == null ? first : violation;
        }
        return first;
    }

    private @Nullable Violation checkColumn(ValueChecker checker, long[] words, int rowCount, boolean isAddend) {
        LongSet checkedHandles = new LongOpenHashSet();
        int row = 0;
        try {
            for (; row < rowCount; row++) {
                long word = words[row];
                if (!checker.isInRange(word) && (!Words.isHandle(word) || checkedHandles.add(word))) {
                    checker.checkWord(word, isAddend, pool);
                }
            }
            return null;
        } catch (LockstepException error) {
            return new Violation(row, error);
        }
    }

    private LockstepException locateFirst(@Nullable Violation[] violations, int[] transactionStarts) {
        int[] nextRows = new int[violations.length];
        for (int transaction = 0; ; transaction++) {
            for (int index = transactionStarts[transaction]; index < transactionStarts[transaction + 1]; index++) {
                int groupIndex = changes.getGroupIndex(index);
                Violation violation = violations[groupIndex];
                if (violation != null && violation.row() == nextRows[groupIndex]++) {
                    String message = "transaction index=%d, change index=%d: %s"
                            .formatted(
                                    transaction,
                                    index - transactionStarts[transaction],
                                    violation.error().getMessage());
                    return new LockstepException(violation.error().getCode(), message, violation.error());
                }
            }
        }
    }
}
