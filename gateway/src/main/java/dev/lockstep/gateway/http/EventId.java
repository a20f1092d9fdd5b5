package dev.lockstep.gateway.http;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import org.jspecify.annotations.Nullable;

/** The id of a server-sent event: {@code TIMESTAMP}, or {@code TIMESTAMP-FINGERPRINT}. */
record EventId(long timestamp, long fingerprint) {
    /** Marks the id of an event that is not a cursor. It leaves the numeric value alone. */
    static final String NOT_RESUMABLE_PREFIX = "0";

    static final char SEPARATOR = '-';

    /** Returns the header, or an empty string. */
    static String getLastEventId(HttpExchange exchange) {
        return exchange.request.headers().get("last-event-id", "");
    }

    /** Returns the request's cursor, or null if it needs a snapshot. */
    static @Nullable EventId findCursor(HttpExchange exchange) {
        String lastEventId = getLastEventId(exchange);
        if (lastEventId.isEmpty()) {
            String after = exchange.getParameters().get("after");
            return after == null ? null : parseId("after", after);
        }
        boolean isResumable = lastEventId.length() == 1 || !lastEventId.startsWith(NOT_RESUMABLE_PREFIX);
        return isResumable ? parseId("Last-Event-ID", lastEventId) : null;
    }

    /** Returns the timestamp in a Last-Event-ID that is not a cursor, or 0. */
    static long findNonResumableTimestamp(HttpExchange exchange) {
        String lastEventId = getLastEventId(exchange);
        int separatorIndex = lastEventId.indexOf(SEPARATOR);
        String timestampText = separatorIndex < 0 ? lastEventId : lastEventId.substring(0, separatorIndex);
        Long timestamp = lastEventId.startsWith(NOT_RESUMABLE_PREFIX) ? Longs.tryParse(timestampText) : null;
        return timestamp == null ? 0 : timestamp;
    }

    private static EventId parseId(String name, String text) {
        int separatorIndex = text.indexOf(SEPARATOR, 1);
        return separatorIndex < 0
                ? new EventId(parseNumber(name, text), 0)
                : new EventId(
                        parseNumber(name, text.substring(0, separatorIndex)),
                        parseNumber(name, text.substring(separatorIndex + 1)));
    }

    private static long parseNumber(String name, String text) {
        return requireNonNull(HttpExchange.parseInteger(name, text));
    }
}
