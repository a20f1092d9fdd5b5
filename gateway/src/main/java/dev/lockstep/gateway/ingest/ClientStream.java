package dev.lockstep.gateway.ingest;

import dev.lockstep.plan.collection.PersistentMap;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A stream that spans all connections of an epoch, because its client sends the same content for each sequence number on them.
 *
 * @param replayEndSequence if the stream may repeat the transactions of other streams, the producer's last sequence
 *     number when it started; otherwise null, and any number that another stream has used is a conflict
 * @param givenColumns supplies, on any thread and by the id of each declared table, the columns to which its inserts so far have given a value
 */
public record ClientStream(@Nullable Long replayEndSequence, Supplier<PersistentMap<Integer, BitSet>> givenColumns) {
    public ClientStream(@Nullable Long replayEndSequence) {
        this(replayEndSequence, PersistentMap::createEmpty);
    }
}
