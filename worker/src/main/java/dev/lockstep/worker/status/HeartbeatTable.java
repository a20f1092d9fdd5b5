package dev.lockstep.worker.status;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The newest status of each worker, whichever path it arrived by. */
public final class HeartbeatTable {
    private record Sample(WorkerStatus status, long sentMillis) {}

    private final Clock clock;
    private final Map<Address, Sample> samples = new TreeMap<>();

    public HeartbeatTable(Clock clock) {
        this.clock = clock;
    }

    public void addHeartbeats(Heartbeats heartbeats) {
        long nowMillis = clock.getMonotonicMillis();
        for (Heartbeats.Entry entry : heartbeats.entries()) {
            samples.merge(
                    entry.status().address(),
                    new Sample(entry.status(), nowMillis - entry.ageMillis()),
                    (known, added) -> added.sentMillis >= known.sentMillis ? added : known);
        }
    }

    /** Forgets the statuses that are older than {@code maxAgeMillis}, and returns the rest in address order. */
    public List<Heartbeats.Entry> retainRecent(long maxAgeMillis) {
        long nowMillis = clock.getMonotonicMillis();
        samples.values().removeIf(sample -> nowMillis - sample.sentMillis > maxAgeMillis);
        return samples.values().stream()
                .map(sample -> new Heartbeats.Entry(sample.status, nowMillis - sample.sentMillis))
                .toList();
    }
}
