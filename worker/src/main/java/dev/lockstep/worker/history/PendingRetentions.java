package dev.lockstep.worker.history;

import com.google.common.base.Suppliers;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.sequencer.StoredCatalog;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** The drops and retentions of the catalog versions that are committed, but that a replica has not activated yet. */
public final class PendingRetentions {
    /** The retention of a dropped view, which is below all others. */
    static final long DROPPED = -1;

    /** {@code retentionMillis} decodes a definition, which is needed only for a view that is already active. */
    private record Change(long catalogVersion, Supplier<Long> retentionMillis) {}

    private final Map<Integer, Change> changesByViewId = new HashMap<>();
    private long activeVersion;

    /** Accepts the versions in any order, and more than once. */
    public void addCatalogChange(StoredCatalog difference) {
        if (difference.version() > activeVersion) {
            CatalogCodec.selectViewEntries(difference.bytes())
                    .forEach((viewId, value) -> changesByViewId.merge(
                            viewId,
                            new Change(difference.version(), Suppliers.memoize(() -> decodeRetentionMillis(value))),
                            (known, added) -> added.catalogVersion > known.catalogVersion ? added : known));
        }
    }

    /** Forgets the changes up to {@code catalogVersion}. */
    public void setActiveVersion(long catalogVersion) {
        activeVersion = catalogVersion;
        changesByViewId.values().removeIf(change -> change.catalogVersion <= catalogVersion);
    }

    public boolean isDropped(int viewId) {
        Change change = changesByViewId.get(viewId);
        return change != null && change.retentionMillis.get() == DROPPED;
    }

    /** Returns the newest retention of a view of the active catalog, or {@link #DROPPED}. */
    long getRetentionMillis(CatalogView view) {
        Change change = changesByViewId.get(view.id());
        return change == null ? view.historyRetention().toMillis() : change.retentionMillis.get();
    }

    private static long decodeRetentionMillis(byte[] value) {
        return value.length == 0
                ? DROPPED
                : ((CatalogView) CatalogCodec.decodeView(value).relation())
                        .historyRetention()
                        .toMillis();
    }
}
