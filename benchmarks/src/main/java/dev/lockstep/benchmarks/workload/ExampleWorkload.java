package dev.lockstep.benchmarks.workload;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** A workload whose schema.sql and views.sql are in a directory under examples/, which the build packages. */
public abstract class ExampleWorkload implements Workload {
    private final String directoryName;

    protected ExampleWorkload(String directoryName) {
        this.directoryName = directoryName;
    }

    @Override
    public final String getSchemaSql() {
        return readFile("schema.sql");
    }

    @Override
    public String getViewsSql() {
        return readFile("views.sql");
    }

    protected final String readFile(String fileName) {
        try {
            return Resources.toString(
                    Resources.getResource("examples/" + directoryName + "/" + fileName), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
