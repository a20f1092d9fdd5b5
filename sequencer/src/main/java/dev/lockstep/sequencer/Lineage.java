package dev.lockstep.sequencer;

/** The committed part of one sequencer's log, described well enough to tell whether another is of the same history. */
public record Lineage(ClusterHistory history, long latestTimestamp) {

    /** Returns whether one of the two logs is a prefix of the other. */
    public boolean isCompatible(Lineage other) {
        long clusterId = history.clusterId();
        long otherClusterId = other.history.clusterId();
        return (clusterId == otherClusterId || clusterId == 0 || otherClusterId == 0)
                && (containsLineage(other) || other.containsLineage(this));
    }

    /** Returns a lineage that lists at most {@code epochCount} epochs, and is compatible with any log that ends before them. */
    public Lineage limitEpochs(int epochCount) {
        return new Lineage(history.limitEpochs(epochCount), latestTimestamp);
    }

    private boolean containsLineage(Lineage other) {
        return history.containsPosition(
                new HistoryPosition(other.history.getEpochId(), other.latestTimestamp), latestTimestamp);
    }
}
