package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sequencer.DirectoryOrigin;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectoryIdentityTest {
    /** {@code cp -a backup/. data} overwrites files in place, and {@code rsync} skips unchanged ones, so both keep inodes. */
    @Test
    void detectsARestoreThatOverwritesTheFiles(@TempDir Path directory) throws IOException {
        DirectoryIdentity identity = new DirectoryIdentity(directory);
        identity.saveIdentity();
        Map<Path, byte[]> backup = new HashMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                backup.put(file, Files.readAllBytes(file));
            }
        }
        identity.saveIdentity();
        assertThat(identity.readOrigin()).isEqualTo(DirectoryOrigin.ORIGINAL);

        for (Map.Entry<Path, byte[]> file : backup.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }

        assertThat(identity.readOrigin()).isEqualTo(DirectoryOrigin.COPIED);
        identity.saveIdentity();
        assertThat(identity.readOrigin()).isEqualTo(DirectoryOrigin.ORIGINAL);
    }

    @Test
    void detectsARestoreFromHardLinks(@TempDir Path directory, @TempDir Path backup) throws IOException {
        DirectoryIdentity identity = new DirectoryIdentity(directory);
        Path file = directory.resolve("directory.identity");
        identity.saveIdentity();
        Path link = Files.createLink(backup.resolve(file.getFileName()), file);
        new DirectoryIdentity(backup).saveIdentity();
        assertThat(identity.readOrigin()).as("after a start of the linked copy").isEqualTo(DirectoryOrigin.ORIGINAL);
        Files.delete(link);
        Files.createLink(link, file);
        identity.saveIdentity();

        Files.move(link, file, StandardCopyOption.REPLACE_EXISTING);

        assertThat(identity.readOrigin()).isEqualTo(DirectoryOrigin.COPIED);
    }

    @Test
    void ignoresTheTemporaryFileOfAnInterruptedSave(@TempDir Path directory) throws IOException {
        DirectoryIdentity identity = new DirectoryIdentity(directory);
        Path temporaryFile = directory.resolve("directory.identity.temporary");
        Files.writeString(temporaryFile, "machine_id=");
        assertThat(identity.readOrigin()).isEqualTo(DirectoryOrigin.UNKNOWN);

        identity.saveIdentity();
        Files.writeString(temporaryFile, "machine_id=");

        assertThat(identity.readOrigin()).isEqualTo(DirectoryOrigin.ORIGINAL);
    }
}
