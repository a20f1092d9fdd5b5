package dev.lockstep.sequencer;

import java.util.Map;

/** The number of producers whose ids have some prefix, and the last sequence numbers of the first of them by id. */
public record ProducerList(int count, Map<String, Long> lastSequences) {}
