package dev.lockstep.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates a JVM class data archive of what this node has loaded, which shortens its next start. The JVM would do that only at an
 * orderly exit, which a node does not have. {@code bin/lockstep} names the files and passes the archive to that start.
 */
final class ClassArchive {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClassArchive.class);
    private static final String PREFIX_PROPERTY = "lockstep.classArchivePrefix";
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(90);

    /** An archive has about 60 MB, which must not take the last space from the node's data. */
    private static final long MIN_FREE_BYTES = 1L << 30;

    /** An archive is valid only for the same values of these options. */
    private static final List<String> INHERITED_OPTIONS =
            List.of("UseZGC", "UseCompressedOops", "UseCompactObjectHeaders");

    private ClassArchive() {}

    /** Blocks until the archive exists, if the launcher has asked for one. A failure only leaves the next start slower. */
    static void createAfterWarmUp() throws InterruptedException {
        String prefix = System.getProperty(PREFIX_PROPERTY);
        if (prefix == null) {
            return;
        }
        try {
            Path classList = Path.of(prefix + ".list").toAbsolutePath();
            deleteOtherFiles(classList);
            Thread.sleep(WARM_UP_DURATION);
            if (classList.toFile().getUsableSpace() >= MIN_FREE_BYTES) {
                createArchive(classList, Path.of(prefix + ".jsa"), System.getProperty("java.class.path"));
            }
        } catch (IOException failure) {
            LOGGER.warn("Cannot create the class archive with prefix={}: {}", prefix, failure.toString());
        }
    }

    /** Archives the classes of the complete lines of {@code classList}, to which the JVM may be appending. */
    static void createArchive(Path classList, Path archive, String classPath) throws IOException, InterruptedException {
        Path completeList = Path.of(classList + ".partial");
        Path partialArchive = Path.of(archive + ".partial");
        try {
            String lines = Files.readString(classList, StandardCharsets.ISO_8859_1);
            Files.writeString(
                    completeList, lines.substring(0, lines.lastIndexOf('\n') + 1), StandardCharsets.ISO_8859_1);
            int exitStatus = new ProcessBuilder(buildCommand(completeList, partialArchive, classPath))
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .waitFor();
            if (exitStatus != 0) {
                throw new IOException("java -Xshare:dump ended with exitStatus=" + exitStatus);
            }
            try (FileChannel file = FileChannel.open(partialArchive, StandardOpenOption.READ)) {
                file.force(true);
            }
            Files.move(partialArchive, archive, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(completeList);
            Files.deleteIfExists(partialArchive);
        }
    }

    private static List<String> buildCommand(Path classList, Path archive, String classPath) {
        List<String> command = new ArrayList<>(List.of(
                "nice",
                "-n",
                "19",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx256m",
                "-Xshare:dump",
                "-XX:SharedClassListFile=" + classList,
                "-XX:SharedArchiveFile=" + archive,
                "-cp",
                classPath));
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        for (String name : INHERITED_OPTIONS) {
            command.add("-XX:" + (Boolean.parseBoolean(options.getVMOption(name).getValue()) ? "+" : "-") + name);
        }
        return command;
    }

    /** Deletes the lists and archives of other builds and options. */
    private static void deleteOtherFiles(Path classList) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(
                Objects.requireNonNull(classList.getParent()), "classes-[0-9]*.{list,jsa,partial}")) {
            for (Path file : files) {
                if (!file.equals(classList)) {
                    Files.delete(file);
                }
            }
        }
    }
}
