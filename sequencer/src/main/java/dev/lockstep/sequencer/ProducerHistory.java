package dev.lockstep.sequencer;

import java.util.List;

/** A producer's last applied sequence number (0 if none) and those of the requested entries that are still retained. */
public record ProducerHistory(long lastSequence, List<SequencedEntry> entries) {}
