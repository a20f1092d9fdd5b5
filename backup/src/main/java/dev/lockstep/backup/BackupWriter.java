package dev.lockstep.backup;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import dev.lockstep.backup.BackupManifest.Pack;
import dev.lockstep.backup.BackupManifest.PackedBlob;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.state.StateImage;
import dev.lockstep.server.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one backup of a running cluster. Each round reads the sequencers' state, and copies those of its blobs that the
 * repository lacks. If the cluster has collected one meanwhile, a further round copies what has been written since, so the
 * cluster holds nothing back for a backup.
 */
public final class BackupWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupWriter.class);
    private static final int MAX_ROUND_COUNT = 20;
    private static final int PACK_BYTES = 4 << 20;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    public record Result(long timestamp, long copiedBytes) {}

    private final ClusterConnection cluster;
    private final BackupRepository repository;
    private final RateLimiter byteRate;
    private final Queue<Pack> packs = new ConcurrentLinkedQueue<>();
    private final AtomicLong copiedBytes = new AtomicLong();

    public BackupWriter(AdminClient admin, BackupRepository repository, long maxBytesPerSecond) {
        this.cluster = new ClusterConnection(admin);
        this.repository = repository;
        this.byteRate = RateLimiter.create((double) maxBytesPerSecond);
        // This also finds the sequencers that the caller has not named.
        admin.fetchClusterStatus();
    }

    public Result writeBackup() throws IOException, InterruptedException {
        NavigableSet<Long> timestamps = repository.listTimestamps();
        BackupManifest previous = timestamps.isEmpty() ? null : repository.readManifest(timestamps.last());
        List<Pack> inherited = previous == null ? List.of() : previous.packs();
        ClusterHistory previousHistory =
                previous == null ? null : previous.createImage().getHistory();
        packs.addAll(inherited);
        for (int round = 1; ; round++) {
            try {
                List<byte[]> chunks = cluster.exportState();
                StateImage image = new StateImage(chunks);
                checkSameCluster(requireNonNullElse(previousHistory, image.getHistory()), image.getHistory());
                Set<BlobId> blobs = image.listBlobs();
                cluster.setLogView(image.getLogView());
                copyMissingBlobs(blobs);
                if (!repository.listTimestamps().equals(timestamps)) {
                    throw new LockstepException(
                            ErrorCode.INVALID_REQUEST, "another backup is writing to this location");
                }
                repository.writeManifest(
                        image.getTimestamp(),
                        new BackupManifest(BackupManifest.FORMAT_VERSION, chunks, retainPacks(blobs, inherited)));
                return new Result(image.getTimestamp(), copiedBytes.get());
            } catch (LockstepException failure) {
                if (failure.getCode() != ErrorCode.UNAVAILABLE || round == MAX_ROUND_COUNT) {
                    throw failure;
                }
                LOGGER.info("Continuing with a newer state after round={}: {}", round, failure.getMessage());
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    private static void checkSameCluster(ClusterHistory previous, ClusterHistory current) {
        if (previous.clusterId() != current.clusterId()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "the location holds backups of cluster_id=%s, not of %s",
                    previous.formatClusterId(),
                    current.formatClusterId());
        }
    }

    private void copyMissingBlobs(Set<BlobId> blobs) throws InterruptedException {
        Queue<BlobId> pending = new ConcurrentLinkedQueue<>(listMissing(blobs));
        ParallelTasks.runAll(Collections.nCopies(ParallelTasks.THREAD_COUNT, () -> {
            while (!pending.isEmpty()) {
                copyPack(pending);
            }
            return pending;
        }));
        int missingCount = listMissing(blobs).size();
        if (missingCount > 0) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "blobCount=%d were collected before they were copied, or their log nodes are down",
                    missingCount);
        }
    }

    private void copyPack(Queue<BlobId> pending) throws IOException {
        Map<BlobId, byte[]> blobs = new LinkedHashMap<>();
        long sizeBytes = 0;
        for (BlobId blob; sizeBytes < PACK_BYTES && (blob = pending.poll()) != null; ) {
            byte[] bytes = cluster.readBlob(blob);
            if (bytes != null) {
                byteRate.acquire(Math.max(1, bytes.length));
                blobs.put(blob, bytes);
                sizeBytes += bytes.length;
            }
        }
        if (!blobs.isEmpty()) {
            packs.add(repository.writePack(blobs));
            copiedBytes.addAndGet(sizeBytes);
        }
    }

    private Set<BlobId> listMissing(Set<BlobId> blobs) {
        return Sets.difference(
                blobs,
                packs.stream()
                        .flatMap(pack -> pack.blobs().stream())
                        .map(PackedBlob::id)
                        .collect(Collectors.toSet()));
    }

    /** Returns the packs with any of {@code blobs}, and deletes the others unless an earlier backup has them. */
    private List<Pack> retainPacks(Set<BlobId> blobs, List<Pack> inherited) throws IOException {
        for (Pack pack : Iterables.skip(packs, inherited.size())) {
            if (!pack.containsAny(blobs)) {
                repository.deletePack(pack);
            }
        }
        return packs.stream().filter(pack -> pack.containsAny(blobs)).toList();
    }
}
