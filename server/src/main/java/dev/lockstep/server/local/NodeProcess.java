package dev.lockstep.server.local;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts and finds the operating system process of one local node. */
public record NodeProcess(ClusterDirectory directory, LocalNode node) {
    private static final String LISTENING_STATE = "0A";

    /** The kernel refuses an unprivileged user's writes that are less than 100 ms apart. */
    private static final Duration AUTOGROUP_WRITE_INTERVAL = Duration.ofMillis(110);

    /** Returns the running process. A pid that another program has reused does not count. */
    public Optional<ProcessHandle> findProcess() {
        try {
            long pid =
                    Long.parseLong(Files.readString(directory.getPidFile(node)).strip());
            return ProcessHandle.of(pid).filter(this::isThisNode);
        } catch (NoSuchFileException | NumberFormatException _) {
            return Optional.empty();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the environment variables of the running process, separated by NUL characters. */
    Optional<String> readEnvironment() {
        return findProcess().flatMap(process -> {
            try {
                return Optional.of(Files.readString(
                        Path.of("/proc", Long.toString(process.pid()), "environ"), StandardCharsets.ISO_8859_1));
            } catch (IOException _) {
                return Optional.empty();
            }
        });
    }

    /** Returns whether the node's own process listens on all of its ports. */
    boolean isListening() {
        return findProcess()
                .filter(process -> listListeningPorts(process).containsAll(node.listPorts()))
                .isPresent();
    }

    /** Starts {@code lockstep node} in a session of its own, so that it outlives the caller's terminal. */
    Process start(Path launcher, LocalSettings settings) throws IOException {
        Path configurationFile = directory.getConfigurationFile(node);
        Properties properties = new Properties();
        properties.putAll(settings.getNodeOptions(node));
        try (Writer writer = Files.newBufferedWriter(configurationFile)) {
            properties.store(writer, "Rewritten by each start of the node");
        }
        ProcessBuilder builder = new ProcessBuilder(
                        "setsid",
                        "nice",
                        "-n",
                        Integer.toString(settings.getNiceness(node)),
                        launcher.toString(),
                        "node",
                        "--config",
                        configurationFile.toString())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.getLogFile(node).toFile()));
        builder.environment().put("LOCKSTEP_SKIP_BUILD", "1");
        builder.environment()
                .merge("LOCKSTEP_JAVA_OPTIONS", settings.getJavaOptions(node), (user, own) -> own + " " + user);
        Process process = builder.start();
        Files.writeString(directory.getPidFile(node), process.pid() + "\n");
        return process;
    }

    /**
     * Linux may schedule each session as a group, whatever the niceness of its threads. This sets the group's niceness, so
     * call it only once the process has its own session.
     */
    static void setSessionNiceness(Process process, int niceness) throws InterruptedException {
        Path file = Path.of("/proc", Long.toString(process.pid()), "autogroup");
        for (int attempt = 0; attempt < 2 && niceness != 0 && Files.isWritable(file); attempt++) {
            try {
                Files.writeString(file, Integer.toString(niceness), StandardOpenOption.WRITE);
                return;
            } catch (IOException _) {
                Thread.sleep(AUTOGROUP_WRITE_INTERVAL);
            }
        }
    }

    /** Returns whether a killed process may still hold ports and files. An unreaped one keeps only its main thread. */
    static boolean hasThreads(ProcessHandle process) {
        try {
            String status = Files.readString(Path.of("/proc", Long.toString(process.pid()), "status"));
            return !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
        } catch (IOException _) {
            return false;
        }
    }

    /** The socket tables have the local address in column 1, the state in column 3 and the inode in column 9. */
    private static Set<Integer> listListeningPorts(ProcessHandle process) {
        Path processDirectory = Path.of("/proc", Long.toString(process.pid()));
        Set<Integer> ports = new HashSet<>();
        try (Stream<Path> descriptors = Files.list(processDirectory.resolve("fd"))) {
            Set<String> openFiles = descriptors.map(NodeProcess::readLink).collect(Collectors.toSet());
            for (String tableName : List.of("net/tcp", "net/tcp6")) {
                Path table = processDirectory.resolve(tableName);
                for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                    List<String> columns = Splitter.on(' ').omitEmptyStrings().splitToList(line);
                    if (columns.get(3).equals(LISTENING_STATE)
                            && openFiles.contains("socket:[" + columns.get(9) + "]")) {
                        String address = columns.get(1);
                        ports.add(Integer.parseInt(address.substring(address.indexOf(':') + 1), 16));
                    }
                }
            }
            return ports;
        } catch (IOException | UncheckedIOException _) {
            return Set.of();
        }
    }

    /** Returns the target of a file descriptor, or the empty string if it has been closed. */
    private static String readLink(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (IOException _) {
            return "";
        }
    }

    /** The command line is empty during each {@code exec} of the launch, whereas the output stays the log file until that is rotated. */
    private boolean isThisNode(ProcessHandle process) {
        return writesLogFile(process) || hasConfigurationArgument(process);
    }

    private boolean writesLogFile(ProcessHandle process) {
        try {
            Path logFile = directory.getLogFile(node);
            return Files.isRegularFile(logFile)
                    && Files.isSameFile(Path.of("/proc", Long.toString(process.pid()), "fd", "1"), logFile);
        } catch (IOException _) {
            return false;
        }
    }

    private boolean hasConfigurationArgument(ProcessHandle process) {
        try {
            // ProcessHandle.Info omits the arguments of a long command line.
            String commandLine = Files.readString(Path.of("/proc", Long.toString(process.pid()), "cmdline"));
            List<String> arguments = List.of(commandLine.split("\0"));
            return !arguments.isEmpty()
                    && Files.isSameFile(Path.of(arguments.getLast()), directory.getConfigurationFile(node));
        } catch (IOException _) {
            return false;
        }
    }
}
