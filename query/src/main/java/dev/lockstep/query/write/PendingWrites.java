package dev.lockstep.query.write;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.query.Backend;
import dev.lockstep.query.TransactionWriter;
import dev.lockstep.query.Waiter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The changes of a session's open transaction. Full chunks are uploaded at once, so memory stays bounded. */
public final class PendingWrites {
    private static final long MAX_HELD_BYTES = 256L << 20;
    private static final int MAX_CACHED_DRAFT_COUNT = 64;

    private final Backend backend;
    private final Waiter waiter;
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final Map<Integer, ChangeDraft> draftsByTableId = new HashMap<>();
    private final Set<Integer> writtenTableIds = new HashSet<>();
    private final List<ChangeSegment> heldChunks = new ArrayList<>();
    private long heldBytes;
    private boolean isHoldingChunks;
    private @Nullable TransactionWriter writer;

    public PendingWrites(Backend backend, Waiter waiter) {
        this.backend = backend;
        this.waiter = waiter;
    }

    public Set<Integer> getWrittenTableIds() {
        return writtenTableIds;
    }

    /** Keeps chunks in memory until the commit, because they may name tables that the backend does not know yet. */
    public void holdChunks() {
        isHoldingChunks = true;
    }

    /** Saves the transaction and returns its timestamp. */
    public long commit() {
        waiter.checkCanceled();
        for (ChangeSegment chunk : heldChunks) {
            waiter.await(getWriter().appendChunk(chunk));
        }
        builder.commitTransaction();
        return waiter.awaitCommit(getWriter().commit(builder.buildSegment()));
    }

    /** Discards whatever is not committed. */
    public void clear() {
        if (builder.getOpenChangeCount() > 0) {
            // Building, unlike rolling back, also frees the pooled values.
            builder.buildChunk();
        }
        writtenTableIds.clear();
        heldChunks.clear();
        heldBytes = 0;
        isHoldingChunks = false;
        writer = null;
    }

    ValuePool getPool() {
        return builder.getPool();
    }

    /** Returns an empty draft. {@link #uploadIfFull} must follow each change that it appends. */
    ChangeDraft openDraft(TableDefinition table) {
        writtenTableIds.add(table.id());
        ChangeDraft draft = draftsByTableId.get(table.id());
        // A table that was created in a transaction that rolled back may have had the same id.
        if (draft == null || !draft.getTable().equals(table)) {
            if (draftsByTableId.size() >= MAX_CACHED_DRAFT_COUNT) {
                draftsByTableId.clear();
            }
            draft = new ChangeDraft(table, builder);
            draftsByTableId.put(table.id(), draft);
        }
        draft.clear();
        return draft;
    }

    void addChange(ChangeShape shape, long... words) {
        writtenTableIds.add(shape.getTableId());
        builder.addChange(shape, words);
        uploadIfFull();
    }

    /** Invalidates the handles of {@link #getPool}. */
    void uploadIfFull() {
        if (!builder.isFull()) {
            return;
        }
        ChangeSegment chunk = builder.buildChunk();
        if (!isHoldingChunks) {
            waiter.await(getWriter().appendChunk(chunk));
            return;
        }
        heldChunks.add(chunk);
        heldBytes += chunk.getSizeBytes();
        if (heldBytes > MAX_HELD_BYTES) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a transaction with DDL may write at most %d bytes; commit the DDL first",
                    MAX_HELD_BYTES);
        }
    }

    private TransactionWriter getWriter() {
        if (writer == null) {
            writer = backend.beginTransaction();
        }
        return writer;
    }
}
