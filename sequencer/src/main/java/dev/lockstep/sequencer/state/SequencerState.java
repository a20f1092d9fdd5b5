package dev.lockstep.sequencer.state;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.ArchiveBinding;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.Lineage;
import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.ProducerHistory;
import dev.lockstep.sequencer.ProducerList;
import dev.lockstep.sequencer.RemovedTables;
import dev.lockstep.sequencer.SequencedEntry;
import dev.lockstep.sequencer.StartPosition;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.CatalogChange;
import dev.lockstep.sequencer.protocol.SequencerProtocol.FenceResponse;
import dev.lockstep.sequencer.protocol.Submission;
import dev.lockstep.sequencer.raft.ReplicatedStateMachine;
import dev.lockstep.sequencer.state.Command.CommitTimestamp;
import dev.lockstep.sequencer.state.Command.UpdateLogView;
import dev.lockstep.sequencer.state.Command.UpdateWorkerState;
import dev.lockstep.sequencer.state.SnapshotPart.CatalogVersion;
import dev.lockstep.sequencer.state.SnapshotPart.ProducerPage;
import dev.lockstep.sequencer.state.SnapshotPart.RecordPage;
import dev.lockstep.sequencer.state.SnapshotPart.Summary;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.transport.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sequencers' replicated state: a deterministic function of the committed commands.
 *
 * <p>Retention is measured in cluster uptime, which advances with each timestamp by the leader's real time, up to a
 * bound, so that an outage expires nothing. A blob created before the admission fence can no longer be sequenced, nor one before the
 * garbage fence be pinned. The garbage fence never passes the admission fence, a retained record or its blobs. Records are
 * retained until a checkpoint covers them, so a checkpoint may take any time.
 */
public final class SequencerState implements ReplicatedStateMachine {

    private static final int MAX_RESPONSE_BYTES = 4 << 20;
    private static final int MAX_HISTORY_TIMESTAMP_COUNT = 32;
    private static final int ESTIMATED_ENTRY_BYTES = 100;
    private static final int MAX_EXPORTED_RECORD_COUNT = 512;
    private static final long MAX_EXPORTED_INPUT_BYTES = 64 << 20;

    private final BatchInterval batchInterval = new BatchInterval();
    private final Map<Address, KnownNode> knownNodes = new TreeMap<>();

    private LogSummary logSummary = LogSummary.EMPTY;
    private long admissionFenceMillis;
    private long requiredCatalogVersion;
    private ClusterHistory history = ClusterHistory.EMPTY;
    private PoolRegisters pools = new PoolRegisters(Map.of());
    private LeaseTable leases = new LeaseTable();
    private LegacyBlobList legacyBlobs = new LegacyBlobList(new LinkedHashSet<>());
    private RecordLog records = new RecordLog(0);
    private ProducerTable producers = new ProducerTable();
    private SessionTable sessions = new SessionTable(new LinkedHashMap<>());
    private CatalogHistory catalogs = new CatalogHistory();
    private ArchiveState archive = new ArchiveState();
    private ExternalStorage storage = ExternalStorage.NONE;

    public LogSummary getLogSummary() {
        return logSummary;
    }

    @Override
    public Lineage getLineage() {
        return new Lineage(history, getLatestTimestamp());
    }

    public long getLatestTimestamp() {
        return logSummary.latestTimestamp();
    }

    /** Returns the timestamp of the default pool's seal. */
    public long getSealedTimestamp() {
        return pools.getRegister(Pools.DEFAULT).sealTimestamp();
    }

    public long getUptimeMillis() {
        return logSummary.uptimeMillis();
    }

    /** Returns for how long clients should collect requests. This estimate is not part of the replicated state. */
    public long getBatchMillis(long gatewayCount) {
        return batchInterval.getMillis(gatewayCount);
    }

    public Map<Address, KnownNode> getKnownNodes() {
        return knownNodes;
    }

