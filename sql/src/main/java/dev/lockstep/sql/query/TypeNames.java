package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import dev.lockstep.sql.system.CatalogTypes;
import java.util.List;

/** Resolves type names and their modifiers. */
public final class TypeNames {
    private static final int MAX_NUMERIC_PRECISION = 1000;
    private static final int MAX_VARCHAR_LENGTH = 10 * 1024 * 1024;
    private static final int MICROSECOND_PRECISION = 6;

    private TypeNames() {}

    /** Also resolves arrays and the types of the catalogs, which no column can have. */
    static DataType resolveInExpression(TypeName type) {
        DataType catalogType = CatalogTypes.findType(type.getElementName());
        DataType base =
                catalogType != null ? catalogType : resolve(new TypeName(type.getElementName(), type.modifiers()));
        if (type.name().equals(type.getElementName())) {
            return base;
        } else if (!type.modifiers().isEmpty() || (base.derived() != null && !base.equals(CatalogTypes.OID))) {
            throw SqlErrors.createUnsupported("an array of " + base);
        }
        return DataType.arrayOf(base);
    }

    public static DataType resolve(TypeName type) {
        DataType base = resolveName(type.name());
        List<Integer> modifiers = type.modifiers();
        if (modifiers.isEmpty()) {
            return base;
        }
        int precision = modifiers.getFirst();
        int scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
        boolean isSupported = switch (base.kind()) {
            case NUMERIC ->
                modifiers.size() <= 2
                        && precision >= 1
                        && precision <= MAX_NUMERIC_PRECISION
                        && scale >= 0
                        && scale <= precision;
            case VARCHAR -> modifiers.size() == 1 && precision >= 1 && precision <= MAX_VARCHAR_LENGTH;
            case TIMESTAMP, TIMESTAMPTZ, INTERVAL -> modifiers.equals(List.of(MICROSECOND_PRECISION));
            default -> false;
        };
        if (!isSupported) {
            throw SqlErrors.createUnsupported("type %s with the modifiers %s".formatted(base, modifiers));
        }
        return switch (base.kind()) {
            case NUMERIC -> DataType.numeric(precision, scale);
            case VARCHAR -> DataType.varchar(precision);
            default -> base;
        };
    }

    private static DataType resolveName(String name) {
        return switch (name) {
            case "bool" -> DataType.BOOLEAN;
            case "int2" -> DataType.SMALLINT;
            case "int4" -> DataType.INTEGER;
            case "int8" -> DataType.BIGINT;
            case "numeric" -> DataType.NUMERIC;
            case "float8" -> DataType.DOUBLE;
            case "text" -> DataType.TEXT;
            case "varchar" -> DataType.of(TypeKind.VARCHAR);
            case "date" -> DataType.DATE;
            case "timestamp" -> DataType.TIMESTAMP;
            case "timestamptz" -> DataType.TIMESTAMPTZ;
            case "interval" -> DataType.INTERVAL;
            case "uuid" -> DataType.UUID;
            case "float4" -> DataType.REAL;
            case String _
            when name.endsWith(TypeName.ARRAY_SUFFIX) -> throw SqlErrors.createUnsupported("an array type");
            case "bpchar" -> throw SqlErrors.createUnsupported("type character (use text or varchar)");
            default -> throw SqlErrors.createUnsupported("type \"" + name + "\"");
        };
    }
}
