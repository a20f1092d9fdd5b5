package dev.lockstep.simulation.cluster;

import dev.lockstep.transport.rpc.RpcType;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A message as the messenger frames it: its kind, type id and request id, and then its record. */
public record WireMessage(byte kind, int typeId, long requestId, byte[] body) {
    private static final int HEADER_BYTES = 11;
    private static final byte RESPONSE = 1;

    static WireMessage parse(byte[] message) {
        ByteBuffer header = ByteBuffer.wrap(message);
        return new WireMessage(
                header.get(),
                header.getShort(),
                header.getLong(),
                Arrays.copyOfRange(message, HEADER_BYTES, message.length));
    }

    public boolean isResponseTo(RpcType<?, ?> type) {
        return kind == RESPONSE && typeId == type.id();
    }

    public WireMessage withBody(byte[] newBody) {
        return new WireMessage(kind, typeId, requestId, newBody);
    }

    public WireMessage createResponse(byte[] responseBody) {
        return new WireMessage(RESPONSE, typeId, requestId, responseBody);
    }

    public byte[] encode() {
        return ByteBuffer.allocate(HEADER_BYTES + body.length)
                .put(kind)
                .putShort((short) typeId)
                .putLong(requestId)
                .put(body)
                .array();
    }
}
