package dev.lockstep.sequencer.state;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.core.CatalogDifference;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.CatalogUpdate;
import dev.lockstep.sequencer.RemovedCatalogEntry;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.protocol.CatalogChange;
import dev.lockstep.sequencer.state.SnapshotPart.CatalogPage;
import dev.lockstep.sequencer.state.SnapshotPart.CatalogVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The entries of the newest catalog, and the differences that the retained records made. */
public final class CatalogHistory {
    private static final int MIN_VERSION_COUNT = 8;
    private static final int PAGE_BYTES = 1 << 20;

    private final NavigableMap<Long, CatalogVersion> versions = new TreeMap<>();
    private final SortedMap<String, byte[]> entries = new TreeMap<>();
    private final Deque<RemovedCatalogEntry> removedTables = new ArrayDeque<>();

    /** The last version that a client has asked for whole. */
    private StoredCatalog wholeCatalog = StoredCatalog.INITIAL;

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

    /** Returns the differences after {@code knownVersion}, or the whole catalog if they are large or no longer retained. */
    public CatalogUpdate getUpdate(long knownVersion) {
        StoredCatalog newest = getNewest();
        List<StoredCatalog> differences = versions.tailMap(knownVersion, false).values().stream()
                .map(CatalogVersion::catalog)
                .toList();
        long sizeBytes =
                differences.stream().mapToLong(stored -> stored.bytes().length).sum();
        if (differences.isEmpty()
                || (versions.containsKey(knownVersion + 1)
                        && differences.getFirst().bytes().length > 0
                        && sizeBytes <= PAGE_BYTES)) {
            return new CatalogUpdate(false, differences);
        }
        if (wholeCatalog.version() != newest.version()) {
            wholeCatalog = newest.withBytes(new CatalogDifference(entries).encode());
        }
        return new CatalogUpdate(true, List.of(wholeCatalog));
    }

    /** Returns the tables that the retained records after {@code afterTimestamp} dropped, oldest first. */
    public List<RemovedCatalogEntry> listRemovedTables(long afterTimestamp) {
        return removedTables.reversed().stream()
                .takeWhile(entry -> entry.timestamp() > afterTimestamp)
                .toList()
                .reversed();
    }

    /** Returns the timestamp at which {@code change} took effect, or null if it has not. */
    public @Nullable Long findTimestamp(CatalogChange change) {
        CatalogVersion stored = versions.get(change.expectedVersion() + 1);
        return stored != null && stored.requestId() == change.requestId()
                ? stored.catalog().timestamp()
                : null;
    }

    void addVersion(CatalogVersion version) {
        StoredCatalog stored = version.catalog();
        versions.put(stored.version(), version);
        CatalogDifference.decode(stored.bytes()).entries().forEach((key, value) -> {
            byte[] previous = value.length == 0 ? entries.remove(key) : entries.put(key, value);
            if (value.length == 0 && previous != null && key.startsWith(CatalogDifference.TABLE_PREFIX)) {
                removedTables.add(new RemovedCatalogEntry(stored.timestamp(), previous));
            }
        });
    }

    List<CatalogPage> takeSnapshot() {
        List<CatalogPage> pages = new ArrayList<>();
        partitionBySize(versions.values(), version -> version.catalog().bytes().length)
                .forEach(page -> pages.add(new CatalogPage(page, Map.of(), List.of())));
        partitionBySize(entries.entrySet(), entry -> entry.getKey().length() + entry.getValue().length)
                .forEach(page -> pages.add(new CatalogPage(List.of(), ImmutableMap.copyOf(page), List.of())));
        partitionBySize(removedTables, entry -> entry.value().length)
                .forEach(page -> pages.add(new CatalogPage(List.of(), Map.of(), page)));
        return pages;
    }

    void addPage(CatalogPage page) {
        page.versions().forEach(version -> versions.put(version.catalog().version(), version));
        entries.putAll(page.entries());
        removedTables.addAll(page.removedTables());
    }

    /** Drops the differences that took effect at or before {@code truncatedTimestamp}. */
    void truncateVersions(long truncatedTimestamp) {
        while (versions.size() > MIN_VERSION_COUNT
                && getCatalog(versions.firstKey()).timestamp() <= truncatedTimestamp) {
            versions.pollFirstEntry();
        }
        if (versions.size() <= MIN_VERSION_COUNT) {
            // Only the request ids are still needed, and the bytes may hold replaced secrets.
            versions.replaceAll((_, version) -> version.catalog().timestamp() <= truncatedTimestamp
                            && version.catalog().bytes().length > 0
                    ? new CatalogVersion(version.requestId(), version.catalog().withBytes(new byte[0]))
                    : version);
        }
        while (!removedTables.isEmpty() && removedTables.getFirst().timestamp() <= truncatedTimestamp) {
            removedTables.removeFirst();
        }
    }

    private static <T> List<List<T>> partitionBySize(Collection<T> elements, ToIntFunction<T> sizeBytes) {
        List<List<T>> pages = new ArrayList<>();
        long pageBytes = PAGE_BYTES;
        for (T element : elements) {
            if (pageBytes >= PAGE_BYTES) {
                pages.add(new ArrayList<>());
                pageBytes = 0;
            }
            pages.getLast().add(element);
            pageBytes += sizeBytes.applyAsInt(element);
        }
        return pages;
    }
}