    public ClusterHistory getHistory() {
        return history;
    }

    public LogView getLogView() {
        return logSummary.logView();
    }

    /** Returns the state of the default pool. */
    public WorkerState getWorkerState() {
        return getWorkerState(Pools.DEFAULT);
    }

    public WorkerState getWorkerState(String pool) {
        return pools.getRegister(pool).state();
    }

    /** Returns the pools that have ever had workers. */
    public Set<String> getPools() {
        return pools.getRegisters().keySet();
    }

    /** Returns the timestamp after which a pool or another lease needs the records and their input. */
    public long getInputFloorTimestamp() {
        return Math.min(getWorkerState().replayFloorTimestamp(), leases.getInputTimestamp());
    }

    /** Returns the cluster uptime since the first record after {@code timestamp}. */
    public long getAgeMillis(long timestamp) {
        return getUptimeMillis() - records.getUptimeMillisAfter(timestamp).orElse(getUptimeMillis());
    }

    public LeaseTable getLeases() {
        return leases;
    }

    public byte[] getOutputSeal(String pool) {
        return pools.getRegister(pool).seal();
    }

    public SessionTable getSessions() {
        return sessions;
    }

    public CatalogHistory getCatalogs() {
        return catalogs;
    }

    public RemovedTables getRemovedTables(long afterTimestamp) {
        return new RemovedTables(
                records.getTruncatedTimestamp(),
                catalogs.listRemovedTables(afterTimestamp),
                catalogs.getFirstRemovedViewTimestamp(),
                catalogs.listRemovedViews(afterTimestamp));
    }

    public long getRetainedRecordBytes() {
        return records.getSizeBytes();
    }

    /** Returns the stored size of the record of the latest timestamp. */
    public int getNewestRecordBytes() {
        return records.getNewestBytes();
    }

    public FenceResponse getGarbageFence() {
        return new FenceResponse(
                logSummary.firstTimestamp(),
                getGarbageFenceMillis(),
                leases.listLeases(),
                // Imported blobs precede their leases.
                isAwaitingImport() ? 0 : getUptimeMillis(),
                records.getUptimeMillisAfter(getWorkerState().replayFloorTimestamp())
                        .orElse(getUptimeMillis()),
                storage.startId(),
                storage.coldClaim());
    }

    /** Returns whether an earlier start got further than the uptime from which the last one has continued. */
    public boolean hasDiscarded(StartPosition position) {
        return position.startId() != storage.startId() && position.uptimeMillis() > storage.startUptimeMillis();
    }

    /** Returns the timestamp of the newest imported step of {@code pool}, or 0 if that is unknown. */
    public long getImportedStepTimestamp(String pool) {
        return archive.getImportedStepTimestamp(pool);
    }

    /** Returns the number by which an operator abandons the present binding. */
    public long getBindingToken() {
        return storage.bindingToken();
    }

    /** Returns null if the cluster has never had a continuous archive. */
    public @Nullable ArchiveBinding getArchiveBinding() {
        // Since the binding precedes this lease, only an earlier release leaves one without it.
        String leasePrefix = ArchiveProtocol.formatLeaseName(ArchiveProtocol.CONTINUOUS_OWNER, "");
        return storage.archive() == null && !leases.findLeases(leasePrefix).isEmpty()
                ? ArchiveBinding.UNIDENTIFIED
                : storage.archive();
    }

