package dev.lockstep.conformance.database;

import dev.lockstep.core.TypeKind;
import java.util.List;

/** What a query returned, in a form that is comparable across databases. */
public sealed interface QueryResult {
    /** A refusal or a runtime error. */
    record Failed(String sqlState, String message) implements QueryResult {
        /** Returns whether evaluation failed on a value, as opposed to the statement being invalid. */
        public boolean isRuntimeError() {
            return sqlState.startsWith("22") || sqlState.startsWith("21");
        }
    }

    /** Rows in PostgreSQL's text format, with null for NULL. */
    record Succeeded(List<String> names, List<TypeKind> kinds, List<List<String>> rows) implements QueryResult {}
}
