package dev.lockstep.worker.input;

import dev.lockstep.core.CatchUpSteps;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.topology.GroupTree;
import dev.lockstep.worker.topology.Layout;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the timestamp records to one replica in order and without gaps.
 *
 * <p>New records are pushed: by the sequencer leader to the roots of the {@link GroupTree}, and by each replica to its
 * children. Records that were lost, or that precede the replica's start, are fetched from the sequencers.
 */
public final class RecordStream implements AutoCloseable {
    private static final int MAX_BUFFERED_COUNT = 4_096;
    private static final int FETCH_COUNT = 512;
    private static final long ROOT_SILENCE_MILLIS = 500;

    /** Longer than for a root, as every worker would otherwise poll the leader during a stall. */
    private static final long CHILD_SILENCE_MILLIS = 3_000;

    private final Messenger messenger;
    private final Environment environment;
    private final SequencerClient sequencers;
    private final long generation;
    private final int groupIndex;
    private final Runnable listener;
    private Consumer<StoredCatalog> catalogListener = _ -> {};
    private Consumer<SequencerProtocol.Proposal> proposalListener = _ -> {};
    private final Cancellable subscription;
    private final Cancellable proposalSubscription;
    private final TreeMap<Long, TimestampRecord> recordsByPrevious = new TreeMap<>();
    private List<Address> children;
    private long deliveredTimestamp;
    private long latestTimestamp;
    private long nextFetchMillis;
    private boolean isLatestKnown;
    private boolean isLatestCatchUpStep;
    private boolean isFetching;
    private boolean isTruncated;
    private long scannedTimestamp;
    private boolean isScanning;

    /** Starts after {@code startTimestamp}, and runs {@code listener} whenever records have arrived. */
    public RecordStream(
            Messenger messenger,
            SequencerClient sequencers,
            Layout layout,
            int groupIndex,
            long startTimestamp,
            Runnable listener) {
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.sequencers = sequencers;
        this.generation = layout.generation();
        this.groupIndex = groupIndex;
        this.listener = listener;
        this.children = GroupTree.getChildReplicas(layout, groupIndex);
        this.deliveredTimestamp = startTimestamp;
        this.latestTimestamp = startTimestamp;
        this.nextFetchMillis = getNowMillis();
        this.subscription = GroupTree.isRoot(groupIndex) ? sequencers.followRecords(this::handleRecord) : () -> {};
        this.proposalSubscription = sequencers.followProposals(this::handleProposal);
    }

    /** Passes to {@code receiver} the proposals that follow the last delivered record. They are not committed. */
    void setProposalListener(Consumer<SequencerProtocol.Proposal> receiver) {
        proposalListener = receiver;
    }

    /** Passes each catalog change to {@code receiver} as it arrives, which may be long before its delivery. */
    public void setCatalogListener(Consumer<StoredCatalog> receiver) {
        catalogListener = receiver;
    }

    public void updateLayout(Layout layout) {
        children = GroupTree.getChildReplicas(layout, groupIndex);
    }

    /** Returns the next record, or null if it has not arrived. */
    public @Nullable TimestampRecord pollRecord() {
        TimestampRecord record = recordsByPrevious.remove(deliveredTimestamp);
        if (record != null) {
            deliveredTimestamp = record.timestamp();
        } else if (latestTimestamp > deliveredTimestamp) {
            fetchRecords();
        }
        return record;
    }

    /** Returns by how much {@code timestamp} trails the newest record, or the maximum if that is unknown. After an outage it is in real time. */
    public long getLagMillis(long timestamp) {
        if (!isLatestKnown || timestamp == 0) {
            return Long.MAX_VALUE;
        }
        long lagMillis = latestTimestamp - timestamp;
        return isLatestCatchUpStep
                ? lagMillis * CatchUpSteps.REAL_STEP_MILLIS / CatchUpSteps.MEAN_STEP_MILLIS
                : lagMillis;
    }

    public void handleRecord(TimestampRecord record) {
        if (record.timestamp() > latestTimestamp) {
            forwardRecord(record);
            isLatestKnown = true;
            postponeFetch();
        }
        bufferRecord(record);
        listener.run();
    }

    /** Fetches after a silence. Returns false if the log no longer has the next record. */
    public boolean repair() {
        if (getNowMillis() >= nextFetchMillis && !recordsByPrevious.containsKey(deliveredTimestamp)) {
            fetchRecords();
        }
        return !isTruncated;
    }

    /** Passes the catalog changes of all undelivered records to their listener, however far they are beyond the buffer. */
    public void scanCatalogChanges() {
        long afterTimestamp = Math.max(scannedTimestamp, deliveredTimestamp);
        if (isScanning || afterTimestamp >= latestTimestamp) {
            return;
        }
        isScanning = true;
        environment.whenComplete(
                sequencers.fetchRecords(afterTimestamp, FETCH_COUNT),
                records -> {
                    isScanning = false;
                    for (TimestampRecord record : records) {
                        scannedTimestamp = record.timestamp();
                        Optional.ofNullable(record.catalog()).ifPresent(catalogListener);
                    }
                    if (!records.isEmpty()) {
                        scanCatalogChanges();
                    }
                },
                _ -> isScanning = false);
    }

    @Override
    public void close() {
        subscription.cancel();
        proposalSubscription.cancel();
    }

    private void handleProposal(SequencerProtocol.Proposal proposal) {
        if (proposal.previousTimestamp() == deliveredTimestamp) {
            proposalListener.accept(proposal);
        }
    }

    private void forwardRecord(TimestampRecord record) {
        if (!children.isEmpty()) {
            messenger.multicast(children, RecordMessage.TYPE, new RecordMessage(generation, record));
        }
    }

    private void bufferRecord(TimestampRecord record) {
        if (record.timestamp() > latestTimestamp) {
            latestTimestamp = record.timestamp();
            isLatestCatchUpStep = CatchUpSteps.isStep(record.previousTimestamp(), record.timestamp());
        }
        if (record.timestamp() > deliveredTimestamp) {
            recordsByPrevious.put(record.previousTimestamp(), record);
            Optional.ofNullable(record.catalog()).ifPresent(catalogListener);
        }
        if (recordsByPrevious.size() > MAX_BUFFERED_COUNT) {
            recordsByPrevious.pollLastEntry();
        }
    }

    private void fetchRecords() {
        if (isFetching || isTruncated) {
            return;
        }
        isFetching = true;
        long afterTimestamp = deliveredTimestamp;
        environment.whenComplete(
                sequencers.fetchRecords(afterTimestamp, FETCH_COUNT), this::handleFetchedRecords, failure -> {
                    isFetching = false;
                    isTruncated = afterTimestamp == deliveredTimestamp
                            && LockstepException.from(failure).getCode() == ErrorCode.TIMESTAMP_COMPACTED;
                });
    }

    /** The newest record is forwarded, so that the children see a gap instead of waiting for their own timeout. */
    private void handleFetchedRecords(List<TimestampRecord> records) {
        isFetching = false;
        postponeFetch();
        if (records.isEmpty()) {
            isLatestKnown = true;
            return;
        }
        if (records.getLast().timestamp() > latestTimestamp) {
            forwardRecord(records.getLast());
            nextFetchMillis = getNowMillis();
        }
        records.forEach(this::bufferRecord);
        listener.run();
    }

    private void postponeFetch() {
        nextFetchMillis = getNowMillis() + (GroupTree.isRoot(groupIndex) ? ROOT_SILENCE_MILLIS : CHILD_SILENCE_MILLIS);
    }

    private long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
