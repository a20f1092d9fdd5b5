package dev.lockstep.connectors.postgres.source;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.text.TextInput;
import org.postgresql.core.Oid;

/** A PostgreSQL type with its modifier. */
record SourceType(int oid, int modifier) {
    private static final int MODIFIER_OFFSET = 4;

    /** Returns whether target holds this type's values without rounding. A value out of range becomes an error. */
    boolean isConvertibleTo(DataType target) {
        return target.isText()
                || switch (oid) {
                    case Oid.INT2, Oid.INT4, Oid.INT8 -> target.isInteger() || target.kind() == TypeKind.NUMERIC;
                    case Oid.NUMERIC ->
                        target.kind() == TypeKind.NUMERIC
                                && (!target.isFixedPoint() || (modifier >= 0 && getScale() <= target.scale()));
                    case Oid.FLOAT4, Oid.FLOAT8 -> target.isFloatingPoint();
                    case Oid.BOOL -> target.kind() == TypeKind.BOOLEAN;
                    case Oid.DATE -> target.kind() == TypeKind.DATE;
                    case Oid.TIMESTAMP -> target.kind() == TypeKind.TIMESTAMP;
                    case Oid.TIMESTAMPTZ -> target.kind() == TypeKind.TIMESTAMPTZ;
                    case Oid.INTERVAL -> target.kind() == TypeKind.INTERVAL;
                    case Oid.UUID -> target.kind() == TypeKind.UUID;
                    default -> false;
                };
    }

    /** Returns whether values may be huge. */
    boolean isUnbounded() {
        return switch (oid) {
            case Oid.INT2, Oid.INT4, Oid.INT8, Oid.NUMERIC, Oid.FLOAT4, Oid.FLOAT8, Oid.BOOL -> false;
            case Oid.DATE, Oid.TIMESTAMP, Oid.TIMESTAMPTZ, Oid.INTERVAL, Oid.UUID -> false;
            case Oid.BPCHAR -> modifier < 0;
            default -> true;
        };
    }

    /** Returns whether {@link #parseValue} differs from parsing the text as target. */
    boolean needsCast(DataType target) {
        return oid == Oid.BPCHAR || (oid == Oid.FLOAT4 && target.isFloatingPoint());
    }

    /**
     * Parses a value's text. As in PostgreSQL's casts, {@code char(n)} loses its padding and {@code real} widens exactly. The
     * caller checks the length of a text, since parsing it as {@code varchar(n)} would cut excess spaces.
     */
    long parseValue(byte[] bytes, int offset, int length, DataType target, ValuePool pool) {
        int end = offset + length;
        while (oid == Oid.BPCHAR && end > offset && bytes[end - 1] == ' ') {
            end--;
        }
        DataType parsedType = target.isText() ? DataType.TEXT : target;
        return TextInput.parse(
                bytes,
                offset,
                end - offset,
                oid == Oid.FLOAT4 && target.isFloatingPoint() ? DataType.REAL : parsedType,
                pool);
    }

    /** Returns what an ALTER must not change: the type, and a modifier that would round or pad existing values. */
    String describeRepresentation() {
        int significantModifier = switch (oid) {
            case Oid.VARCHAR -> -1;
            case Oid.NUMERIC -> modifier < 0 ? Integer.MIN_VALUE : getScale();
            default -> modifier;
        };
        return oid + "/" + significantModifier;
    }

    /** The scale of a numeric is the signed low 11 bits of its modifier. */
    private int getScale() {
        return (modifier - MODIFIER_OFFSET) << 21 >> 21;
    }
}