    /** Returns up to {@code maxCount} records after {@code afterTimestamp}, and fewer if they are large. */
    public List<TimestampRecord> readRecords(long afterTimestamp, int maxCount) {
        if (afterTimestamp < records.getTruncatedTimestamp()) {
            throw LockstepException.format(
                    ErrorCode.TIMESTAMP_COMPACTED,
                    "afterTimestamp=%d is below truncatedTimestamp=%d",
                    afterTimestamp,
                    records.getTruncatedTimestamp());
        }
        List<TimestampRecord> result = new ArrayList<>();
        Iterator<TimestampRecord> following = records.readAfter(afterTimestamp);
        for (long sizeBytes = 0; following.hasNext() && result.size() < maxCount && sizeBytes < MAX_RESPONSE_BYTES; ) {
            TimestampRecord record = following.next();
            StoredCatalog catalog = record.catalog() == null
                    ? null
                    : catalogs.getCatalog(record.catalog().version());
            result.add(record.withCatalog(catalog));
            sizeBytes += (long) ESTIMATED_ENTRY_BYTES * record.entries().size()
                    + (catalog == null ? 0 : catalog.bytes().length);
        }
        return result;
    }

    /** Returns the first records after {@code afterTimestamp}, with a bounded size of input. {@code staysSynchronous} is whether the leader is configured to wait for their archive. */
    public LogExcerpt exportRecords(long afterTimestamp, boolean staysSynchronous) {
        List<LogExcerpt.LoggedRecord> exported = new ArrayList<>();
        Iterator<TimestampRecord> following =
                readRecords(afterTimestamp, MAX_EXPORTED_RECORD_COUNT).iterator();
        for (long inputBytes = 0; following.hasNext() && inputBytes < MAX_EXPORTED_INPUT_BYTES; ) {
            TimestampRecord record = following.next();
            exported.add(new LogExcerpt.LoggedRecord(
                    record,
                    records.getUptimeMillisAfter(record.previousTimestamp()).orElseThrow()));
            inputBytes += record.entries().stream()
                    .mapToLong(InputEntry::getSizeBytes)
                    .sum();
        }
        long endTimestamp =
                exported.isEmpty() ? afterTimestamp : exported.getLast().getTimestamp();
        return new LogExcerpt(
                exported,
                archive.listRetirements(afterTimestamp, endTimestamp),
                archive.listSeals(afterTimestamp, endTimestamp),
                Maps.toMap(getPools(), this::getWorkerState),
                history,
                pools.getRegister(Pools.DEFAULT).sealTimestamp(),
                getLatestTimestamp(),
                staysSynchronous && archive.isSynchronousAfter(endTimestamp),
                leases.hashSnapshots());
    }

    public boolean isSynchronous() {
        return archive.isSynchronousAfter(getLatestTimestamp());
    }

    /** Returns the timestamp of the newest record that is no longer retained, or 0. */
    public long getTruncatedTimestamp() {
        return records.getTruncatedTimestamp();
    }

    /** Returns whether this is a standby that has yet to import its first state. */
    public boolean isAwaitingImport() {
        return history.isStandby() && getLatestTimestamp() == 0;
    }

    /** Returns the roots and blobs of all leases that remain when every process is replaced. */
    public Lease mergeRestorableLeases() {
        Collection<Lease> merged = Maps.filterKeys(leases.findLeases(""), name -> !isProcessLease(name))
                .values();
        return new Lease(
                merged.stream()
                        .flatMap(lease -> lease.roots().stream())
                        .distinct()
                        .toList(),
                BlobRanges.mergeSets(merged.stream().map(Lease::blobs)));
    }

    /** Returns the first of the entries in the range: those of whole spans, and of a bounded number of timestamps. */
    public ProducerHistory readProducer(String producer, long fromSequence, long toSequence) {
        List<Long> timestamps = new ArrayList<>();
        Iterator<ProducerTable.Span> spans =
                producers.findSpans(producer, fromSequence, toSequence).iterator();
        while (spans.hasNext() && timestamps.size() < MAX_HISTORY_TIMESTAMP_COUNT) {
            timestamps.addAll(records.getTimestamps(spans.next()));
        }
        List<SequencedEntry> found = timestamps.stream()
                .map(timestamp -> records.readEntries(timestamp, producer))
                .flatMap(List::stream)
                .filter(sequenced -> sequenced.entry().getFirstAppliedSequence() <= toSequence
                        && sequenced.entry().getLastSequence() >= fromSequence)
                .toList();
        return producers.describeHistory(producer, found);
    }

