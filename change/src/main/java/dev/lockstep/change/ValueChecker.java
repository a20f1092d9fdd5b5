package dev.lockstep.change;

import com.google.common.base.Ascii;
import com.google.common.math.LongMath;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.FixedPoint;
import java.math.BigDecimal;
import java.util.Objects;

/** Checks that a word is the canonical encoding of a value that one column can hold. */
public final class ValueChecker {
    /** The longest text value, in UTF-8 bytes. */
    private static final int MAX_TEXT_BYTES = 4 << 20;

    private static final int MAX_NUMERIC_DIGITS = 1000;
    private static final int MAX_NUMERIC_BYTES = 512;
    private static final int MAX_MESSAGE_VALUE_LENGTH = 100;

    private final String tableName;
    private final Column column;
    private final DataType type;
    private final boolean isNullable;

    /** Every word from {@code minWord} to {@code maxWord} is valid; the range is empty for text and uuid. */
    private final long minWord;

    private final long maxWord;

    public ValueChecker(TableDefinition table, int columnIndex) {
        this(table, columnIndex, false);
    }

    /**
     * Returns the checker for a word of a change. An update by a rule may name a key that the column cannot hold, so that it is
     * recorded as a missed update; NULL stands for one that has no word.
     */
    public static ValueChecker forChange(ChangeKind kind, TableDefinition table, int columnIndex) {
        return new ValueChecker(
                table,
                columnIndex,
                kind == ChangeKind.UPDATE_BY_RULE
                        || kind == ChangeKind.UPDATE_BY_TRIMMED_KEY
                        || kind == ChangeKind.PROBE_PADDED_KEY);
    }

    private ValueChecker(TableDefinition table, int columnIndex, boolean allowsAnyKey) {
        tableName = table.name();
        column = table.columns().get(columnIndex);
        type = allowsAnyKey ? column.type().removeBounds() : column.type();
        isNullable = allowsAnyKey || (column.nullable() && !table.primaryKey().contains(columnIndex));
        maxWord = computeMaxWord(type);
        minWord = computeMinWord(type, maxWord);
    }

    /** Returns whether {@code word} is valid by its range alone, which is the fast path for numbers and dates. */
    boolean isInRange(long word) {
        return word >= minWord && word <= maxWord;
    }

    /** Returns the word that a column's default has yielded, and throws if it is an error or a forbidden NULL. */
    public static long checkDefault(TableDefinition table, int columnIndex, long word) {
        boolean violatesNotNull =
                word == Words.NULL && !table.columns().get(columnIndex).nullable();
        if (violatesNotNull) {
            new ValueChecker(table, columnIndex).checkWord(word, false, new ValuePool());
        } else if (Words.isError(word)) {
            ErrorCode error = Words.toError(word);
            throw LockstepException.format(
                    error,
                    "the default of %s fails with error=%s; give a value, or change the default",
                    new ValueChecker(table, columnIndex).describeColumn(),
                    error.getWireName());
        }
        return word;
    }

    static void checkAddable(TableDefinition table, int columnIndex) {
        DataType type = table.columns().get(columnIndex).type();
        if (!type.isInteger() && type.kind() != TypeKind.NUMERIC && type.kind() != TypeKind.DOUBLE) {
            throw LockstepException.format(
                    ErrorCode.DATATYPE_MISMATCH,
                    "cannot add to %s, which has type %s",
                    new ValueChecker(table, columnIndex).describeColumn(),
                    type);
        }
    }

    String describeColumn() {
        return "column \"%s\" of table \"%s\"".formatted(column.name(), tableName);
    }

    /** Throws an error that names the column and the value, unless the word is valid. */
    public void checkWord(long word, boolean isAddend, ValuePool pool) {
        if (isInRange(word)) {
            return;
        }
        if (word == Words.NULL) {
            if (isAddend) {
                throw LockstepException.format(ErrorCode.NOT_NULL_VIOLATION, "cannot add null to %s", describeColumn());
            }
            if (!isNullable) {
                throw LockstepException.format(
                        ErrorCode.NOT_NULL_VIOLATION,
                        "null value in %s violates not-null constraint",
                        describeColumn());
            }
        } else if (Words.isError(word)) {
            throw createError(ErrorCode.INVALID_REQUEST, Words.toError(word), "is an error, not a value");
        } else if (type.isText()) {
            checkText(word, pool);
        } else {
            checkOtherType(word, pool);
        }
    }

