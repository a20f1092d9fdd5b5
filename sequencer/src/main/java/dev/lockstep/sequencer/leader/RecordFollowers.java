package dev.lockstep.sequencer.leader;

import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.sequencer.protocol.SequencerProtocol.Progress;
import dev.lockstep.sequencer.protocol.Submission;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The nodes that hold a lease on new records, and the furthest progress that any of them has reported. */
public final class RecordFollowers {
    private static final long LEASE_MILLIS = 4 * SequencerProtocol.LEASE_RENEWAL_INTERVAL.toMillis();

    private final Messenger messenger;
    private final Map<Address, Long> leaseEndMillis = new LinkedHashMap<>();
    private Progress progress = Progress.INITIAL;
    private @Nullable TimestampRecord lastRecord;

    public RecordFollowers(Messenger messenger) {
        this.messenger = messenger;
    }

    /** A new follower gets the last published record at once, because the next may wait for its progress. */
    public void renewLease(Address follower) {
        if (leaseEndMillis.put(follower, getNowMillis() + LEASE_MILLIS) == null && lastRecord != null) {
            messenger.send(follower, SequencerProtocol.RECORD, lastRecord);
        }
    }

    public void recordProgress(Progress reported) {
        progress = progress.merge(reported);
    }

    long getCompletedTimestamp() {
        return progress.completedTimestamp();
    }

    long getMeanStepMicros() {
        return progress.meanStepMicros();
    }

    long getReadyTimestamp() {
        return progress.readyTimestamp();
    }

    /** Lets the followers read the input of {@code submissions} during its commit. */
    void publishProposal(long timestamp, long previousTimestamp, List<Submission> submissions) {
        List<InputEntry> entries = new ArrayList<>();
        submissions.forEach(submission -> entries.addAll(submission.entries()));
        if (!entries.isEmpty()) {
            messenger.multicast(
                    leaseEndMillis.keySet(),
                    SequencerProtocol.PROPOSAL,
                    new SequencerProtocol.Proposal(timestamp, previousTimestamp, entries));
        }
    }

    void publishRecord(TimestampRecord record) {
        lastRecord = record;
        long nowMillis = getNowMillis();
        leaseEndMillis.values().removeIf(endMillis -> endMillis < nowMillis);
        messenger.multicast(leaseEndMillis.keySet(), SequencerProtocol.RECORD, record);
    }

    private long getNowMillis() {
        return messenger.getEnvironment().getClock().getMonotonicMillis();
    }
}
