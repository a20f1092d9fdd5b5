package dev.lockstep.verifier.model;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;

/**
 * One change, in the shape of the HTTP interface. Values are text, or {@link Column#NULL}.
 *
 * @param key the columns that a row must equal; other columns than the primary key need the SQL interface
 * @param values the inserted row, or the columns that an update sets
 */
public record Change(
        Operation operation,
        String table,
        Map<String, String> key,
        Map<String, String> values,
        Map<String, String> increments) {
    public enum Operation {
        INSERT,
        /** {@code INSERT ... ON CONFLICT DO UPDATE} of all columns, which is how SQL replaces a row. */
        UPSERT,
        UPDATE,
        DELETE
    }

    public static Change createInsert(String table, Map<String, String> row) {
        return new Change(Operation.INSERT, table, Map.of(), row, Map.of());
    }

    public static Change createUpdate(
            String table, Map<String, String> key, Map<String, String> values, Map<String, String> increments) {
        return new Change(Operation.UPDATE, table, key, values, increments);
    }

    /** Returns the upsert of this insert's row. */
    public Change toUpsert(List<String> keyNames) {
        return new Change(Operation.UPSERT, table, Maps.filterKeys(values, keyNames::contains), values, increments);
    }

    public static Change createDelete(String table, Map<String, String> key) {
        return new Change(Operation.DELETE, table, key, Map.of(), Map.of());
    }
}
