package dev.lockstep.connectors.postgres.source;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the streamed transactions have done to one table since its files and partitions were last verified. */
final class StreamedWrites {
    /** Later transactions are kept only if they truncate or describe a partition. The rows of the others then prove nothing. */
    static final int MAX_TRANSACTION_COUNT = 100_000;

    /**
     * A complete transaction. insertCount and isInsertOnly cover its changes after its last TRUNCATE.
     *
     * @param partitionOids the partitions that it has written under a new description, as their first writer always does
     */
    record Transaction(
            int xid, boolean isTruncating, long insertCount, boolean isInsertOnly, Set<Long> partitionOids) {}

    private final List<Transaction> transactions = new ArrayList<>();

    /** The open transaction. */
    private final Set<Long> partitionOids = new HashSet<>();

    private boolean isTruncating;
    private long insertCount;
    private boolean isInsertOnly = true;

    void recordChange(boolean isInsert) {
        insertCount += isInsert ? 1 : 0;
        isInsertOnly &= isInsert;
    }

    void recordPartition(long partitionOid) {
        partitionOids.add(partitionOid);
    }

    void recordTruncation() {
        isTruncating = true;
        insertCount = 0;
        isInsertOnly = true;
    }

    void endTransaction(int xid) {
        if (isTruncating) {
            transactions.removeIf(transaction -> transaction.partitionOids.isEmpty());
        }
        boolean hasChanges = insertCount > 0 || !isInsertOnly;
        if (isTruncating || !partitionOids.isEmpty() || (hasChanges && transactions.size() < MAX_TRANSACTION_COUNT)) {
            transactions.add(new Transaction(xid, isTruncating, insertCount, isInsertOnly, Set.copyOf(partitionOids)));
        }
        partitionOids.clear();
        isTruncating = false;
        insertCount = 0;
        isInsertOnly = true;
    }

    /** Returns them in commit order. */
    List<Transaction> getTransactions() {
        return transactions;
    }

    @Nullable
    Transaction findTransaction(Predicate<Transaction> predicate) {
        return transactions.stream().filter(predicate).findFirst().orElse(null);
    }

    /** Returns the ids of the transactions that have committed after first and satisfy predicate. */
    Set<Integer> listLaterXids(Transaction first, Predicate<Transaction> predicate) {
        return transactions.stream()
                .skip(transactions.indexOf(first) + 1L)
                .filter(predicate)
                .map(Transaction::xid)
                .collect(Collectors.toSet());
    }

    /** Keeps the open transaction. */
    void clearTransactions() {
        transactions.clear();
    }
}
