package dev.lockstep.gateway.read;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the timestamps of reads. Confined to the event loop.
 *
 * <p>Staleness does not rest on wall clocks. A probe asks the sequencers for a strict timestamp; once that is published,
 * the published state holds everything committed before the probe was sent, which the monotonic clock dates. Wall
 * clocks can only raise the estimate, as they must while timestamps catch up after an outage.
 */
public final class SnapshotChooser {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
    /** A client's own commit is published within milliseconds, so a short wait avoids refusing its next read. */
    private static final Duration MIN_TIMESTAMP_WAIT = Duration.ofMillis(100);

    /** A min_timestamp that is further ahead of the published timestamp, or output that has stalled for longer, gets no wait. */
    private static final long MAX_AWAITED_LAG_MILLIS = 1_000;

    private static final Duration MAX_GATHER_DELAY = Duration.ofMillis(10);

    private static final long MAX_PROBE_AGE_MILLIS = 10_000;

    /** A min_timestamp below this, which is in the year 2001, is a placeholder such as 0 and no cluster's timestamp. */
    private static final long MIN_REAL_TIMESTAMP = 1_000_000_000_000L;

    private final Environment environment;
    private final SequencerClient sequencer;
    private final CatalogCache catalogs;
    private final PoolReaders pools;
    private final Timeline timeline;
    private final CursorValidator cursors;
    private final TimestampAges ages = new TimestampAges();
    private volatile @Nullable Long freshAsOfMillis;

    private boolean isProbing;
    private long lastStrictTimestamp;
    private CompletableFuture<Void> gatherEnd = CompletableFuture.completedFuture(null);
    private @Nullable CompletableFuture<Snapshot> gatheredReads;

    public SnapshotChooser(
            Environment environment, SequencerClient sequencer, CatalogCache catalogs, PoolReaders pools) {
        this.environment = environment;
        this.sequencer = sequencer;
        this.catalogs = catalogs;
        this.pools = pools;
        this.timeline = pools.getDefaultReader().timeline();
        this.cursors = pools.getDefaultReader().cursors();
        environment.getScheduler().scheduleRepeating(PROBE_INTERVAL, this::sendProbe);
    }

    /** Returns whether a strict read has recently been possible, as it is not while the workers replay. Thread-safe. */
    public boolean isCaughtUp() {
        Long probeMillis = freshAsOfMillis;
        return probeMillis != null && environment.getClock().getMonotonicMillis() - probeMillis < MAX_PROBE_AGE_MILLIS;
    }

    /** Returns an upper bound on the age of the published state. */
    public long getStalenessMillis() {
        if (freshAsOfMillis == null) {
            return Long.MAX_VALUE;
        }
        return Math.max(
                Math.max(environment.getClock().getMonotonicMillis() - freshAsOfMillis, sequencer.getImportAgeMillis()),
                getWallMillis() - timeline.getPublishedTimestamp());
    }

    /** Returns the later of this gateway's clock and the sequencers', so that neither can understate an age by being behind. */
    private long getWallMillis() {
        return Math.max(environment.getClock().getWallMillis(), sequencer.getMaxWallMillis());
    }

    public CompletableFuture<Snapshot> acquireSnapshot(ReadOptions options) {
        long requiredTimestamp =
                Math.max(options.minTimestamp(), Objects.requireNonNullElse(options.asOfTimestamp(), 0L));
        if (sequencer.getHistory().isStandby() && requiredTimestamp > sequencer.getSeenTimestamp()) {
            return catalogs.acquireStrictSnapshot()
                    .thenCompose(strict -> requiredTimestamp > strict.timestamp()
                            ? failedFuture(Standby.createLagError(requiredTimestamp, strict.timestamp()))
                            : acquireSnapshot(options));
        }
        if (options.minCursor() != null) {
            return acquireInLineage(options, options.minCursor());
        }
        long minTimestamp = options.requestedMinTimestamp();
        if (minTimestamp < MIN_REAL_TIMESTAMP) {
            return chooseSnapshot(options);
        }
        return chooseSnapshot(options).thenApply(snapshot -> {
            if (sequencer.getHistory().isForeign(minTimestamp)) {
                throw LockstepException.format(
                        ErrorCode.HISTORY_MISMATCH,
                        "min_timestamp=%d is from a time when this cluster did not run, so from another cluster or a history that a restore has discarded",
                        minTimestamp);
            }
            return snapshot;
        });
    }

