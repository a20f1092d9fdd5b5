package dev.lockstep.verifier.protocol;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSet;
import dev.lockstep.verifier.history.FeedEvent;
import dev.lockstep.verifier.model.Column;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** A feed of server-sent events. */
final class EventStreamFeed implements Feed {
    private static final ScheduledExecutorService TIMER = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("feed-timer").factory());

    private final InputStream stream;
    private final BufferedReader reader;
    private final Map<String, List<Column>> columnsByRelation;
    private final Duration timeout;
    private final ScheduledFuture<?> timeoutCheck;
    private volatile long lineNanos = System.nanoTime();
    private volatile boolean isReading;

    EventStreamFeed(InputStream stream, FeedRequest request, Duration timeout) {
        this.stream = stream;
        this.reader = new BufferedReader(new InputStreamReader(stream, StandardCharsets.UTF_8));
        this.columnsByRelation = request.getColumnsByRelation();
        this.timeout = timeout;
        this.timeoutCheck = TIMER.scheduleWithFixedDelay(this::closeIfSilent, 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public FeedEvent readEvent() throws IOException {
        StringBuilder data = new StringBuilder();
        String id = "";
        for (String line = readLine(); !line.isEmpty() || data.isEmpty(); line = readLine()) {
            if (line.startsWith("data:")) {
                data.append(line, "data:".length(), line.length()).append('\n');
            } else if (line.startsWith("id:")) {
                id = line.substring("id:".length()).strip();
            }
        }
        return parseEvent(data.toString(), id);
    }

    @Override
    public void close() throws IOException {
        timeoutCheck.cancel(false);
        stream.close();
    }

    private FeedEvent parseEvent(String data, String id) throws RequestException {
        JsonNode event;
        try {
            event = JsonText.MAPPER.readTree(data);
        } catch (JsonProcessingException failure) {
            throw new RequestException("malformed_event", failure.toString(), false);
        }
        if (event.has("error")) {
            throw JsonText.parseError(event, false);
        }
        long timestamp = event.required("timestamp").asLong();
        Map<String, List<FeedEvent.WeightedRow>> changes = new HashMap<>();
        event.required("changes").forEachEntry((name, rows) -> {
            List<Column> columns = Objects.requireNonNull(columnsByRelation.get(name), name);
            changes.put(
                    name,
                    rows.valueStream()
                            .map(change -> new FeedEvent.WeightedRow(
                                    JsonText.parseRow(change.required("row"), columns),
                                    change.required("weight").asLong()))
                            .toList());
        });
        Set<String> failedRelations = ImmutableSet.copyOf(event.path("errors").fieldNames());
        boolean isResumable = event.path("resumable").asBoolean(true);
        if (id.isEmpty() || !id.equals(event.path("cursor").asText()) || (!isResumable && failedRelations.isEmpty())) {
            throw new RequestException("malformed_event", "timestamp=%d has id=%s".formatted(timestamp, id), false);
        }
        return new FeedEvent(timestamp, id, isResumable, changes, failedRelations);
    }

    private String readLine() throws IOException {
        lineNanos = System.nanoTime();
        isReading = true;
        String line = reader.readLine();
        isReading = false;
        if (line == null) {
            throw new IOException("the event stream has ended");
        }
        return line;
    }

    private void closeIfSilent() {
        if (isReading && System.nanoTime() - lineNanos > timeout.toNanos()) {
            try {
                close();
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }
}
