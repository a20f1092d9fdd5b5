package dev.lockstep.connectors.postgres.source;

import java.util.Arrays;
import java.util.Optional;

/** A type that stores the OID of a catalog row, and whose text is that object's current name. */
enum ObjectNameType {
    REGCLASS(2205, "pg_class", "rel", "'{}'"),
    REGCOLLATION(4191, "pg_collation", "coll", "'{}'"),
    REGCONFIG(3734, "pg_ts_config", "cfg", "'{}'"),
    REGDICTIONARY(3769, "pg_ts_dict", "dict", "'{}'"),
    REGNAMESPACE(4089, "pg_namespace", "nsp", "'{}'"),
    REGOPER(2203, "pg_operator", "opr", "'{}'"),
    REGOPERATOR(2204, "pg_operator", "opr", "ARRAY[o.oprleft, o.oprright]"),
    REGPROC(24, "pg_proc", "pro", "'{}'"),
    REGPROCEDURE(2202, "pg_proc", "pro", "o.proargtypes"),
    REGROLE(4096, "pg_roles", "rol", "'{}'"),
    REGTYPE(2206, "pg_type", "typ", "ARRAY[o.typelem]"),
    ACLITEM(1033, "pg_roles", "rol", "'{}'");

    private final long typeOid;
    private final String catalogName;
    private final String columnPrefix;

    /** An expression of catalog row {@code o}: the OIDs of the types whose names are part of the text. */
    private final String printedTypes;

    ObjectNameType(long typeOid, String catalogName, String columnPrefix, String printedTypes) {
        this.typeOid = typeOid;
        this.catalogName = catalogName;
        this.columnPrefix = columnPrefix;
        this.printedTypes = printedTypes;
    }

    static Optional<ObjectNameType> findType(long typeOid) {
        return Arrays.stream(values()).filter(type -> type.typeOid == typeOid).findFirst();
    }

    String getCatalogName() {
        return catalogName;
    }

    String getNameColumn() {
        return columnPrefix + "name";
    }

    String getSchemaColumn() {
        return columnPrefix + "namespace";
    }

    /** Returns whether several objects can have the same text. */
    boolean isAmbiguous() {
        return this == REGPROC || this == REGOPER;
    }

    /** The view pg_roles has no xmin, and only a superuser can read its table. */
    boolean isRole() {
        return this == REGROLE || this == ACLITEM;
    }

    /**
     * Returns a query of the objects with an array of OIDs and, if matchesTexts, also of those with an array of texts, which scans
     * the catalog table. The session has no hash joins, so a JSON object indexes the texts.
     * Its columns are the components of {@link ObjectNameVerifier.NamedObject}.
     */
    String formatQuery(boolean matchesTexts) {
        String text = this == ACLITEM ? "o.rolname::text" : "o.oid::%s::text".formatted(name());
        // A table's row type is renamed and moved with it, but is not written by TRUNCATE, GRANT or a rewrite.
        String xid = this == REGCLASS
                ? "coalesce((SELECT xmin FROM pg_type WHERE oid = o.reltype), o.xmin)"
                : isRole() ? "NULL::xid" : "o.xmin";
        return """
                SELECT %1$s, o.oid, o.%2$s, concat(n.nspname),
                    array_remove(ARRAY[%3$s, n.xmin] || ARRAY(
                        SELECT unnest(ARRAY[t.xmin, s.xmin]) FROM pg_type t JOIN pg_namespace s ON s.oid = t.typnamespace
                        WHERE t.oid = ANY (%4$s)), NULL)::text::bigint[],
                    ARRAY(SELECT s.oid::bigint FROM pg_namespace s
                        WHERE s.nspname = ANY (path[:array_position(path, n.nspname) - 1]))
                FROM current_schemas(false) AS path, %5$s o LEFT JOIN pg_namespace n ON %6$s
                WHERE o.oid = ANY (?::bigint[]::oid[] || ARRAY(
                    SELECT o.oid FROM %5$s o
                    WHERE %7$s AND jsonb_exists((SELECT jsonb_object_agg(key, 0) FROM unnest(?::text[]) AS key), %1$s)))
                ORDER BY o.oid""".formatted(
                        text,
                        getNameColumn(),
                        xid,
                        printedTypes,
                        catalogName,
                        isRole() || this == REGNAMESPACE ? "false" : "n.oid = o." + getSchemaColumn(),
                        matchesTexts);
    }
}