    /** Returns the producer after an attempt to open an epoch, or throws why it cannot be created. */
    public ProducerHistory readOpenedProducer(String producer) {
        producers.checkCreatable(producer);
        return producers.describeHistory(producer, List.of());
    }

    /** Returns whether {@link Command.ReserveConnectorIds} is due. */
    public boolean needsConnectorReserve() {
        return producers.needsConnectorReserve();
    }

    public ProducerList listProducers(String prefix) {
        return producers.listProducers(prefix);
    }

    @Override
    public boolean applyCommand(byte[] command) {
        return applyCommand(Command.CODEC.decode(command));
    }

    /** Returns whether {@code decoded} took effect. */
    public boolean applyCommand(Command decoded) {
        LogSummary previous = logSummary;
        logSummary = previous.withCommand(decoded);
        boolean isApplied = applyCommand(decoded, previous);
        logSummary = isApplied ? logSummary : previous;
        return isApplied;
    }

    private boolean applyCommand(Command decoded, LogSummary previous) {
        return switch (decoded) {
            case CommitTimestamp commit -> commitTimestamp(commit, previous.latestTimestamp());
            case UpdateWorkerState update -> updateWorkerState(update);
            case Command.UpdatePoolState update ->
                updatePoolState(update.pool(), update.next(), () -> updateLeases(update.leaseUpdate()));
            case Command.UpdateOutputSeal update ->
                pools.advanceSeal(Pools.DEFAULT, update.timestamp(), update.value());
            case Command.UpdatePoolSeal update -> {
                archive.addSeal(getLatestTimestamp(), update);
                yield pools.advanceSeal(update.pool(), update.timestamp(), update.value());
            }
            case UpdateLogView _ -> getLogView().version() > previous.logView().version();
            case Command.UpdateNodes update -> updateNodes(update.changed(), update.removed());
            case Command.OpenProducerEpoch opening -> producers.openEpoch(opening);
            case Command.MatchSequences match -> producers.matchSequences(match);
            case Command.EndProducerEpoch end -> producers.endEpoch(end);
            case Command.FenceStream fence ->
                producers.fenceStream(fence.producer(), fence.streamId(), fence.sequence());
            case Command.FenceSequence fence ->
                producers.fenceSequence(fence.producer(), fence.streamId(), fence.sequence());
            case Command.FenceRequests fence ->
                producers.fenceRequests(
                        fence.producer(), fence.sequence(), getLatestTimestamp(), fence.catalogVersion());
            case Command.FenceGap fence -> producers.fenceGap(fence.producer(), fence.sequence(), getLatestTimestamp());
            case Command.RetireProducers(String prefix) -> retireProducers(prefix);
            case Command.ReleaseBlobs(List<BlobId> blobs) -> legacyBlobs.releaseBlobs(blobs, leases);
            case Command.UpdateLeases(LeaseUpdate update) ->
                leases.applyUpdate(update, records.getTruncatedTimestamp());
            case Command.ImportLeases(long incarnationId, long expectedHash, LeaseUpdate update) ->
                history.isStandby()
                        && history.incarnationId() == incarnationId
                        && leases.hashSnapshots() == expectedHash
                        && leases.applyUpdate(update, records.getTruncatedTimestamp());
            case Command.UpdateLeasesAtVersion(long catalogVersion, LeaseUpdate update, boolean requiresPrimary) ->
                catalogs.getNewest().version() == catalogVersion
                        && !(requiresPrimary && history.isStandby())
                        && leases.applyUpdate(update, records.getTruncatedTimestamp());
            case Command.OpenWriter open -> leases.openWriter(open.request());
            case Command.BeginEpoch epoch -> beginEpoch(epoch);
            case Command.RetainInput(String name, long timestamp) -> retainInput(name, timestamp);
            case Command.BeginStandby start -> beginStandby(start);
            case Command.ImportSnapshot page ->
                history.isStandby() && previous.latestTimestamp() == 0 && importSnapshot(page);
            case Command.ImportRecords batch ->
                history.isStandby() && batch.previousTimestamp() == previous.latestTimestamp() && importRecords(batch);
            case Command.ImportPoolState update -> importPoolState(update);
            case Command.ReserveUptime _ -> history.isStandby();
            case Command.SetSynchronous mode -> archive.setSynchronous(mode.isSynchronous(), getLatestTimestamp());
            case Command.ReserveConnectorIds _ -> producers.reserveConnectorIds();
            case Command.BindArchive binding -> bindArchive(binding);
            case Command.RegisterColdClaim(String fileName) -> registerColdClaim(fileName);
            case Command.Promote promotion -> promoteCluster(promotion, previous.latestTimestamp());
        };
    }

