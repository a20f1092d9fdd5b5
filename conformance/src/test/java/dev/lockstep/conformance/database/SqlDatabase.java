package dev.lockstep.conformance.database;

/** A database that the comparison drives with SQL text. */
public interface SqlDatabase extends AutoCloseable {
    /** Runs statements as one transaction; a failure throws. */
    void execute(String script);

    /** Runs one query; a failure is part of the result. */
    QueryResult query(String sql);

    @Override
    void close();
}
