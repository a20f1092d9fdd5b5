package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.function.Executable;

/**
 * Runs a {@code lockstep} launcher as a user would.
 *
 * @param environment further variables, each as {@code NAME=VALUE}
 */
record LockstepCommand(Path launcher, String javaOptions, List<String> environment) {
    static final Path PROJECT_DIRECTORY = Path.of("..").toAbsolutePath().normalize();
    static final LockstepCommand CHECKOUT = new LockstepCommand(PROJECT_DIRECTORY.resolve("bin/lockstep"));

    LockstepCommand(Path launcher) {
        this(launcher, "");
    }

    LockstepCommand(Path launcher, String javaOptions) {
        this(launcher, javaOptions, List.of());
    }

    /** Returns the standard output of a command that must succeed. The arguments are separated by spaces. */
    String run(String arguments) throws IOException, InterruptedException {
        return runProgram(createCommand(arguments));
    }

    /** Returns the output of a command that must exit with status 1. */
    String runExpectingFailure(String arguments) throws IOException, InterruptedException {
        return runProgram(createCommand(arguments), 1);
    }

    /** Starts a command, and kills it as soon as {@code assertion} holds. */
    void runUntil(String arguments, Executable assertion) throws IOException, InterruptedException {
        Process process = startProgram(createCommand(arguments));
        try {
            Database.waitUntil(assertion);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private List<String> createCommand(String arguments) {
        List<String> command = new ArrayList<>(List.of("env", "LOCKSTEP_JAVA_OPTIONS=" + javaOptions));
        command.addAll(environment);
        command.add(launcher.toString());
        command.addAll(List.of(arguments.split(" ")));
        return command;
    }

    JsonNode runForJson(String arguments) throws IOException, InterruptedException {
        return new ObjectMapper()
                .readTree(run(arguments + " --json").lines().toList().getLast());
    }

    static String runProgram(List<String> command) throws IOException, InterruptedException {
        return runProgram(command, 0);
    }

    private static String runProgram(List<String> command, int expectedStatus)
            throws IOException, InterruptedException {
        Process process = startProgram(command);
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor())
                .as("exit status of %s, which printed:%n%s", command, output)
                .isEqualTo(expectedStatus);
        return output;
    }

    private static Process startProgram(List<String> command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("LOCKSTEP_SKIP_BUILD", "1");
        return builder.start();
    }
}