    @Override
    public List<byte[]> takeSnapshot() {

        List<SnapshotPart> parts = new ArrayList<>();
        parts.add(new Summary(
                logSummary.firstTimestamp(),
                getLatestTimestamp(),
                records.getTruncatedTimestamp(),
                getUptimeMillis(),
                admissionFenceMillis,
                requiredCatalogVersion,
                getLogView(),
                new SnapshotPart.StoredWorkerState(
                        getWorkerState().version(),
                        getWorkerState().value(),
                        getWorkerState().replayFloorTimestamp(),
                        List.of()),
                legacyBlobs.releasedBlobs(),
                sessions.getSessions()));
        parts.add(new SnapshotPart.History(history));
        parts.add(archive.takeSnapshot());
        parts.add(new SnapshotPart.Storage(storage));
        parts.add(new SnapshotPart.PoolPage(pools.getRegisters()));
        parts.add(new SnapshotPart.Leases(leases.takeSnapshot()));
        parts.add(new SnapshotPart.NodePage(List.copyOf(knownNodes.values())));
        return Stream.of(
                        parts.stream().map(SnapshotPart.CODEC::encode).toList(),
                        catalogs.takeSnapshot(),
                        producers.takeSnapshot(records.getTruncatedTimestamp()),
                        records.encodePages())
                .flatMap(List::stream)
                .toList();
    }

    @Override
    public void installSnapshot(List<byte[]> chunks) {
        for (byte[] chunk : chunks) {
            switch (SnapshotPart.CODEC.decode(chunk)) {
                case Summary summary -> installSummary(summary);
                case CatalogVersion version -> catalogs.addVersion(version);
                case SnapshotPart.CatalogPage page -> catalogs.addPage(page, chunk);
                case SnapshotPart.NodePage page -> updateNodes(page.nodes(), List.of());
                case RecordPage page -> records.addPage(page, chunk);
                case ProducerPage page -> page.producers().forEach(producers::addStoredProducer);
                case SnapshotPart.ProducerFences fences -> producers.addFences(fences);
                case SnapshotPart.RequestFencePage page -> producers.addRequestFences(page);
                case SnapshotPart.GapFencePage page -> producers.addGapFences(page);
                case SnapshotPart.Leases part -> leases = LeaseTable.fromSnapshot(part.table());
                case SnapshotPart.Seal(Command.UpdateOutputSeal seal) ->
                    pools.advanceSeal(Pools.DEFAULT, seal.timestamp(), seal.value());
                case SnapshotPart.PoolPage page -> pools = new PoolRegisters(page.registers());
                case SnapshotPart.History part -> history = part.history();
                case SnapshotPart.Archive part -> archive.installSnapshot(part);
                case SnapshotPart.Storage part -> storage = part.storage();
            }
        }
    }

    @Override
    public byte[] upgradeCommand(byte[] command) {
        return WholeCatalogUpgrade.upgradeCommand(command);
    }

    @Override
    public byte[] upgradeSnapshotChunk(byte[] chunk) {
        return WholeCatalogUpgrade.upgradeSnapshotChunk(chunk);
    }

