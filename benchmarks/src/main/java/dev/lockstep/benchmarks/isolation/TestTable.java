package dev.lockstep.benchmarks.isolation;

import com.google.common.base.Strings;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.Transaction;
import dev.lockstep.core.TableDefinition;

/** A table with the columns id, category (id modulo 1,000), flag (always 0) and a distinct note of {@code noteLength}. */
public record TestTable(String name, int rowCount, int noteLength) {
    private static final int TRANSACTION_BYTES = 2 << 20;

    /** Creates and fills the table. */
    void loadRows(LockstepClient client) {
        long timestamp = client.getHighestTimestamp();
        client.execute(
                "CREATE TABLE %s (id bigint PRIMARY KEY, category bigint, flag bigint, note text)".formatted(name));
        TableDefinition table = client.getTable(name);
        int rowsPerTransaction = Math.max(1, TRANSACTION_BYTES / (noteLength + 3 * Long.BYTES));
        try (Producer producer = client.createProducer(name + "-" + timestamp)) {
            for (long id = 0; id < rowCount; ) {
                Transaction transaction = producer.beginTransaction();
                for (long end = Math.min(rowCount, id + rowsPerTransaction); id < end; id++) {
                    String note = Strings.padEnd("n" + id, noteLength, 'a');
                    transaction
                            .insert(table)
                            .set(0, id)
                            .set(1, id % 1000)
                            .set(2, 0L)
                            .set(3, note);
                }
                transaction.commit().join();
            }
        }
    }
}
