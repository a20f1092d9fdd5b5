package dev.lockstep.query;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.time.Duration;

/** Decides whether a transaction copies the rows of its rewrites again after a conflict, and whether other input pauses for that. */
final class RewriteAttempts {
    private static final int MAX_REPETITION_COUNT = 5;

    /** Once the copies have taken this long, only the first repetition is made. */
    private static final long MAX_TOTAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** Leaves the rest of a pause of 500 ms to the upload and the commit. */
    private static final long MAX_PAUSED_COPY_NANOS = Duration.ofMillis(250).toNanos();

    private long attemptNanos;
    private long totalNanos;
    private int repetitionCount;

    /** Runs a copy of the current attempt. */
    void runCopy(Runnable copy) {
        long startNanos = System.nanoTime();
        copy.run();
        long durationNanos = System.nanoTime() - startNanos;
        attemptNanos += durationNanos;
        totalNanos += durationNanos;
    }

    boolean allowsRepetition(LockstepException failure) {
        return (failure.getCode() == ErrorCode.SERIALIZATION_FAILURE || failure.getCode() == ErrorCode.CATALOG_CONFLICT)
                && (repetitionCount == 0 || (repetitionCount < MAX_REPETITION_COUNT && totalNanos < MAX_TOTAL_NANOS));
    }

    /** Starts the next attempt, and returns whether it is expected to fit into a pause of all other input. */
    boolean beginRepetition() {
        boolean fitsPause = attemptNanos < MAX_PAUSED_COPY_NANOS;
        attemptNanos = 0;
        repetitionCount++;
        return fitsPause;
    }
}
