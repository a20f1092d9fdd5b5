package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

final class ReleaseIT {
    @TempDir
    private static Path directory;

    @BeforeAll
    static void unpackArchive() throws IOException, InterruptedException {
        String archive = LockstepCommand.runProgram(List.of(
                        LockstepCommand.PROJECT_DIRECTORY.resolve("bin/release").toString()))
                .strip();
        LockstepCommand.runProgram(List.of("tar", "-xzf", archive, "--strip-components=1", "-C", directory.toString()));
    }

    @Test
    void runsTheDemoFromTheUnpackedArchive() throws IOException, InterruptedException {
        String output = new LockstepCommand(directory.resolve("bin/lockstep")).run("demo --duration 5s --scale 0.001");

        assertThat(output).contains("psql postgresql://", "EUR total", "Every check held.");
    }

    @Test
    @EnabledIfSystemProperty(named = "lockstep.java17Home", matches = ".+")
    void runsAMavenProjectWithTheClientOnJava17() throws IOException, InterruptedException {
        LockstepCommand lockstep = new LockstepCommand(directory.resolve("bin/lockstep"));
        String target = " --data-directory " + directory.resolve("data");
        lockstep.run("cluster start --sequencers 1 --log-nodes 1 --workers 1 --gateways 1" + target);
        try {
            String output = LockstepCommand.runProgram(List.of(
                    "env",
                    "JAVA_HOME=" + System.getProperty("lockstep.java17Home"),
                    LockstepCommand.PROJECT_DIRECTORY.resolve("mvnw").toString(),
                    "-q",
                    "-f",
                    directory.resolve("examples/java-client").toString(),
                    "-Dmaven.repo.local=" + directory.resolve("repository"),
                    "-Dmaven.repo.local.tail=" + System.getProperty("localRepository"),
                    "compile",
                    "exec:java",
                    "-Dexec.mainClass=Transfers",
                    "-Dexec.args="
                            + lockstep.runForJson("cluster status" + target)
                                    .findValue("client_url")
                                    .asText()));

            assertThat(output)
                    .contains("feed: [20000, 0.00]", "query: [[operating, -25000.00], [settlement, 25000.00]]");
        } finally {
            lockstep.run("cluster stop" + target);
        }
    }
}
