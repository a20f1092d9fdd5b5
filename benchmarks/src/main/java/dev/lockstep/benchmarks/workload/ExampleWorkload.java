package dev.lockstep.benchmarks.workload;

/** A workload whose schema.sql and views.sql are in a directory under examples/. */
public abstract class ExampleWorkload implements Workload {
    private final String directoryName;

    protected ExampleWorkload(String directoryName) {
        this.directoryName = directoryName;
    }

    @Override
    public final String getSchemaSql() {
        return ExampleFiles.readFile(directoryName + "/schema.sql");
    }

    @Override
    public final String getViewsSql() {
        return ExampleFiles.readFile(directoryName + "/views.sql");
    }
}
