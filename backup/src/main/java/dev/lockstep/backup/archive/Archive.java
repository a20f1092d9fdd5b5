package dev.lockstep.backup.archive;

import com.google.common.collect.Streams;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.sequencer.ArchiveBinding;
import dev.lockstep.storage.archive.ArchiveLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The objects of one archive. Each is written after those that it refers to. Calls block.
 *
 * <pre>
 * log/N           a {@link LogSegment}
 * input/N-RANDOM  a pack that was written for segment N
 * base/N          a {@link Base}
 * state/N-RANDOM  a pack that was written for base N
 * head/log, head/base  see {@link ObjectSeries}
 * head/identity   an {@link ArchiveIdentity}
 * </pre>
 *
 * <p>A pack is a sequence of {@code | blob stamp (8 bytes) | unique id (8) | varint length | data |}.
 */
public final class Archive {
    public static final String INPUT_DIRECTORY = "input";
    public static final String STATE_DIRECTORY = "state";

    private static final int TARGET_PACK_BYTES = 4 << 20;

    private final ChecksummedStore store;
    private final Threads threads;
    private final String location;
    private final ObjectSeries<LogSegment> segments;
    private final ObjectSeries<Base> bases;

    private Archive(ChecksummedStore store, String location, Threads threads) {
        this.location = location;
        this.store = store;
        this.threads = threads;
        this.segments = new ObjectSeries<>(store, "log", LogSegment.class);
        this.bases = new ObjectSeries<>(store, "base", Base.class);
    }

