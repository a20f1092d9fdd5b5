package dev.lockstep.worker.history;

import com.google.common.collect.Iterables;
import dev.lockstep.core.ByteReader;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.worker.history.SectionCodec.Block;
import dev.lockstep.worker.history.SectionCodec.Header;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSet;
import dev.lockstep.worker.rpc.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * A sealed run of timestamps; see {@link HistoryManifest.Chunk}.
 *
 * @param endServiceMillis the replica's service time at the end of the chunk
 */
record HistoryChunk(
        long afterTimestamp,
        long throughTimestamp,
        long durationMillis,
        long endServiceMillis,
        int viewIdLimit,
        List<HistorySection> sections) {
    /** Blocks with no more than this between them are fetched by one read. */
    private static final int MAX_READ_GAP_BYTES = 128 << 10;

    private record FetchedSection(Header header, Map<Block, ByteReader> bytesByBlock) {}

    static HistoryChunk seal(
            List<CompletedTimestamp> openTimestamps,
            long durationMillis,
            long endServiceMillis,
            RetentionPolicy policy) {
        List<CompletedTimestamp> timestamps = List.copyOf(openTimestamps);
        List<ViewSet> separateSets = policy.getSeparateViewSets();
        List<HistorySection> sections = new ArrayList<>();
        separateSets.forEach(views -> sections.add(new HistorySection(views, timestamps, views::contains)));
        IntPredicate isOther =
                viewId -> separateSets.isEmpty() || separateSets.stream().noneMatch(views -> views.contains(viewId));
        sections.add(new HistorySection(ViewSet.EMPTY, timestamps, isOther));
        return new HistoryChunk(
                timestamps.getFirst().previousTimestamp(),
                timestamps.getLast().timestamp(),
                durationMillis,
                endServiceMillis,
                policy.getViewIdLimit(),
                sections);
    }

    /** Restores a chunk of a checkpoint that was taken at {@code serviceMillis}. */
    static HistoryChunk restore(HistoryManifest.Chunk stored, long serviceMillis) {
        return new HistoryChunk(
                stored.afterTimestamp(),
                stored.throughTimestamp(),
                stored.durationMillis(),
                serviceMillis - stored.ageMillis(),
                stored.viewIdLimit(),
                stored.sections().stream().map(HistorySection::new).toList());
    }

    /** See {@link HistorySection#copyInMemory}. */
    HistoryChunk copyInMemory() {
        List<HistorySection> copies =
                sections.stream().map(HistorySection::copyInMemory).toList();
        return new HistoryChunk(
                afterTimestamp, throughTimestamp, durationMillis, endServiceMillis, viewIdLimit, copies);
    }

    long getMemoryBytes() {
        return sections.stream().mapToLong(HistorySection::getUnsavedBytes).sum();
    }

    /** Describes this chunk for a checkpoint at {@code serviceMillis}, without the sections that have expired. */
    HistoryManifest.Chunk describe(long serviceMillis, RetentionPolicy policy) {
        long ageMillis = serviceMillis - endServiceMillis;
        Set<HistorySection> needed = findNeededSections(ageMillis, policy);
        List<HistoryManifest.Section> stored = sections.stream()
                .map(section -> section.describe(needed.contains(section)))
                .toList();
        return new HistoryManifest.Chunk(
                afterTimestamp, throughTimestamp, durationMillis, ageMillis, viewIdLimit, stored);
    }

    /** Returns this chunk without the unsaved deltas of views that are dropped or past their retention. Unchanged sections keep their identity. */
    HistoryChunk discardUnsaved(long serviceMillis, RetentionPolicy policy, IntPredicate hasPendingDrop) {
        long ageMillis = serviceMillis - endServiceMillis;
        Set<HistorySection> needed = findNeededSections(ageMillis, policy);
        IntPredicate isDiscarded =
                hasPendingDrop.or(viewId -> policy.isDiscardable(viewId, throughTimestamp, ageMillis));
        return replaceSections(section -> section.getUnsavedBytes() == 0 || needed.contains(section)
                ? section.discardViews(isDiscarded)
                : List.of(HistorySection.createExpired(section.getViews())));
    }

    /** Returns this chunk with expired sections in place of those that have one of {@code deletedBlobs}. */
    HistoryChunk discardDeleted(BlobRanges deletedBlobs) {
        return deletedBlobs.isEmpty()
                ? this
                : replaceSections(section -> List.of(
                        section.getBlobs().stream().anyMatch(deletedBlobs::contains)
                                ? HistorySection.createExpired(section.getViews())
                                : section));
    }

    /** Adds each saved blob to {@code neededBlobs} or to {@code expiredBlobs}. */
    void collectBlobs(long serviceMillis, RetentionPolicy policy, List<BlobId> neededBlobs, List<BlobId> expiredBlobs) {
        Set<HistorySection> needed = findNeededSections(serviceMillis - endServiceMillis, policy);
        sections.forEach(section -> (needed.contains(section) ? neededBlobs : expiredBlobs).addAll(section.getBlobs()));
    }

    private HistoryChunk replaceSections(Function<HistorySection, List<HistorySection>> replacement) {
        List<HistorySection> replaced = sections.stream()
                .flatMap(section -> replacement.apply(section).stream())
                .toList();
        return new HistoryChunk(
                afterTimestamp, throughTimestamp, durationMillis, endServiceMillis, viewIdLimit, replaced);
    }

    private Set<HistorySection> findNeededSections(long ageMillis, RetentionPolicy policy) {
        Set<HistorySection> needed = new HashSet<>();
        boolean isRecent = ageMillis <= RetentionPolicy.DEFAULT_RETENTION_MILLIS;
        if (isRecent) {
            needed.add(sections.getLast());
        }
        Iterator<Integer> viewIds =
                (isRecent ? policy.getRetentionMillisByView().keySet() : policy.getLongLivedViews()).iterator();
        while (needed.size() < sections.size() && viewIds.hasNext()) {
            int viewId = viewIds.next();
            if (viewId < viewIdLimit && policy.isStored(viewId, throughTimestamp, ageMillis)) {
                needed.add(getSection(viewId));
            }
        }
        return needed;
    }

    /** Returns a lower bound on the age of the first timestamp after {@code cursor}, whatever outages the chunk spans. */
    long getCursorAgeMillis(long cursor, long serviceMillis) {
        return serviceMillis - endServiceMillis + Math.max(0, durationMillis - Math.max(0, cursor - afterTimestamp));
    }

    /**
     * Fetches the bytes of {@code views}, and returns a decoder of the timestamps after {@code cursor} that any thread may
     * run once. Throws CURSOR_EXPIRED if a view's section is gone.
     */
    CompletableFuture<Supplier<HistoryPage>> fetch(ObjectClient access, ViewSet views, long cursor) {
        Set<HistorySection> needed = new LinkedHashSet<>();
        Arrays.stream(views.ids()).filter(id -> id < viewIdLimit).forEach(id -> needed.add(getSection(id)));
        if (needed.isEmpty()) {
            needed.add(Iterables.find(sections, section -> !section.isExpired(), sections.getLast()));
        }
        if (needed.stream().anyMatch(HistorySection::isExpired)) {
            throw FeedHistory.createExpiredError(cursor);
        }
        List<CompletableFuture<FetchedSection>> reads = needed.stream()
                .map(section -> section.readHeader(access)
                        .thenCompose(reader -> fetchBlocks(access, section, SectionCodec.decodeHeader(reader), views)))
                .toList();
        return Futures.collectAll(reads).thenApply(fetched -> () -> decodeSections(fetched, cursor));
    }

    private HistorySection getSection(int viewId) {
        for (HistorySection section : sections) {
            if (section.getViews().contains(viewId)) {
                return section;
            }
        }
        return sections.getLast();
    }

    /** Every section repeats the timestamps and their errors, so only deltas are taken from those after the first. */
    private HistoryPage decodeSections(List<FetchedSection> fetched, long cursor) {
        List<CompletedTimestamp> timestamps = fetched.getFirst().header.timestamps();
        int startIndex = (int)
                timestamps.stream().filter(entry -> entry.timestamp() <= cursor).count();
        for (FetchedSection section : fetched) {
            section.bytesByBlock.forEach(
                    (block, bytes) -> SectionCodec.decodeBlock(block, bytes, timestamps, startIndex));
        }
        return new HistoryPage(throughTimestamp, timestamps.subList(startIndex, timestamps.size()));
    }

    private static CompletableFuture<FetchedSection> fetchBlocks(
            ObjectClient access, HistorySection section, Header header, ViewSet views) {
        Map<Block, ByteReader> bytesByBlock = new TreeMap<>(Comparator.comparingInt(Block::viewId));
        List<CompletableFuture<Void>> reads = new ArrayList<>();
        for (List<Block> run : findRuns(header.blocks(), views)) {
            int start = run.getFirst().offset();
            int length = run.getLast().offset() + run.getLast().length() - start;
            reads.add(section.readRange(access, start, length).thenAccept(reader -> {
                for (Block block : run) {
                    int offset = reader.getPosition() + block.offset() - start;
                    bytesByBlock.put(block, new ByteReader(reader.getArray(), offset, block.length()));
                }
            }));
        }
        return Futures.collectAll(reads).thenApply(_ -> new FetchedSection(header, bytesByBlock));
    }

    private static List<List<Block>> findRuns(List<Block> blocks, ViewSet views) {
        List<List<Block>> runs = new ArrayList<>();
        int end = 0;
        for (Block block : blocks) {
            if (views.contains(block.viewId())) {
                if (runs.isEmpty() || block.offset() - end > MAX_READ_GAP_BYTES) {
                    runs.add(new ArrayList<>());
                }
                runs.getLast().add(block);
                end = block.offset() + block.length();
            }
        }
        return runs;
    }
}
