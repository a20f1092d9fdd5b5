package dev.lockstep.benchmarks.compute;

import java.util.List;
import java.util.Map;

/**
 * The outcome of a compute-only run.
 *
 * @param figures values by their names in the JSON output
 * @param failures wrong answers; a run is valid only without any
 */
public record ComputeReport(Map<String, Object> figures, List<String> failures) {}
