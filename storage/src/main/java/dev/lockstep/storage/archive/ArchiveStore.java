package dev.lockstep.storage.archive;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Named objects outside the cluster, which several clusters may access at once. A name is {@code DIRECTORY/FILE}.
 *
 * <p>Calls block and are thread-safe. A write is atomic and durable when it returns, and its outcome is unknown if it throws.
 */
public interface ArchiveStore {
    /** Writes the object unless it exists, and returns whether it did. Of concurrent calls for one name, at most one succeeds. */
    boolean createObject(String name, byte[] bytes) throws IOException;

    /** Creates or overwrites the object. */
    void replaceObject(String name, byte[] bytes) throws IOException;

    /** Returns the object's bytes, or nothing if it does not exist. */
    Optional<byte[]> readObject(String name) throws IOException;

    /** Returns, in ascending order, the file names in {@code directory} between {@code afterFileName} and {@code beforeFileName}, both exclusive. */
    List<String> listFileNames(String directory, String afterFileName, String beforeFileName) throws IOException;

    /** Deletes the object if it exists. */
    void deleteObject(String name) throws IOException;
}
