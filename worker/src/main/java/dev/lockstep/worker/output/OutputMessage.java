package dev.lockstep.worker.output;

import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;

/** The output at one timestamp of the subscribed range whose head is {@code headGroup}. */
public record OutputMessage(long generation, long streamId, int headGroup, CompletedTimestamp output) {
    public static final MessageType<OutputMessage> TYPE = MessageType.of(321, Lane.LIVE, OutputMessage.class);
}
