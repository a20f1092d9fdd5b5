package dev.lockstep.transport.rpc;

import dev.lockstep.transport.Lane;

/**
 * A one-way message. Message and RPC ids share one space: 100-199 belong to the log, 200-299 to the sequencer, 300-399
 * to the workers and 400-499 to the gateways.
 */
public record MessageType<M>(int id, Lane lane, RecordCodec<M> codec) {
    public static <M> MessageType<M> of(int id, Lane lane, Class<M> messageClass) {
        return new MessageType<>(id, lane, RecordCodec.of(messageClass));
    }
}
