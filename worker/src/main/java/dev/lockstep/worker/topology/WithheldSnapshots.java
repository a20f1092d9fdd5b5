package dev.lockstep.worker.topology;

import java.util.List;
import java.util.Map;

/** A member of the topology that releases up to build 2bbc5462 have stored. It is decoded and then dropped. */
public record WithheldSnapshots(Map<Integer, List<Interval>> intervalsByView) {
    public static final WithheldSnapshots NONE = new WithheldSnapshots(Map.of());

    public record Interval(long lower, long upper) {}
}
