package dev.lockstep.change.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonToken;
import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.text.TextOutput;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.CharBuffer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the JSON values of one table's columns and puts them into a {@link ChangeDraft}. */
public final class JsonTable {
    private static final int MAX_MESSAGE_VALUE_LENGTH = 100;
    private static final int EXACT_DOUBLE_DIGITS = 15;
    private static final Pattern NONZERO_TIME = Pattern.compile("[T ](?=\\d\\d?:)[0:.]*+[1-9]");

    public final ChangeDraft draft;

    private final TableDefinition table;

    private final ValuePool pool;
    private final DataType[] types;
    private final Map<String, Integer> indexesByName = new HashMap<>();

    private byte[] asciiScratch = new byte[64];
    private boolean requiresExactValues;

    public JsonTable(TargetTable target, ChangeSegmentBuilder builder) {
        this.table = target.definition();

        this.draft = new ChangeDraft(table, () -> target, builder);
        this.pool = builder.getPool();
        this.types = table.columns().stream().map(Column::type).toArray(DataType[]::new);
        for (int index : table.listVisibleColumns()) {
            indexesByName.put(table.columns().get(index).name().intern(), index);
        }
    }

    /** Refuses each later value that its column would round: a number with more digits, a date with a time, or a text with more spaces. */
    public void requireExactValues() {
        requiresExactValues = true;
    }

    /** Starts a change, forgetting any that a failure left unfinished. */
    void clear() {
        draft.clear();
    }

    /** Matches a name exactly, or else in lower case, as SQL folds an unquoted name. */
    public @Nullable Integer findColumnIndex(String name) {
        Integer index = indexesByName.get(name);
        return index != null ? index : indexesByName.get(name.toLowerCase(Locale.ROOT));
    }

    int getColumnIndex(String name) {
        Integer index = findColumnIndex(name);
        return index != null ? index : table.getColumnIndex(name);
    }

    /** Puts the scalar with this token type and text. */
    public void putValue(ChangeDraft.Role role, int column, JsonToken token, char[] text, int offset, int length) {
        long word;
        try {
            word = convertValue(role, types[column], token, text, offset, length);
        } catch (LockstepException cause) {
            throw LockstepException.format(
                    cause.getCode(),
                    "value %s for column \"%s\" of table \"%s\": %s",
                    quoteValue(token, new String(text, offset, length)),
                    table.columns().get(column).name(),
                    table.name(),
                    cause.getMessage());
        }
        draft.putWord(role, column, word);
    }

    private long convertValue(
            ChangeDraft.Role role, DataType type, JsonToken token, char[] text, int offset, int length) {
        if (token == JsonToken.VALUE_NULL) {
            return Words.NULL;
        }
        boolean isNumberType = type.isInteger() || type.kind() == TypeKind.NUMERIC || type.isFloatingPoint();
        boolean isAccepted = token.isBoolean()
                ? type.kind() == TypeKind.BOOLEAN
                : token == JsonToken.VALUE_STRING || (token.isNumeric() && isNumberType);
        if (!isAccepted) {
            throw LockstepException.format(ErrorCode.DATATYPE_MISMATCH, "the column has type %s", type);
        }
        long word = parseText(type, text, offset, length);
        // SQL would round a sum, which can differ from adding the rounded amount.
        if (role == ChangeDraft.Role.ADDEND && isRounded(word, type, text, offset, length)) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "an amount to add must have at most %d decimal digits",
                    type.scale());
        }
        if (requiresExactValues
                && (isRounded(word, type, text, offset, length)
                        || hasDiscardedTime(type, text, offset, length)
                        || isShortened(word, type, token, text, offset, length))) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "type %s would round it; drop the source, alter the column's type, and create the source with"
                            + " its position as start_offsets",
                    type);
        }
        return word;
    }

    private long parseText(DataType type, char[] text, int offset, int length) {
        if (length <= asciiScratch.length) {
            int combinedBits = 0;
            for (int index = 0; index < length; index++) {
                combinedBits |= text[offset + index];
                asciiScratch[index] = (byte) text[offset + index];
            }
            if (combinedBits < 0x80) {
                return TextInput.parse(asciiScratch, 0, length, type, pool);
            }
        }
        String value = new String(text, offset, length);
        if (value.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            throw new LockstepException(ErrorCode.INVALID_TEXT_REPRESENTATION, "the string has an unpaired surrogate");
        }
        return TextInput.parse(value, type, pool);
    }

    private static boolean hasDiscardedTime(DataType type, char[] text, int offset, int length) {
        return type.kind() == TypeKind.DATE
                && NONZERO_TIME.matcher(CharBuffer.wrap(text, offset, length)).find();
    }

    /** Finds a varchar without its trailing spaces, and a decimal or integer that a double lacks digits of. Other tokens are doubles already. */
    private boolean isShortened(long word, DataType type, JsonToken token, char[] text, int offset, int length) {
        if (type.kind() == TypeKind.VARCHAR) {
            return length > 0
                    && text[offset + length - 1] == ' '
                    && TextOutput.format(word, type, pool).length() < length;
        }
        if (type.kind() != TypeKind.DOUBLE || token == JsonToken.VALUE_NUMBER_FLOAT || length <= EXACT_DOUBLE_DIGITS) {
            return false;
        }
        double value = (Double) requireNonNull(Values.toObject(word, type, pool));
        if (!Double.isFinite(value)) {
            return false;
        }
        BigDecimal decimal =
                Values.toBigDecimal(parseText(DataType.NUMERIC, text, offset, length), DataType.NUMERIC, pool);
        return decimal.compareTo(BigDecimal.valueOf(value)) != 0
                && decimal.compareTo(new BigDecimal(value).round(new MathContext(decimal.precision()))) != 0;
    }

    private boolean isRounded(long word, DataType type, char[] text, int offset, int length) {
        if (type.kind() != TypeKind.NUMERIC || !type.isFixedPoint()) {
            return false;
        }
        int fractionLength = -1;
        boolean hasExponent = false;
        for (int index = offset; index < offset + length; index++) {
            fractionLength += fractionLength >= 0 || text[index] == '.' ? 1 : 0;
            hasExponent |= text[index] == 'e' || text[index] == 'E';
        }
        return (hasExponent || fractionLength > type.scale())
                && Values.toBigDecimal(word, type, pool)
                                .compareTo(Values.toBigDecimal(
                                        parseText(DataType.NUMERIC, text, offset, length), DataType.NUMERIC, pool))
                        != 0;
    }

    private static String quoteValue(JsonToken token, String text) {
        String shortened =
                text.length() > MAX_MESSAGE_VALUE_LENGTH ? text.substring(0, MAX_MESSAGE_VALUE_LENGTH) + "..." : text;
        return token == JsonToken.VALUE_STRING ? '"' + shortened + '"' : shortened;
    }
}
