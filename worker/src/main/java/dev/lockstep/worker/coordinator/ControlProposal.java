package dev.lockstep.worker.coordinator;

import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;

/**
 * Asks the coordinator to put {@code control} into the next record. It is sent after each timestamp until the log has it.
 *
 * @param loggedSemantics the log's version at {@code timestamp}
 */
public record ControlProposal(
        long generation, long timestamp, SemanticsVersion loggedSemantics, ControlRecord control) {
    static final MessageType<ControlProposal> TYPE = MessageType.of(381, Lane.LIVE, ControlProposal.class);
}
