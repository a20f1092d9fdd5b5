package dev.lockstep.connectors.postgres.source;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import org.postgresql.core.Oid;

/** A column of a source table, as {@code pg_attribute} and pgoutput describe it. */
record SourceColumn(String name, int typeOid, int typeModifier, boolean isKey) {
    private static final int MODIFIER_OFFSET = 4;

    /** Returns whether type holds this column's values without rounding. A value out of range fails when it arrives. */
    boolean isConvertibleTo(DataType type) {
        return type.isText()
                || switch (typeOid) {
                    case Oid.INT2, Oid.INT4, Oid.INT8 -> type.isInteger() || type.kind() == TypeKind.NUMERIC;
                    case Oid.NUMERIC ->
                        type.kind() == TypeKind.NUMERIC
                                && (!type.isFixedPoint() || (typeModifier >= 0 && getScale() <= type.scale()));
                    case Oid.FLOAT4, Oid.FLOAT8 -> type.isFloatingPoint();
                    case Oid.BOOL -> type.kind() == TypeKind.BOOLEAN;
                    case Oid.DATE -> type.kind() == TypeKind.DATE;
                    case Oid.TIMESTAMP -> type.kind() == TypeKind.TIMESTAMP;
                    case Oid.TIMESTAMPTZ -> type.kind() == TypeKind.TIMESTAMPTZ;
                    case Oid.INTERVAL -> type.kind() == TypeKind.INTERVAL;
                    case Oid.UUID -> type.kind() == TypeKind.UUID;
                    default -> false;
                };
    }

    /** Returns what an ALTER must not change: the type, and a modifier that would round or pad existing values. */
    String describeRepresentation() {
        int modifier = switch (typeOid) {
            case Oid.VARCHAR -> -1;
            case Oid.NUMERIC -> typeModifier < 0 ? Integer.MIN_VALUE : getScale();
            default -> typeModifier;
        };
        return typeOid + "/" + modifier;
    }

    /** The scale of a numeric is the signed low 11 bits of its modifier. */
    private int getScale() {
        return (typeModifier - MODIFIER_OFFSET) << 21 >> 21;
    }
}
