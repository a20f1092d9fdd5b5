package dev.lockstep.gateway.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.read.ComputeThreads;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.SnapshotService;
import dev.lockstep.query.ViewRebuilds;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sql.system.SnapshotStatus;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Creates, lists and opens named snapshots. Each is the lease {@code snapshot/TIMESTAMP/NAME} on an {@link ExportManifest}. */
public final class NamedSnapshots implements SnapshotService {
    /** Each log node fetches all leases every few seconds. */
    private static final int MAX_SNAPSHOT_COUNT = 10_000;

    /** Each export has a sort buffer. */
    private static final int MAX_EXPORT_COUNT = 4;

    private final ExportContext context;
    private final ComputeThreads threads;
    private int exportCount;

    public NamedSnapshots(ExportContext context) {
        this.context = context;
        this.threads = new ComputeThreads(context.environment(), "snapshot-writer", 1);
    }

    @Override
    public CompletableFuture<Optional<Creation>> createSnapshot(
            String name, @Nullable Duration retention, Runnable commitCheck) {
        SnapshotCommit commit = new SnapshotCommit(context, commitCheck);
        CompletableFuture<ExportWriter> opened = new CompletableFuture<>();
        CompletableFuture<Optional<Creation>> result = EventLoopCalls.callOnEventLoop(
                context.environment(),
                () -> context.catalogs()
                        .acquireStrictSnapshot()
                        .thenCompose(strict -> context.pools()
                                .advanceSnapshot(strict, strict.catalog().listPools())
                                .thenCompose(snapshot -> {
                                    checkCanExport(
                                            snapshot.catalog(), strict.catalog().listPools());
                                    ExportWriter writer = new ExportWriter(
                                            context, threads, snapshot, LeaseTable.SNAPSHOT_PREFIX + name, List.of());
                                    exportCount++;
                                    opened.complete(writer);
                                    return exportIfAbsent(name, retention, snapshot, writer, commit);
                                })));
        result.whenComplete((_, _) -> opened.thenAcceptAsync(
                writer -> {
                    exportCount--;
                    writer.close();
                },
                context.environment().getScheduler()));
        return result;
    }

    @Override
    public CompletableFuture<Boolean> dropSnapshot(String name, Runnable commitCheck) {
        SnapshotCommit commit = new SnapshotCommit(context, commitCheck);
        return listLeases()
                .thenComposeAsync(
                        leases -> {
                            Map<String, Lease> named = Maps.filterKeys(leases, leaseName -> hasName(leaseName, name));
                            if (context.sequencer().getHistory().isStandby()
                                    && (named.isEmpty()
                                            || named.values().stream().anyMatch(Lease::isMirrored))) {
                                throw Standby.createWriteRefusal();
                            }
                            List<String> leaseNames = List.copyOf(named.keySet());
                            return leaseNames.isEmpty()
                                    ? completedFuture(false)
                                    : commit.commitUpdate(LeaseUpdate.forRemoval(leaseNames));
                        },
                        context.environment().getScheduler());
    }

    @Override
    public CompletableFuture<List<SnapshotStatus>> listSnapshots() {
        return listLeases()
                .thenApply(leases -> leases.entrySet().stream()
                        .map(lease -> {
                            String[] fields = lease.getKey().split("/", 3);
                            return new SnapshotStatus(
                                    fields[2],
                                    Long.parseLong(fields[1]),
                                    lease.getValue().expiryTimestamp());
                        })
                        .toList());
    }

    /** Returns the named snapshot that has {@code timestamp}, if there is one. Thread-safe. */
    public CompletableFuture<Optional<Snapshot>> findSnapshot(long timestamp) {
        return EventLoopCalls.callOnEventLoop(
                context.environment(),
                () -> context.sequencer()
                        .listLeases(formatLeaseName(timestamp, ""))
                        .thenCompose(leases -> leases.isEmpty()
                                ? completedFuture(Optional.empty())
                                : context.reader()
                                        .readManifest(leases.values().iterator().next())
                                        .thenCompose(manifest -> openSnapshot(timestamp, manifest))
                                        .thenApply(Optional::of)));
    }

