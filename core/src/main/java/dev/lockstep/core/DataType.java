package dev.lockstep.core;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * A SQL type with its modifiers. Nullability belongs to {@link Column}.
 *
 * @param precision maximum digits of a numeric or characters of a varchar, or {@link #UNSPECIFIED}
 * @param scale static scale of a numeric, or {@link #UNSPECIFIED} if each value carries its own
 * @param derived the type that SQL sees, if it is not that of {@code kind}; it is not stored
 */
public record DataType(
        TypeKind kind, int precision, int scale, @Nullable DerivedType derived) {
    public static final int UNSPECIFIED = -1;

    public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
    public static final DataType SMALLINT = of(TypeKind.SMALLINT);
    public static final DataType INTEGER = of(TypeKind.INTEGER);
    public static final DataType BIGINT = of(TypeKind.BIGINT);
    public static final DataType NUMERIC = of(TypeKind.NUMERIC);
    public static final DataType REAL = of(TypeKind.REAL);
    public static final DataType DOUBLE = of(TypeKind.DOUBLE);
    public static final DataType TEXT = of(TypeKind.TEXT);

    /** The type {@code bpchar} of a parameter: text whose comparisons and conversions ignore trailing spaces. No column has it; the scale only marks it. */
    public static final DataType PADDED_TEXT = new DataType(TypeKind.TEXT, UNSPECIFIED, 0);

    public static final DataType DATE = of(TypeKind.DATE);
    public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
    public static final DataType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
    public static final DataType INTERVAL = of(TypeKind.INTERVAL);
    public static final DataType UUID = of(TypeKind.UUID);
    public static final DataType UNKNOWN = of(TypeKind.UNKNOWN);

    public DataType(TypeKind kind, int precision, int scale) {
        this(kind, precision, scale, null);
    }

    public static DataType of(TypeKind kind) {
        return new DataType(kind, UNSPECIFIED, UNSPECIFIED);
    }

    public static DataType numeric(int precision, int scale) {
        return new DataType(TypeKind.NUMERIC, precision, scale);
    }

    /** Returns a numeric with a static scale and no bound on its digits, such as the type of a sum. */
    public static DataType numericWithScale(int scale) {
        return numeric(UNSPECIFIED, scale);
    }

    public static DataType varchar(int length) {
        return new DataType(TypeKind.VARCHAR, length, UNSPECIFIED);
    }

    public static DataType arrayOf(DataType elementType) {
        return TEXT.derive(elementType.withoutModifiers() + "[]", elementType.withoutModifiers());
    }

    /** Returns a type that has the words of this one. */
    public DataType derive(String name, @Nullable DataType elementType) {
        return new DataType(kind, precision, scale, new DerivedType(name, elementType));
    }

    public DataType withoutModifiers() {
        return new DataType(kind, UNSPECIFIED, UNSPECIFIED, derived);
    }

    public boolean isArray() {
        return derived != null && derived.elementType() != null;
    }

    public DataType getElementType() {
        return requireNonNull(requireNonNull(derived).elementType());
    }

    public boolean isInteger() {
        return kind == TypeKind.SMALLINT || kind == TypeKind.INTEGER || kind == TypeKind.BIGINT;
    }

    public boolean isFloatingPoint() {
        return kind == TypeKind.REAL || kind == TypeKind.DOUBLE;
    }

    public boolean isText() {
        return kind == TypeKind.TEXT || kind == TypeKind.VARCHAR || kind == TypeKind.UNKNOWN;
    }

    public boolean isPaddedText() {
        return equals(PADDED_TEXT);
    }

    /** Returns whether a word of this type is an unscaled integer; see {@link IntegerWords}. */
    public boolean isFixedPoint() {
        return isInteger() || (kind == TypeKind.NUMERIC && scale != UNSPECIFIED);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeEnum(kind).writeSignedVarint(precision).writeSignedVarint(scale);
    }

    public static DataType readFrom(ByteReader reader) {
        return new DataType(
                reader.readEnum(TypeKind.class), (int) reader.readSignedVarint(), (int) reader.readSignedVarint());
    }

    @Override
    public String toString() {
        if (precision == UNSPECIFIED) {
            return derived == null ? kind.getSqlName() : derived.name();
        }
        return kind.getSqlName() + "(" + precision + (scale == UNSPECIFIED ? "" : "," + scale) + ")";
    }

    /** Returns the type that has the same words, without a limit on the length or the integer digits. */
    public DataType removeBounds() {
        if (isText()) {
            return TEXT;
        }
        return isFixedPoint() ? numericWithScale(isInteger() ? 0 : scale) : this;
    }
}
