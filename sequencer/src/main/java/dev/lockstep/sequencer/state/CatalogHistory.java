package dev.lockstep.sequencer.state;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import dev.lockstep.core.CatalogDifference;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.BarrierTimestamp;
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
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entries of the newest catalog, and the differences that the retained records made. */
public final class CatalogHistory {
    private static final int MIN_VERSION_COUNT = 8;
    private static final int MAX_BARRIER_COUNT = 4096;
    private static final int PAGE_BYTES = 1 << 20;

    /** Bounds the dropped views' definitions here and on each gateway. They are not counted as retained, so they refuse no DDL. */
    private static final int MAX_REMOVED_VIEW_BYTES = 4 << 20;

    /** From this size, a difference is a snapshot's page by itself. */
    private static final int LARGE_DIFFERENCE_BYTES = 256 << 10;

    /** A large difference is held only as its encoded {@code page}, which the snapshots share. */
    private record Retained(CatalogVersion version, byte @Nullable [] page) {
        long getTimestamp() {
            return version.catalog().timestamp();
        }

        int getSizeBytes() {
            return page != null ? page.length : version.catalog().bytes().length;
        }

        StoredCatalog readCatalog() {
            return page == null
                    ? version.catalog()
                    : ((CatalogPage) SnapshotPart.CODEC.decode(page))
                            .versions()
                            .getFirst()
                            .catalog();
        }
    }

    private final NavigableMap<Long, Retained> versions = new TreeMap<>();
    private final SortedMap<String, byte[]> entries = new TreeMap<>();
    private final Deque<RemovedCatalogEntry> removedTables = new ArrayDeque<>();
    private final Deque<RemovedCatalogEntry> removedViews = new ArrayDeque<>();
    private long removedViewBytes;

    /** The last version that a client has asked for whole. */
    private StoredCatalog wholeCatalog = StoredCatalog.INITIAL;

    private long retainedBytes;

    CatalogHistory() {}

    /** Returns the newest version, whose bytes may be missing. */
    public StoredCatalog getNewest() {
        return versions.isEmpty()
                ? StoredCatalog.INITIAL
                : versions.lastEntry().getValue().version.catalog();
    }

    /** Stores the timestamp that precedes the newest version, if that version is a barrier for the pools. */
    void recordBarrier(long previousTimestamp) {
        if (entries.remove(CatalogDifference.POOL_BARRIER_KEY) != null) {
            entries.put(formatBarrierKey(getNewest().version()), Longs.toByteArray(previousTimestamp));
            SortedMap<String, byte[]> barriers = findBarriersFrom(0);
            if (barriers.size() > MAX_BARRIER_COUNT) {
                barriers.pollFirstEntry();
            }
        }
    }

    /** Returns the timestamp before that of the barrier {@code version}, or an upper bound if that is forgotten. */
    public BarrierTimestamp findBarrier(long version) {
        Map.Entry<String, byte[]> entry = findBarriersFrom(version).firstEntry();
        return entry == null
                ? new BarrierTimestamp(Long.MAX_VALUE, false)
                : new BarrierTimestamp(
                        Longs.fromByteArray(entry.getValue()), entry.getKey().equals(formatBarrierKey(version)));
    }

    private SortedMap<String, byte[]> findBarriersFrom(long version) {
        return entries.subMap(formatBarrierKey(version), formatBarrierKey(Long.MAX_VALUE));
    }

    private static String formatBarrierKey(long version) {
        return CatalogDifference.POOL_BARRIER_KEY + HexFormat.of().toHexDigits(version);
    }

    /** Returns whether the newest catalog has {@code key}. */
    public boolean hasEntry(String key) {
        return entries.containsKey(key);
    }

    /** Returns the size of what is kept only until its record expires. */
    public long getRetainedBytes() {
        return retainedBytes;
    }

