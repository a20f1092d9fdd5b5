package dev.lockstep.sql.query;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.sql.decorrelation.Plans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names that FROM items make visible.
 *
 * @param tables the columns that a table name or alias qualifies
 * @param columns the columns that are visible without a qualifier, in the order of {@code *}
 */
record Namespace(Map<String, List<NamedValue>> tables, List<NamedValue> columns) {
    static final Namespace EMPTY = new Namespace(Map.of(), List.of());

    record NamedValue(String name, Expression value) {}

    static Namespace ofTable(String alias, List<NamedValue> columns) {
        return new Namespace(Map.of(alias, columns), columns);
    }

    /** Returns the names of both namespaces. */
    Namespace merge(Namespace other) {
        Map<String, List<NamedValue>> merged = new HashMap<>(tables);
        other.tables.forEach((alias, tableColumns) -> {
            if (merged.put(alias, tableColumns) != null) {
                throw LockstepException.format(
                        ErrorCode.DUPLICATE_OBJECT, "table name \"%s\" specified more than once", alias);
            }
        });
        return new Namespace(merged, Plans.concatenate(columns, other.columns));
    }

    /** Like {@link #merge}, but a table name may repeat, because the alias of an enclosing join may yet hide it. */
    Namespace addLateral(Namespace other) {
        Map<String, List<NamedValue>> merged = new HashMap<>(tables);
        other.tables.forEach((alias, tableColumns) -> merged.merge(alias, tableColumns, Plans::concatenate));
        return new Namespace(merged, Plans.concatenate(columns, other.columns));
    }

    /** Returns the value that has {@code name} in {@code candidates}, or null; throws if several have. */
    static @Nullable NamedValue findUnique(List<NamedValue> candidates, String name) {
        NamedValue found = null;
        for (NamedValue candidate : candidates) {
            if (candidate.name().equals(name)) {
                if (found != null) {
                    throw LockstepException.format(
                            ErrorCode.AMBIGUOUS_COLUMN, "column reference \"%s\" is ambiguous", name);
                }
                found = candidate;
            }
        }
        return found;
    }

    /** Returns {@code names} with the leading ones replaced by {@code aliases}. */
    static List<String> applyAliases(List<String> names, List<String> aliases, String tableName) {
        if (aliases.size() > names.size()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_COLUMN_REFERENCE,
                    "\"%s\" has %d columns available but %d columns specified",
                    tableName,
                    names.size(),
                    aliases.size());
        }
        return Plans.concatenate(aliases, names.subList(aliases.size(), names.size()));
    }
}
