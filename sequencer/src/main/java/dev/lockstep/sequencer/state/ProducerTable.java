package dev.lockstep.sequencer.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.ProducerHistory;
import dev.lockstep.sequencer.ProducerList;
import dev.lockstep.sequencer.SequencedEntry;
import dev.lockstep.sequencer.state.SnapshotPart.ProducerFences;
import dev.lockstep.sequencer.state.SnapshotPart.ProducerPage;
import dev.lockstep.transport.rpc.Tag;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The producers, whose number is limited. A producer is kept until a prefix of its id is retired. That prefix takes its
 * place, so that no sequence number can be applied twice.
 *
 * <p>The limits decide the outcomes of logged commands, so a change of one must not affect the replay of older commands.
 */
final class ProducerTable {
    /** The limit on producers and retired prefixes. */
    static final int MAX_ID_COUNT = 200_000;

    /** The same limit for one user, which is the part of an id up to its first slash. */
    static final int MAX_USER_ID_COUNT = MAX_ID_COUNT / 2;

    private static final int MAX_FENCED_STREAM_COUNT = 4_096;
    private static final int MAX_LISTED_COUNT = 1_000;
    private static final int SNAPSHOT_PAGE_SIZE = 256;
    private static final long MIN_SPAN_MILLIS = 500;

    /** Spans double in length with each multiple of this number, which bounds the size of all indexes. */
    private static final long SPAN_COUNT_PER_DOUBLING = 250_000;

    private static final int MAX_DOUBLING_COUNT = 20;

    /** An inclusive range of timestamps, the first and the last of which have entries of the producer. */
    record Span(long firstTimestamp, long lastTimestamp) {}

    /** The producer's spans, and its last sequence number in each, all ascending. */
    record StoredProducer(
            String name,
            long lastSequence,
            long[] firstTimestamps,
            long[] lastTimestamps,
            long[] lastSequences,
            @Tag(6) long streamId,
            @Tag(7) long streamFirstSequence,
            @Tag(8) long[] fencedStreamIds) {}

    private final NavigableMap<String, ProducerState> producersByName = new TreeMap<>();

    /** The producers in creation order, so that idle ones share pages, which a snapshot does not encode again. */
    private final List<ProducerState> producers = new ArrayList<>();

    private final NavigableSet<String> retiredPrefixes = new TreeSet<>();
    private final Multiset<String> idCountsByUser = HashMultiset.create();
    private final LongLinkedOpenHashSet fencedStreamIds = new LongLinkedOpenHashSet();
    private final RequestFences requestFences = new RequestFences();
    private final GapFences gapFences = new GapFences();
    private List<byte[]> encodedPages = List.of();
    private long spanCount;

    long getLastSequence(String name) {
        ProducerState producer = producersByName.get(name);
        return producer == null ? 0 : producer.getLastSequence();
    }

    /** Returns why entry, which is valid under catalogVersion, cannot be the producer's next, or null. */
    @Nullable
    EntryOutcome findRefusal(String name, InputEntry entry, long catalogVersion) {
        ProducerState producer = producersByName.get(name);
        // Entries without a stream were logged by release 0.1.0, which had no limit.
        LockstepException refusal = producer == null && entry.streamId() != 0 ? findCreationError(name) : null;
        if (refusal == null
                && (fencedStreamIds.contains(entry.streamId())
                        || (producer != null && producer.isFenced(entry.streamId())))) {
            refusal = new LockstepException(
                    ErrorCode.SEQUENCE_CONFLICT, "the producer was ended by a refusal on another connection");
        }
        if (refusal != null) {
            return EntryOutcome.Refused.of(refusal);
        }
        long lastSequence = producer == null ? 0 : producer.getLastSequence();
        boolean followsStream = producer != null && producer.getStreamId() == entry.streamId();
        if (entry.getFirstAppliedSequence() != lastSequence + 1
                || (entry.isChained() && !followsStream)
                || gapFences.isFenced(name, entry)) {
            return new EntryOutcome.Mismatch(lastSequence);
        }
        return requestFences.isFenced(
                        name, entry.sentAfterTimestamp(), catalogVersion, followsStream ? lastSequence : 0)
                ? EntryOutcome.Refused.of(LockstepException.format(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the request may be a delayed copy of one that was refused at or before sequence=%d; if it is not, send it again",
                        lastSequence + 1))
                : null;
    }

