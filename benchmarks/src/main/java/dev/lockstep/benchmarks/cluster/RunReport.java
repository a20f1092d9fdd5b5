package dev.lockstep.benchmarks.cluster;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * The outcome of a run.
 *
 * @param figures values by their names in the JSON output; docs/benchmarks.md defines them
 * @param timeline the highest visible latency in microseconds, by milliseconds since the measurement began
 * @param failures wrong answers and fatal errors; a run is valid only without any
 */
public record RunReport(Map<String, Object> figures, SortedMap<Long, Long> timeline, List<String> failures) {}
