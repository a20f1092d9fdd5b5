package dev.lockstep.verifier.workload;

import dev.lockstep.verifier.model.Change;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The schema and the transactions of a run. Thread-safe. */
public interface Workload extends Closeable {
    /** Returns the {@code CREATE TABLE} and {@code CREATE MATERIALIZED VIEW} statements. */
    String getScript() throws IOException;

    /** Returns the transactions to apply before the traffic. The caller closes the stream. */
    Stream<List<Change>> openInitialData() throws IOException;

    /** Returns at most {@code count} transactions, and none once the workload is exhausted. */
    List<List<Change>> generateTransactions(Random random, int count) throws IOException;

    /** Returns a transaction for the SQL interface, which may select rows by other columns than the primary key. */
    List<Change> generateSqlTransaction(Random random);

    /** Returns a transaction whose effect does not depend on its order among the others. */
    List<Change> generateCommutingTransaction(Random random);

    @Override
    default void close() throws IOException {}
}
