package dev.lockstep.backup;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/** Immutable named objects. Implementations are thread-safe. */
interface ObjectStore {
    /** Opens a directory, or {@code s3://BUCKET[/PREFIX]}. */
    static ObjectStore open(String location) throws IOException {
        return location.startsWith("s3://") ? new S3Store(URI.create(location)) : new DirectoryStore(Path.of(location));
    }

    /** Returns once the object is durable. It is never visible in part. */
    void writeObject(String name, byte[] bytes) throws IOException;

    byte[] readObject(String name) throws IOException;

    List<String> listNames(String prefix) throws IOException;

    void deleteObject(String name) throws IOException;
}
