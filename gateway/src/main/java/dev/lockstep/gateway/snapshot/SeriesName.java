package dev.lockstep.gateway.snapshot;

import com.google.common.base.Joiner;

/**
 * The name of the lease of a series of bases.
 *
 * @param writerId distinguishes the series of two gateways that write at once
 */
record SeriesName(ViewClass viewClass, long firstTimestamp, long writerId) {
    static final String PREFIX = "bases/";

    /** The views whose bases share series, so that they expire together and no pool waits for another. */
    record ViewClass(String pool, long retentionMillis) {}

    static SeriesName parseName(String leaseName) {
        String[] fields = leaseName.split("/", 5);
        return new SeriesName(
                new ViewClass(fields[4], Long.parseLong(fields[3])),
                Long.parseLong(fields[1]),
                Long.parseLong(fields[2]));
    }

    String formatName() {
        return PREFIX + Joiner.on('/').join(firstTimestamp, writerId, viewClass.retentionMillis, viewClass.pool);
    }
}
