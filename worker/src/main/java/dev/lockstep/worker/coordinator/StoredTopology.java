package dev.lockstep.worker.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.transport.rpc.Tag;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of a pool's register in the sequencers' state. The Raft log checksums its bytes.
 *
 * @param outageAllowanceBytes see {@link OutageAllowance}; null if unknown
 */
public record StoredTopology(
        int formatVersion,
        Topology topology,
        List<Checkpoint> replayBases,
        @Tag(230) @Nullable Long outageAllowanceBytes) {
    private static final int FORMAT_VERSION = 7;
    private static final int OLDEST_FORMAT_VERSION = 5;
    private static final StoredCodec<StoredTopology> CODEC = StoredCodec.of(StoredTopology.class);

    public StoredTopology {
        checkArgument(
                formatVersion >= OLDEST_FORMAT_VERSION && formatVersion <= FORMAT_VERSION,
                "topology formatVersion=%s is not supported",
                formatVersion);
    }

    public static byte[] encode(Topology topology, List<Checkpoint> replayBases, @Nullable Long outageAllowanceBytes) {
        return CODEC.encode(new StoredTopology(FORMAT_VERSION, topology, replayBases, outageAllowanceBytes));
    }

    public static StoredTopology decode(byte[] value) {
        return CODEC.decode(value);
    }

    /** Returns the value of {@code state}, which is the empty topology of {@code pool} before the first update. */
    public static StoredTopology fromState(String pool, WorkerState state) {
        return state.value().length == 0
                ? new StoredTopology(
                        FORMAT_VERSION, Topology.createEmpty(pool, state.version()), List.of(Checkpoint.INITIAL), null)
                : decode(state.value());
    }
}
