package dev.lockstep.query;

import com.google.common.collect.Streams;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.ParsedStatement;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its parameter types and result columns. It is bound again for each execution.
 *
 * @param declaredTypes the types that the client gave; a missing or UNKNOWN one was inferred
 * @param catalogVersion the newest version by which the types may have been inferred
 * @param transactionIndex identifies, within its session, the transaction that has prepared it
 */
public record PreparedStatement(
        ParsedStatement parsed,
        List<DataType> declaredTypes,
        List<DataType> parameterTypes,
        List<Column> columns,
        long catalogVersion,
        long transactionIndex) {
    /** PostgreSQL's error message for a statement whose result columns DDL has changed. */
    public static final String CHANGED_RESULT_MESSAGE = "cached plan must not change result type";

    public PreparedStatement(ParsedStatement parsed, List<DataType> parameterTypes, List<Column> columns) {
        this(parsed, parameterTypes, parameterTypes, columns, 0, 0);
    }

    /** Describes a parameter to which {@code catalog} gives another type than its value was converted to, or returns null. */
    @Nullable
    String findChangedParameter(Catalog catalog, Catalog targetCatalog) {
        if (declaredTypes.equals(parameterTypes)) {
            return null;
        }
        List<DataType> actualTypes =
                Binder.describe(catalog, targetCatalog, parsed, declaredTypes).parameterTypes();
        for (int index = 0; index < parameterTypes.size(); index++) {
            DataType described = parameterTypes.get(index);
            DataType actual = actualTypes.get(index);
            if (!keepsValues(described, actual)) {
                return "parameter $%d was prepared as %s, but is %s".formatted(index + 1, described, actual);
            }
        }
        return null;
    }

    /** Returns whether each input that is valid for {@code described} has the same value as {@code actual}. */
    private static boolean keepsValues(DataType described, DataType actual) {
        return (described.isInteger() && actual.isInteger())
                || ((described.kind() == actual.kind() || (described.isText() && actual.isText()))
                        && described.isPaddedText() == actual.isPaddedText());
    }

    /** Returns whether a client that has this statement's description reads {@code actual} under the right names and types. */
    public boolean describesColumns(List<Column> actual) {
        return columns.isEmpty()
                || (columns.size() == actual.size()
                        && Streams.zip(
                                        columns.stream(),
                                        actual.stream(),
                                        (described, column) -> described.name().equals(column.name())
                                                && described.type().kind()
                                                        == column.type().kind()
                                                && Objects.equals(
                                                        described.type().derived(),
                                                        column.type().derived()))
                                .allMatch(Boolean::booleanValue));
    }
}
