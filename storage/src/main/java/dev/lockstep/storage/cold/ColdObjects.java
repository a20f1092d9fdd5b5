package dev.lockstep.storage.cold;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.archive.ArchiveStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * One cluster's objects in cold storage. Calls block, and are thread-safe.
 *
 * <pre>
 * cold/CLUSTER/claims/OWNER-UPTIME                empty; see {@link ColdClaims}
 * cold/CLUSTER/PARTITION/STAMP-UNIQUE_ID-OWNER    data | format version (4 bytes) | CRC32C of the name and the preceding bytes (4)
 * </pre>
 *
 * @param clusterId the cluster's first timestamp, which its copies share
 */
record ColdObjects(ArchiveStore store, long clusterId) {
    static final int PARTITION_COUNT = 16;

    private static final int FORMAT_VERSION = 1;
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;
    private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{16})");

    /** Names the object that one owner has written for a blob. */
    record ObjectKey(BlobId blob, long ownerId) {}

    static int getPartition(BlobId blob) {
        return Math.floorMod(blob.uniqueId(), PARTITION_COUNT);
    }

    static String formatClaimsDirectory(long clusterId) {
        return "cold/" + clusterId + "/claims";
    }

    List<String> listClaims() throws IOException {
        return store.listFileNames(formatClaimsDirectory(clusterId), "", "~");
    }

    boolean hasClaim(String fileName) throws IOException {
        return store.readObject(formatClaimsDirectory(clusterId) + "/" + fileName)
                .isPresent();
    }

    void writeClaim(String fileName) throws IOException {
        store.replaceObject(formatClaimsDirectory(clusterId) + "/" + fileName, new byte[0]);
    }

    List<ObjectKey> listKeys(int partition) throws IOException {
        return store.listFileNames(formatPath(partition), "", "~").stream()
                .map(FILE_NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new ObjectKey(
                        new BlobId(
                                HexFormat.fromHexDigitsToLong(name.group(1)),
                                HexFormat.fromHexDigitsToLong(name.group(2))),
                        HexFormat.fromHexDigitsToLong(name.group(3))))
                .toList();
    }

    /** Returns the blob's data, or nothing if the object is absent. Throws DATA_CORRUPTED if it is damaged. */
    Optional<ByteBuffer> readBlob(ObjectKey key) throws IOException {
        String name = formatName(key);
        return store.readObject(name).map(bytes -> {
            ByteBuffer data = ByteBuffer.wrap(bytes, 0, Math.max(0, bytes.length - TRAILER_BYTES));
            if (!Arrays.equals(bytes, encodeObject(name, data))) {
                throw LockstepException.format(
                        ErrorCode.DATA_CORRUPTED,
                        "cold storage object %s has a wrong checksum or format version",
                        name);
            }
            return data;
        });
    }

    /** Returns once the object durably has {@code data}. One that another log node has written is compared instead of written again. */
    void writeBlob(ObjectKey key, ByteBuffer data) throws IOException {
        String name = formatName(key);
        byte[] bytes = encodeObject(name, data);
        if (!Arrays.equals(bytes, store.readObject(name).orElse(null))) {
            store.replaceObject(name, bytes);
        }
    }

    void deleteBlob(ObjectKey key) throws IOException {
        store.deleteObject(formatName(key));
    }

    private String formatName(ObjectKey key) {
        return "%s/%016x-%016x-%016x"
                .formatted(formatPath(getPartition(key.blob)), key.blob.stamp(), key.blob.uniqueId(), key.ownerId);
    }

    private String formatPath(int partition) {
        return "cold/" + clusterId + "/" + partition;
    }

    private static byte[] encodeObject(String name, ByteBuffer data) {
        ByteBuffer object = ByteBuffer.allocate(data.remaining() + TRAILER_BYTES)
                .put(data.duplicate())
                .putInt(FORMAT_VERSION);
        CRC32C checksum = new CRC32C();
        checksum.update(name.getBytes(StandardCharsets.UTF_8));
        checksum.update(object.array(), 0, object.position());
        return object.putInt((int) checksum.getValue()).array();
    }
}