    private void checkText(long word, ValuePool pool) {
        int characterCount = Utf8Text.countCharacters(word, pool);
        if (characterCount < 0) {
            throw createError(
                    ErrorCode.INVALID_TEXT_REPRESENTATION,
                    TextWords.toString(word, pool),
                    "is not valid UTF-8 without zero bytes");
        }
        if (TextWords.getByteLength(word, pool) > MAX_TEXT_BYTES) {
            throw createError(
                    ErrorCode.LIMIT_EXCEEDED, TextWords.toString(word, pool), "exceeds " + MAX_TEXT_BYTES + " bytes");
        }
        if (type.precision() != DataType.UNSPECIFIED && characterCount > type.precision()) {
            throw createError(ErrorCode.STRING_TOO_LONG, TextWords.toString(word, pool), "is too long for " + type);
        }
    }

    private void checkOtherType(long word, ValuePool pool) {
        if (Words.isHandle(word) && pool.getByteCount(word) > MAX_NUMERIC_BYTES) {
            throw createError(ErrorCode.NUMERIC_OUT_OF_RANGE, "...", "has over " + MAX_NUMERIC_DIGITS + " digits");
        }
        if (type.kind() == TypeKind.DATE || type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ) {
            if (Words.isInline(word) && Words.isInfinite(word)) {
                return;
            }
            throw createError(ErrorCode.DATETIME_OUT_OF_RANGE, word, "is out of range for " + type);
        }
        Object value = decodeCanonical(word, pool);
        boolean isOutOfRange = type.isFixedPoint()
                ? Words.isError(FixedPoint.checkRange(word, type, pool))
                : value instanceof BigDecimal decimal
                        && (decimal.scale() > MAX_NUMERIC_DIGITS || decimal.precision() > MAX_NUMERIC_DIGITS);
        if (isOutOfRange) {
            throw createError(ErrorCode.NUMERIC_OUT_OF_RANGE, value, "is out of range for " + type);
        }
    }

    private Object decodeCanonical(long word, ValuePool pool) {
        try {
            // Integers are decoded without a range, so that the error for a large one can show it.
            DataType decodedType = type.isInteger() ? DataType.numericWithScale(0) : type;
            Object value = Objects.requireNonNull(Values.toObject(word, decodedType, pool));
            if (Values.toWord(value, decodedType, pool) == word) {
                return value;
            }
        } catch (RuntimeException _) {
            throw createMalformedError(word);
        }
        throw createMalformedError(word);
    }

    private LockstepException createMalformedError(long word) {
        return createError(ErrorCode.DATATYPE_MISMATCH, "word " + word, "does not encode a value of type " + type);
    }

    private LockstepException createError(ErrorCode code, Object value, String problem) {
        String text = Ascii.truncate(value.toString(), MAX_MESSAGE_VALUE_LENGTH, "...");
        return LockstepException.format(code, "value \"%s\" for %s %s", text, describeColumn(), problem);
    }

    private static long computeMaxWord(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN -> Words.TRUE;
            case SMALLINT -> Short.MAX_VALUE;
            case INTEGER -> Integer.MAX_VALUE;
            case BIGINT, INTERVAL -> Long.MAX_VALUE;
            case NUMERIC ->
                type.precision() == DataType.UNSPECIFIED || type.precision() > FixedPoint.MAX_LONG_DIGITS
                        ? LongMath.pow(10, FixedPoint.MAX_LONG_DIGITS)
                        : LongMath.pow(10, type.precision()) - 1;
            case REAL, DOUBLE -> Words.fromDouble(Double.POSITIVE_INFINITY);
            case DATE -> DateTimes.MAX_EPOCH_DAY;
            case TIMESTAMP, TIMESTAMPTZ -> DateTimes.MAX_EPOCH_MICROS;
            case TEXT, VARCHAR, UNKNOWN, UUID -> -1;
        };
    }

    private static long computeMinWord(DataType type, long maxWord) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER, REAL, DOUBLE -> -maxWord - 1;
            case BIGINT, INTERVAL -> Words.MIN_INLINE;
            case NUMERIC -> -maxWord;
            case DATE -> DateTimes.MIN_EPOCH_DAY;
            case TIMESTAMP, TIMESTAMPTZ -> DateTimes.MIN_EPOCH_MICROS;
            case BOOLEAN, TEXT, VARCHAR, UNKNOWN, UUID -> 0;
        };
    }
}
