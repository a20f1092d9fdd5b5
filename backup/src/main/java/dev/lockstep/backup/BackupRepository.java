package dev.lockstep.backup;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.lockstep.backup.BackupManifest.Pack;
import dev.lockstep.backup.BackupManifest.PackedBlob;
import dev.lockstep.core.Hashing;
import dev.lockstep.log.BlobId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;

/** The backups of one cluster: objects named {@code manifest-TIMESTAMP} and {@code pack-ID}, each ending in its CRC-32C. */
public final class BackupRepository {
    private static final String MANIFEST_PREFIX = "manifest-";

    private final ObjectStore store;

    public BackupRepository(String location) throws IOException {
        store = ObjectStore.open(location);
    }

    /** Returns the timestamps of the complete backups. */
    public NavigableSet<Long> listTimestamps() throws IOException {
        return store.listNames(MANIFEST_PREFIX).stream()
                .map(name -> Long.parseLong(name.substring(MANIFEST_PREFIX.length())))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Deletes the backups that no restore to {@code timestamp} or later needs, and returns their number. */
    public int deleteBefore(long timestamp) throws IOException {
        NavigableSet<Long> timestamps = listTimestamps();
        Long oldestKept = timestamps.floor(timestamp);
        if (oldestKept == null) {
            return 0;
        }
        // A backup inherits packs only from its predecessor, so no later one has a pack that this one has given up.
        Set<String> keptNames = readPackNames(oldestKept);
        for (long deleted : timestamps.headSet(oldestKept)) {
            List<Pack> packs = readManifest(deleted).packs();
            // The successor stays complete until its own manifest is deleted, in case this method fails.
            Set<String> successorNames =
                    readPackNames(timestamps.tailSet(deleted, false).first());
            store.deleteObject(MANIFEST_PREFIX + deleted);
            for (Pack pack : packs) {
                if (!keptNames.contains(pack.name()) && !successorNames.contains(pack.name())) {
                    deletePack(pack);
                }
            }
        }
        return timestamps.headSet(oldestKept).size();
    }

    BackupManifest readManifest(long timestamp) throws IOException {
        return BackupManifest.CODEC.decode(readVerified(MANIFEST_PREFIX + timestamp));
    }

    void writeManifest(long timestamp, BackupManifest manifest) throws IOException {
        writeChecksummed(MANIFEST_PREFIX + timestamp, BackupManifest.CODEC.encode(manifest));
    }

    Pack writePack(Map<BlobId, byte[]> blobs) throws IOException {
        String name = "pack-" + UUID.randomUUID();
        writeChecksummed(name, Bytes.concat(blobs.values().toArray(byte[][]::new)));
        return new Pack(
                name,
                blobs.entrySet().stream()
                        .map(blob -> new PackedBlob(blob.getKey(), blob.getValue().length))
                        .toList());
    }

    Map<BlobId, byte[]> readPack(Pack pack) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(readVerified(pack.name()));
        Map<BlobId, byte[]> blobs = new LinkedHashMap<>();
        for (PackedBlob blob : pack.blobs()) {
            bytes.get(blobs.computeIfAbsent(blob.id(), _ -> new byte[blob.sizeBytes()]));
        }
        return blobs;
    }

    void deletePack(Pack pack) throws IOException {
        store.deleteObject(pack.name());
    }

    private Set<String> readPackNames(long timestamp) throws IOException {
        return readManifest(timestamp).packs().stream().map(Pack::name).collect(Collectors.toSet());
    }

    private void writeChecksummed(String name, byte[] bytes) throws IOException {
        store.writeObject(name, Bytes.concat(bytes, Ints.toByteArray(Hashing.computeChecksum(bytes, 0, bytes.length))));
    }

    private byte[] readVerified(String name) throws IOException {
        byte[] bytes = store.readObject(name);
        int length = bytes.length - Integer.BYTES;
        if (length < 0 || ByteBuffer.wrap(bytes).getInt(length) != Hashing.computeChecksum(bytes, 0, length)) {
            throw new IOException("backup object=%s does not match its checksum".formatted(name));
        }
        return Arrays.copyOf(bytes, length);
    }
}
