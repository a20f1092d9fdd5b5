package dev.lockstep.backup.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.storage.archive.ArchiveStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Reads and writes an archive's objects, and turns each failure into an error that names the object.
 *
 * <pre>
 * payload | format version (4 bytes) | CRC32C of the object's name and the preceding bytes (4)
 * </pre>
 *
 * @param archiveId unless 0, a write fails if the location lacks this id afterward
 */
record ChecksummedStore(ArchiveStore store, String location, long archiveId) {
    private static final int FORMAT_VERSION = 2;
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private interface Operation<T> {
        T execute() throws IOException;
    }

    boolean createObject(String name, List<byte[]> pieces) {
        boolean isCreated = accessObject(name, () -> store.createObject(name, encodeObject(name, pieces)));
        checkIdentity();
        return isCreated;
    }

    void replaceObject(String name, List<byte[]> pieces) {
        accessObject(name, () -> {
            store.replaceObject(name, encodeObject(name, pieces));
            return true;
        });
        checkIdentity();
    }

    Optional<ArchiveIdentity> findIdentity() {
        return findObject(ArchiveIdentity.OBJECT_NAME)
                .map(payload -> ArchiveIdentity.CODEC.decode(payload.readRaw(payload.getRemaining())));
    }

    void checkIdentity() {
        if (archiveId != 0 && findIdentity().map(ArchiveIdentity::id).orElse(0L) != archiveId) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "%s has lost the archive with id=%016x; mount it again",
                    location,
                    archiveId);
        }
    }

    ByteReader readObject(String name) {
        return findObject(name).orElseThrow(() -> createDamageError(name, "is missing"));
    }

    Optional<ByteReader> findObject(String name) {
        return accessObject(name, () -> store.readObject(name)).map(bytes -> decodeObject(name, bytes));
    }

    List<String> listFileNames(String directory, String afterFileName, String beforeFileName) {
        return accessObject(directory, () -> store.listFileNames(directory, afterFileName, beforeFileName));
    }

    /** Returns {@code name}. */
    String deleteObject(String name) {
        return accessObject(name, () -> {
            store.deleteObject(name);
            return name;
        });
    }

    LockstepException createDamageError(String name, String problem) {
        return LockstepException.format(ErrorCode.DATA_CORRUPTED, "archive object %s/%s %s", location, name, problem);
    }

    private static byte[] encodeObject(String name, List<byte[]> pieces) {
        ByteBuffer object = ByteBuffer.allocate(
                pieces.stream().mapToInt(piece -> piece.length).sum() + TRAILER_BYTES);
        pieces.forEach(object::put);
        object.putInt(FORMAT_VERSION);
        return object.putInt(computeChecksum(name, object.array())).array();
    }

    private ByteReader decodeObject(String name, byte[] bytes) {
        int payloadBytes = bytes.length - TRAILER_BYTES;
        ByteBuffer object = ByteBuffer.wrap(bytes);
        if (payloadBytes < 0 || object.getInt(bytes.length - Integer.BYTES) != computeChecksum(name, bytes)) {
            throw createDamageError(name, "is corrupt, truncated or replaced: its checksum does not match");
        }
        if (object.getInt(payloadBytes) > FORMAT_VERSION) {
            throw createDamageError(
                    name, "has formatVersion=%d, which needs a later release".formatted(object.getInt(payloadBytes)));
        }
        return new ByteReader(bytes, 0, payloadBytes);
    }

    private static int computeChecksum(String name, byte[] object) {
        CRC32C checksum = new CRC32C();
        checksum.update(name.getBytes(UTF_8));
        checksum.update(object, 0, object.length - Integer.BYTES);
        return (int) checksum.getValue();
    }

    private <T> T accessObject(String name, Operation<T> operation) {
        try {
            return operation.execute();
        } catch (IOException | UncheckedIOException failure) {
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE,
                    "cannot access archive object %s/%s: %s".formatted(location, name, failure),
                    failure);
        }
    }
}
