package dev.lockstep.connectors.source;

import org.jspecify.annotations.Nullable;

/** A source's named positions, which change in transactions. */
public interface PositionStore {
    /** Returns a position as of the last committed transaction, which may not be saved yet. */
    @Nullable
    Long getPosition(String name);

    /** Adds a value to the open transaction, which must be committed before anything more is sent. */
    void putPosition(String name, long value);

    /** Deletes a value in the open transaction. */
    void removePosition(String name);

    /** Closes the open transaction, which takes the source to a position. */
    void commitTransaction(String positionName, long position);
}
