package dev.lockstep.worker.exchange;

import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * An explicit acknowledgment, for a replica that has no {@link ExchangeMessage} to carry one.
 *
 * @param completedTimestamp the sender needs the messages after this timestamp; it is lower after a restart
 * @param retainedAfterTimestamp the sender can supply the messages after this timestamp
 * @param missingRound asks for the messages from this round on again
 */
public record ExchangeStatus(
        long generation,
        int sourceGroup,
        int destinationGroup,
        long completedTimestamp,
        long retainedAfterTimestamp,
        boolean isReplyRequested,
        @Nullable Round missingRound) {
    public static final MessageType<ExchangeStatus> TYPE = MessageType.of(301, Lane.LIVE, ExchangeStatus.class);
}
