package dev.lockstep.gateway.ingest;

import org.jspecify.annotations.Nullable;

/**
 * A stream that spans all connections of an epoch, because its client sends the same content for each sequence number on them.
 *
 * @param replayEndSequence if the stream may repeat the transactions of other streams, the producer's last sequence
 *     number when it started; otherwise null, and any number that another stream has used is a conflict
 */
public record ClientStream(@Nullable Long replayEndSequence) {}
