package dev.lockstep.worker.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Hashing;
import dev.lockstep.log.LogClient;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The checkpoint that a worker will probably restore after a restart, saved on its disk. The worker then loads its cached parts
 * while the sequencers still elect a leader. The hint may be outdated or of another cluster, so the topology must confirm it.
 *
 * @param manifest the encoded {@link GroupManifest} of the worker's group
 */
public record RestartHint(int formatVersion, Layout layout, int groupIndex, Checkpoint checkpoint, byte[] manifest) {
    private static final String FILE_NAME = "restart-hint";
    private static final int FORMAT_VERSION = 1;
    private static final StoredCodec<RestartHint> CODEC = StoredCodec.of(RestartHint.class);

    public RestartHint {
        checkArgument(formatVersion == FORMAT_VERSION, "restart hint formatVersion=%s is not supported", formatVersion);
    }

    /** Saves the hint for a checkpoint that {@code layout} has written. The file has a CRC-32C and then the record. */
    public static CompletableFuture<Void> saveHint(
            Disk disk, LogClient log, Layout layout, int groupIndex, Checkpoint checkpoint) {
        return log.read(checkpoint.manifests().get(groupIndex), Lane.BULK).thenCompose(manifest -> {
            byte[] bytes = CODEC.encode(new RestartHint(FORMAT_VERSION, layout, groupIndex, checkpoint, manifest));
            byte[] checksum = Ints.toByteArray(Hashing.computeChecksum(bytes, 0, bytes.length));
            return disk.replace(FILE_NAME, List.of(ByteBuffer.wrap(checksum), ByteBuffer.wrap(bytes)), Lane.BULK);
        });
    }

    /** Reads the saved hint, and fails if it is absent or corrupt. */
    public static CompletableFuture<RestartHint> loadHint(Disk disk) {
        return disk.listFiles(FILE_NAME)
                .thenCompose(files ->
                        disk.read(FILE_NAME, 0, Math.toIntExact(files.getFirst().sizeBytes()), Lane.BULK))
                .thenApply(file -> {
                    byte[] bytes = Arrays.copyOfRange(file, Integer.BYTES, file.length);
                    checkArgument(
                            Ints.fromByteArray(file) == Hashing.computeChecksum(bytes, 0, bytes.length),
                            "file=%s has a wrong checksum",
                            FILE_NAME);
                    return CODEC.decode(bytes);
                });
    }
}
