package dev.lockstep.client;

import java.util.List;

/** One result for each query or statement, and the timestamp that they read or committed at (0 if neither). */
public record QueryResult(long timestamp, List<Rows> results) {}
