package dev.lockstep.query;

import com.google.common.collect.Streams;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.sql.parser.ParsedStatement;
import java.util.List;

/** A statement with its parameter types and result columns. It is bound again for each execution. */
public record PreparedStatement(ParsedStatement parsed, List<DataType> parameterTypes, List<Column> columns) {
    /** PostgreSQL's error message for a statement whose result columns DDL has changed. */
    public static final String CHANGED_RESULT_MESSAGE = "cached plan must not change result type";

    /** Returns whether a client that has this statement's description reads {@code actual} under the right names and types. */
    public boolean describesColumns(List<Column> actual) {
        return columns.isEmpty()
                || (columns.size() == actual.size()
                        && Streams.zip(
                                        columns.stream(),
                                        actual.stream(),
                                        (described, column) -> described.name().equals(column.name())
                                                && described.type().kind()
                                                        == column.type().kind())
                                .allMatch(Boolean::booleanValue));
    }
}