    /** Only a strict timestamp tells an unpublished cursor from a foreign one. A bounded read is refused instead of waiting for it. */
    private CompletableFuture<Snapshot> acquireInLineage(ReadOptions options, Cursor minCursor) {
        long publishedTimestamp = timeline.getPublishedTimestamp();
        if (minCursor.timestamp() <= publishedTimestamp) {
            return checkLineage(minCursor, publishedTimestamp).thenCompose(_ -> chooseSnapshot(options));
        }
        if (options.maxStalenessMillis() != null && options.asOfTimestamp() == null) {
            return chooseSnapshot(options)
                    .thenCompose(snapshot ->
                            checkLineage(minCursor, snapshot.timestamp()).thenApply(_ -> snapshot));
        }
        return catalogs.acquireStrictSnapshot()
                .thenCompose(strict -> checkLineage(minCursor, strict.timestamp()))
                .thenCompose(_ -> chooseSnapshot(options));
    }

    private CompletableFuture<Void> checkLineage(Cursor minCursor, long latestTimestamp) {
        CompletableFuture<Boolean> comparison = minCursor.timestamp() <= latestTimestamp
                ? cursors.matchesLineage(minCursor)
                : CompletableFuture.completedFuture(false);
        return comparison.thenAccept(isMatch -> {
            if (!isMatch) {
                throw LockstepException.format(
                        ErrorCode.HISTORY_MISMATCH,
                        "min_timestamp=%s is from another cluster or from a history that a restore has discarded",
                        minCursor);
            }
        });
    }

    private CompletableFuture<Snapshot> chooseSnapshot(ReadOptions options) {
        if (options.asOfTimestamp() != null) {
            return acquireEarlier(options.asOfTimestamp()).thenCompose(this::awaitArchive);
        }
        if (options.maxStalenessMillis() != null) {
            return acquireBounded(options.maxStalenessMillis(), options.minTimestamp(), options.pools());
        }
        return acquireStrict()
                .thenApply(snapshot -> checkNotInFuture("min_timestamp", options.minTimestamp(), snapshot))
                .thenCompose(snapshot -> sequencer.getHistory().isStandby()
                        ? advanceInStandby(snapshot, options)
                        : advanceInPrimary(snapshot, options));
    }

    /** A fenced primary archives no more timestamps, so only one that is issued after the read's start proves that it is not fenced. */
    private CompletableFuture<Snapshot> advanceInPrimary(Snapshot strict, ReadOptions options) {
        return pools.advanceSnapshot(strict, options.pools())
                .thenCompose(snapshot -> timeline.awaitTimestamp(sequencer.awaitsArchive() ? strict.timestamp() + 1 : 0)
                        .thenApply(_ -> snapshot));
    }

    /** Only the primary can issue a pool's next step, so a standby that imports nothing reads the last one. */
    private CompletableFuture<Snapshot> advanceInStandby(Snapshot strict, ReadOptions options) {
        CompletableFuture<Snapshot> result = new CompletableFuture<>();
        checkImportStall(strict, options, result);
        if (!result.isDone()) {
            environment.whenComplete(
                    pools.advanceSnapshot(strict, options.pools()), result::complete, result::completeExceptionally);
        }
        return result.thenCompose(this::awaitArchive);
    }

    private void checkImportStall(Snapshot strict, ReadOptions options, CompletableFuture<Snapshot> result) {
        if (result.isDone() || options.pools().isEmpty()) {
            return;
        }
        if (!sequencer.isImportStalled()) {
            environment.getScheduler().schedule(PROBE_INTERVAL, () -> checkImportStall(strict, options, result));
            return;
        }
        long timestamp = pools.findCommonTimestamp(options.pools());
        try {
            if (timestamp == 0 || timestamp < options.minTimestamp()) {
                throw Standby.createLagError(Math.max(options.minTimestamp(), strict.timestamp()), timestamp);
            }
            result.complete(new Snapshot(timestamp, catalogs.getCatalogAt(timestamp)));
        } catch (LockstepException failure) {
            result.completeExceptionally(failure);
        }
    }

