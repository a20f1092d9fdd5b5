package dev.lockstep.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
    @Test
    void ignoresAnIncompleteLastLine(@TempDir Path directory) throws Exception {
        Path classList =
                Files.writeString(directory.resolve("classes-1.list"), "java/lang/Object id: 0\njava/lang/String i");

        ClassArchive.createArchive(classList, directory.resolve("classes-1.jsa"), "");

        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("classes-1.list", "classes-1.jsa");
        assertThat(directory.resolve("classes-1.jsa")).isNotEmptyFile();
    }

    @Test
    void leavesNoArchiveAfterAFailure(@TempDir Path directory) throws Exception {
        Path classList =
                Files.writeString(directory.resolve("classes-1.list"), "java/lang/Object id: 0\njava/lang/String i\n");

        assertThatThrownBy(() -> ClassArchive.createArchive(classList, directory.resolve("classes-1.jsa"), ""))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("exitStatus=1");

        assertThat(directory.toFile().list()).containsExactly("classes-1.list");
    }
}
