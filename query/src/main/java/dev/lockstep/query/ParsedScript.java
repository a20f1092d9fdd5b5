package dev.lockstep.query;

import dev.lockstep.sql.parser.ParsedStatement;
import java.util.List;

/** The statements of one SQL text, and the heap size of their syntax trees. */
public record ParsedScript(List<ParsedStatement> statements, long sizeBytes) {}