    /** Returns {@code wait} for later output, which fails while this is a standby that imports nothing, since no later snapshot can follow then. */
    public CompletableFuture<Void> failOnImportStall(CompletableFuture<Void> wait) {
        if (sequencer.isImportStalled()) {
            LockstepException failure = LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "this standby imports nothing after timestamp=%d, and a relation of the query is not readable at an earlier one",
                    sequencer.getSeenTimestamp());
            wait.completeExceptionally(failure);
            return failedFuture(failure);
        }
        if (!wait.isDone() && sequencer.getHistory().isStandby()) {
            environment.getScheduler().schedule(PROBE_INTERVAL, () -> {
                var _ = failOnImportStall(wait);
            });
        }
        return wait;
    }

    /** A scan of a table does not wait for the seal by itself. */
    private CompletableFuture<Snapshot> awaitArchive(Snapshot snapshot) {
        return timeline.awaitTimestamp(sequencer.awaitsArchive() ? snapshot.timestamp() : 0)
                .thenApply(_ -> snapshot);
    }

    /**
     * While the last strict timestamp is unpublished, a new read waits for the workers anyway. Such reads are gathered
     * briefly, so that they share a quorum read and their packets to and from the workers.
     */
    private CompletableFuture<Snapshot> acquireStrict() {
        if (gatheredReads != null && !gatherEnd.isDone()) {
            return gatheredReads;
        }
        CompletableFuture<Void> end = timeline.awaitTimestamp(lastStrictTimestamp);
        if (!end.isDone()) {
            environment.getScheduler().schedule(MAX_GATHER_DELAY, () -> end.complete(null));
        }
        gatherEnd = end;
        gatheredReads = end.handle((_, _) -> catalogs.acquireStrictSnapshot())
                .thenCompose(Function.identity())
                .thenApply(snapshot -> {
                    lastStrictTimestamp = snapshot.timestamp();
                    return snapshot;
                });
        return gatheredReads;
    }

    private CompletableFuture<Snapshot> acquireEarlier(long timestamp) {
        if (timestamp <= 0) {
            throw ViewStates.createCompactedError(timestamp);
        }
        if (timestamp <= timeline.getPublishedTimestamp()) {
            return CompletableFuture.completedFuture(new Snapshot(timestamp, catalogs.getCatalog(), true));
        }
        return catalogs.acquireStrictSnapshot()
                .thenApply(snapshot -> new Snapshot(
                        timestamp,
                        checkNotInFuture("as_of", timestamp, snapshot).catalog(),
                        true));
    }

    private CompletableFuture<Snapshot> acquireBounded(
            long maxStalenessMillis, long minTimestamp, Set<String> poolNames) {
        return awaitMinTimestamp(minTimestamp, poolNames).thenApply(_ -> {
            long timestamp = pools.findCommonTimestamp(poolNames);
            if (timestamp < minTimestamp) {
                throw LockstepException.format(
                        ErrorCode.STALENESS_EXCEEDED,
                        "published timestamp=%d is below min_timestamp=%d",
                        timestamp,
                        minTimestamp);
            }
            long stalenessMillis = getStalenessMillis();
            if (stalenessMillis > maxStalenessMillis || freshAsOfMillis == null) {
                throw LockstepException.format(
                        ErrorCode.STALENESS_EXCEEDED,
                        "published timestamp=%d may be %d ms stale, above max_staleness_ms=%d",
                        timestamp,
                        stalenessMillis,
                        maxStalenessMillis);
            }
            long minFreshTimestamp = ages.getMinTimestamp(
                    environment.getClock().getMonotonicMillis(), getWallMillis(), maxStalenessMillis);
            if (timestamp < Math.min(minFreshTimestamp, timeline.getPublishedTimestamp())) {
                throw LockstepException.format(
                        ErrorCode.STALENESS_EXCEEDED,
                        "timestamp=%d, the newest that pools=%s have computed, may be older than max_staleness_ms=%d",
                        timestamp,
                        poolNames,
                        maxStalenessMillis);
            }
            return new Snapshot(timestamp, catalogs.getCatalogAt(timestamp), false, minFreshTimestamp);
        });
    }

    /** Completes once minTimestamp is published, or is not about to be. */
    private CompletableFuture<Void> awaitMinTimestamp(long minTimestamp, Set<String> poolNames) {
        long publishedTimestamp = pools.findCommonTimestamp(poolNames);
        if (minTimestamp <= publishedTimestamp
                || Math.max(minTimestamp - publishedTimestamp, timeline.getStallMillis()) > MAX_AWAITED_LAG_MILLIS) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> waited = new CompletableFuture<>();
        pools.awaitCommonTimestamp(poolNames, minTimestamp).thenRun(() -> waited.complete(null));
        environment.getScheduler().schedule(MIN_TIMESTAMP_WAIT, () -> waited.complete(null));
        return waited;
    }

    private static Snapshot checkNotInFuture(String parameterName, long timestamp, Snapshot strict) {
        if (timestamp > strict.timestamp()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "%s=%d is above the newest timestamp=%d",
                    parameterName,
                    timestamp,
                    strict.timestamp());
        }
        return strict;
    }

    /** A probe also refreshes the catalog, so a revoked grant takes effect even while the workers stall. */
    private void sendProbe() {
        if (isProbing) {
            return;
        }
        isProbing = true;
        long sentMillis = environment.getClock().getMonotonicMillis();
        environment.whenComplete(
                catalogs.acquireStrictSnapshot(),
                strict -> {
                    isProbing = false;

                    timeline.recordSealedTimestamp(sequencer.getSealedTimestamp());
                    ages.addProbe(sentMillis, strict.timestamp());
                    timeline.awaitTimestamp(strict.timestamp()).thenRun(() -> recordFreshness(sentMillis));
                },
                _ -> isProbing = false);
    }

    private void recordFreshness(long probeMillis) {
        freshAsOfMillis = Math.max(probeMillis, Objects.requireNonNullElse(freshAsOfMillis, probeMillis));
    }
}
