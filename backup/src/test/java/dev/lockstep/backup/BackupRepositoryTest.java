package dev.lockstep.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.backup.BackupManifest.Pack;
import dev.lockstep.log.BlobId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupRepositoryTest {
    private static final BlobId BLOB = new BlobId(1, 2);

    @TempDir
    private Path directory;

    private BackupRepository repository;

    @BeforeEach
    void openRepository() throws IOException {
        repository = new BackupRepository(directory.toString());
    }

    @Test
    void rejectsACorruptPack() throws IOException {
        Pack pack = writePack();
        assertThat(repository.readPack(pack).get(BLOB)).containsExactly(1, 2, 3);
        byte[] bytes = Files.readAllBytes(directory.resolve(pack.name()));
        bytes[1] ^= 4;
        Files.write(directory.resolve(pack.name()), bytes);

        assertThatThrownBy(() -> repository.readPack(pack)).hasMessageContaining("does not match its checksum");
    }

    @Test
    void keepsWhatARestoreWithinTheRetentionNeeds() throws IOException {
        Pack superseded = writePack();
        Pack shared = writePack();
        repository.writeManifest(10, createManifest(superseded, shared));
        repository.writeManifest(20, createManifest(shared));
        repository.writeManifest(30, createManifest(writePack()));

        assertThat(repository.deleteBefore(25)).isEqualTo(1);

        assertThat(repository.listTimestamps()).containsExactly(20L, 30L);
        assertThat(directory.resolve(shared.name())).exists();
        assertThat(directory.resolve(superseded.name())).doesNotExist();
        assertThatThrownBy(() -> new RestorePoint(repository, 15L)).hasMessageContaining("reach from 20 to 30");
    }

    @Test
    void leavesOnlyCompleteBackupsIfADeletionFails() throws IOException {
        Pack shared = writePack();
        Pack undeletable = new Pack("nonempty-directory", List.of());
        Files.createDirectories(directory.resolve(undeletable.name()).resolve("child"));
        repository.writeManifest(10, createManifest(shared, undeletable));
        repository.writeManifest(20, createManifest(shared));
        repository.writeManifest(30, createManifest(writePack()));

        assertThatThrownBy(() -> repository.deleteBefore(30)).isInstanceOf(IOException.class);

        assertThat(repository.listTimestamps()).containsExactly(20L, 30L);
        assertThat(directory.resolve(shared.name())).exists();
    }

    private Pack writePack() throws IOException {
        return repository.writePack(Map.of(BLOB, new byte[] {1, 2, 3}));
    }

    private static BackupManifest createManifest(Pack... packs) {
        return new BackupManifest(BackupManifest.FORMAT_VERSION, List.of(), List.of(packs));
    }
}
