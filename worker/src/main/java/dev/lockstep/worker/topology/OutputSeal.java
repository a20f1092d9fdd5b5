package dev.lockstep.worker.topology;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.transport.rpc.StoredCodec;

/**
 * What the gateways have published: any generation that computes these timestamps again must reproduce it.
 *
 * @param generation that of the layout that computed {@code timestamp}
 * @param checksum that of all shards at {@code timestamp}
 * @param discardedTimestamp a replay has contradicted the output up to this timestamp, so no feed may resume there; or 0
 */
public record OutputSeal(long generation, long timestamp, OutputChecksum checksum, long discardedTimestamp) {
    public static final OutputSeal NONE = new OutputSeal(0, 0, OutputChecksum.UNKNOWN, 0);

    private static final StoredCodec<OutputSeal> CODEC = StoredCodec.of(OutputSeal.class);

    /** No bytes are {@link #NONE}. */
    public static OutputSeal decode(byte[] bytes) {
        return bytes.length == 0 ? NONE : CODEC.decode(bytes);
    }

    public byte[] encode() {
        return CODEC.encode(this);
    }

    /** Returns {@code reported} if it continues this seal, and otherwise this seal. */
    public OutputSeal advanceTo(OutputSeal reported) {
        return reported.timestamp > timestamp
                        && reported.generation >= generation
                        && reported.discardedTimestamp == discardedTimestamp
                ? reported
                : this;
    }
}
