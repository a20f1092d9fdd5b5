package dev.lockstep.query;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.sql.parser.ParsedStatement;
import java.util.List;

/** A statement with its parameter types and result columns. It is bound again for each execution. */
public record PreparedStatement(ParsedStatement parsed, List<DataType> parameterTypes, List<Column> columns) {}
