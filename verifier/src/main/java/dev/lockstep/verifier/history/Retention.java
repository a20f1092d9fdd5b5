package dev.lockstep.verifier.history;

import java.time.Duration;

/** The periods for which a cluster must keep old timestamps. */
public enum Retention {
    /** {@code AS OF} reads. */
    READS(Duration.ofSeconds(60)),
    /** Feed cursors. An outage does not count against it. */
    CURSORS(Duration.ofMinutes(10));

    /** Clients use no older cursors, and the checker keeps the reference feed's digests for longer. */
    public static final Duration MAX_CURSOR_AGE = Duration.ofMinutes(13);

    private final long millis;

    Retention(Duration duration) {
        this.millis = duration.toMillis();
    }

    public long getMillis() {
        return millis;
    }
}