    public StoredCatalog getCatalog(long version) {
        Retained stored = versions.get(version);
        if (stored == null && version != 0) {
            throw LockstepException.format(ErrorCode.TIMESTAMP_COMPACTED, "catalogVersion=%d is not retained", version);
        }
        return stored == null ? StoredCatalog.INITIAL : stored.readCatalog();
    }

    /** Returns the newest retained version that took effect at or before {@code timestamp}, or 0. */
    public long getVersionAt(long timestamp) {
        for (Map.Entry<Long, Retained> entry : versions.reversed().entrySet()) {
            if (entry.getValue().getTimestamp() <= timestamp) {
                return entry.getKey();
            }
        }
        return 0;
    }

    /** Returns the differences after {@code knownVersion}, or the whole catalog if they are large or no longer retained. */
    public CatalogUpdate getUpdate(long knownVersion) {
        StoredCatalog newest = getNewest();
        Collection<Retained> differences = versions.tailMap(knownVersion, false).values();
        Retained first = versions.get(knownVersion + 1);
        if (differences.isEmpty()
                || (first != null
                        && first.getSizeBytes() > 0
                        && differences.stream()
                                        .mapToLong(Retained::getSizeBytes)
                                        .sum()
                                <= PAGE_BYTES)) {
            return new CatalogUpdate(
                    false, differences.stream().map(Retained::readCatalog).toList());
        }
        if (wholeCatalog.version() != newest.version()) {
            wholeCatalog = newest.withBytes(new CatalogDifference(entries).encode());
        }
        return new CatalogUpdate(true, List.of(wholeCatalog));
    }

    /** Returns the tables that the retained records after {@code afterTimestamp} dropped or altered, as they were before, oldest first. */
    public List<RemovedCatalogEntry> listRemovedTables(long afterTimestamp) {
        return listAfter(removedTables, afterTimestamp);
    }

    /** Like {@link #listRemovedTables}, for the views that fit {@link #MAX_REMOVED_VIEW_BYTES}. */
    public List<RemovedCatalogEntry> listRemovedViews(long afterTimestamp) {
        return listAfter(removedViews, afterTimestamp);
    }

    /** Returns the timestamp of the oldest drop of a view that is kept, or {@code Long.MAX_VALUE}. */
    public long getFirstRemovedViewTimestamp() {
        return removedViews.isEmpty() ? Long.MAX_VALUE : removedViews.getFirst().timestamp();
    }

    private static List<RemovedCatalogEntry> listAfter(Deque<RemovedCatalogEntry> removed, long afterTimestamp) {
        return removed.reversed().stream()
                .takeWhile(entry -> entry.timestamp() > afterTimestamp)
                .toList()
                .reversed();
    }

    /** Returns the timestamp at which {@code change} took effect, or null if it has not. */
    public @Nullable Long findTimestamp(CatalogChange change) {
        Retained stored = versions.get(change.expectedVersion() + 1);
        return stored != null && stored.version.requestId() == change.requestId() ? stored.getTimestamp() : null;
    }

    void addVersion(CatalogVersion version) {
        StoredCatalog stored = version.catalog();
        retainVersion(version, null);
        CatalogDifference.decode(stored.bytes()).entries().forEach((key, value) -> {
            byte[] previous = value.length == 0 ? entries.remove(key) : entries.put(key, value);
            if (previous != null && key.startsWith(CatalogDifference.TABLE_PREFIX)) {
                retainRemovedTable(new RemovedCatalogEntry(stored.timestamp(), previous));
            } else if (previous != null && key.startsWith(CatalogDifference.VIEW_PREFIX)) {
                retainRemovedView(new RemovedCatalogEntry(stored.timestamp(), previous));
            }
        });
    }

