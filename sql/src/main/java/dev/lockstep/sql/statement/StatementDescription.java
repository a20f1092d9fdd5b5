package dev.lockstep.sql.statement;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import java.util.List;

/** What the extended query protocol reports about a prepared statement. */
public record StatementDescription(List<DataType> parameterTypes, List<Column> resultColumns) {}
