package dev.lockstep.transport.rpc;

import dev.lockstep.transport.Lane;

/** A request with a response, both on {@code lane}. See {@link MessageType} for the id ranges. */
public record RpcType<Q, R>(int id, Lane lane, RecordCodec<Q> requestCodec, RecordCodec<R> responseCodec) {
    /** A request or response without fields. */
    public record Empty() {}

    public static <Q, R> RpcType<Q, R> of(int id, Lane lane, Class<Q> requestClass, Class<R> responseClass) {
        return new RpcType<>(id, lane, RecordCodec.of(requestClass), RecordCodec.of(responseClass));
    }
}
