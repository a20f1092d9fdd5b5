package dev.lockstep.sql.system;

import dev.lockstep.core.DataType;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The types that only the system catalogs have. */
public final class CatalogTypes {
    public static final DataType OID = DataType.INTEGER.derive("oid", null);
    public static final DataType INT2VECTOR = DataType.TEXT.derive("int2vector", DataType.SMALLINT);
    public static final DataType OIDVECTOR = DataType.TEXT.derive("oidvector", OID);

    /** The object ids that are read and printed as names. */
    private static final Set<String> OID_ALIASES = Set.of(
            "regclass", "regtype", "regnamespace", "regproc", "regprocedure", "regoper", "regoperator", "regrole");

    private CatalogTypes() {}

    public static @Nullable DataType findType(String name) {
        return switch (name) {
            case "oid" -> OID;
            case "int2vector" -> INT2VECTOR;
            case "oidvector" -> OIDVECTOR;
            case "name", "char" -> DataType.TEXT;
            case "record" -> DataType.TEXT.derive(name, null);
            default -> OID_ALIASES.contains(name) ? DataType.INTEGER.derive(name, null) : null;
        };
    }

    public static boolean isOidAlias(DataType type) {
        return type.derived() != null && OID_ALIASES.contains(type.toString());
    }
}
