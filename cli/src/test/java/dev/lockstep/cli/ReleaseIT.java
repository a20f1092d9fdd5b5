package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReleaseIT {
    @Test
    void runsTheDemoFromTheUnpackedArchive(@TempDir Path directory) throws IOException, InterruptedException {
        String archive = LockstepCommand.runProgram(List.of(
                        LockstepCommand.PROJECT_DIRECTORY.resolve("bin/release").toString()))
                .strip();
        LockstepCommand.runProgram(List.of("tar", "-xzf", archive, "--strip-components=1", "-C", directory.toString()));

        String output = new LockstepCommand(directory.resolve("bin/lockstep")).run("demo --duration 5s --scale 0.001");

        assertThat(output).contains("psql postgresql://", "EUR total", "Every check held.");
    }
}
