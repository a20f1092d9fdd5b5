package dev.lockstep.worker.checkpoint;

import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.manifest.ManifestTree;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.checkpoint.CheckpointLoader.RestoredState;
import dev.lockstep.worker.coordinator.CheckpointReport;
import dev.lockstep.worker.coordinator.CheckpointVote;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.history.FeedHistory;
import dev.lockstep.worker.history.HistoryManifest;
import dev.lockstep.worker.shard.ShardThread;
import dev.lockstep.worker.shard.ShardThread.FinishedStep;
import dev.lockstep.worker.topology.Checkpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves one replica's checkpoints, and follows the complete ones.
 *
 * <p>At a checkpoint timestamp the group's writer saves its shards and its feed history, and the other replicas only
 * mark the timestamp. Every replica then adopts the manifest that was committed, whoever wrote it, so any of them can
 * write the next checkpoint as an increment.
 */
public final class Checkpointer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);
    private static final Duration LOGGED_DURATION = Duration.ofSeconds(1);

    /** After an abandoned attempt the increment is larger, and a replica is probably waiting for it. */
    private static final int RETRY_RATE_FACTOR = 3;

    /** A replica that does not write calls {@link Shard#warmUpCheckpoint} at one mark in this many. */
    private static final int WARM_UP_INTERVAL = 4;

    /** Bounds the growth of the chains while a replica stays away or restores repeatedly. */
    private static final long MAX_REWRITE_DEFERRAL_MILLIS = 60_000;

    /** What a checkpointer works with: the replica's generation and group, its shards, its history, its catalog and the action that stops it. */
    public record Source(
            long generation,
            int groupIndex,
            List<ShardThread> threads,
            FeedHistory history,
            Supplier<Catalog> catalog,
            Runnable stopper) {}

    private final Environment environment;
    private final ObjectClient blobs;
    private final PartAccess partAccess;
    private final CheckpointConfirmer confirmer;
    private final CoordinatorClient coordinator;
    private final Source source;
    private final Supplier<UploadSchedule> schedule;
    private long markCount;
    private long markedTimestamp;

    /** The last checkpoint timestamp at which rewrites were not deferred. */
    private long rewriteTimestamp;

    private boolean hasRecoveringReplica;
    private long baseTimestamp;
    private List<CheckpointManifest> baseManifests = List.of();
    private long requestedBaseTimestamp;
    private long requestedAheadTimestamp;
    private ManifestTree baseTree = ManifestTree.EMPTY;

    /** The last attempt, whose blobs this replica's lease retains until a checkpoint or the next attempt supersedes it. */
    private @Nullable Attempt attempt;

    private final class Attempt {
        final ObjectClient access = blobs.createSibling("checkpoint");
        final ManifestTree attemptBaseTree = baseTree;
        final long timestamp;
        final long attemptBaseTimestamp = baseTimestamp;
        final long loggedFailureId;
        final SemanticsVersion semantics;
        final OutputChecksum checksum;
        final long startMillis = environment.getClock().getMonotonicMillis();
        boolean isFinished;
        final List<ShardUpload> uploads = new ArrayList<>();
        final Map<Integer, CheckpointManifest> shardManifests = new TreeMap<>();

        @Nullable
        HistoryManifest history;

        @Nullable
        ManifestTree writtenTree;

        Attempt(long timestamp, OutputChecksum checksum, FinishedStep step) {
            this.checksum = checksum;
            this.timestamp = timestamp;
            this.loggedFailureId = step.loggedFailureId();
            this.semantics = step.semantics();
        }

        /** Frees the space for the next attempt, which may be smaller. That attempt also cancels the uploads. */
        private void handleFullDisks() {
            LOGGER.warn("Abandoning checkpoint timestamp={}, because the log nodes' disks are full", timestamp);
            access.releaseWrites();
            isFinished = true;
            var _ = coordinator.abandonCheckpoint(timestamp);
            source.history.handleAbandonedCheckpoint();
        }

        void start(UploadSchedule upload) {
            access.setFullDisksListener(this::handleFullDisks);
            int threadCount = source.threads.size();
            for (int index = 0; index < threadCount; index++) {
                int shardIndex = source.groupIndex * threadCount + index;
                uploads.add(new ShardUpload(
                        environment,
                        access,
                        partAccess,
                        source.threads.get(index),
                        upload.withRate(upload.bytesPerSecond() / threadCount),
                        manifest -> {
                            shardManifests.put(shardIndex, manifest);
                            saveManifestIfComplete();
                        }));
                uploads.getLast().start(findBaseManifest(shardIndex));
            }
            source.history.saveManifest(manifest -> {
                history = manifest;
                saveManifestIfComplete();
            });
        }

        private void saveManifestIfComplete() {
            if (history == null || shardManifests.size() < source.threads.size()) {
                return;
            }
            List<CheckpointManifest> manifests = List.copyOf(shardManifests.values());
            HistoryManifest savedHistory = history;
            ColdRuns coldRuns = new ColdRuns(source.catalog.get(), partAccess.getMinOffloadBytes());
            environment.whenComplete(
                    partAccess
                            .getManifestThread()
                            .runTask(() -> GroupManifest.createContent(manifests, savedHistory, coldRuns)),
                    this::writeManifest,
                    environment::halt);
        }

        private void writeManifest(ManifestTree.Content content) {
            if (attempt != this || isFinished) {
                return;
            }
            attemptBaseTree.writeVersion(access, content, tree -> {
                writtenTree = tree;
                reportCheckpoint(new CheckpointReport(
                        source.generation,
                        source.groupIndex,
                        timestamp,
                        attemptBaseTimestamp,
                        listReusedTimestamps(),
                        tree.getRoot(),
                        BlobRanges.of(content.weakBlobs()),
                        access.getWrittenBlobs(),
                        checksum,
                        loggedFailureId,
                        semantics));
            });
        }

        private List<Long> listReusedTimestamps() {
            return uploads.stream()
                    .map(ShardUpload::getReusedTimestamp)
                    .filter(reused -> reused != attemptBaseTimestamp && reused != ChunkLog.NO_LEASE)
                    .distinct()
                    .toList();
        }

        private void reportCheckpoint(CheckpointReport report) {
            Duration duration = Duration.ofMillis(environment.getClock().getMonotonicMillis() - startMillis);
            environment.getMetrics().timer("lockstep.worker.checkpoint").record(duration);
            long writtenBytes =
                    uploads.stream().mapToLong(ShardUpload::getWrittenBytes).sum();
            environment.getMetrics().counter("lockstep.worker.checkpoint.bytes").increment((double) writtenBytes);
            if (duration.compareTo(LOGGED_DURATION) > 0) {
                LOGGER.info(
                        "Saved checkpoint timestamp={}: sizeBytes={}, durationMillis={}",
                        timestamp,
                        writtenBytes,
                        duration.toMillis());
            }
            environment.whenComplete(coordinator.reportCheckpoint(report), this::handleResponse, _ -> finishAttempt());
        }

        private void handleResponse(boolean areReusedPartsRetained) {
            finishAttempt();
            if (!areReusedPartsRetained && attempt == this) {
                LOGGER.warn("Stopping group={}, whose lease on the runs that it reads has expired", source.groupIndex);
                source.stopper.run();
            }
        }

        private void finishAttempt() {
            isFinished = true;
            uploads.clear();
        }
    }

    public Checkpointer(
            Environment environment,
            ObjectClient blobs,
            PartAccess partAccess,
            CoordinatorClient coordinator,
            Source source,
            Supplier<UploadSchedule> schedule) {
        this.environment = environment;
        this.blobs = blobs;
        this.coordinator = coordinator;
        this.source = source;
        this.partAccess = partAccess;
        this.confirmer = new CheckpointConfirmer(partAccess, source.threads);
        this.schedule = schedule;
    }

    /** Returns the timestamp of the newest complete checkpoint that this replica has restored or adopted. */
    public long getBaseTimestamp() {
        return baseTimestamp;
    }

    /** See {@link CheckpointConfirmer#getLeasedTimestamp}. */
    public long getLeasedTimestamp() {
        return confirmer.getLeasedTimestamp();
    }

    /** Sets whether a replica is missing or recovers. It would have to load a table again if its chain were rewritten meanwhile. */
    public void setRecoveringReplica(boolean isRecovering) {
        hasRecoveringReplica = isRecovering;
    }

    public boolean isWriting() {
        return attempt != null && !attempt.isFinished;
    }

    /** Bases the next checkpoint, and the history, on the restored one at {@code timestamp}. */
    public void finishRestore(long timestamp, RestoredState state) {
        confirmer.finishRestore(timestamp);
        setBase(timestamp, state.shardManifests(), state.histories());
    }

    private void setBase(long timestamp, List<CheckpointManifest> shardManifests, List<HistoryManifest> histories) {
        baseTimestamp = timestamp;
        requestedBaseTimestamp = Math.max(requestedBaseTimestamp, timestamp);
        baseManifests = shardManifests;
        source.history.adoptCheckpoint(timestamp, histories);
        if (attempt != null && attempt.writtenTree != null && attempt.timestamp <= timestamp) {
            close();
        }
    }

    /** Adopts {@code checkpoint} if it is new and of this generation. One after {@code completedTimestamp} is only confirmed when it is reached. */
    public void adoptCheckpoint(Checkpoint checkpoint, long completedTimestamp) {
        long timestamp = checkpoint.timestamp();
        if (checkpoint.generation() != source.generation || timestamp <= requestedBaseTimestamp) {
            return;
        }
        boolean isReached = timestamp <= completedTimestamp;
        if (isReached) {
            requestedBaseTimestamp = timestamp;
        } else if (requestedAheadTimestamp <= completedTimestamp && confirmer.needsCheckpoint(timestamp)) {
            requestedAheadTimestamp = timestamp;
        } else {
            return;
        }
        environment.whenComplete(
                GroupManifest.readManifest(
                        blobs,
                        checkpoint.manifests().get(source.groupIndex),
                        attempt != null && attempt.writtenTree != null ? attempt.writtenTree : baseTree),
                stored -> environment.whenComplete(
                        partAccess
                                .getManifestThread()
                                .runTask(() -> GroupManifest.decodeShardManifests(List.of(stored.manifest()))),
                        shardManifests -> {
                            if (partAccess.isClosed()) {
                                return;
                            }
                            if (isReached && timestamp > baseTimestamp) {
                                baseTree = stored.tree();
                                setBase(
                                        timestamp,
                                        shardManifests,
                                        List.of(stored.manifest().history()));
                            }
                            confirmer.addCheckpoint(shardManifests);
                        },
                        environment::halt),
                _ -> requestedBaseTimestamp = baseTimestamp);
    }

    /** Handles a checkpoint timestamp, directly after its step. Any unfinished attempt is abandoned. */
    public void handleCheckpoint(long timestamp, OutputChecksum checksum, boolean isWriter, FinishedStep step) {
        if (attempt != null) {
            attempt.uploads.forEach(ShardUpload::cancel);
            close();
        }
        UploadSchedule upload = schedule.get();
        blobs.deferWrites(upload.startDelay());
        source.history.sealChunk();
        boolean defersRewrites = hasRecoveringReplica && timestamp - rewriteTimestamp < MAX_REWRITE_DEFERRAL_MILLIS;
        rewriteTimestamp = defersRewrites ? rewriteTimestamp : timestamp;
        confirmer.markCheckpoint(timestamp, () -> {
            if (isWriter) {
                if (defersRewrites) {
                    source.threads.forEach(thread -> thread.runBeforeNextStep(Shard::deferChainRewrites));
                }
                attempt = new Attempt(timestamp, checksum, step);
                attempt.start(upload.withRate(
                        upload.bytesPerSecond() * (markedTimestamp > baseTimestamp ? RETRY_RATE_FACTOR : 1)));
            } else if (markCount++ % WARM_UP_INTERVAL == 0) {
                warmUpShards();
            } else {
                source.threads.forEach(thread -> thread.runBeforeNextStep(Shard::markCheckpoint));
            }
        });
        coordinator.sendCheckpointVote(new CheckpointVote(source.generation, source.groupIndex, timestamp, checksum));
        markedTimestamp = timestamp;
    }

    @Override
    public void close() {
        if (attempt != null) {
            attempt.access.releaseWrites();
            attempt = null;
        }
    }

    private void warmUpShards() {
        for (int index = 0; index < source.threads.size(); index++) {
            CheckpointManifest base = findBaseManifest(source.groupIndex * source.threads.size() + index);
            source.threads.get(index).runBeforeNextStep(shard -> shard.warmUpCheckpoint(base));
        }
    }

    private @Nullable CheckpointManifest findBaseManifest(int shardIndex) {
        return baseManifests.stream()
                .filter(manifest -> manifest.range().index() == shardIndex)
                .findFirst()
                .orElse(null);
    }
}
