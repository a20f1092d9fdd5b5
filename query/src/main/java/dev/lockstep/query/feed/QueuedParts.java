package dev.lockstep.query.feed;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.budget.QueryResources;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the large parts that wait in feeds' queues against the query heap. A queue takes one event of any size, so many stalled
 * subscribers could otherwise fill the heap. Shared bytes count once, for the user that queued them first. Thread-safe.
 */
public final class QueuedParts {
    public static final QueuedParts PROCESS = new QueuedParts(QueryResources.PROCESS.heap());

    private static final int MIN_COUNTED_BYTES = 32 << 10;

    private static final class Entry {
        final QueryMemory.Reservation reservation;
        int referenceCount;

        Entry(QueryMemory.Reservation reservation) {
            this.reservation = reservation;
        }
    }

    private final QueryMemory memory;
    private final IdentityHashMap<byte[], Entry> entriesByBytes = new IdentityHashMap<>();

    public QueuedParts(QueryMemory memory) {
        this.memory = memory;
    }

    /** Counts an event until {@link #releaseEvent}. Returns the refusal instead if it does not fit. */
    public @Nullable LockstepException tryRetainEvent(FeedEvent event, String userName) {
        for (int index = 0; index < event.parts().size(); index++) {
            try {
                addReferences(event.parts().get(index), 1, userName);
            } catch (AbortedException refusal) {
                event.parts().subList(0, index).forEach(part -> addReferences(part, -1, userName));
                return refusal.getReason();
            }
        }
        return null;
    }

    public void releaseEvent(FeedEvent event, String userName) {
        for (FeedEvent.Part part : event.parts()) {
            addReferences(part, -1, userName);
        }
    }

    private void addReferences(FeedEvent.Part part, int count, String userName) {
        if (part.bytes().length < MIN_COUNTED_BYTES) {
            return;
        }
        synchronized (this) {
            Entry entry = entriesByBytes.get(part.bytes());
            if (entry == null) {
                // A share of its own keeps the same user's queries from ending a feed.
                entry = new Entry(memory.openReservation(userName + " (feeds)"));
                entry.reservation.resize(part.bytes().length);
                entriesByBytes.put(part.bytes(), entry);
            }
            entry.referenceCount += count;
            if (entry.referenceCount == 0) {
                entriesByBytes.remove(part.bytes());
                entry.reservation.close();
            }
        }
    }
}
