package dev.lockstep.gateway.ingest;

/**
 * A producer's request without a {@link ClientStream}. Its client may have sent the same lines in other requests.
 *
 * @param sentAfterTimestamp a timestamp that was committed before the request was sent
 * @param catalogVersion no line of the request is refused under an older catalog
 */
public record RequestAttempt(long sentAfterTimestamp, long catalogVersion) {}
