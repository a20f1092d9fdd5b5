package dev.lockstep.transport.rpc;

import dev.lockstep.transport.Lane;

/**
 * A one-way message. Message and RPC ids share one space: 100-199 belong to the log, 200-299 to the sequencer, 300-399
 * to the workers, 400-499 to the gateways and 500-599 to storage. Ids from 600 belong to features that span modules.
 */
public record MessageType<M>(int id, Lane lane, RecordCodec<M> codec) {
    public static <M> MessageType<M> of(int id, Lane lane, Class<M> messageClass) {
        return new MessageType<>(id, lane, RecordCodec.of(messageClass));
    }
}
