package dev.lockstep.worker.output;

import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;

/** The output at one timestamp of the subscribed range whose head is {@code headGroup}. A digest has no deltas. */
public record OutputMessage(
        long generation, long streamId, int headGroup, boolean isDigest, CompletedTimestamp output) {
    public static final MessageType<OutputMessage> TYPE = MessageType.of(321, Lane.LIVE, OutputMessage.class);
}
