package dev.lockstep.benchmarks.workload;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Reads the SQL files under examples/, which the build packages with this module. */
public final class ExampleFiles {
    private ExampleFiles() {}

    public static String readFile(String relativePath) {
        try {
            return Resources.toString(Resources.getResource("examples/" + relativePath), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
