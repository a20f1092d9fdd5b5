package dev.lockstep.cli;

import static dev.lockstep.cli.LockstepCommand.runProgram;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The data directories that earlier builds wrote. */
final class ReleasedArchives {
    static final Path DIRECTORY = Path.of("src/test/released");
    private static final Path LIBRARY_DIRECTORY = Path.of("/usr/lib");
    private static final Duration OUTAGE = Duration.ofHours(2);

    private ReleasedArchives() {}

    /** An archive fixes its ports, so concurrent builds on one machine take turns. Closing the result releases the lock. */
    static FileChannel lockPorts() throws IOException {
        FileChannel channel = FileChannel.open(
                Path.of(System.getProperty("java.io.tmpdir"), "lockstep-released-data.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    static RunningCluster startCluster(Path clusterDirectory) throws Exception {
        return new RunningCluster(clusterDirectory, createCommand(clusterDirectory), "");
    }

    /**
     * Returns a command whose clocks are at {@link #OUTAGE} after the last write of the extracted files. With the real time, the catch-up would
     * grow with the archive's age.
     */
    static LockstepCommand createCommand(Path clusterDirectory) throws Exception {
        return createCommand(clusterDirectory, OUTAGE);
    }

    static LockstepCommand createCommand(Path clusterDirectory, Duration outage) throws Exception {
        long lastWriteMillis;
        try (Stream<Path> paths = Files.walk(clusterDirectory)) {
            lastWriteMillis = paths.filter(Files::isRegularFile)
                    .mapToLong(path -> path.toFile().lastModified())
                    .max()
                    .orElseThrow();
        }
        Duration clockOffset = outage.plusMillis(lastWriteMillis - System.currentTimeMillis());
        List<String> environment = List.of(
                "LD_PRELOAD=" + findFaketimeLibrary(),
                "FAKETIME=%+d".formatted(clockOffset.toSeconds()),
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0");
        return new LockstepCommand(LockstepCommand.CHECKOUT.launcher(), "", environment);
    }

    /** The {@code faketime} command would name it, but fails if a killed process with its process id has left a semaphore. */
    private static Path findFaketimeLibrary() throws IOException {
        try (Stream<Path> directories = Files.walk(LIBRARY_DIRECTORY, 1)) {
            return directories
                    .map(directory -> directory.resolve("faketime/libfaketimeMT.so.1"))
                    .filter(Files::exists)
                    .findFirst()
                    .orElseThrow(
                            () -> new FileNotFoundException("libfaketime is not installed in " + LIBRARY_DIRECTORY));
        }
    }

    /** Without its {@code directory.identity}, a sequencer does not take the extracted directory for a copy, as in an upgrade in place. */
    static void extractArchive(String fileName, Path outputDirectory) throws Exception {
        runProgram(List.of(
                "tar",
                "--exclude=directory.identity",
                "-xf",
                DIRECTORY.resolve(fileName).toString(),
                "-C",
                outputDirectory.toString()));
    }
}
