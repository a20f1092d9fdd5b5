package dev.lockstep.worker.exchange;

import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;
import java.util.List;

/**
 * Everything that one group sends to a neighbor in one round, possibly nothing. Either replica's copy will do.
 *
 * @param destinationGroup the group that the sender means; the receiving worker may have moved to another
 * @param completedTimestamp acknowledges that the sender needs no message up to this timestamp
 */
public record ExchangeMessage(
        long generation,
        int sourceGroup,
        int destinationGroup,
        long completedTimestamp,
        Round round,
        List<byte[]> payloads) {
    public static final MessageType<ExchangeMessage> TYPE = MessageType.of(300, Lane.LIVE, ExchangeMessage.class);
}