    private CompletableFuture<Map<String, Lease>> listLeases() {
        return EventLoopCalls.callOnEventLoop(
                context.environment(),
                () -> context.sequencer().listLeases(LeaseTable.SNAPSHOT_PREFIX).thenCompose(this::confirmResult));
    }

    /** Returns {@code result} once no promotion of a synchronous standby can undo what has been read. */
    private <T> CompletableFuture<T> confirmResult(T result) {
        return context.sequencer()
                .confirmPrimary()
                .thenCompose(_ -> new SnapshotBarrier(context).awaitArchive())
                .thenApply(_ -> result);
    }

    private static boolean hasName(String leaseName, String name) {
        return leaseName.split("/", 3)[2].equals(name);
    }

    private static String formatLeaseName(long timestamp, String name) {
        return LeaseTable.SNAPSHOT_PREFIX + timestamp + "/" + name;
    }

    /** @param awaitedPools those that are known to have computed the timestamp of {@code catalog} */
    private void checkCanExport(Catalog catalog, Set<String> awaitedPools) {
        // The clients of a former primary would take the snapshot for one that its successor has.
        Standby standby = context.sequencer().getHistory().standby();
        if (standby != null && standby.closedIncarnationId() != null) {
            throw new LockstepException(
                    ErrorCode.READ_ONLY_TRANSACTION,
                    "this cluster was demoted to a standby; create the snapshot on the primary, from which it is imported");
        }
        if (exportCount >= MAX_EXPORT_COUNT) {
            throw LockstepException.format(
                    ErrorCode.OVERLOADED, "this gateway is already creating %d snapshots", exportCount);
        }
        if (ViewRebuilds.hasOldBindings(catalog) || !awaitedPools.containsAll(catalog.listPools())) {
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE, "views are being upgraded or placed in a new pool; repeat the statement");
        }
    }

    /** Checking the name under the write lease of that name keeps it unique. */
    private CompletableFuture<Optional<Creation>> exportIfAbsent(
            String name, @Nullable Duration retention, Snapshot snapshot, ExportWriter writer, SnapshotCommit commit) {
        return writer.awaitLease()
                .thenCompose(_ -> context.sequencer().listLeases(LeaseTable.SNAPSHOT_PREFIX))
                .thenCompose(leases -> {
                    if (leases.keySet().stream().anyMatch(leaseName -> hasName(leaseName, name))) {
                        return confirmResult(Optional.empty());
                    }
                    if (leases.size() >= MAX_SNAPSHOT_COUNT) {
                        throw LockstepException.format(
                                ErrorCode.LIMIT_EXCEEDED,
                                "the cluster has the maximum of %d snapshots",
                                MAX_SNAPSHOT_COUNT);
                    }
                    Long expiryTimestamp = retention == null
                            ? null
                            : LongMath.saturatedAdd(snapshot.timestamp(), retention.toMillis());
                    String leaseName = formatLeaseName(snapshot.timestamp(), name);
                    return new SnapshotExport(context, snapshot, writer)
                            .exportSnapshot(leaseName, expiryTimestamp, commit)
                            .thenApply(Optional::of);
                });
    }

    private CompletableFuture<Snapshot> openSnapshot(long timestamp, ExportManifest manifest) {
        ExportManifest.Relations relations = (ExportManifest.Relations) manifest.content();
        return context.reader()
                .readMetadata(
                        manifest,
                        relations.catalog(),
                        ExportReader.SizedCatalog::decode,
                        ExportReader.SizedCatalog.class)
                .thenApply(sized -> new Snapshot(
                        timestamp,
                        sized.catalog(),
                        true,
                        0,
                        new SnapshotRelations(context, timestamp, manifest, sized)));
    }
}
