package dev.lockstep.storage.archive;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;

/** Where an archive is stored. Its string form names it in messages, and has no credentials. */
public interface ArchiveLocation {
    /** Parses a directory or {@code s3://BUCKET/PREFIX}, without accessing it. */
    static ArchiveLocation parseLocation(String text) {
        if (text.regionMatches(true, 0, S3Location.SCHEME_PREFIX, 0, S3Location.SCHEME_PREFIX.length())) {
            return S3Location.parseUri(text);
        }
        checkArgument(
                !text.isBlank() && !text.matches("[A-Za-z][A-Za-z0-9]*:/.*"),
                "an archive location must be a directory or s3://BUCKET/PREFIX");
        return new DirectoryStore(Path.of(text).toAbsolutePath().normalize());
    }

    ArchiveStore openStore() throws IOException;

    /** Returns a text that {@link #parseLocation} turns into this location, whatever the working directory. */
    String formatLocation();
}
