package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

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
        List<String> command = new ArrayList<>(List.of("env", "LOCKSTEP_JAVA_OPTIONS=" + javaOptions));
        command.addAll(environment);
        command.add(launcher.toString());
        command.addAll(List.of(arguments.split(" ")));
        return runProgram(command);
    }

    JsonNode runForJson(String arguments) throws IOException, InterruptedException {
        return new ObjectMapper()
                .readTree(run(arguments + " --json").lines().toList().getLast());
    }

    static String runProgram(List<String> command) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("LOCKSTEP_SKIP_BUILD", "1");
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor())
                .as("exit status of %s, which printed:%n%s", command, output)
                .isZero();
        return output;
    }
}
