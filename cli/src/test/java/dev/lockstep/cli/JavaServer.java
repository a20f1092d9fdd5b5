package dev.lockstep.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A server in a JVM of its own, which a test kills and starts again. */
final class JavaServer implements AutoCloseable {
    private final ProcessBuilder builder;
    private Process process;

    JavaServer(Path logFile, String... arguments) throws IOException {
        builder = new ProcessBuilder(createCommand(arguments))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        startProcess();
    }

    /** Returns the command of a small JVM with the tests' class path. */
    static List<String> createCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(List.of(arguments));
        return command;
    }

    void startProcess() throws IOException {
        process = builder.start();
    }

    void killProcess() {
        process.destroyForcibly().onExit().join();
    }

    @Override
    public void close() {
        killProcess();
    }
}
