package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Builds, for an upstream type, a function that finds the values of {@link ObjectNameType}s in that type's text, at any depth. */
final class ObjectNameParser {
    private static final String ROLE = "(\"(?:[^\"]|\"\")*+\"|[^=]*)";
    private static final Pattern ACL_ITEM = Pattern.compile(ROLE + "=[^/]*/" + ROLE);

    /** Lists the types that a type contains. pg_range lacks rngmultitypid before PostgreSQL 14. */
    private static final String PARTS_QUERY = """
            SELECT typtype, part.oid FROM pg_type t, LATERAL (
                SELECT CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, 0
                UNION ALL
                SELECT atttypid, attnum FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped
                UNION ALL
                SELECT rngsubtype, 0 FROM pg_range r
                WHERE typtype IN ('r', 'm') AND t.oid IN (rngtypid, (to_jsonb(r) ->> 'rngmultitypid')::oid)) AS part(oid, ordinal)
            WHERE t.oid = ?::oid AND part.oid <> 0 ORDER BY ordinal""";

    /** {@code containerKind} is the typtype of the type that contains the part. */
    private record Part(String containerKind, long typeOid) {
        List<String> extractValues(String containerText, int partIndex) {
            return switch (containerKind) {
                case "d" -> List.of(containerText);
                case "r", "m" -> NestedText.listBounds(containerText);
                case "c" ->
                    NestedText.listFields(containerText).stream()
                            .skip(partIndex)
                            .limit(1)
                            .filter(field -> !field.isEmpty())
                            .toList();
                default -> NestedText.listElements(containerText);
            };
        }
    }

    private final Connection connection;
    private final BiConsumer<ObjectNameType, String> nameListener;
    private final Map<Long, Optional<Consumer<String>>> parsersByTypeOid = new HashMap<>();

    ObjectNameParser(Connection connection, BiConsumer<ObjectNameType, String> nameListener) {
        this.connection = connection;
        this.nameListener = nameListener;
    }

    /** Returns a function that passes each name in a value to nameListener, or nothing if the type contains no names. */
    Optional<Consumer<String>> findParser(long typeOid) throws SQLException {
        Optional<Consumer<String>> parser = parsersByTypeOid.get(typeOid);
        if (parser == null) {
            parser = createParser(typeOid);
            parsersByTypeOid.put(typeOid, parser);
        }
        return parser;
    }

    private Optional<Consumer<String>> createParser(long typeOid) throws SQLException {
        Optional<ObjectNameType> nameType = ObjectNameType.findType(typeOid);
        if (nameType.isPresent()) {
            return nameType.map(type -> text -> parseName(type, text));
        }
        List<Part> parts =
                queryRows(connection, PARTS_QUERY, row -> new Part(row.getString(1), row.getLong(2)), typeOid);
        List<Consumer<String>> parsers = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            Part part = parts.get(index);
            int partIndex = index;
            findParser(part.typeOid)
                    .ifPresent(parser -> parsers.add(
                            text -> part.extractValues(text, partIndex).forEach(parser)));
        }
        return parsers.stream().reduce(Consumer::andThen);
    }

    /** OID 0 is printed as a hyphen, and PUBLIC as an empty grantee. */
    private void parseName(ObjectNameType type, String text) {
        if (type == ObjectNameType.ACLITEM) {
            Matcher item = ACL_ITEM.matcher(text);
            for (String role : item.matches() ? List.of(item.group(1), item.group(2)) : List.<String>of()) {
                if (role.startsWith("\"")) {
                    nameListener.accept(
                            type, role.substring(1, role.length() - 1).replace("\"\"", "\""));
                } else if (!role.isEmpty()) {
                    nameListener.accept(type, role);
                }
            }
        } else if (!text.equals("-") || type == ObjectNameType.REGOPER) {
            nameListener.accept(type, text);
        }
    }
}
