package dev.lockstep.dataflow;

import dev.lockstep.change.ChangeSegment;

/**
 * A segment that one shard decodes.
 *
 * @param order the segment's index among all segments of its timestamp, on whichever shards they are decoded
 * @param skipCount the number of leading transactions that an earlier timestamp has applied already
 */
public record InputSegment(int order, ChangeSegment segment, int skipCount) {}
