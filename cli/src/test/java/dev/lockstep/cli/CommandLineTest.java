package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.Model.CommandSpec;

final class CommandLineTest {
    @TempDir
    private Path directory;

    @Test
    void takesNodeOptionsFromAFileUnlessTheCommandLineGivesThem() throws IOException {
        Path file = Files.writeString(
                directory.resolve("node.properties"),
                "zone = east \r\nmemory-budget=2g\ntimestamp-interval=50ms\nthreads=2\n");
        CommandSpec node = Main.createCommandLine()
                .parseArgs("node", "--threads", "3", "--config", file.toString())
                .subcommand()
                .commandSpec();

        assertThat(node.findOption("--zone").<String>getValue()).isEqualTo("east");
        assertThat(node.findOption("--memory-budget").<Long>getValue()).isEqualTo(2L << 30);
        assertThat(node.findOption("--timestamp-interval").<Duration>getValue()).isEqualTo(Duration.ofMillis(50));
        assertThat(node.findOption("--threads").<Integer>getValue()).isEqualTo(3);
    }

    @Test
    void namesAnUnknownOptionOfTheFile() throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), "thread=2\n");
        assertThat(runFailingCommand("node", "--config", file.toString())).contains("Unknown option 'thread'");
    }

    @ParameterizedTest
    @CsvSource({
        "thread=1,Unknown option",
        "threads=many,not an int",
        "threads=0,must be positive",
        "log-copies=0,must be positive",
        "role=log,must differ",
        "http-port=8080,does not apply to a local cluster",
        "certificates=tls,does not apply to a local cluster"
    })
    void refusesAnInvalidNodeOptionBeforeItIsRemembered(String option, String message) {
        assertThat(runFailingCommand(
                        "cluster", "start", "--data-directory", directory.toString(), "--node-option", option))
                .contains(message);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void reportsUserErrorsWithoutAStackTrace() {
        assertThat(runFailingCommand("cluster", "status", "--data-directory", directory.toString()))
                .contains("holds no cluster")
                .doesNotContain("\tat ");
        assertThat(runFailingCommand("cluster", "start", "--data-directory", directory.toString(), "--workers", "0"))
                .contains("worker count=0");
        assertThat(runFailingCommand("bench", "--duration", "soon")).contains("'soon' is not a duration");
    }

    private static String runFailingCommand(String... arguments) {
        StringWriter errors = new StringWriter();
        assertThat(Main.createCommandLine()
                        .setErr(new PrintWriter(errors, true))
                        .execute(arguments))
                .isNotZero();
        return errors.toString();
    }
}
