package dev.lockstep.worker.input;

import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;
import dev.lockstep.worker.topology.GroupTree;

/** A timestamp record on its way down the {@link GroupTree} of one generation. */
public record RecordMessage(long generation, TimestampRecord record) {
    public static final MessageType<RecordMessage> TYPE = MessageType.of(310, Lane.LIVE, RecordMessage.class);
}
