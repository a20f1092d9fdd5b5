package dev.lockstep.sql.system;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.sql.SqlErrors;
import java.util.Arrays;

/** The PostgreSQL types that clients may name by object id, and the Lockstep type of each. */
public enum PostgresType {
    BOOL(16, 1, DataType.BOOLEAN),
    INT2(21, 2, DataType.SMALLINT),
    INT4(23, 4, DataType.INTEGER),
    INT8(20, 8, DataType.BIGINT),
    NUMERIC(1700, -1, DataType.NUMERIC),
    FLOAT8(701, 8, DataType.DOUBLE),
    TEXT(25, -1, DataType.TEXT),
    VARCHAR(1043, -1, DataType.of(TypeKind.VARCHAR)),
    DATE(1082, 4, DataType.DATE),
    TIMESTAMP(1114, 8, DataType.TIMESTAMP),
    TIMESTAMPTZ(1184, 8, DataType.TIMESTAMPTZ),
    INTERVAL(1186, 16, DataType.INTERVAL),
    UUID(2950, 16, DataType.UUID),
    FLOAT4(700, 4, DataType.REAL),
    // No column of a table or view has these types.
    BPCHAR(1042, -1, DataType.PADDED_TEXT),
    NAME(19, 64, DataType.TEXT),
    UNKNOWN(705, -2, DataType.UNKNOWN);

    private static final int MODIFIER_OFFSET = 4;

    private final int oid;
    private final int sizeBytes;
    private final TypeKind kind;

    PostgresType(int oid, int sizeBytes, DataType type) {
        this.oid = oid;
        this.sizeBytes = sizeBytes;
        this.kind = type.kind();
    }

    /** Returns the type with an object id, where 0 means unspecified. */
    public static PostgresType forOid(int oid) {
        return Arrays.stream(values())
                .filter(type -> type.oid == (oid == 0 ? UNKNOWN.oid : oid))
                .findFirst()
                .orElseThrow(() -> SqlErrors.createUnsupported("the type with oid=" + oid));
    }

    /** Returns the type that represents values of {@code type} on the wire. */
    public static PostgresType forDataType(DataType type) {
        if (type.isPaddedText()) {
            return BPCHAR;
        }
        for (PostgresType candidate : values()) {
            if (candidate.kind == type.kind() && candidate != UNKNOWN) {
                return candidate;
            }
        }
        return TEXT;
    }

    /** Returns the precision and scale, or the length, as PostgreSQL packs them; -1 if there are none. */
    public static int getModifier(DataType type) {
        if (type.precision() == DataType.UNSPECIFIED) {
            return -1;
        }
        return MODIFIER_OFFSET + (type.isText() ? type.precision() : (type.precision() << 16 | type.scale()));
    }

    public int getOid() {
        return oid;
    }

    /** Returns the size of the binary form, or a negative number if it varies. */
    public int getSizeBytes() {
        return sizeBytes;
    }

    public DataType getDataType() {
        return this == BPCHAR ? DataType.PADDED_TEXT : DataType.of(kind);
    }
}