    public static Archive open(ArchiveLocation location, Threads threads) {
        try {
            return new Archive(
                    new ChecksummedStore(location.openStore(), location.toString(), 0),
                    location.formatLocation(),
                    threads);
        } catch (IOException failure) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE, "cannot open archive %s: %s", location, failure.getMessage());
        }
    }

    /** Returns this archive for a task whose transfers must not queue behind those of others. */
    public Archive withThreads(Threads otherThreads) {
        return new Archive(store, location, otherThreads);
    }

    /** Returns this archive with the id that its location has now, if any. Its writes and deletions fail once the location lacks that id. */
    public Archive withCurrentId() {
        long archiveId = findIdentity().map(ArchiveIdentity::id).orElse(0L);
        return new Archive(new ChecksummedStore(store.store(), store.location(), archiveId), location, threads);
    }

    public ArchiveBinding getBinding() {
        return new ArchiveBinding(location, store.archiveId());
    }

    /** Throws unless the location still has the id of {@link #getBinding}. */
    public void checkIdentity() {
        store.checkIdentity();
    }

    public Optional<ArchiveIdentity> findIdentity() {
        return store.findIdentity();
    }

    /** Does nothing if the location has an identity. */
    public void createIdentity(ArchiveIdentity identity) {
        store.createObject(ArchiveIdentity.OBJECT_NAME, List.of(ArchiveIdentity.CODEC.encode(identity)));
    }

    public ObjectSeries<LogSegment> getSegments() {
        return segments;
    }

    public ObjectSeries<Base> getBases() {
        return bases;
    }

    /** Returns the numbers of the bases in ascending order, or throws if there is none. */
    public List<Long> listBaseNumbers() {
        if (bases.findLastNumber() < 0) {
            throw LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "%s holds no complete backup", this);
        }
        return bases.listNumbers();
    }

    /** Returns the newest intact base that is not after {@code timestamp}, or else the oldest. {@link Long#MAX_VALUE} requires the newest. */
    public Base findBase(long timestamp) {
        return bases.readObject(findBaseNumber(timestamp));
    }

    /** Like {@link #findBase}, but returns nothing if that base is corrupt. */
    public Optional<Base> findIntactBase(long timestamp) {
        return bases.findIntactObject(findBaseNumber(timestamp));
    }

    private long findBaseNumber(long timestamp) {
        List<Long> numbers = listBaseNumbers();
        long laterIndex = timestamp == Long.MAX_VALUE
                ? numbers.size()
                : searchFirst(
                        1,
                        numbers.size(),
                        index -> bases.findIntactObject(numbers.get((int) index)),
                        base -> base.timestamp() > timestamp);
        return numbers.get((int) laterIndex - 1);
    }

    /** Steps over corrupt bases, so that they prevent neither later ones nor a promotion. */
    public Optional<Base> findNewestIntactBase() {
        long lastNumber = bases.findLastNumber();
        return lastNumber < 0
                ? Optional.empty()
                : bases.findIntactObject(lastNumber)
                        .or(() -> bases.listNumbers().reversed().stream()
                                .flatMap(number -> bases.findIntactObject(number).stream())
                                .findFirst());
    }

    /** Returns the first segment in an inclusive range that ends at or after {@code timestamp}, or else the last. */
    public LogSegment findSegment(long timestamp, long firstNumber, long lastNumber) {
        long number = searchFirst(
                firstNumber, lastNumber, segments::findIntactObject, segment -> segment.endTimestamp() >= timestamp);
        // Damaged segments do not matter if their successor starts before the timestamp.
        return LongStream.rangeClosed(number, lastNumber)
                .mapToObj(segments::findIntactObject)
                .flatMap(Optional::stream)
                .findFirst()
                .filter(segment -> segment.startTimestamp() < timestamp)
                .orElseGet(() -> segments.readObject(number));
    }

    /** Returns the number of the last segment that the retention has left after {@code base} without an interruption. */
    public long findLastSegmentNumber(Base base) {
        List<Long> numbers = bases.listNumbers(base.number(), ObjectSeries.NUMBER_LIMIT);
        for (int index = 1; index < numbers.size(); index++) {
            long previous = numbers.get(index - 1);
            if (numbers.get(index) != previous + 1) {
                // A later backup may have extended this one, and the newest base omits it while it is being deleted.
                List<Long> laterNumbers = numbers.subList(index, numbers.size());
                Optional<Long> backupEnd = findBackupEnd(laterNumbers.reversed(), previous)
                        .or(() -> findBackupEnd(laterNumbers, previous));
                if (backupEnd.isPresent()) {
                    return backupEnd.get();
                }
            }
        }
        return segments.findLastNumber();
    }

    /** Returns the first segment from that of {@code base} that reaches {@code timestamp}, or else the last before a gap or the end. */
    public LogSegment findSegmentBeforeGap(Base base, long timestamp, long lastNumber) {
        long endNumber = searchFirst(base.segmentNumber() + 1, lastNumber + 1, segments::findIntactObject, segment -> {
            checkLink(base, segment);
            return segment.startTimestamp() >= timestamp || segment.lastGap().endTimestamp() > base.timestamp();
        });
        LogSegment found = segments.readObject(endNumber - 1);
        if (found.endTimestamp() < timestamp && endNumber <= lastNumber) {
            // Only an intact segment proves a gap.
            segments.readObject(endNumber);
        }
        return found;
    }

    /** Passes the segments in an inclusive range to {@code receiver}, and checks that they are one chain that {@code base} belongs to. */
    public void readSegments(Base base, long firstNumber, long lastNumber, Consumer<LogSegment> receiver) {
        AtomicReference<LogSegment> previous = new AtomicReference<>();
        threads.transferAll(
                LongStream.rangeClosed(firstNumber, lastNumber).iterator(), segments::readObject, segment -> {
                    checkLink(base, segment);
                    LogSegment predecessor = previous.getAndSet(segment);
                    if (predecessor != null) {
                        checkLink(predecessor, segment);
                    }
                    receiver.accept(segment);
                });
    }

    /** Returns up to {@code maxCount} of the segments that follow {@code number}, and none only if there is none. */
    public List<LogSegment> readSegmentsAfter(long number, int maxCount) {
        long lastNumber = Math.min(segments.findHeadNumber(), number + maxCount);
        if (lastNumber <= number) {
            return segments.findObject(number + 1).stream().toList();
        }
        List<LogSegment> found = new ArrayList<>();
        threads.transferAll(
                LongStream.rangeClosed(number + 1, lastNumber).iterator(), segments::readObject, found::add);
        return found;
    }

    public void checkLink(LogSegment previous, LogSegment next) {
        if (next.previousId() != previous.id()) {
            throw createForeignError(segments.formatName(next.number()), segments.formatName(previous.number()));
        }
    }

    public void checkLink(Base base, LogSegment segment) {
        if (base.clusterId() != segment.getClusterId()
                || (base.segmentNumber() == segment.number() && base.segmentId() != segment.id())) {
            throw createForeignError(segments.formatName(segment.number()), bases.formatName(base.number()));
        }
    }

    /** Stores {@code blobs} in packs for object {@code number} of the series that {@code directory} belongs to. A failure deletes them, if it can. */
    public List<PackIndex> writePacks(String directory, long number, Iterator<Blob> blobs, RandomGenerator random) {
        Iterator<Map.Entry<String, List<Blob>>> packs = Stream.generate(() -> takePack(blobs))
                .takeWhile(pack -> !pack.isEmpty())
                .map(pack -> Map.entry(
                        directory + "/" + ObjectSeries.formatNumber(number) + "-"
                                + HexFormat.of().toHexDigits(random.nextLong()),
                        pack))
                .iterator();
        List<PackIndex> indexes = new ArrayList<>();
        try {
            threads.transferAll(packs, pack -> writePack(pack.getKey(), pack.getValue()), indexes::add);
        } catch (LockstepException failure) {
            // Repeated attempts would otherwise take all space that the retention frees.
            try {
                indexes.forEach(pack -> store.deleteObject(pack.name()));
            } catch (LockstepException deletionFailure) {
                failure.addSuppressed(deletionFailure);
            }
            throw failure;
        }
        return indexes;
    }

    /** Passes the blobs of the packs to {@code receiver}, in order. */
    public void readPacks(Collection<String> packNames, Consumer<Blob> receiver) {
        threads.transferAll(packNames.iterator(), this::readPack, blobs -> blobs.forEach(receiver));
    }

    /** Returns the chunks of the sequencers' snapshot in {@code base}. */
    public List<byte[]> readSnapshot(Base base) {
        List<byte[]> chunks = new ArrayList<>();
        readPacks(base.snapshotPacks(), chunk -> chunks.add(chunk.data()));
        return chunks;
    }

    /** Reads the packs, and returns the names of those that are missing or corrupt. */
    public Set<String> findDamagedPacks(Collection<String> packNames) {
        Set<String> damagedNames = new TreeSet<>();
        threads.transferAll(
                packNames.iterator(),
                name -> Optional.of(name).filter(this::isDamaged),
                name -> name.ifPresent(damagedNames::add));
        return damagedNames;
    }

    /** Returns the names of the packs that exist and were written for the bases through {@code lastNumber}. */
    public Set<String> listStatePacks(long lastNumber) {
        return listPacks(STATE_DIRECTORY, lastNumber + 1).collect(Collectors.toSet());
    }

    /** Deletes what neither the backups of {@code newest} nor a restore to {@code timestamp} or later need, and the packs that interrupted writers left before that. */
    public void deleteExpiredObjects(Base newest, long timestamp) {
        Base found = findBase(timestamp);
        // A later base may be a backup that newest does not list.
        Base oldest = found.number() < newest.number() ? found : newest;
        RetainedObjects retained = new RetainedObjects(bases, newest.getRetention(), oldest);
        List<String> baseNames = bases.listNumbers(0, oldest.number()).stream()
                .filter(number -> !retained.hasBase(number))
                .map(bases::formatName)
                .toList();
        List<String> names = Streams.concat(
                        segments.listNumbers(0, oldest.firstSegmentNumber()).stream()
                                .filter(number -> !retained.hasSegment(number))
                                .map(segments::formatName),
                        listPacks(INPUT_DIRECTORY, oldest.firstSegmentNumber())
                                .filter(name -> !retained.hasSegment(parsePackNumber(name))),
                        listPacks(STATE_DIRECTORY, oldest.number() + 1)
                                .filter(name -> !retained.hasStatePack(name, parsePackNumber(name))))
                .toList();
        checkIdentity();
        baseNames.forEach(store::deleteObject);
        threads.transferAll(names.iterator(), store::deleteObject, _ -> {});
    }

    /** Empties a location that has no base with its packs. The writes that noticed the loss of an archive have left such objects. */
    public void deleteStrayObjects() {
        List<Long> baseNumbers = bases.listNumbers();
        Set<String> packs = baseNumbers.isEmpty() ? Set.of() : listStatePacks(baseNumbers.getLast());
        if (baseNumbers.reversed().stream()
                .noneMatch(number -> packs.containsAll(bases.readObject(number).snapshotPacks()))) {
            bases.deleteAllObjects();
            segments.deleteAllObjects();
        }
    }

    @Override
    public String toString() {
        return "archive " + store.location();
    }

    private Stream<String> listPacks(String directory, long endNumber) {
        return store.listFileNames(directory, "", ObjectSeries.formatNumber(endNumber)).stream()
                .filter(fileName -> fileName.matches("\\d+-\\p{XDigit}{16}"))
                .map(fileName -> directory + "/" + fileName);
    }

    /** Asks the first intact base of {@code baseNumbers}. */
    private Optional<Long> findBackupEnd(List<Long> baseNumbers, long backupNumber) {
        return baseNumbers.stream()
                .flatMap(number -> bases.findIntactObject(number).stream())
                .findFirst()
                .map(base -> base.getRetention().backups().get(backupNumber));
    }

    private static long parsePackNumber(String name) {
        return Long.parseLong(name.substring(name.indexOf('/') + 1, name.indexOf('-')));
    }

    private static List<Blob> takePack(Iterator<Blob> blobs) {
        List<Blob> pack = new ArrayList<>();
        for (long sizeBytes = 0;
                sizeBytes < TARGET_PACK_BYTES && blobs.hasNext();
                sizeBytes += pack.getLast().data().length) {
            pack.add(blobs.next());
        }
        return pack;
    }

    private PackIndex writePack(String name, List<Blob> blobs) {
        List<byte[]> pieces = new ArrayList<>();
        for (Blob blob : blobs) {
            pieces.add(new ByteWriter()
                    .writeLong(blob.id().stamp())
                    .writeLong(blob.id().uniqueId())
                    .writeVarint(blob.data().length)
                    .toByteArray());
            pieces.add(blob.data());
        }
        store.replaceObject(name, pieces);
        return new PackIndex(
                name,
                blobs.stream().map(Blob::id).toList(),
                blobs.stream().mapToLong(blob -> blob.data().length).toArray());
    }

    private boolean isDamaged(String name) {
        try {
            store.readObject(name);
            return false;
        } catch (LockstepException failure) {
            if (failure.getCode() != ErrorCode.DATA_CORRUPTED) {
                throw failure;
            }
            return true;
        }
    }

    private List<Blob> readPack(String name) {
        List<Blob> blobs = new ArrayList<>();
        for (ByteReader reader = store.readObject(name); reader.hasRemaining(); ) {
            blobs.add(new Blob(new BlobId(reader.readLong(), reader.readLong()), reader.readBytes()));
        }
        return blobs;
    }

    private LockstepException createForeignError(String name, String otherName) {
        return store.createDamageError(name, "and object %s belong to different archives".formatted(otherName));
    }

    /**
     * Returns the first number from {@code start} for which the monotonic {@code condition} holds, or else {@code end}. A damaged object
     * counts like the next intact one.
     */
    private static <T> long searchFirst(
            long start, long end, LongFunction<Optional<T>> reader, Predicate<T> condition) {
        long low = start;
        for (long high = end; low < high; ) {
            long middle = (low + high) >>> 1;
            long number = middle;
            Optional<T> object = reader.apply(number);
            while (object.isEmpty() && ++number < high) {
                object = reader.apply(number);
            }
            if (object.map(condition::test).orElse(true)) {
                high = middle;
            } else {
                low = number + 1;
            }
        }
        return low;
    }
}
