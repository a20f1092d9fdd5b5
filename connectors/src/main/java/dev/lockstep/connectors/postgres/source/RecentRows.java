package dev.lockstep.connectors.postgres.source;

import dev.lockstep.connectors.source.SourceWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the stream has written lately, from which an update takes its unchanged TOAST values. Invariant: a row's
 * latest version is here or saved in Lockstep, unless {@link #saveEvictedRows} has work to do.
 */
final class RecentRows {
    private static final long MAX_SIZE_BYTES = 32 << 20;
    private static final int VALUE_OVERHEAD_BYTES = 96;

    private final TransactionSplitter transactions;
    private final SourceWriter writer;
    private final Map<List<Object>, Tuple> rowsByKey = new HashMap<>();

    /** The keys to which an expired row has moved. A saved row with such a key is another one, whose deletion is not saved yet. */
    private final Set<List<Object>> movedKeys = new HashSet<>();

    private long sizeBytes;
    private boolean hasEvictedCommittedRows;
    private boolean hasEvictedOpenRows;

    RecentRows(TransactionSplitter transactions, SourceWriter writer) {
        this.transactions = transactions;
        this.writer = writer;
    }

    @Nullable
    Tuple findRow(List<Object> key) {
        return rowsByKey.get(key);
    }

    boolean hasMovedWhileExpired(List<Object> key) {
        return movedKeys.contains(key);
    }

    void putRow(List<Object> key, Tuple row, boolean hasMovedWhileExpired) {
        rowsByKey.put(key, row);
        if (hasMovedWhileExpired) {
            movedKeys.add(key);
        } else {
            movedKeys.remove(key);
        }
        for (Object value : row.values()) {
            sizeBytes += VALUE_OVERHEAD_BYTES + (value instanceof byte[] text ? text.length : 0);
        }
        if (sizeBytes > MAX_SIZE_BYTES) {
            evictRows();
            skipRow();
        }
    }

    /** Notes that the open transaction has written a row that is not here. */
    void skipRow() {
        hasEvictedOpenRows = true;
    }

    /** Leaves at least half of the capacity to the next transaction. */
    void endTransaction() {
        hasEvictedCommittedRows |= hasEvictedOpenRows;
        hasEvictedOpenRows = false;
        if (sizeBytes > MAX_SIZE_BYTES / 2) {
            evictRows();
        }
    }

    /** Returns once a read of the tables finds every row that is not here. */
    void saveEvictedRows() {
        if (hasEvictedOpenRows) {
            transactions.commitPart();
        }
        if (hasEvictedOpenRows || hasEvictedCommittedRows) {
            writer.saveCommitted();
        }
        hasEvictedOpenRows = false;
        hasEvictedCommittedRows = false;
    }

    private void evictRows() {
        rowsByKey.clear();
        movedKeys.clear();
        sizeBytes = 0;
        hasEvictedCommittedRows = true;
    }
}
