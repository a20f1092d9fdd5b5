package dev.lockstep.sequencer;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.rpc.Tag;

/** The sequencers' decision on one {@link InputEntry}. */
public sealed interface EntryOutcome {
    /** Committed: the first transaction that is not skipped has {@code firstIndex} within {@code timestamp}. */
    record Accepted(long timestamp, int firstIndex) implements EntryOutcome {}

    /** Nothing was applied, because the entry does not follow {@code lastSequence}, or not the entry that it is chained to. */
    record Mismatch(long lastSequence) implements EntryOutcome {}

    /** Nothing was applied, because a chunk is behind the garbage fence. The transactions may be written again. */
    record Expired() implements EntryOutcome {}

    /** Nothing was applied, because the entry must be validated against at least catalog {@code requiredVersion}. */
    record StaleCatalog(long requiredVersion) implements EntryOutcome {}

    /** The entry failed with the {@link ErrorCode} that has {@code errorId}. */
    @Tag(5)
    record Refused(int errorId, String message) implements EntryOutcome {
        public static Refused of(LockstepException cause) {
            return new Refused(cause.getCode().getId(), cause.getMessage());
        }

        public LockstepException toException() {
            return new LockstepException(ErrorCode.fromId(errorId), message);
        }
    }
}