    private void installSummary(Summary summary) {
        logSummary = new LogSummary(
                summary.firstTimestamp(), summary.latestTimestamp(), summary.uptimeMillis(), summary.logView());
        admissionFenceMillis = summary.admissionFenceMillis();
        requiredCatalogVersion = summary.requiredCatalogVersion();
        SnapshotPart.StoredWorkerState stored = summary.workerState();
        pools = new PoolRegisters(Map.of());
        pools.setState(Pools.DEFAULT, new WorkerState(stored.version(), stored.value(), stored.replayFloorTimestamp()));
        leases = new LeaseTable();
        leases.updateLegacyLease(stored.liveBlobs(), List.of());
        legacyBlobs = new LegacyBlobList(new LinkedHashSet<>(summary.releasedBlobs()));
        sessions = new SessionTable(summary.sessions());
        records = new RecordLog(summary.truncatedTimestamp());
        history = ClusterHistory.EMPTY;
        producers = new ProducerTable();
        catalogs = new CatalogHistory();
        archive = new ArchiveState();
        storage = ExternalStorage.NONE;
        knownNodes.clear();
    }

    private boolean updateNodes(List<KnownNode> changed, List<Address> removed) {
        changed.forEach(node -> knownNodes.put(node.address(), node));
        removed.forEach(knownNodes::remove);
        return true;
    }

    private boolean commitTimestamp(CommitTimestamp commit, long previousTimestamp) {
        long timestamp = getLatestTimestamp();
        long uptimeMillis = getUptimeMillis();
        admissionFenceMillis = Math.max(admissionFenceMillis, uptimeMillis - commit.retentionMillis());
        InputAdmission admission =
                new InputAdmission(producers, timestamp, admissionFenceMillis, requiredCatalogVersion);
        StoredCatalog reference = commit.catalogChange() == null
                ? null
                : changeCatalog(commit.catalogChange(), previousTimestamp, admission);
        for (Submission submission : commit.submissions()) {
            if (submission.number() == sessions.getNextNumber(submission)) {
                sessions.saveOutcomes(submission, admission.admitEntries(submission), uptimeMillis);
            }
        }

        records.appendRecord(
                new TimestampRecord(
                        timestamp,
                        previousTimestamp,
                        admission.getAcceptedEntries(),
                        reference,
                        commit.checkpoint(),
                        commit.control(),
                        commit.catchUpMillis(),
                        commit.poolSteps()),
                uptimeMillis);
        batchInterval.recordTimestamp(
                timestamp - previousTimestamp, !commit.submissions().isEmpty());
        history = history.withTimestamp(timestamp, logSummary.firstTimestamp());
        truncateLog();
        return true;
    }

    private void truncateLog() {
        records.truncateRecords(getInputFloorTimestamp(), admissionFenceMillis);
        catalogs.truncateVersions(records.getTruncatedTimestamp());
        archive.truncateRetirements(records.getTruncatedTimestamp());
        sessions.expireSessions(getUptimeMillis());
    }

    private boolean retireProducers(String prefix) {
        boolean isRetired = producers.retirePrefix(prefix);
        if (isRetired) {
            archive.addRetirement(getLatestTimestamp(), prefix);
        }
        return isRetired;
    }

    private boolean retainInput(String name, long timestamp) {
        Lease lease = new Lease(List.of(), BlobRanges.EMPTY, Math.max(timestamp, getTruncatedTimestamp()));
        return leases.applyUpdate(LeaseUpdate.forAddition(name, lease, BlobRanges.EMPTY), getTruncatedTimestamp());
    }

    /** Clients may have seen timestamps that the next archive lacks, so it is synchronous only from here on. */
    private boolean bindArchive(Command.BindArchive binding) {
        ArchiveBinding current = getArchiveBinding();
        boolean isSynchronous = isSynchronous();
        if (Objects.equals(current, binding.expected())
                && (!isSynchronous || current == null || current.archiveId() == 0 || binding.abandonsArchive())) {
            storage = storage.withArchive(binding.next(), binding.nextToken());
            archive.setSynchronous(false, 0);
            archive.setSynchronous(isSynchronous, getLatestTimestamp());
        }
        return binding.next().equals(storage.archive());
    }

