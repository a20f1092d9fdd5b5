package dev.lockstep.verifier.actor;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableSet;
import dev.lockstep.verifier.history.Observation;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.history.Retention;
import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.model.View;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.ReadConnection;
import dev.lockstep.verifier.protocol.ReadRequest;
import dev.lockstep.verifier.protocol.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Reads several views, or their ad hoc equivalents, in one mode and through both interfaces, on new connections. */
public final class Reader implements Actor {
    private static final Duration STEP_DELAY = Duration.ofMillis(150);
    private static final int MAX_STALENESS_MILLIS = 1_500;
    private static final ImmutableSet<String> COMPACTED_CODES = ImmutableSet.of("timestamp_compacted", "72000");

    /** The codes and SQLSTATEs with which a view can be in error: data exceptions and cardinality violations. */
    private static final Pattern DATA_ERROR_CODE = Pattern.compile(
            "2[12](?!000)\\w{3}|21000|division_by_zero|cardinality_violation|string_too_long|not_null_violation|23502"
                    + "|negative_substring_length|\\w+_out_of_range|invalid_(?!request|cursor)\\w+");

    private final Context context;
    private final Random random;
    private final ReadRequest.Mode mode;
    private final NavigableMap<Long, Long> knownTimestampsByNanos = new TreeMap<>();
    private long lastTimestamp;

    public Reader(Context context, Random random, ReadRequest.Mode mode) {
        this.context = context;
        this.random = random;
        this.mode = mode;
    }

    /** Returns the name under which the successful reads of a mode and interface are counted. */
    public static String getCountName(ReadRequest.Mode mode, boolean usesSql) {
        return Ascii.toLowerCase(mode.name()) + (usesSql ? "_sql_reads" : "_http_reads");
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        Thread.sleep(STEP_DELAY);
        ReadRequest request = createRequest();
        if (mode == ReadRequest.Mode.AS_OF) {
            new RequestRetrier(context, random)
                    .retryUntilAnswered(
                            "a read of %s AS OF %d".formatted(request.selections(), request.timestamp()),
                            gateway -> sendRequest(request, gateway));
        } else {
            sendRequest(request, context.pickGateway(random));
        }
    }

    private ReadRequest createRequest() {
        Map.Entry<View, Long> sampled = mode == ReadRequest.Mode.AS_OF && context.canScanTables()
                ? context.history().getFilteredResults().pollRequestedRead()
                : null;
        if (sampled != null) {
            Selection query = new Selection(sampled.getKey(), sampled.getKey().name(), true).toAdHoc();
            return new ReadRequest(List.of(query), mode, sampled.getValue(), Duration.ofMillis(MAX_STALENESS_MILLIS));
        }
        List<Selection> selections = context.pickSelections(random).stream()
                .map(this::pickEquivalent)
                .toList();
        long timestamp = mode == ReadRequest.Mode.AS_OF
                ? context.timing()
                        .findTimestamp(
                                context.history().getKnownTimestamp() - random.nextLong(Retention.READS.getMillis()))
                : lastTimestamp;
        return new ReadRequest(selections, mode, timestamp, Duration.ofMillis(random.nextInt(1, MAX_STALENESS_MILLIS)));
    }

    private Selection pickEquivalent(Selection selection) {
        return random.nextInt(20) == 0 && context.canScanTables() ? selection.toAdHoc() : selection;
    }

    private void sendRequest(ReadRequest request, Gateway gateway) throws IOException, InterruptedException {
        boolean usesSql = random.nextBoolean();
        String source = "a %s read over %s on %s".formatted(mode, usesSql ? "SQL" : "HTTP", gateway);
        try (ReadConnection connection =
                usesSql ? gateway.openSql(Context.READ_TIMEOUT) : gateway.openHttp(Context.READ_TIMEOUT)) {
            long lowerTimestamp = findLowerTimestamp(request, connection);
            try {
                Stopwatch stopwatch = Stopwatch.createStarted();
                recordResult(source, request, lowerTimestamp, connection.readRelations(request));
                context.findings().incrementCount(getCountName(mode, usesSql));
                if (stopwatch.elapsed().compareTo(Context.READ_TIMEOUT) > 0) {
                    context.findings().incrementCount("slow_reads");
                    context.findings().logMessage("%s took %s: %s".formatted(source, stopwatch, request));
                }
            } catch (RequestException failure) {
                recordRefusal(source, request, usesSql, lowerTimestamp, failure);
            }
        }
    }

    /** Returns the lowest timestamp that the request may use if it is sent now. */
    private long findLowerTimestamp(ReadRequest request, ReadConnection connection)
            throws IOException, InterruptedException {
        return switch (mode) {
            case STRICT -> context.history().getKnownTimestamp();
            case AS_OF -> request.timestamp();
            // A connection never goes below what it has seen, whatever its min_timestamp.
            case BOUNDED ->
                random.nextInt(4) == 0
                        ? Math.max(
                                request.timestamp(),
                                connection
                                        .readRelations(ReadRequest.createStrict(List.of(context.getWitnessSelection())))
                                        .timestamp())
                        : Math.max(request.timestamp(), findKnownTimestamp(request.maxStaleness()));
        };
    }

    /** A read may be stale by its bound, but must include whatever any client knew before that. No clock is trusted. */
    private long findKnownTimestamp(Duration age) {
        long knownTimestamp = context.history().getKnownTimestamp();
        long nanos = System.nanoTime();
        knownTimestampsByNanos.put(nanos, knownTimestamp);
        knownTimestampsByNanos.headMap(nanos - TimeUnit.MINUTES.toNanos(1)).clear();
        Map.Entry<Long, Long> entry = knownTimestampsByNanos.floorEntry(nanos - age.toNanos());
        return entry == null ? 0 : entry.getValue();
    }

    private void recordResult(String source, ReadRequest request, long lowerTimestamp, ReadRequest.Result result) {
        if (mode == ReadRequest.Mode.AS_OF && result.timestamp() != request.timestamp()) {
            context.findings()
                    .addViolation(
                            Promise.READ_TIMESTAMPS,
                            "%s used timestamp=%d, expected %d"
                                    .formatted(source, result.timestamp(), request.timestamp()));
        }

        context.recordRead(source, lowerTimestamp, result);
        lastTimestamp = Math.max(lastTimestamp, result.timestamp());
    }

    private void recordRefusal(
            String source, ReadRequest request, boolean usesSql, long lowerTimestamp, RequestException failure)
            throws IOException, InterruptedException {
        if ((mode == ReadRequest.Mode.AS_OF || usesSql)
                && request.selections().stream().anyMatch(Selection::isPooled)
                && String.valueOf(failure.getMessage()).contains("may break ties")) {
            context.findings().incrementCount("refused_reads_of_skipped_timestamps");
        } else if (mode == ReadRequest.Mode.AS_OF && COMPACTED_CODES.contains(failure.getCode())) {
            context.recordExpiry(
                    source + " (" + failure.getMessage() + ")", Retention.READS, request.timestamp(), random);
        } else if (DATA_ERROR_CODE.matcher(failure.getCode()).matches()) {
            long upperTimestamp =
                    mode == ReadRequest.Mode.AS_OF ? request.timestamp() : context.waitForStrictTimestamp(random);
            context.history()
                    .recordObservation(new Observation.Failure(
                            source, lowerTimestamp, upperTimestamp, request.selections(), failure.toString()));
        } else {
            throw failure.addSource(source);
        }
    }
}
