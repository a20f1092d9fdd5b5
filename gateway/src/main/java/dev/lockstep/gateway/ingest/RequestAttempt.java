package dev.lockstep.gateway.ingest;

import java.util.function.LongConsumer;

/**
 * A producer's request without a {@link ClientStream}. Its client may have sent the same lines in other requests.
 *
 * @param sentAfterTimestamp exceeds only the timestamps of fences that were set before the request was sent
 * @param catalogVersion no line of the request is refused under an older catalog
 * @param fenceListener gets the timestamp of the fence for a refused line, before the refusal is reported
 */
public record RequestAttempt(long sentAfterTimestamp, long catalogVersion, LongConsumer fenceListener) {}
