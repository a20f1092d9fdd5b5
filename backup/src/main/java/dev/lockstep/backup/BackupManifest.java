package dev.lockstep.backup;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.log.BlobId;
import dev.lockstep.sequencer.state.StateImage;
import dev.lockstep.transport.rpc.StoredCodec;
import java.util.List;
import java.util.Set;

/**
 * One backup. It is written after its packs, so a backup that has a manifest is complete.
 *
 * @param stateChunks the sequencers' snapshot
 * @param packs hold every blob that the snapshot lists; earlier backups may have written them
 */
record BackupManifest(int formatVersion, List<byte[]> stateChunks, List<Pack> packs) {
    static final int FORMAT_VERSION = 1;
    static final StoredCodec<BackupManifest> CODEC = StoredCodec.of(BackupManifest.class);

    /** An object that is the concatenation of blobs. */
    record Pack(String name, List<PackedBlob> blobs) {
        boolean containsAny(Set<BlobId> ids) {
            return blobs.stream().anyMatch(blob -> ids.contains(blob.id));
        }
    }

    record PackedBlob(BlobId id, int sizeBytes) {}

    BackupManifest {
        checkArgument(formatVersion == FORMAT_VERSION, "backup formatVersion=%s is not supported", formatVersion);
    }

    StateImage createImage() {
        return new StateImage(stateChunks);
    }
}
