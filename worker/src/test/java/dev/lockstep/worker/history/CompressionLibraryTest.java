package dev.lockstep.worker.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.worker.history.SectionCodec.EncodedSection;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM loads the library once, so the test starts another. */
final class CompressionLibraryTest {
    @Test
    void compressesOnlyOnceTheTemporaryDirectoryIsWritable(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + directory.resolve("missing"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        CompressionLibraryTest.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(process.inputReader().lines()).containsSubsequence("isCompressed=false", "isCompressed=true");
        assertThat(process.waitFor()).isZero();
    }

    static void main() throws IOException {
        List<ViewDelta> deltas = List.of(new ViewDelta(3, 10, 0, new byte[50_000]));
        EncodedSection plain = SectionCodec.encode(
                List.of(new CompletedTimestamp(20, 10, 1, 1, OutputChecksum.UNKNOWN, 0, deltas, List.of())), _ -> true);
        for (int attempt = 0; attempt < 2; attempt++) {
            System.out.println(
                    "isCompressed=" + (SectionCodec.compressBlocks(plain).bytes().length < plain.bytes().length));
            Files.createDirectories(Path.of(System.getProperty("java.io.tmpdir")));
        }
    }
}
