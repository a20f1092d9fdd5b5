package dev.lockstep.verifier;

import com.google.common.collect.Maps;
import dev.lockstep.verifier.actor.Reader;
import dev.lockstep.verifier.actor.StreamProbe;
import dev.lockstep.verifier.actor.Subscriber;
import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.protocol.ReadRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;

/**
 * Requires each kind of request to succeed after the last fault. Clients retry what fails, so without this a kind that
 * always got a retryable error would pass unchecked.
 */
final class RequestCoverage {
    private RequestCoverage() {}

    static void waitForEachKind(Findings findings, boolean hasJavaClient, Duration timeout)
            throws IOException, InterruptedException, TimeoutException {
        Map<String, Long> remainingCounts =
                new TreeMap<>(Maps.toMap(listCountNames(hasJavaClient), findings::getCount));
        Polling.waitUntil(
                () -> {
                    remainingCounts.entrySet().removeIf(entry -> findings.getCount(entry.getKey()) > entry.getValue());
                    return remainingCounts.isEmpty();
                },
                timeout,
                () -> "requests=%s succeeded on the recovered cluster".formatted(remainingCounts.keySet()));
    }

    private static List<String> listCountNames(boolean hasJavaClient) {
        List<String> names = new ArrayList<>(List.of(
                "transactions",
                "sql_transactions",
                "sequence_gaps",
                "feed_snapshots",
                "feed_resumes",
                "feed_resumes_from_old_cursors",
                "feeds_ended_with_cursor_expired",
                "feeds_ended_with_view_dropped",
                "health_checks",
                "metrics_reads",
                "refused_http_credentials",
                "refused_sql_credentials"));
        for (ReadRequest.Mode mode : ReadRequest.Mode.values()) {
            names.add(Reader.getCountName(mode, false));
            names.add(Reader.getCountName(mode, true));
        }
        for (Subscriber.Transport transport : Subscriber.Transport.values()) {
            names.add(transport.getCountName());
        }
        names.add(StreamProbe.getCountName(false));
        names.add(StreamProbe.getCountName(hasJavaClient));
        return names;
    }
}
