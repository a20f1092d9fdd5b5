package dev.lockstep.sequencer.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import dev.lockstep.sequencer.raft.RaftFileFormat.Commit;
import dev.lockstep.sequencer.raft.RaftFileFormat.Entry;
import dev.lockstep.sequencer.raft.RaftFileFormat.Frame;
import dev.lockstep.sequencer.raft.RaftFileFormat.Header;
import dev.lockstep.sequencer.raft.RaftFileFormat.Metadata;
import dev.lockstep.sequencer.raft.RaftFileFormat.Snapshot;
import dev.lockstep.sequencer.raft.RaftFileFormat.SnapshotStart;
import dev.lockstep.sequencer.raft.RaftFileFormat.Truncation;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.DiskRetries;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's durable Raft state: an append-only log file, which is rewritten after each snapshot, and a snapshot file.
 *
 * <p>Changes return at once and are group committed in the background; whatever depends on them goes through {@link
 * #runWhenDurable}. A damaged file is read up to the damage, which the {@link RestartGate} makes as safe as any other
 * old disk. A failed write is retried, so a member with a full disk is silent until there is space again.
 */
final class RaftStorage {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftStorage.class);
    private static final String LOG_FILE = "raft-log";
    private static final String SNAPSHOT_FILE = "raft-snapshot";
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final int MAX_WAITER_COUNT = 4_096;
    private static final int READ_BLOCK_BYTES = 4 << 20;

    /** How often the commit index is saved, and how far it lags, so that a slower member needs no snapshot to catch up. */
    private static final int COMMIT_STEP_COUNT = 32;

    /** Covers a term's first entry, its epoch and its first timestamp, among changes of the membership. */
    private static final int PROMPT_COMMIT_COUNT = 8;

    private record Waiter(long changeCount, Runnable action) {}

    private final Environment environment;
    private final Disk disk;
    private final boolean hasPeers;
    private final NavigableMap<Long, Entry> entries = new TreeMap<>();
    private final List<Frame> unwrittenFrames = new ArrayList<>();
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private final Deque<Runnable> idleActions = new ArrayDeque<>();
    private Metadata metadata = new Metadata(Roster.EMPTY, 0, null, true, null);
    private @Nullable Snapshot snapshot;
    private LogPosition committedPosition = LogPosition.EMPTY;
    private LogPosition termStartPosition = LogPosition.EMPTY;
    private long changeCount;
    private long durableChangeCount;
    private long logSizeBytes;
    private boolean isRewriteNeeded = true;
    private boolean isWriting;
    private boolean isFailing;
    private boolean hasLogWriteFailed;
    private boolean isWritingSnapshot;
    private long snapshotCount;
    private long durableSnapshotCount;

    /** The log is not written until this many snapshots are durable, since it lacks entries that the last of them covers. */
    private long requiredSnapshotCount;

    private long syncMillis;
    private long writeStartMillis;

    private RaftStorage(Environment environment, boolean hasPeers) {
        this.hasPeers = hasPeers;
        this.environment = environment;
        this.disk = environment.getDisk();
    }

    /** An unreadable block counts as damage only if the member {@code hasPeers}, since its files are then rewritten without it. */
    static CompletableFuture<RaftStorage> open(
            Environment environment, ReplicatedStateMachine machine, boolean hasPeers) {
        RaftStorage storage = new RaftStorage(environment, hasPeers);
        CompletableFuture<RaftFileReader> log =
                storage.readFile(LOG_FILE, command -> command.length == 0 ? command : machine.upgradeCommand(command));
        return storage.readFile(SNAPSHOT_FILE, machine::upgradeSnapshotChunk)
                .thenCombine(log, (snapshotFile, logFile) -> {
                    storage.snapshot = snapshotFile.getSnapshot();
                    logFile.getFrames().forEach(storage::replayFrame);
                    // The reader stays reachable while the caller folds the entries.
                    logFile.getFrames().clear();
                    storage.discardUnreachableEntries();
                    // What was read may not be durable yet, if only the process crashed.
                    storage.recordChange();
                    return storage;
                });
    }

    Metadata getMetadata() {
        return metadata;
    }

    @Nullable
    Snapshot getSnapshot() {
        return snapshot;
    }

    Collection<Entry> getEntries() {
        return entries.values();
    }

    /**
     * Passes each entry after the snapshot that the file marks as committed to {@code apply}, and replaces them by a snapshot of
     * {@code takeChunks}. Each is freed at once, and the log is rewritten only after that snapshot is durable, so large entries are
     * never in the heap twice.
     *
     * @param selectLastIndex returns the last index to fold, which is at most its argument, the committed index
     */
    void foldCommittedEntries(
            LongUnaryOperator selectLastIndex, Consumer<Entry> apply, Supplier<List<byte[]>> takeChunks) {
        Entry committed = entries.get(committedPosition.index());
        Entry last = entries.get(selectLastIndex.applyAsLong(committedPosition.index()));
        if (committed == null || committed.term() != committedPosition.term() || last == null) {
            return;
        }
        while (entries.containsKey(last.index())) {
            apply.accept(entries.pollFirstEntry().getValue());
        }
        saveSnapshot(new Snapshot(new LogPosition(last.term(), last.index()), takeChunks.get()));
    }

    LogPosition getLastPosition() {
        LogPosition base = getSnapshotPosition();
        Entry last = entries.isEmpty() ? null : entries.lastEntry().getValue();
        return last == null || last.index() <= base.index() ? base : new LogPosition(last.term(), last.index());
    }

    /** Returns the recent duration of a write and its fsync. */
    long getSyncMillis() {
        return syncMillis;
    }

    /** Returns for how long the current write of the log has run, or 0 if there is none or the disk is failing. */
    long getPendingWriteMillis() {
        return isWriting && !isFailing ? environment.getClock().getMonotonicMillis() - writeStartMillis : 0;
    }

    /** Returns whether a write has failed, and none of the log has succeeded since. */
    boolean isFailing() {
        return isFailing;
    }

    void saveRoster(Roster roster) {
        metadata = new Metadata(
                roster, metadata.term(), metadata.vote(), metadata.isRebuilding(), metadata.replacedMember());
        appendFrame(metadata);
    }

    void saveTerm(int term, @Nullable Member vote) {
        metadata = new Metadata(metadata.roster(), term, vote, metadata.isRebuilding(), metadata.replacedMember());
        appendFrame(metadata);
    }

    void saveReplacedMember(@Nullable Address address) {
        metadata = new Metadata(metadata.roster(), metadata.term(), metadata.vote(), metadata.isRebuilding(), address);
        appendFrame(metadata);
    }

    void finishRebuilding() {
        metadata = new Metadata(metadata.roster(), metadata.term(), metadata.vote(), false, metadata.replacedMember());
        appendFrame(metadata);
    }

    void appendEntry(Entry entry) {
        entries.put(entry.index(), entry);
        appendFrame(entry);
    }

    /**
     * The first entries of a term are marked at once. Histories diverge there, and a starting member can only show its peers
     * what it knows to be committed.
     */
    void recordCommit(long commitIndex) {
        Entry entry = entries.get(commitIndex);
        if (entry != null && entry.term() != termStartPosition.term()) {
            termStartPosition = new LogPosition(entry.term(), commitIndex);
        }
        if (commitIndex - termStartPosition.index() >= PROMPT_COMMIT_COUNT) {
            entry = commitIndex % COMMIT_STEP_COUNT == 0 ? entries.get(commitIndex - COMMIT_STEP_COUNT) : null;
        }
        if (entry != null && entry.index() > committedPosition.index()) {
            committedPosition = new LogPosition(entry.term(), entry.index());
            appendFrame(new Commit(committedPosition));
        }
    }

    void truncateEntries(long firstIndex) {
        entries.tailMap(firstIndex).clear();
        appendFrame(new Truncation(firstIndex));
    }

    /**
     * Saves a snapshot. One that only summarizes the local log delays nothing; one whose entries the log lacks delays all changes. A log
     * that cannot be written gives up the covered entries, which would otherwise fill the heap.
     */
    void saveSnapshot(Snapshot next) {
        Entry last = entries.get(next.position().index());
        snapshot = next;
        snapshotCount++;
        if (last == null || last.term() != next.position().term() || hasLogWriteFailed) {
            requiredSnapshotCount = snapshotCount;
            discardCoveredEntries(next);
        }
        writeSnapshot();
    }

    /** Runs {@code action} once the changes so far are durable, or drops it if the disk is far behind. */
    void runWhenDurable(Runnable action) {
        if (durableChangeCount == changeCount) {
            action.run();
        } else if (waiters.size() < MAX_WAITER_COUNT) {
            waiters.add(new Waiter(changeCount, action));
        }
    }

    /** Runs {@code action}, never inline, at a moment when every change is durable. */
    void runWhenIdle(Runnable action) {
        idleActions.add(action);
        environment.getScheduler().execute(this::runIdleActions);
    }

    /** Reads a file block by block, so that it never has to fit into the heap. An absent file is empty. */
    private CompletableFuture<RaftFileReader> readFile(String name, UnaryOperator<byte[]> upgrade) {
        return disk.listFiles(name).thenCompose(files -> {
            long sizeBytes = files.stream()
                    .filter(file -> file.name().equals(name))
                    .mapToLong(file -> file.sizeBytes())
                    .sum();
            return readBlocks(name, 0, sizeBytes, new RaftFileReader(upgrade));
        });
    }

    private CompletableFuture<RaftFileReader> readBlocks(
            String name, long offset, long sizeBytes, RaftFileReader reader) {
        int length = (int) Math.min(READ_BLOCK_BYTES, sizeBytes - offset);
        return length == 0
                ? completedFuture(reader)
                : DiskRetries.readUnlessDamaged(
                                environment.getScheduler(), () -> disk.read(name, offset, length, Lane.LIVE))
                        .thenCompose(block -> {
                            if (block.isPresent()) {
                                return readBlocks(name, offset + length, sizeBytes, reader.addBlock(block.get()));
                            }
                            checkState(
                                    hasPeers,
                                    "file=%s of the only sequencer is unreadable from offset=%s",
                                    name,
                                    offset);
                            LOGGER.warn("Ignoring file={} from offset={}, because it is unreadable", name, offset);
                            return completedFuture(reader);
                        });
    }

    private void replayFrame(Frame frame) {
        switch (frame) {
            case Header _, SnapshotStart _ -> {}
            case Metadata stored -> metadata = stored;
            case Entry entry -> entries.put(entry.index(), entry);
            case Commit(LogPosition position) -> committedPosition = position;
            case Truncation(long index) -> entries.tailMap(index).clear();
        }
    }

    /** Keeps only the entries that continue the snapshot. */
    private void discardUnreachableEntries() {
        LogPosition base = getSnapshotPosition();
        Entry overlap = entries.get(base.index());
        if ((overlap != null && overlap.term() != base.term()) || !entries.containsKey(base.index() + 1)) {
            entries.clear();
        }
        entries.headMap(base.index(), true).clear();
    }

    private LogPosition getSnapshotPosition() {
        return snapshot == null ? LogPosition.EMPTY : snapshot.position();
    }

    /** Writes the newest snapshot, unless a write or its retry is under way. */
    private void writeSnapshot() {
        if (isWritingSnapshot || durableSnapshotCount == snapshotCount) {
            return;
        }
        isWritingSnapshot = true;
        long writtenSnapshotCount = snapshotCount;
        Snapshot written = requireNonNull(snapshot);
        environment.whenComplete(
                disk.replace(SNAPSHOT_FILE, RaftFileFormat.encodeSnapshot(written), Lane.BULK),
                _ -> {
                    isWritingSnapshot = false;
                    durableSnapshotCount = writtenSnapshotCount;
                    discardCoveredEntries(written);
                    writeSnapshot();
                },
                failure -> scheduleRetry(failure, () -> {
                    isWritingSnapshot = false;
                    writeSnapshot();
                }));
    }

    private void discardCoveredEntries(Snapshot covering) {
        entries.headMap(covering.position().index(), true).clear();
        isRewriteNeeded = true;
        recordChange();
    }

    private void appendFrame(Frame frame) {
        if (!isRewriteNeeded) {
            unwrittenFrames.add(frame);
        }
        recordChange();
    }

    private void recordChange() {
        changeCount++;
        environment.getScheduler().execute(this::writeChanges);
    }

    private void writeChanges() {
        if (isWriting || durableSnapshotCount < requiredSnapshotCount || durableChangeCount == changeCount) {
            return;
        }
        isWriting = true;
        long writtenChangeCount = changeCount;
        writeStartMillis = environment.getClock().getMonotonicMillis();
        CompletableFuture<Void> write = isRewriteNeeded ? rewriteLog() : extendLog();
        unwrittenFrames.clear();
        isRewriteNeeded = false;
        environment.whenComplete(write, _ -> finishWrite(writtenChangeCount), failure -> {
            isRewriteNeeded = true;
            hasLogWriteFailed = true;
            scheduleRetry(failure, () -> {
                isWriting = false;
                writeChanges();
            });
        });
    }

    private CompletableFuture<Void> rewriteLog() {
        List<ByteBuffer> file = RaftFileFormat.encodeLog(
                Streams.concat(Stream.of(metadata), entries.values().stream(), Stream.of(new Commit(committedPosition)))
                        .toList());
        logSizeBytes = countBytes(file);
        return disk.replace(LOG_FILE, file, Lane.LIVE);
    }

    private CompletableFuture<Void> extendLog() {
        List<ByteBuffer> frames = RaftFileFormat.encodeFrames(unwrittenFrames);
        long offset = logSizeBytes;
        logSizeBytes += countBytes(frames);
        return CompletableFuture.allOf(
                disk.append(LOG_FILE, offset, frames, Lane.LIVE), disk.sync(LOG_FILE, Lane.LIVE));
    }

    private static long countBytes(List<ByteBuffer> pieces) {
        return pieces.stream().mapToLong(ByteBuffer::remaining).sum();
    }

    private void finishWrite(long writtenChangeCount) {
        isWriting = false;
        isFailing = false;
        hasLogWriteFailed = false;
        syncMillis = (syncMillis + environment.getClock().getMonotonicMillis() - writeStartMillis) / 2;
        durableChangeCount = writtenChangeCount;
        while (!waiters.isEmpty() && waiters.getFirst().changeCount() <= durableChangeCount) {
            waiters.removeFirst().action().run();
        }
        runIdleActions();
        writeChanges();
    }

    private void runIdleActions() {
        while (durableChangeCount == changeCount && !idleActions.isEmpty()) {
            idleActions.removeFirst().run();
        }
    }

    private void scheduleRetry(Throwable failure, Runnable retry) {
        isFailing = true;
        LOGGER.warn("Writing the Raft state failed and will be retried: {}", failure.toString());
        environment.getScheduler().schedule(RETRY_DELAY, retry);
    }
}
