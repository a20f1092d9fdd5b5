package dev.lockstep.sql.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.sql.SqlLimits;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Comparator;
import java.util.Map;

/** Names primary keys as PostgreSQL does, where such a name is that of an index, and so must be unique among all relations. */
final class PrimaryKeyNames {
    private PrimaryKeyNames() {}

    /** Returns the names by table id. An older table keeps the name without a number. */
    static Map<Integer, String> assignNames(Catalog catalog) {
        BiMap<Integer, String> names = HashBiMap.create();
        catalog.getTables().stream()
                .filter(table -> table.definition().hasPrimaryKey())
                .sorted(Comparator.comparingInt(CatalogTable::getOriginalId))
                .forEachOrdered(table -> {
                    String name = appendSuffix(table.name(), "_pkey");
                    for (int number = 1; catalog.hasName(name) || names.containsValue(name); number++) {
                        name = appendSuffix(table.name(), "_pkey" + number);
                    }
                    names.put(table.id(), name);
                });
        return names;
    }

    /** Shortens {@code prefix}, because PostgreSQL cuts an identifier to 63 bytes. */
    private static String appendSuffix(String prefix, String suffix) {
        CharBuffer characters = CharBuffer.wrap(prefix);
        UTF_8.newEncoder()
                .encode(characters, ByteBuffer.allocate(SqlLimits.MAX_IDENTIFIER_LENGTH - suffix.length()), true);
        return prefix.substring(0, characters.position()) + suffix;
    }
}
