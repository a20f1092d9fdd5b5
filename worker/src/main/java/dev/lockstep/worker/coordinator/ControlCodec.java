package dev.lockstep.worker.coordinator;

import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.transport.rpc.StoredCodec;

/** The stored form of a {@link ControlRecord}, which is empty for {@link ControlRecord#NONE}. */
public final class ControlCodec {
    private static final StoredCodec<ControlRecord> CODEC = StoredCodec.of(ControlRecord.class);

    private ControlCodec() {}

    static byte[] encode(ControlRecord control) {
        return control.equals(ControlRecord.NONE) ? new byte[0] : CODEC.encode(control);
    }

    public static ControlRecord decode(byte[] bytes) {
        return bytes.length == 0 ? ControlRecord.NONE : CODEC.decode(bytes);
    }
}
