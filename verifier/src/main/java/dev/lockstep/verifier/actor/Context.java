package dev.lockstep.verifier.actor;

import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.History;
import dev.lockstep.verifier.history.Observation;
import dev.lockstep.verifier.history.Retention;
import dev.lockstep.verifier.history.Timing;
import dev.lockstep.verifier.model.OrderWitness;
import dev.lockstep.verifier.model.Schema;
import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.model.View;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.HttpConnection;
import dev.lockstep.verifier.protocol.ReadRequest;
import dev.lockstep.verifier.protocol.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * What all actors of a run share.
 *
 * @param gateways thread-safe, because a fault may add one
 * @param tableRowCount the current size of all tables
 * @param pools all pools; if there are several, each view has a copy that moves among them
 */
public record Context(
        Schema schema,
        List<Gateway> gateways,
        History history,
        Timing timing,
        Findings findings,
        LongSupplier tableRowCount,
        List<String> pools) {
    static final Duration RETRY_DELAY = Duration.ofMillis(100);
    static final Duration READ_TIMEOUT = HttpConnection.READ_TIMEOUT;

    /** Tables above this size are not read whole. */
    private static final long MAX_SCANNED_ROW_COUNT = 200_000;

    Gateway pickGateway(Random random) {
        return gateways.get(random.nextInt(gateways.size()));
    }

    boolean canScanTables() {
        return tableRowCount.getAsLong() <= MAX_SCANNED_ROW_COUNT;
    }

    /** Prefers the views that are sometimes in error, whose feeds and reads take the rarest paths. */
    View pickView(Random random) {
        List<View> views = random.nextInt(8) == 0
                ? schema.views().stream()
                        .filter(view -> history.hasFailed(view.name()))
                        .toList()
                : schema.getViews(random.nextInt(20) == 0 && canScanTables() ? View.Kind.MIRROR : View.Kind.QUERY);
        return views.isEmpty() ? getWitnessSelection().view() : views.get(random.nextInt(views.size()));
    }

    /** Picks up to 4 different views, each whole or filtered. */
    List<Selection> pickSelections(Random random) {
        return Stream.generate(() -> pickView(random))
                .limit(random.nextInt(1, 5))
                .distinct()
                .map(view -> new Selection(view, view.name(), random.nextInt(3) == 0))
                .map(selection -> pools.size() > 1 && random.nextInt(3) == 0 ? selection.toPooled() : selection)
                .toList();
    }

    /** Returns a one-row view that changes with every transaction and is never in error. */
    public Selection getWitnessSelection() {
        return Selection.selectAll(schema.getMirror(OrderWitness.TABLE_NAME));
    }

    /** Returns the timestamp of a strict read, which is recorded and checked like any other. */
    public long readStrictTimestamp(Gateway gateway) throws IOException, InterruptedException {
        ReadRequest request = ReadRequest.createStrict(List.of(getWitnessSelection()));
        long lowerTimestamp = history.getKnownTimestamp();
        ReadRequest.Result result = gateway.getHttp().readRelations(request);
        recordRead("a strict read on " + gateway, lowerTimestamp, result);

        return result.timestamp();
    }

    /** Repeats a strict read on any gateway until it succeeds, and returns its timestamp. */
    long waitForStrictTimestamp(Random random) throws IOException, InterruptedException {
        while (true) {
            try {
                return readStrictTimestamp(pickGateway(random));
            } catch (IOException failure) {
                RequestException.throwIfPermanent(failure);
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    /** Records that a timestamp was refused as too old, with the cluster's time after the refusal. */
    void recordExpiry(String source, Retention retention, long timestamp, Random random)
            throws IOException, InterruptedException {
        history.recordObservation(new Observation.Expiry(source, retention, timestamp, waitForStrictTimestamp(random)));
    }

    void recordRead(String source, long lowerTimestamp, ReadRequest.Result result) {
        history.recordObservation(
                new Observation.Contents(source, lowerTimestamp, result.timestamp(), result.digests()));
    }
}