    void advanceProducer(String name, InputEntry entry, long timestamp) {
        ProducerState producer = producersByName.get(name);
        if (producer == null) {
            producer = addStoredProducer(
                    new StoredProducer(name, 0, new long[0], new long[0], new long[0], 0, 0, new long[0]));
        }
        long maxSpanMillis = MIN_SPAN_MILLIS << Math.min(spanCount / SPAN_COUNT_PER_DOUBLING, MAX_DOUBLING_COUNT);
        spanCount += producer.addEntry(entry, timestamp, maxSpanMillis) ? 1 : 0;
    }

    /**
     * Refuses all further entries of a stream, for good. Returns false instead if the producer has applied sequence, or has
     * no state yet or no room for another fence.
     */
    boolean fenceSequence(String name, long streamId, long sequence) {
        ProducerState producer = producersByName.get(name);
        return producer != null && producer.getLastSequence() < sequence && producer.addFence(streamId);
    }

    /** Fences the producer's earlier requests; see {@link RequestFences}. Returns false instead if it has applied sequence. */
    boolean fenceRequests(String name, long sequence, long latestTimestamp, long catalogVersion) {
        if (getLastSequence(name) >= sequence) {
            return false;
        }
        requestFences.addFence(name, sequence, latestTimestamp, catalogVersion);
        return true;
    }

    /** Fences the producer's earlier submissions; see {@link GapFences}. Returns false instead if sequence skips no number. */
    boolean fenceGap(String name, long sequence, long latestTimestamp) {
        long nextSequence = getLastSequence(name) + 1;
        if (sequence <= nextSequence) {
            return false;
        }
        gapFences.addFence(name, sequence, nextSequence, latestTimestamp);
        return true;
    }

    long getFenceTimestamp(String name) {
        return requestFences.getFenceTimestamp(name);
    }

    /** Replays the fence of an older log, which later ones may evict. Returns false if the producer has applied sequence. */
    boolean fenceStream(String name, long streamId, long sequence) {
        if (getLastSequence(name) >= sequence) {
            return false;
        }
        if (fencedStreamIds.add(streamId) && fencedStreamIds.size() > MAX_FENCED_STREAM_COUNT) {
            fencedStreamIds.removeFirstLong();
        }
        return true;
    }

    /** Replaces all producers and prefixes that start with prefix by it. Returns false if there are none. */
    boolean retirePrefix(String prefix) {
        if (findRetirement(prefix) != null) {
            return true;
        }
        int previousCount = producers.size() + retiredPrefixes.size();
        producers.removeIf(producer -> producer.getName().startsWith(prefix));
        producersByName.keySet().removeIf(name -> name.startsWith(prefix));
        retiredPrefixes.removeIf(retired -> retired.startsWith(prefix));
        int removedCount = previousCount - producers.size() - retiredPrefixes.size();
        if (removedCount > 0) {
            idCountsByUser.remove(getUser(prefix), removedCount);
            addRetiredPrefix(prefix);
            encodedPages = List.of();
        }
        return removedCount > 0;
    }

    /** Returns the indexed spans in which the inclusive range of sequence numbers may have been applied. */
    Stream<Span> findSpans(String name, long fromSequence, long toSequence) {
        ProducerState producer = producersByName.get(name);
        return producer == null || toSequence < 1 ? Stream.empty() : producer.findSpans(fromSequence, toSequence);
    }

    /** Returns the producer's history with entries, or throws PRODUCER_RETIRED. */
    ProducerHistory describeHistory(String name, List<SequencedEntry> entries) {
        LockstepException retirement = findRetirement(name);
        if (retirement != null) {
            throw retirement;
        }
        ProducerState producer = producersByName.get(name);
        return (producer == null ? ProducerHistory.EMPTY : producer.describeHistory(entries))
                .withGapTimestamp(gapFences.getFenceTimestamp(name));
    }