    /** Returns encoded {@link CatalogPage}s. */
    List<byte[]> takeSnapshot() {
        List<CatalogVersion> smallVersions = versions.values().stream()
                .filter(retained -> retained.page == null)
                .map(Retained::version)
                .toList();
        List<CatalogPage> pages = new ArrayList<>();
        partitionBySize(smallVersions, version -> version.catalog().bytes().length)
                .forEach(page -> pages.add(new CatalogPage(page, Map.of(), List.of())));
        partitionBySize(entries.entrySet(), entry -> entry.getKey().length() + entry.getValue().length)
                .forEach(page -> pages.add(new CatalogPage(List.of(), ImmutableMap.copyOf(page), List.of())));
        partitionBySize(removedTables, entry -> entry.value().length)
                .forEach(page -> pages.add(new CatalogPage(List.of(), Map.of(), page)));
        partitionBySize(removedViews, entry -> entry.value().length)
                .forEach(page -> pages.add(new CatalogPage(List.of(), Map.of(), List.of(), page)));
        return Stream.concat(
                        pages.stream().map(SnapshotPart.CODEC::encode),
                        versions.values().stream().map(Retained::page).filter(Objects::nonNull))
                .toList();
    }

    /** Adds {@code page}, which was decoded from {@code encoded}. */
    void addPage(CatalogPage page, byte[] encoded) {
        page.versions()
                .forEach(version -> retainVersion(version, page.versions().size() == 1 ? encoded : null));
        entries.putAll(page.entries());
        page.removedTables().forEach(this::retainRemovedTable);
        if (page.removedViews() != null) {
            page.removedViews().forEach(this::retainRemovedView);
        }
    }

    /** Drops the differences that took effect at or before {@code truncatedTimestamp}. */
    void truncateVersions(long truncatedTimestamp) {
        while (versions.size() > MIN_VERSION_COUNT
                && versions.firstEntry().getValue().getTimestamp() <= truncatedTimestamp) {
            retainedBytes -= versions.pollFirstEntry().getValue().getSizeBytes();
        }
        if (versions.size() <= MIN_VERSION_COUNT) {
            // Only the request ids are still needed, and the bytes may hold replaced secrets.
            for (Retained retained : List.copyOf(versions.values())) {
                if (retained.getTimestamp() <= truncatedTimestamp && retained.getSizeBytes() > 0) {
                    retainVersion(omitBytes(retained.version), null);
                }
            }
        }
        while (!removedTables.isEmpty() && removedTables.getFirst().timestamp() <= truncatedTimestamp) {
            retainedBytes -= removedTables.removeFirst().value().length;
        }
    }

    /** {@code page} is the encoding of a page with only this version, if the caller has it. */
    private void retainVersion(CatalogVersion version, byte @Nullable [] page) {
        Retained retained = version.catalog().bytes().length < LARGE_DIFFERENCE_BYTES
                ? new Retained(version, null)
                : new Retained(
                        omitBytes(version),
                        page != null
                                ? page
                                : SnapshotPart.CODEC.encode(new CatalogPage(List.of(version), Map.of(), List.of())));
        Retained previous = versions.put(version.catalog().version(), retained);
        retainedBytes += retained.getSizeBytes() - (previous == null ? 0 : previous.getSizeBytes());
    }

    private void retainRemovedTable(RemovedCatalogEntry table) {
        removedTables.add(table);
        retainedBytes += table.value().length;
    }

    /** Definitions outlast their records, as a view's history may. One above a quarter of the limit is left out, so that it does not evict all others. */
    private void retainRemovedView(RemovedCatalogEntry view) {
        if (view.value().length <= MAX_REMOVED_VIEW_BYTES / 4) {
            removedViews.add(view);
            removedViewBytes += view.value().length;
        }
        while (removedViewBytes > MAX_REMOVED_VIEW_BYTES) {
            removedViewBytes -= removedViews.removeFirst().value().length;
        }
    }

    private static CatalogVersion omitBytes(CatalogVersion version) {
        return new CatalogVersion(version.requestId(), version.catalog().withBytes(new byte[0]));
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
