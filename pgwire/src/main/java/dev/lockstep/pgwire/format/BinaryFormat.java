package dev.lockstep.pgwire.format;

import dev.lockstep.core.DataType;
import dev.lockstep.core.DecimalWords;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.sql.system.PostgresType;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.UUID;

/** PostgreSQL's binary format of each type. Integers are big-endian, and dates and timestamps count from 2000. */
public final class BinaryFormat {
    private static final long EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();
    private static final long EPOCH_MICROS = EPOCH_DAY * DateTimes.MICROS_PER_DAY;

    private BinaryFormat() {}

    /** Appends a word that is neither NULL nor an error, without a length. */
    static void write(long word, DataType type, ValuePool pool, MessageBuffer output) {
        if (type.isArray()) {
            BinaryArrays.write(TextWords.toString(word, pool), type.getElementType(), output);
            return;
        }
        switch (type.kind()) {
            case BOOLEAN -> output.writeByte((int) word);
            case SMALLINT -> output.writeShort((int) word);
            case INTEGER -> output.writeInt((int) word);
            case BIGINT -> output.writeLong(IntegerWords.toLong(word, pool));
            case NUMERIC -> BinaryNumerics.write(Values.toBigDecimal(word, type, pool), output);
            case REAL -> output.writeInt(Float.floatToIntBits((float) Words.toDouble(word)));
            case DOUBLE -> output.writeLong(Double.doubleToLongBits(Words.toDouble(word)));
            case TEXT, VARCHAR, UNKNOWN -> TextWords.writeUtf8(word, pool, output.getBytes());
            case DATE ->
                output.writeInt(Math.clamp(
                        Words.isInfinite(word) ? word : word - EPOCH_DAY, Integer.MIN_VALUE, Integer.MAX_VALUE));
            case TIMESTAMP, TIMESTAMPTZ -> output.writeLong(encodeTimestamp(word));
            case INTERVAL -> {
                Interval interval = Interval.fromWord(word, pool);
                output.writeLong(interval.microseconds())
                        .writeInt(interval.days())
                        .writeInt(interval.months());
            }
            case UUID -> output.getBytes().writeRaw(pool.getBytes(word));
        }
    }

    /** Returns a word of {@code type.getDataType()}. */
    public static long read(byte[] bytes, PostgresType type, ValuePool pool) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        if (!type.getDataType().isText() && type.getSizeBytes() > 0 && bytes.length != type.getSizeBytes()) {
            throw createFormatError(type);
        }
        return switch (type) {
            case BOOL -> Words.fromBoolean(input.get() != 0);
            case INT2 -> input.getShort();
            case INT4, OID -> input.getInt();
            case INT8 -> IntegerWords.fromLong(input.getLong(), pool);
            case NUMERIC -> DecimalWords.fromBigDecimal(BinaryNumerics.read(input), pool);
            case FLOAT4 -> Words.fromDouble(input.getFloat());
            case FLOAT8 -> Words.fromDouble(input.getDouble());
            case TEXT, VARCHAR, BPCHAR, NAME, UNKNOWN -> TextInput.parse(bytes, 0, bytes.length, DataType.TEXT, pool);
            case DATE -> decodeDate(input.getInt());
            case TIMESTAMP, TIMESTAMPTZ -> decodeTimestamp(input.getLong());
            case INTERVAL -> new Interval(input.getInt(12), input.getInt(8), input.getLong(0)).toWord(pool);
            case UUID -> pool.intern(bytes);
            case INT2VECTOR, OIDVECTOR -> throw createFormatError(type);
            default -> TextWords.fromString(BinaryArrays.read(input, type), pool);
        };
    }

    /** The extreme integers stand for the infinities. */
    private static long encodeTimestamp(long word) {
        if (Words.isInfinite(word)) {
            return word == Words.INFINITY ? Long.MAX_VALUE : Long.MIN_VALUE;
        }
        return word - EPOCH_MICROS;
    }

    private static long decodeTimestamp(long micros) {
        if (micros == Long.MAX_VALUE || micros == Long.MIN_VALUE) {
            return micros > 0 ? Words.INFINITY : Words.NEGATIVE_INFINITY;
        }
        return DateTimes.toTimestamp(EPOCH_DAY, micros);
    }

    private static long decodeDate(int day) {
        if (day == Integer.MAX_VALUE || day == Integer.MIN_VALUE) {
            return day > 0 ? Words.INFINITY : Words.NEGATIVE_INFINITY;
        }
        return DateTimes.checkDate(EPOCH_DAY + day);
    }

    static LockstepException createFormatError(PostgresType type) {
        return LockstepException.format(
                ErrorCode.INVALID_BINARY_REPRESENTATION,
                "incorrect binary data format for type %s",
                type.getDataType());
    }
}