    ProducerList listProducers(String prefix) {
        List<ProducerState> matches = producersByName.tailMap(prefix).values().stream()
                .takeWhile(producer -> producer.getName().startsWith(prefix))
                .toList();
        Map<String, Long> lastSequences = new LinkedHashMap<>();
        matches.stream()
                .limit(MAX_LISTED_COUNT)
                .forEach(producer -> lastSequences.put(producer.getName(), producer.getLastSequence()));
        return new ProducerList(matches.size(), lastSequences);
    }

    /** Drops the spans that end at or before {@code truncatedTimestamp}, and returns the encoded snapshot parts. */
    List<byte[]> takeSnapshot(long truncatedTimestamp) {
        producers.forEach(producer -> spanCount -= producer.truncateIndex(truncatedTimestamp));
        List<byte[]> parts = new ArrayList<>();
        for (List<ProducerState> page : Lists.partition(producers, SNAPSHOT_PAGE_SIZE)) {
            boolean isCached =
                    parts.size() < encodedPages.size() && page.stream().noneMatch(ProducerState::isModified);
            parts.add(
                    isCached
                            ? encodedPages.get(parts.size())
                            : SnapshotPart.CODEC.encode(new ProducerPage(page.stream()
                                    .map(ProducerState::takeSnapshot)
                                    .toList())));
        }
        encodedPages = List.copyOf(parts);
        if (!retiredPrefixes.isEmpty() || !fencedStreamIds.isEmpty()) {
            parts.add(SnapshotPart.CODEC.encode(
                    new ProducerFences(List.copyOf(retiredPrefixes), fencedStreamIds.toLongArray())));
        }
        SnapshotPart.RequestFencePage fencePage = requestFences.takeSnapshot();
        if (fencePage != null) {
            parts.add(SnapshotPart.CODEC.encode(fencePage));
        }
        SnapshotPart.GapFencePage gapPage = gapFences.takeSnapshot();
        if (gapPage != null) {
            parts.add(SnapshotPart.CODEC.encode(gapPage));
        }
        return parts;
    }

    ProducerState addStoredProducer(StoredProducer stored) {
        ProducerState producer = new ProducerState(stored);
        producers.add(producer);
        producersByName.put(stored.name(), producer);
        idCountsByUser.add(getUser(stored.name()));
        spanCount += producer.getSpanCount();
        return producer;
    }

    void addFences(ProducerFences fences) {
        fences.retiredPrefixes().forEach(this::addRetiredPrefix);
        fencedStreamIds.addAll(LongArrayList.wrap(fences.streamIds()));
    }

    void addRequestFences(SnapshotPart.RequestFencePage page) {
        requestFences.addPage(page);
    }

    void addGapFences(SnapshotPart.GapFencePage page) {
        gapFences.addPage(page);
    }

    private void addRetiredPrefix(String prefix) {
        retiredPrefixes.add(prefix);
        idCountsByUser.add(getUser(prefix));
    }

    private @Nullable LockstepException findCreationError(String name) {
        LockstepException retirement = findRetirement(name);
        int userIdCount = idCountsByUser.count(getUser(name));
        if (retirement != null || (userIdCount < MAX_USER_ID_COUNT && idCountsByUser.size() < MAX_ID_COUNT)) {
            return retirement;
        }
        return LockstepException.format(
                ErrorCode.LIMIT_EXCEEDED,
                "producer=%s is new, but its user has %d of at most %d producer ids and the cluster %d of %d; reuse an id, or"
                        + " retire some with POST /v1/retired-producers?prefix=PREFIX",
                name,
                userIdCount,
                MAX_USER_ID_COUNT,
                idCountsByUser.size(),
                MAX_ID_COUNT);
    }

    /** No retired prefix starts with another, so only the greatest one up to name can be a prefix of it. */
    private @Nullable LockstepException findRetirement(String name) {
        String prefix = retiredPrefixes.floor(name);
        return prefix == null || !name.startsWith(prefix)
                ? null
                : LockstepException.format(
                        ErrorCode.PRODUCER_RETIRED,
                        "producer=%s has the retired prefix=%s, and the outcomes of its earlier transactions are no longer kept",
                        name,
                        prefix);
    }

    static String getUser(String name) {
        return name.substring(0, name.indexOf('/') + 1);
    }
}
