package dev.lockstep.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.ArchiveIdentity;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.backup.archive.Blob;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.backup.archive.PackIndex;
import dev.lockstep.backup.archive.Retention;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.SnapshotHeader;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.SnapshotPage;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.SnapshotRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds bases to an archive whose log a {@link SegmentAppender} writes. Keep it after a failure, since it reuses the packs of that attempt. */
final class BaseWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseWriter.class);

    /** A failure loses at most the packs of this many blobs. */
    private static final int BATCH_BLOB_COUNT = 1_024;

    private final ClusterConnection cluster;
    private final Archive archive;
    private final RandomGenerator random;
    private final List<PackIndex> writtenPacks = new ArrayList<>();
    private final int maxVerifiedPackCount;
    private long number = -1;

    /** @param maxVerifiedPackCount the number of reused packs that each base reads again; consecutive bases take the packs in turn */
    BaseWriter(ClusterConnection cluster, Archive archive, int maxVerifiedPackCount) {
        this.maxVerifiedPackCount = maxVerifiedPackCount;
        this.cluster = cluster;
        this.archive = archive;
        this.random = cluster.createRandom();
    }

    /** Returns, for each pool that has a checkpoint, the timestamp up to which it has discarded its output. */
    static Map<String, Long> listPoolLineages(LogExcerpt excerpt) {
        Map<String, Long> lineages = new TreeMap<>();
        PoolHistory.decodeTopologies(excerpt).stream()
                .filter(topology -> topology.checkpoint().timestamp() > 0)
                .forEach(topology ->
                        lineages.put(topology.pool(), topology.getSeal().discardedTimestamp()));
        return lineages;
    }

    /**
     * Copies the cluster's current state. The base is created only if the archive has all objects that its restore reads.
     *
     * @param recent a segment that this cluster has appended
     * @param logAwaiter blocks until this cluster has archived a timestamp, and returns its last segment
     * @param retentionEditor gets the new base with its predecessor's retention, and the last segment
     */
    Base writeBase(
            LogSegment recent,
            LongFunction<LogSegment> logAwaiter,
            BiFunction<Base, LogSegment, Retention> retentionEditor) {
        long nextNumber = archive.getBases().findLastNumber() + 1;
        Optional<Base> previous = archive.findNewestIntactBase();
        previous.ifPresent(base -> archive.checkLink(base, recent));

        if (number != nextNumber) {
            number = nextNumber;
            writtenPacks.clear();
            previous.ifPresent(base -> writtenPacks.addAll(base.statePacks()));
        }
        // The retention may delete older segments at any time, but a former standby can refer to their input.
        long oldestNumber = previous.filter(base -> base.number() == number - 1)
                .map(Base::firstSegmentNumber)
                .orElseGet(archive.getSegments()::findConsecutiveStartNumber);
        long truncatedTimestamp = cluster.fetchState().truncatedTimestamp();
        long logStartTimestamp = number == 0
                ? 0
                : archive.findSegment(truncatedTimestamp + 1, oldestNumber, Math.max(oldestNumber, recent.number()))
                        .startTimestamp();
        SnapshotHeader header;
        List<PackIndex> snapshotPacks;
        try {
            if (truncatedTimestamp < logStartTimestamp) {
                cluster.retainStateInput();
            }
            SnapshotPage firstPage = leaseSnapshot();
            header = firstPage.header();
            snapshotPacks = archive.writePacks(Archive.STATE_DIRECTORY, number, readChunks(firstPage), random);
            SequencedSet<BlobId> blobs = cluster.listBlobs(header.lease());
            blobs.addAll(listInputBlobs(header.truncatedTimestamp(), logStartTimestamp));
            copyBlobs(blobs);
        } finally {
            cluster.releaseState();
        }

        LogSegment last = logAwaiter.apply(header.timestamp());
        if (last.lastGap().endTimestamp() > header.truncatedTimestamp()) {
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE, "the input of the new base expired before it was archived");
        }
        LogSegment segment = archive.findSegment(header.timestamp(), oldestNumber, last.number());
        Base base = new Base(
                number,
                segment.getClusterId(),
                header.timestamp(),
                header.uptimeMillis(),
                archive.findSegment(header.truncatedTimestamp() + 1, oldestNumber, segment.number())
                        .number(),
                segment.number(),
                segment.id(),
                listPoolLineages(recent.excerpt()),
                snapshotPacks.stream().map(PackIndex::name).toList(),
                List.copyOf(writtenPacks),
                header.namedSnapshotHash(),
                previous.map(this::inheritRetention).orElse(Retention.NONE));
        base = base.withRetention(retentionEditor.apply(base, last));
        archive.getSegments().checkPresence(base.firstSegmentNumber(), last.number());
        if (!archive.listStatePacks(number).containsAll(base.listPackNames())) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE, "%s has lost packs of the new base meanwhile", archive);
        }
        if (previous.map(Base::timestamp).orElse(0L) > base.timestamp()
                || !archive.getBases().createObject(number, base)) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE, "another process has added a base to %s meanwhile", archive);
        }
        return base;
    }

    /** A base of release 0.2.0 does not say who wrote it, so it counts as a backup unless the location's identity adopts it. */
    private Retention inheritRetention(Base previous) {
        if (previous.retention() != null
                || archive.findIdentity()
                        .filter(ArchiveIdentity::adoptsContinuousBases)
                        .isPresent()) {
            // The damaged successor of this base may have ended some of its backups.
            Retention retention = previous.getRetention();
            return previous.number() == number - 1
                    ? retention
                    : new Retention(
                            retention.continuousMillis(),
                            Maps.filterKeys(retention.backups(), Set.copyOf(archive.listBaseNumbers())::contains));
        }
        long lastSegmentNumber = archive.findSegmentBeforeGap(
                        previous, Long.MAX_VALUE, archive.getSegments().findLastNumber())
                .number();
        return new Retention(0, Maps.toMap(archive.listBaseNumbers(), _ -> lastSegmentNumber));
    }

    /** Returns at least the input after {@code afterTimestamp} through {@code endTimestamp}. */
    private List<BlobId> listInputBlobs(long afterTimestamp, long endTimestamp) {
        List<BlobId> blobs = new ArrayList<>();
        for (long timestamp = afterTimestamp; timestamp < endTimestamp; ) {
            LogExcerpt excerpt = cluster.exportRecords(timestamp, null);
            blobs.addAll(excerpt.listInputBlobs());
            timestamp = excerpt.records().getLast().getTimestamp();
        }
        return blobs;
    }

    /** Returns the first page. The lease is refused if a checkpoint has been released since the snapshot was taken. */
    private SnapshotPage leaseSnapshot() {
        SnapshotPage page = fetchPage(0, 0);
        while (!cluster.retainState(page.header().lease())) {
            page = fetchPage(0, 0);
        }
        return page;
    }

    private Iterator<Blob> readChunks(SnapshotPage firstPage) {
        Deque<byte[]> fetched = new ArrayDeque<>(firstPage.chunks());
        return IntStream.range(0, firstPage.header().chunkCount())
                .mapToObj(index -> {
                    if (fetched.isEmpty()) {
                        fetched.addAll(fetchPage(firstPage.header().id(), index).chunks());
                    }
                    return new Blob(new BlobId(0, index), fetched.removeFirst());
                })
                .iterator();
    }

    private SnapshotPage fetchPage(long snapshotId, int firstIndex) {
        return cluster.callLeader(
                ArchiveProtocol.EXPORT_SNAPSHOT, new SnapshotRequest(cluster.getOwner(), snapshotId, firstIndex));
    }

    /** The live blobs of a mostly dead pack are copied again, so that a long-lived run does not keep its neighbors forever. */
    private void copyBlobs(SequencedSet<BlobId> blobs) {
        Set<String> existingPacks = archive.listStatePacks(number);
        writtenPacks.removeIf(pack -> !existingPacks.contains(pack.name()) || !pack.isMostlyLive(blobs));
        removeDamagedPacks();
        writtenPacks.forEach(pack -> pack.blobs().forEach(blobs::remove));
        for (List<BlobId> batch : Iterables.partition(blobs, BATCH_BLOB_COUNT)) {
            writtenPacks.addAll(
                    archive.writePacks(Archive.STATE_DIRECTORY, number, cluster.readBlobs(batch.iterator()), random));
        }
    }

    private void removeDamagedPacks() {
        List<String> names = IntStream.range(0, Math.min(maxVerifiedPackCount, writtenPacks.size()))
                .mapToObj(index -> writtenPacks
                        .get(Math.floorMod(number * maxVerifiedPackCount + index, writtenPacks.size()))
                        .name())
                .toList();
        Set<String> damagedNames = archive.findDamagedPacks(names);
        if (writtenPacks.removeIf(pack -> damagedNames.contains(pack.name()))) {
            LOGGER.warn(
                    "Copying the blobs of the corrupt packs={} of {} again; earlier bases that use them cannot be restored",
                    damagedNames,
                    archive);
        }
    }
}
