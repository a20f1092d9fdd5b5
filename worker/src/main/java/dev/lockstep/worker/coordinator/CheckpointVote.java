package dev.lockstep.worker.coordinator;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;

/** A replica's checksum at a checkpoint timestamp. Its heartbeats have it too, but those can take seconds to arrive. */
public record CheckpointVote(long generation, int groupIndex, long timestamp, OutputChecksum checksum) {
    static final MessageType<CheckpointVote> TYPE = MessageType.of(383, Lane.LIVE, CheckpointVote.class);
}
