package dev.lockstep.connectors.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProbeTest {
    /** The standby has replayed a commit of 60 s ago. The offsets are those of the servers' clocks from Lockstep's. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, -45000", "0, -90000", "45000, 45000"})
    void claimsNothingAfterTheLastReplayedCommit(long primaryOffsetMillis, long standbyOffsetMillis) {
        long timestamp = 1_000_000;
        long commitMillis = timestamp - 60_000 + primaryOffsetMillis;
        long lagMillis = Math.max(0, timestamp + standbyOffsetMillis - commitMillis);

        Probe probe = new Probe(0, 0, 0, lagMillis, commitMillis, 0, "1:1:", true);

        assertThat(probe.subtractReplayLag(timestamp)).isEqualTo(timestamp - 60_000);
    }

    @Test
    @KnownBug(id = "R16", failure = "the timestamp as of which the standby is current")
    void claimsNothingAfterTheLastReplayedCommitIfThePrimarysClockIsAhead() {
        long timestamp = 1_000_000;
        long commitMillis = timestamp - 60_000 + 45_000;

        Probe probe = new Probe(0, 0, 0, timestamp - commitMillis, commitMillis, 0, "1:1:", true);

        assertThat(probe.subtractReplayLag(timestamp))
                .as("the timestamp as of which the standby is current")
                .isLessThanOrEqualTo(timestamp - 60_000);
    }
}
