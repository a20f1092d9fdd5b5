package dev.lockstep.gateway.ingest;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * A producer's request without a {@link ClientStream}. Its client may have sent the same lines in other requests.
 *
 * @param sentAfterTimestamp exceeds only the timestamps of fences that were set before the request was sent
 * @param startTimestamp a timestamp that was committed before the first call of {@code connectionCheck}
 * @param catalogVersion no line of the request is refused under an older catalog
 * @param fenceListener gets the timestamp of the fence for a refused line, which is reported once the result completes
 * @param connectionCheck precedes each submission, and its failure ends the stream. It gets the entry's checkedAfterTimestamp, and
 *     may reuse its result only for the same value.
 */
public record RequestAttempt(
        long sentAfterTimestamp,
        long startTimestamp,
        long catalogVersion,
        LongFunction<CompletableFuture<Void>> fenceListener,
        LongFunction<CompletableFuture<Void>> connectionCheck) {}
