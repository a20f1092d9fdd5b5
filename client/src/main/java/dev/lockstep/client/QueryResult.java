package dev.lockstep.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One result for each query, and the timestamp that the statements read or committed at (0 if neither).
 *
 * @param cursor the position after which a feed continues these results, or null if timestamp is 0
 * @param rowCounts the row count of each INSERT, UPDATE and DELETE
 */
public record QueryResult(long timestamp, @Nullable String cursor, List<Rows> results, List<Long> rowCounts) {}
