package dev.lockstep.sequencer.state;

import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.protocol.Submission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Decides which entries enter one timestamp: those that continue their producer's sequence and are not garbage. */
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
        entries.forEach(entry -> outcomes.add(admitEntry(entry)));
        return outcomes;
    }

    List<InputEntry> getAcceptedEntries() {
        return acceptedEntries;
    }

    private EntryOutcome admitEntry(InputEntry entry) {
        String producer = entry.producer();
        if (producer != null && entry.getFirstAppliedSequence() != producers.getLastSequence(producer) + 1) {
            return new EntryOutcome.Mismatch(producers.getLastSequence(producer));
        }
        if (entry.chunks().stream().anyMatch(chunk -> chunk.blob().createdUptimeMillis() < admissionFenceMillis)) {
            return new EntryOutcome.Expired();
        }
        if (producer != null) {
            producers.advanceProducer(producer, entry.getLastSequence(), timestamp);
        }
        acceptedEntries.add(entry);
        EntryOutcome outcome = new EntryOutcome.Accepted(timestamp, transactionCount);
        transactionCount = Math.addExact(transactionCount, entry.getAppliedCount());
        return outcome;
    }
}
