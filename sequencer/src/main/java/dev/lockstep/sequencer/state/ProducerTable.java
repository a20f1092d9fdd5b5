package dev.lockstep.sequencer.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.ProducerEpoch;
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

    /** A user with fewer ids can open an epoch for a new one even in a full cluster, so that no users can exclude the others. */
    static final int RESERVED_USER_ID_COUNT = 1_000;

    /** Only requests that overtake each other split an epoch's unmatched range. */
    static final int MAX_UNMATCHED_RANGE_COUNT = 8;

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
            @Tag(8) long[] fencedStreamIds,
            @Tag(100) @Nullable ProducerEpoch epoch) {}

    private final NavigableMap<String, ProducerState> producersByName = new TreeMap<>();

    /** The producers in creation order, so that idle ones share pages, which a snapshot does not encode again. */
    private final List<ProducerState> producers = new ArrayList<>();

    private final NavigableSet<String> retiredPrefixes = new TreeSet<>();
    private final Multiset<String> idCountsByUser = HashMultiset.create();
    private final LongLinkedOpenHashSet fencedStreamIds = new LongLinkedOpenHashSet();
    private LegacyFences legacyFences = new LegacyFences();
    private List<byte[]> encodedPages = List.of();
    private long spanCount;

    /** Whether the ids of connectors, which belong to no user, are exempt from {@link #MAX_ID_COUNT}. Logs of release 0.2.0 replay without that. */
    private boolean reservesConnectorIds;

    boolean needsConnectorReserve() {
        return !reservesConnectorIds && idCountsByUser.size() >= MAX_ID_COUNT;
    }

    boolean reserveConnectorIds() {
        reservesConnectorIds = true;
        return true;
    }

    long getLastSequence(String name) {
        ProducerState producer = producersByName.get(name);
        return producer == null ? 0 : producer.getLastSequence();
    }

    /** Returns why entry, which is valid under catalogVersion, cannot be the producer's next, or null. */
    @Nullable
    EntryOutcome findRefusal(String name, InputEntry entry, long catalogVersion) {
        ProducerState producer = producersByName.get(name);
        // Entries without a stream were logged by release 0.1.0, which had no limit.
        LockstepException refusal = producer == null && entry.streamId() != 0
                ? findCreationError(name, reservesConnectorIds && getUser(name).isEmpty() ? MAX_USER_ID_COUNT : 0)
                : null;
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
        boolean isEpochAdmitted =
                producer == null ? entry.epochId() == ProducerEpoch.NO_ID : producer.isAdmittingEpoch(entry.epochId());
        if (entry.getFirstAppliedSequence() != lastSequence + 1
                || (entry.isChained() && !followsStream)
                || !isEpochAdmitted
                || legacyFences.hasGapFence(name, entry)) {
            return new EntryOutcome.Mismatch(lastSequence);
        }
        return legacyFences.hasRequestFence(name, entry, catalogVersion, followsStream ? lastSequence : 0)
                ? EntryOutcome.Refused.of(LockstepException.format(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the request may be a delayed copy of one that was refused at or before sequence=%d; if it is not, send it again",
                        lastSequence + 1))
                : null;
    }

    void advanceProducer(String name, InputEntry entry, long timestamp) {
        ProducerState producer = getOrCreateProducer(name);
        long maxSpanMillis = MIN_SPAN_MILLIS << Math.min(spanCount / SPAN_COUNT_PER_DOUBLING, MAX_DOUBLING_COUNT);
        spanCount += producer.addEntry(entry, timestamp, maxSpanMillis) ? 1 : 0;
    }

    /** Returns whether the command has opened its epoch. */
    boolean openEpoch(Command.OpenProducerEpoch command) {
        String name = command.producer();
        ProducerState producer = producersByName.get(name);
        long lastSequence = getLastSequence(name);
        long firstSequence = command.firstSequence() == null ? lastSequence + 1 : command.firstSequence();
        if (command.expectedEpochId() != (producer == null ? ProducerEpoch.NO_ID : producer.getEpochId())
                || firstSequence > lastSequence + 1
                || (producer == null && findCreationError(name, RESERVED_USER_ID_COUNT) != null)) {
            return false;
        }
        getOrCreateProducer(name).setEpoch(ProducerEpoch.create(command.epochId(), firstSequence, lastSequence));
        // No entry of a build without epochs follows this command in the log.
        legacyFences = new LegacyFences();
        fencedStreamIds.clear();
        return true;
    }

    /** Returns false if the match would exceed MAX_UNMATCHED_RANGE_COUNT. An epoch that is not open needs no match. */
    boolean matchSequences(Command.MatchSequences command) {
        ProducerEpoch epoch = findOpenEpoch(command.producer(), command.epochId());
        if (epoch != null) {
            ProducerEpoch matched = epoch.withMatch(command.range());
            if (matched.unmatchedRanges().size() > MAX_UNMATCHED_RANGE_COUNT) {
                return false;
            }
            getOrCreateProducer(command.producer()).setEpoch(matched);
        }
        return true;
    }

    /** Returns whether the refusal is final, which it also is if the epoch had already ended. */
    boolean endEpoch(Command.EndProducerEpoch command) {
        if (command.requiresUnapplied()
                && getLastSequence(command.producer()) >= command.end().sequence()) {
            return false;
        }
        ProducerEpoch epoch = findOpenEpoch(command.producer(), command.epochId());
        if (epoch != null) {
            getOrCreateProducer(command.producer()).setEpoch(epoch.withEnd(command.end()));
        }
        return true;
    }

    /** Ends all open epochs, because the history that this one has left may have refused or fenced their transactions. */
    void endOpenEpochs() {
        producers.forEach(producer -> endEpoch(new Command.EndProducerEpoch(
                producer.getName(), producer.getEpochId(), ProducerEpoch.End.INCARNATION, false)));
    }

    /** Throws if the producer does not exist and cannot be created. */
    void checkCreatable(String name) {
        LockstepException refusal =
                producersByName.containsKey(name) ? null : findCreationError(name, RESERVED_USER_ID_COUNT);
        if (refusal != null) {
            throw refusal;
        }
    }

    /** Replays an older log's fence of a stream, unless the producer has applied sequence, has no state or has its limit of fences. */
    boolean fenceSequence(String name, long streamId, long sequence) {
        ProducerState producer = producersByName.get(name);
        return producer != null && producer.getLastSequence() < sequence && producer.addFence(streamId);
    }

    /** Replays a request fence of {@link LegacyFences}, unless the producer has applied sequence. */
    boolean fenceRequests(String name, long sequence, long latestTimestamp, long catalogVersion) {
        if (getLastSequence(name) >= sequence) {
            return false;
        }
        legacyFences.addRequestFence(name, sequence, latestTimestamp, catalogVersion);
        return true;
    }

    /** Replays a gap fence of {@link LegacyFences}, unless sequence skips no number. */
    boolean fenceGap(String name, long sequence, long latestTimestamp) {
        long nextSequence = getLastSequence(name) + 1;
        if (sequence <= nextSequence) {
            return false;
        }
        legacyFences.addGapFence(name, sequence, nextSequence, latestTimestamp);
        return true;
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

    /** Retires prefix even if it has no producer here, since one that has only opened an epoch is not imported. */
    void importRetirement(String prefix) {
        if (!retirePrefix(prefix)) {
            addRetiredPrefix(prefix);
        }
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
        return producer == null ? ProducerHistory.EMPTY : producer.describeHistory(entries);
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
        if (!retiredPrefixes.isEmpty() || !fencedStreamIds.isEmpty() || reservesConnectorIds) {
            parts.add(SnapshotPart.CODEC.encode(new ProducerFences(
                    List.copyOf(retiredPrefixes), fencedStreamIds.toLongArray(), reservesConnectorIds)));
        }
        legacyFences.takeSnapshot().forEach(part -> parts.add(SnapshotPart.CODEC.encode(part)));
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
        reservesConnectorIds = fences.reservesConnectorIds();
        fences.retiredPrefixes().forEach(this::addRetiredPrefix);
        fencedStreamIds.addAll(LongArrayList.wrap(fences.streamIds()));
    }

    void addRequestFences(SnapshotPart.RequestFencePage page) {
        legacyFences.addPage(page);
    }

    void addGapFences(SnapshotPart.GapFencePage page) {
        legacyFences.addPage(page);
    }

    private ProducerState getOrCreateProducer(String name) {
        ProducerState producer = producersByName.get(name);
        return producer != null
                ? producer
                : addStoredProducer(
                        new StoredProducer(name, 0, new long[0], new long[0], new long[0], 0, 0, new long[0], null));
    }

    private @Nullable ProducerEpoch findOpenEpoch(String name, long epochId) {
        ProducerState producer = producersByName.get(name);
        return producer == null ? null : producer.findOpenEpoch(epochId);
    }

    private void addRetiredPrefix(String prefix) {
        retiredPrefixes.add(prefix);
        idCountsByUser.add(getUser(prefix));
    }

    private @Nullable LockstepException findCreationError(String name, int reservedIdCount) {
        LockstepException retirement = findRetirement(name);
        int userIdCount = idCountsByUser.count(getUser(name));
        if (retirement != null
                || userIdCount < reservedIdCount
                || (userIdCount < MAX_USER_ID_COUNT && idCountsByUser.size() < MAX_ID_COUNT)) {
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
