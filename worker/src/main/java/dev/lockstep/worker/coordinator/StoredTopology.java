package dev.lockstep.worker.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Topology;
import java.util.List;

/** The coordinator's durable state. The Raft log checksums these bytes. */
public record StoredTopology(int formatVersion, Topology topology, List<Checkpoint> replayBases) {
    static final int FORMAT_VERSION = 5;
    static final StoredCodec<StoredTopology> CODEC = StoredCodec.of(StoredTopology.class);

    public StoredTopology {
        checkArgument(formatVersion == FORMAT_VERSION, "topology formatVersion=%s is not supported", formatVersion);
    }

    /** Returns the encoded state from which other workers form a first layout and restore the checkpoint. */
    public static byte[] removeWorkers(byte[] encoded) {
        if (encoded.length == 0) {
            return encoded;
        }
        StoredTopology stored = CODEC.decode(encoded);
        return CODEC.encode(new StoredTopology(FORMAT_VERSION, stored.topology.withoutWorkers(), stored.replayBases));
    }
}
