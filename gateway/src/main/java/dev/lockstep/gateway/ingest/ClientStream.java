package dev.lockstep.gateway.ingest;

import org.jspecify.annotations.Nullable;

/**
 * A producer's stream that its client continues across connections, with the same content for each sequence number.
 *
 * @param id a random number other than 0
 * @param replayEndSequence if the stream may repeat the transactions of other streams, the producer's last sequence
 *     number when it started; otherwise null, and any number that another stream has used is a conflict
 */
public record ClientStream(long id, @Nullable Long replayEndSequence) {}
