package dev.lockstep.sql.system;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.sql.SqlErrors;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;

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
    OID(26, 4, CatalogTypes.OID),
    INT2VECTOR(22, -1, CatalogTypes.INT2VECTOR),
    OIDVECTOR(30, -1, CatalogTypes.OIDVECTOR),
    BOOL_ARRAY(1000, BOOL),
    INT2_ARRAY(1005, INT2),
    INT4_ARRAY(1007, INT4),
    INT8_ARRAY(1016, INT8),
    NUMERIC_ARRAY(1231, NUMERIC),
    FLOAT8_ARRAY(1022, FLOAT8),
    TEXT_ARRAY(1009, TEXT),
    VARCHAR_ARRAY(1015, VARCHAR),
    DATE_ARRAY(1182, DATE),
    TIMESTAMP_ARRAY(1115, TIMESTAMP),
    TIMESTAMPTZ_ARRAY(1185, TIMESTAMPTZ),
    INTERVAL_ARRAY(1187, INTERVAL),
    UUID_ARRAY(2951, UUID),
    FLOAT4_ARRAY(1021, FLOAT4),
    OID_ARRAY(1028, OID),
    // These occur only as the declared types of parameters.
    BPCHAR(1042, -1, DataType.PADDED_TEXT),
    NAME(19, 64, DataType.TEXT),
    UNKNOWN(705, -2, DataType.UNKNOWN);

    private static final int MODIFIER_OFFSET = 4;

    private final int oid;
    private final int sizeBytes;

    @SuppressWarnings("ImmutableEnumChecker") // DataType is deeply immutable.
    private final DataType dataType;

    PostgresType(int oid, int sizeBytes, DataType type) {
        this.oid = oid;
        this.sizeBytes = sizeBytes;
        this.dataType = type;
    }

    PostgresType(int oid, PostgresType elementType) {
        this(oid, -1, DataType.arrayOf(elementType.dataType));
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
            if (candidate.dataType.kind() == type.kind()
                    && Objects.equals(candidate.dataType.derived(), type.derived())
                    && candidate != UNKNOWN) {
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
        return dataType;
    }

    /** Returns {@code typarray}. */
    int getArrayOid() {
        return Enums.getIfPresent(PostgresType.class, name() + "_ARRAY")
                .transform(PostgresType::getOid)
                .or(0);
    }

    /** Returns {@code typname}. */
    public String getCatalogName() {
        return Ascii.toLowerCase(name().replaceFirst("(.*)_ARRAY", "_$1"));
    }

    /** Returns the name that {@code format_type} prints. */
    String getSqlName() {
        return this == BPCHAR ? "character" : this == NAME ? "name" : dataType.toString();
    }
}
