package dev.lockstep.sequencer.state;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.protocol.CatalogChange;
import dev.lockstep.sequencer.state.SnapshotPart.CatalogVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The catalog versions that are current, were current during the retained records, or are among the newest few. */
public final class CatalogHistory {
    private static final int MIN_VERSION_COUNT = 8;

    private final NavigableMap<Long, CatalogVersion> versions = new TreeMap<>();

    CatalogHistory() {}

    public StoredCatalog getNewest() {
        return versions.isEmpty()
                ? StoredCatalog.INITIAL
                : versions.lastEntry().getValue().catalog();
    }

    public StoredCatalog getCatalog(long version) {
        CatalogVersion stored = versions.get(version);
        if (stored == null && version != 0) {
            throw LockstepException.format(ErrorCode.TIMESTAMP_COMPACTED, "catalogVersion=%d is not retained", version);
        }
        return stored == null ? StoredCatalog.INITIAL : stored.catalog();
    }

    /** Returns the retained versions from the one that was current at {@code timestamp} on, oldest first. */
    public List<StoredCatalog> getCatalogsFrom(long timestamp) {
        List<StoredCatalog> catalogs = new ArrayList<>();
        for (CatalogVersion version : versions.values()) {
            if (version.catalog().timestamp() <= timestamp) {
                catalogs.clear();
            }
            catalogs.add(version.catalog());
        }
        return catalogs;
    }

    /** Returns the timestamp at which {@code change} took effect, or null if it has not. */
    public @Nullable Long findTimestamp(CatalogChange change) {
        CatalogVersion stored = versions.get(change.expectedVersion() + 1);
        return stored != null && stored.requestId() == change.requestId()
                ? stored.catalog().timestamp()
                : null;
    }

    void addVersion(CatalogVersion version) {
        versions.put(version.catalog().version(), version);
    }

    Collection<CatalogVersion> getVersions() {
        return versions.values();
    }

    /** Drops versions whose successor took effect at or before {@code truncatedTimestamp}. */
    void truncateVersions(long truncatedTimestamp) {
        while (versions.size() > MIN_VERSION_COUNT
                && getCatalog(versions.firstKey() + 1).timestamp() <= truncatedTimestamp) {
            versions.pollFirstEntry();
        }
    }
}
