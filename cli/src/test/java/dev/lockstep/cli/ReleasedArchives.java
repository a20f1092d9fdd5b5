package dev.lockstep.cli;

import static dev.lockstep.cli.LockstepCommand.runProgram;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The data directories that earlier builds wrote. */
final class ReleasedArchives {
    static final Path DIRECTORY = Path.of("src/test/released");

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

    static void extractArchive(String fileName, Path outputDirectory) throws Exception {
        runProgram(List.of("tar", "-xf", DIRECTORY.resolve(fileName).toString(), "-C", outputDirectory.toString()));
    }
}
