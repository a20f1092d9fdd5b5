package dev.lockstep.sql.statement;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import java.util.List;

/**
 * What the extended query protocol reports about a prepared statement.
 *
 * @param readsRelations whether it has a query of, or a subscription to, a table or view
 */
public record StatementDescription(List<DataType> parameterTypes, List<Column> resultColumns, boolean readsRelations) {}
