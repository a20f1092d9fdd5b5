package dev.lockstep.core;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.Deflater;
import java.util.zip.InflaterInputStream;

/**
 * A change of the stored catalog, which is a map from keys to nonempty byte strings. A whole catalog is its difference from
 * the empty map. The encoding is
 *
 * <pre>
 * format version | deflated list of (key, value) | CRC32C (4 bytes)
 * </pre>
 *
 * @param entries the new value of each changed key, which is empty if the key is removed
 */
public record CatalogDifference(SortedMap<String, byte[]> entries) {
    /** Format 2 stored a whole catalog as one byte string. It is read as a map with this one key. */
    public static final String FORMAT_2_KEY = "format-2";

    /** Starts the keys of tables, whose definitions the sequencers keep for a while after their removal. */
    public static final String TABLE_PREFIX = "table/";

    /** Starts the keys of views, whose last values the sequencers also keep for a while. */
    public static final String VIEW_PREFIX = "view/";

    /** Starts the key that each pool with views has. A change rewrites it if the pool must compute the change's timestamp. */
    public static final String POOL_PREFIX = "pool/";

    /** A change rewrites this key if the pools that it names must also compute the timestamp before its own. */
    public static final String POOL_BARRIER_KEY = "barrier/";

    private static final int WHOLE_FORMAT_VERSION = 2;
    private static final int FORMAT_VERSION = 3;

    /** Decodes a difference, or throws DATA_CORRUPTED. An empty array changes nothing. */
    public static CatalogDifference decode(byte[] bytes) {
        SortedMap<String, byte[]> entries = new TreeMap<>();
        if (bytes.length == 0) {
            return new CatalogDifference(entries);
        }
        int contentSize = bytes.length - Integer.BYTES;
        if (contentSize < 0
                || LittleEndian.getInt(bytes, contentSize) != Hashing.computeChecksum(bytes, 0, contentSize)) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED, "catalog of sizeBytes=%d fails its checksum", bytes.length);
        }
        if (new ByteReader(bytes).readVersion("catalog", WHOLE_FORMAT_VERSION, FORMAT_VERSION)
                == WHOLE_FORMAT_VERSION) {
            entries.put(FORMAT_2_KEY, bytes);
            return new CatalogDifference(entries);
        }
        try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(bytes, 1, contentSize - 1))) {
            for (ByteReader reader = new ByteReader(input.readAllBytes()); reader.hasRemaining(); ) {
                entries.put(reader.readString(), reader.readBytes());
            }
            return new CatalogDifference(entries);
        } catch (IOException failure) {
            throw new LockstepException(ErrorCode.DATA_CORRUPTED, "the catalog cannot be decompressed", failure);
        }
    }

    /** Returns an encoded difference in the current format: the same array if it is in that format already. */
    public static byte[] upgradeFormat(byte[] bytes) {
        return bytes.length > 0 && bytes[0] == WHOLE_FORMAT_VERSION
                ? decode(bytes).encode()
                : bytes;
    }

    /** Returns the pools whose keys this difference changes. */
    public List<String> listPools() {
        return entries.subMap(POOL_PREFIX, POOL_PREFIX + Character.MAX_VALUE).keySet().stream()
                .map(key -> key.substring(POOL_PREFIX.length()))
                .toList();
    }

    public byte[] encode() {
        ByteWriter content = new ByteWriter();
        entries.forEach((key, value) -> content.writeString(key).writeBytes(value));
        ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
            deflater.setInput(content.getArray(), 0, content.getSize());
            deflater.finish();
            while (!deflater.finished()) {
                byte[] output = writer.reserve(1);
                writer.setSize(writer.getSize()
                        + deflater.deflate(output, writer.getSize(), output.length - writer.getSize()));
            }
        }
        return writer.writeInt(Hashing.computeChecksum(writer.getArray(), 0, writer.getSize()))
                .toByteArray();
    }
}