    private boolean registerColdClaim(String fileName) {
        if (storage.coldClaim() == null) {
            storage = storage.withColdClaim(fileName);
        }
        return true;
    }

    private boolean beginStandby(Command.BeginStandby start) {
        Long archivedHash = start.archivedSnapshotHash();
        if (!history.isStandby()
                && history.incarnationId() == start.expectedIncarnationId()
                && (archivedHash == null || archivedHash == leases.hashSnapshots())) {
            if (archivedHash != null) {
                leases.markSnapshotsMirrored();
            }
            history = history.withStandby(start.standby(), start.incarnationId());
            // A new standby begins without an epoch.
            storage = storage.startId() == 0 ? storage.withStart(start.incarnationId(), 0) : storage;
        }
        return history.isStandby();
    }

    /** The cluster keeps its own nodes, mode and external storage. The leases of the other cluster's processes end. */
    private boolean importSnapshot(Command.ImportSnapshot page) {
        boolean isStaged = archive.stageChunks(page);
        if (isStaged && page.summary() != null) {
            ClusterHistory ownHistory = history;
            LogSummary ownSummary = logSummary;
            ExternalStorage ownStorage = storage;
            List<KnownNode> ownNodes = List.copyOf(knownNodes.values());
            installSnapshot(archive.takeSnapshot().stagedChunks());
            history = ownHistory.withImportedEpochs(history, getLatestTimestamp());
            archive.setSynchronous(false, 0);
            storage = ownStorage;
            logSummary = logSummary.withNodesOf(ownSummary);
            knownNodes.clear();
            updateNodes(ownNodes, List.of());
            updateLeases(LeaseUpdate.forRemoval(leases.findLeases("").keySet().stream()
                    .filter(this::isProcessLease)
                    .toList()));
        }
        return isStaged;
    }

    private boolean importPoolState(Command.ImportPoolState update) {
        boolean isApplicable = history.isStandby()
                && update.expectedVersion() == getWorkerState(update.pool()).version();
        if (isApplicable) {
            pools.setState(update.pool(), update.next());
        }
        return isApplicable;
    }

    private boolean isProcessLease(String name) {
        return leases.isWriteLease(name) || name.startsWith(ArchiveProtocol.LEASE_PREFIX);
    }

    private boolean importRecords(Command.ImportRecords batch) {
        for (LogExcerpt.LoggedRecord logged : batch.records()) {
            TimestampRecord record = logged.record();
            for (InputEntry entry : record.entries()) {
                if (entry.producer() != null) {
                    producers.advanceProducer(entry.producer(), entry, record.timestamp());
                }
            }
            if (record.catalog() != null) {
                commitCatalogVersion(0, record.catalog(), record.previousTimestamp());
                record = record.withCatalog(record.catalog().withBytes(new byte[0]));
            }
            records.appendRecord(record, logged.uptimeMillis());
            archive.addImportedSteps(record);
            admissionFenceMillis = Math.max(admissionFenceMillis, logged.uptimeMillis() - batch.retentionMillis());
        }
        batch.retirements().stream()
                .filter(retirement -> retirement.timestamp() <= getLatestTimestamp())
                .forEach(retirement -> producers.importRetirement(retirement.prefix()));
        archive.setSynchronous(false, 0);
        history = history.withImportedEpochs(batch.history(), getLatestTimestamp());
        truncateLog();
        return true;
    }

