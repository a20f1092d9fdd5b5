package dev.lockstep.client;

import java.util.List;

/**
 * One result for each query, and the timestamp that the statements read or committed at (0 if neither).
 *
 * @param rowCounts the row count of each INSERT, UPDATE and DELETE
 */
public record QueryResult(long timestamp, List<Rows> results, List<Long> rowCounts) {}
