package dev.lockstep.verifier.history;

import dev.lockstep.verifier.model.Change;
import java.util.List;

/** An acknowledged transaction of a producer. */
public record Commit(Position position, List<Change> changes, long acknowledgedNanos) {}
