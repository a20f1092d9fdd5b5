package dev.lockstep.sequencer.protocol;

import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.transport.rpc.Tag;
import org.jspecify.annotations.Nullable;

/**
 * A compare-and-set of the catalog, with the writes of the same transaction. Both take effect, or neither does.
 *
 * @param requestId random; it lets a retry recognize its own earlier success
 * @param bytes an encoded {@link dev.lockstep.core.CatalogDifference}
 * @param invalidatesInput whether later timestamps refuse the entries that were validated against an earlier version
 * @param writes an entry without a producer, which becomes the first of its timestamp
 * @param readTimestamp unless 0, the change is refused if a later timestamp has input
 * @param readsExpiringRows whether a later timestamp without input refuses it too
 */
public record CatalogChange(
        long requestId,
        long expectedVersion,
        byte[] bytes,
        boolean invalidatesInput,
        @Tag(5) @Nullable InputEntry writes,
        @Tag(6) long readTimestamp,
        @Tag(7) boolean readsExpiringRows) {

    /**
     * Returns whether no other input may share the change's timestamp. That input would follow the writes or checks and precede the
     * new catalog, which no serial order allows if the catalog could have refused it. Its vote would also depend on the pool, because
     * each pool closes a dropped table when its own plan allows that.
     */
    public boolean excludesInput() {
        return invalidatesInput;
    }
}
