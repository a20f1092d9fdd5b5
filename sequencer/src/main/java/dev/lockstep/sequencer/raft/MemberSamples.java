package dev.lockstep.sequencer.raft;

import dev.lockstep.transport.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The members' wall clocks and fsync durations, combined so that no minority can distort them. */
final class MemberSamples {
    private static final long MAX_AGE_MILLIS = 10_000;

    private record Sample(long receivedMillis, long wallMillis, long syncMillis) {}

    private final Clock clock;
    private final RaftStorage storage;
    private final Map<Member, Sample> samples = new HashMap<>();

    MemberSamples(Clock clock, RaftStorage storage) {
        this.clock = clock;
        this.storage = storage;
    }

    void addSample(Member peer, long wallMillis, long syncMillis) {
        samples.put(peer, new Sample(clock.getMonotonicMillis(), wallMillis, syncMillis));
    }

    /** Returns the latest time that the clocks of a majority have reached, or 0 if no majority was heard recently. */
    long getMedianWallMillis() {
        long nowMillis = clock.getMonotonicMillis();
        long[] readings = getSortedValues(sample -> sample.wallMillis + nowMillis - sample.receivedMillis);
        return readings.length < getMajority() ? 0 : readings[readings.length - getMajority()];
    }

    /** Returns the time within which a majority, as far as it was heard recently, completes an fsync. */
    long getMedianSyncMillis() {
        long[] durations = getSortedValues(Sample::syncMillis);
        return durations[Math.min(getMajority(), durations.length) - 1];
    }

    private long[] getSortedValues(ToLongFunction<Sample> value) {
        long nowMillis = clock.getMonotonicMillis();
        Sample local = new Sample(nowMillis, clock.getWallMillis(), storage.getSyncMillis());
        return Stream.concat(Stream.of(local), samples.values().stream())
                .filter(sample -> nowMillis - sample.receivedMillis <= MAX_AGE_MILLIS)
                .mapToLong(value)
                .sorted()
                .toArray();
    }

    private int getMajority() {
        return storage.getMetadata().membership().getSize() / 2 + 1;
    }
}
