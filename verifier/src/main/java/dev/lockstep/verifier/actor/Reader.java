package dev.lockstep.verifier.actor;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import dev.lockstep.verifier.history.Observation;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.HttpConnection;
import dev.lockstep.verifier.protocol.ReadRequest;
import dev.lockstep.verifier.protocol.RequestException;
import dev.lockstep.verifier.protocol.SqlConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Reads several views, or their ad hoc equivalents, in each mode and through both interfaces, on new connections. */
public final class Reader implements Actor {
    private static final Duration STEP_DELAY = Duration.ofMillis(50);
    private static final int AS_OF_WINDOW_MILLIS = 60_000;
    private static final int MAX_STALENESS_MILLIS = 1_500;
    private static final ImmutableSet<String> COMPACTED_CODES = ImmutableSet.of("timestamp_compacted", "72000");

    /** After a rollback to a checkpoint, the window of AS OF takes a minute to grow back. */
    private static final long OUTAGE_EFFECT_NANOS = TimeUnit.SECONDS.toNanos(90);

    private final Context context;
    private final Random random;
    private final NavigableMap<Long, Long> knownTimestampsByNanos = new TreeMap<>();
    private long lastTimestamp;

    public Reader(Context context, Random random) {
        this.context = context;
        this.random = random;
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        Thread.sleep(STEP_DELAY);
        long knownTimestamp = context.history().getKnownTimestamp();
        long nanos = System.nanoTime();
        knownTimestampsByNanos.put(nanos, knownTimestamp);
        knownTimestampsByNanos.headMap(nanos - TimeUnit.MINUTES.toNanos(1)).clear();
        ReadRequest request = createRequest(knownTimestamp);
        long lowerTimestamp = switch (request.mode()) {
            case STRICT -> knownTimestamp;
            case BOUNDED ->
                Math.max(
                        request.timestamp(),
                        getKnownTimestampAt(nanos - request.maxStaleness().toNanos()));
            case AS_OF -> request.timestamp();
        };
        Gateway gateway = context.pickGateway(random);
        boolean usesSql = random.nextBoolean();
        String source = "a %s read over %s on %s".formatted(request.mode(), usesSql ? "SQL" : "HTTP", gateway);
        try {
            recordResult(source, request, lowerTimestamp, readRelations(gateway, usesSql, request));
        } catch (RequestException failure) {
            recordRefusal(source, request, lowerTimestamp, failure);
        }
    }

    private ReadRequest createRequest(long knownTimestamp) {
        List<Selection> selections = context.pickSelections(random).stream()
                .map(this::pickEquivalent)
                .toList();
        ReadRequest.Mode mode = ReadRequest.Mode.values()[random.nextInt(ReadRequest.Mode.values().length)];
        long timestamp = mode == ReadRequest.Mode.AS_OF
                ? context.timing().findTimestamp(knownTimestamp - random.nextInt(AS_OF_WINDOW_MILLIS))
                : lastTimestamp;
        return new ReadRequest(selections, mode, timestamp, Duration.ofMillis(random.nextInt(1, MAX_STALENESS_MILLIS)));
    }

    private Selection pickEquivalent(Selection selection) {
        return random.nextInt(20) == 0 && context.canScanTables()
                ? new Selection(
                        selection.view(), "(" + selection.view().query() + ") AS ad_hoc", selection.isFiltered())
                : selection;
    }

    /** A read may be stale by its bound, but must include whatever any client knew before that. No clock is trusted. */
    private long getKnownTimestampAt(long nanos) {
        Map.Entry<Long, Long> entry = knownTimestampsByNanos.floorEntry(nanos);
        return entry == null ? 0 : entry.getValue();
    }

    private ReadRequest.Result readRelations(Gateway gateway, boolean usesSql, ReadRequest request)
            throws IOException, InterruptedException {
        if (usesSql) {
            try (SqlConnection connection = gateway.openSql(Context.READ_TIMEOUT)) {
                return connection.readRelations(request);
            }
        }
        try (HttpConnection connection = gateway.openHttp()) {
            return connection.readRelations(request, Context.READ_TIMEOUT);
        }
    }

    private void recordResult(String source, ReadRequest request, long lowerTimestamp, ReadRequest.Result result) {
        if (request.mode() == ReadRequest.Mode.AS_OF && result.timestamp() != request.timestamp()) {
            context.findings()
                    .addViolation(
                            Promise.READ_TIMESTAMPS,
                            "%s used timestamp=%d, expected %d"
                                    .formatted(source, result.timestamp(), request.timestamp()));
        }
        context.recordRead(source, lowerTimestamp, result);
        lastTimestamp = Math.max(lastTimestamp, result.timestamp());
        context.findings().incrementCount(Ascii.toLowerCase(request.mode().name()) + "_reads");
    }

    private void recordRefusal(String source, ReadRequest request, long lowerTimestamp, RequestException failure)
            throws IOException, InterruptedException {
        if (!RequestException.isPermanent(failure)) {
            throw failure;
        }
        long laterTimestamp = context.readStrictTimestamp(context.pickGateway(random));
        if (!COMPACTED_CODES.contains(failure.getCode())) {
            long upperTimestamp = request.mode() == ReadRequest.Mode.AS_OF ? request.timestamp() : laterTimestamp;
            context.history()
                    .recordObservation(new Observation.Failure(
                            source, lowerTimestamp, upperTimestamp, request.selections(), failure.toString()));
        } else if (laterTimestamp - lowerTimestamp >= AS_OF_WINDOW_MILLIS) {
            context.findings().incrementCount("reads_refused_beyond_window");
        } else if (context.timing().hasOutageSince(System.nanoTime() - OUTAGE_EFFECT_NANOS)) {
            context.findings().incrementCount("reads_refused_in_window_after_outage");
        } else {
            context.findings()
                    .addViolation(
                            Promise.READ_TIMESTAMPS,
                            "%s was refused before timestamp=%d: %s".formatted(source, laterTimestamp, failure));
        }
    }
}