    /** An imported timestamp was committed, so unlike that of a copied directory, its cursor stays valid without a seal. */
    private boolean promoteCluster(Command.Promote promotion, long previousTimestamp) {
        if (!history.isStandby()
                || history.incarnationId() != promotion.incarnationId()
                || previousTimestamp != promotion.previousTimestamp()) {
            return false;
        }
        history = history.withStandby(null, promotion.incarnationId())
                .withEpoch(promotion.incarnationId(), previousTimestamp);
        producers.endOpenEpochs();
        return commitTimestamp(promotion.first(), previousTimestamp);
    }

    /** Returns the new version without its bytes, or null if the change is outdated or its writes are refused. */
    private @Nullable StoredCatalog changeCatalog(
            CatalogChange change, long previousTimestamp, InputAdmission admission) {
        long timestamp = getLatestTimestamp();
        if (change.expectedVersion() != catalogs.getNewest().version()
                || (change.readTimestamp() != 0 && mayHaveInputAfter(change.readTimestamp()))
                || (change.readsExpiringRows() && change.readTimestamp() != previousTimestamp)
                || (change.writes() != null
                        && !(admission.admitEntry(change.writes(), change.expectedVersion())
                                instanceof EntryOutcome.Accepted))) {
            return null;
        }
        long version = change.expectedVersion() + 1;
        commitCatalogVersion(
                change.requestId(),
                new StoredCatalog(version, timestamp, getWorkerState().version(), change.bytes()),
                previousTimestamp);
        requiredCatalogVersion = change.invalidatesInput() ? version : requiredCatalogVersion;
        return new StoredCatalog(version, timestamp, getWorkerState().version(), new byte[0]);
    }

    /** Makes all changes that follow from a new catalog version, whether it is issued or imported. */
    private void commitCatalogVersion(long requestId, StoredCatalog catalog, long previousTimestamp) {
        catalogs.addVersion(new CatalogVersion(requestId, catalog));
        catalogs.recordBarrier(previousTimestamp);
    }

    private boolean mayHaveInputAfter(long timestamp) {
        return timestamp < records.getTruncatedTimestamp()
                || Iterators.any(
                        records.readAfter(timestamp),
                        record -> !record.entries().isEmpty());
    }

    private boolean updateWorkerState(UpdateWorkerState update) {
        return updatePoolState(
                Pools.DEFAULT,
                new WorkerState(update.expectedVersion() + 1, update.value(), update.replayFloorTimestamp()),
                () -> update.leaseUpdate() == null
                        ? legacyBlobs.applyUpdate(update, getGarbageFenceMillis(), leases)
                        : updateLeases(update.leaseUpdate()));
    }

    private boolean updatePoolState(String pool, WorkerState next, BooleanSupplier leaseUpdater) {
        if (!pools.isSuccessor(pool, next) || !leaseUpdater.getAsBoolean()) {
            return false;
        }
        pools.setState(pool, next);
        return true;
    }

    private boolean updateLeases(LeaseUpdate update) {
        legacyBlobs.releasedBlobs().clear();
        return leases.applyUpdate(update, records.getTruncatedTimestamp());
    }

    private boolean beginEpoch(Command.BeginEpoch epoch) {
        storage = storage.withStart(epoch.epochId(), getUptimeMillis());
        if (history.isStandby()) {
            // A standby issues no timestamps, so it has only the epochs of its primary.
            history = history.withStandby(
                    history.standby(), epoch.beginsIncarnation() ? epoch.epochId() : history.incarnationId());
            return true;
        }
        history = history.withEpoch(epoch.epochId(), getLatestTimestamp(), epoch.beginsIncarnation());
        if (epoch.beginsIncarnation()) {
            producers.endOpenEpochs();
            // Only a seal proves that the original has committed the last timestamp, and not replaced it at a failover.
            history = pools.getRegister(Pools.DEFAULT).sealTimestamp() < getLatestTimestamp()
                    ? history.withAdoptedTimestamp()
                    : history;
        }
        return true;
    }

    private long getGarbageFenceMillis() {
        return Math.min(admissionFenceMillis, records.getOldestBlobMillis());
    }
}
