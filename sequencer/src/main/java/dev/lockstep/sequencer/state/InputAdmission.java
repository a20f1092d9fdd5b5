package dev.lockstep.sequencer.state;

import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.ProducerEpoch;
import dev.lockstep.sequencer.protocol.Submission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Decides which entries enter one timestamp: those that continue their producer and their stream, and are not garbage. */
final class InputAdmission {
    private final ProducerTable producers;
    private final long timestamp;
    private final long admissionFenceMillis;
    private final long requiredCatalogVersion;
    private final List<InputEntry> acceptedEntries = new ArrayList<>();
    private int transactionCount;

    InputAdmission(ProducerTable producers, long timestamp, long admissionFenceMillis, long requiredCatalogVersion) {
        this.requiredCatalogVersion = requiredCatalogVersion;
        this.producers = producers;
        this.timestamp = timestamp;
        this.admissionFenceMillis = admissionFenceMillis;
    }

    List<EntryOutcome> admitEntries(Submission submission) {
        List<InputEntry> entries = submission.entries();
        if (submission.catalogVersion() < requiredCatalogVersion) {
            return Collections.nCopies(entries.size(), new EntryOutcome.StaleCatalog(requiredCatalogVersion));
        }
        List<EntryOutcome> outcomes = new ArrayList<>(entries.size());
        Set<Long> refusedStreamIds = new HashSet<>();
        for (InputEntry entry : entries) {
            EntryOutcome outcome = entry.isChained() && refusedStreamIds.contains(entry.streamId())
                    ? new EntryOutcome.Mismatch(
                            entry.producer() == null ? 0 : producers.getLastSequence(entry.producer()))
                    : admitEntry(entry, submission.catalogVersion());
            if (!(outcome instanceof EntryOutcome.Accepted)) {
                refusedStreamIds.add(entry.streamId());
            }
            outcomes.add(outcome);
        }
        return outcomes;
    }

    List<InputEntry> getAcceptedEntries() {
        return acceptedEntries;
    }

    EntryOutcome admitEntry(InputEntry entry, long catalogVersion) {
        String producer = entry.producer();
        EntryOutcome refusal = producer == null ? null : producers.findRefusal(producer, entry, catalogVersion);
        if (refusal != null) {
            return refusal;
        }
        if (entry.chunks().stream().anyMatch(chunk -> chunk.blob().getCreatedUptimeMillis() < admissionFenceMillis)) {
            return new EntryOutcome.Expired();
        }
        if (producer != null) {
            producers.advanceProducer(producer, entry, timestamp);
        }
        acceptedEntries.add(entry.withStream(ProducerEpoch.NO_ID, 0, false));
        EntryOutcome outcome = new EntryOutcome.Accepted(timestamp, transactionCount);
        transactionCount = Math.addExact(transactionCount, entry.getAppliedCount());
        return outcome;
    }
}
