package dev.lockstep.verifier.actor;

import dev.lockstep.verifier.history.FeedEvent;
import dev.lockstep.verifier.history.FeedState;
import dev.lockstep.verifier.history.Observation;
import dev.lockstep.verifier.protocol.Feed;
import dev.lockstep.verifier.protocol.FeedRequest;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Follows a few views, whole or filtered, merged or not. Each step is one connection, on any gateway and interface,
 * that resumes from the cursor, from an old cursor, or starts a new subscription. Some stop reading for a while.
 */
public final class Subscriber implements Actor {
    private static final Duration MAX_CONNECTION_DURATION = Duration.ofSeconds(4);
    private static final int OLD_STATE_COUNT = 20;

    /** Cursors are valid for 10 minutes; the rest is the time to connect. */
    private static final long MAX_CURSOR_AGE_MILLIS = TimeUnit.SECONDS.toMillis(570);

    private enum Transport {
        EVENT_STREAM,
        COPY,
        CURSOR
    }

    private final Context context;
    private final Random random;
    private final int minIntervalMillis;
    private final List<FeedState> oldStates = new ArrayList<>();
    private FeedState state;
    private volatile long cursor;

    public Subscriber(Context context, Random random, int minIntervalMillis) {
        this.context = context;
        this.random = random;
        this.minIntervalMillis = minIntervalMillis;
        this.state = FeedState.createEmpty(context.pickSelections(random));
    }

    public long getCursor() {
        return cursor;
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        oldStates.removeIf(old -> context.history().getKnownTimestamp() - old.timestamp() > MAX_CURSOR_AGE_MILLIS);
        if (!oldStates.isEmpty() && random.nextInt(8) == 0) {
            context.findings().incrementCount("feed_resumes_from_old_cursors");
            followFeed(oldStates.get(random.nextInt(oldStates.size())), _ -> {});
            return;
        }
        if (state.isResumable()) {
            oldStates.add(state);
        }
        if (oldStates.size() > OLD_STATE_COUNT) {
            oldStates.remove((int) (Math.sqrt(random.nextDouble()) * OLD_STATE_COUNT));
        }
        if (!state.isResumable() || random.nextInt(10) == 0) {
            state = FeedState.createEmpty(context.pickSelections(random));
        }
        followFeed(state, next -> {
            state = next;
            cursor = next.timestamp();
        });
    }

    private void followFeed(FeedState initialState, Consumer<FeedState> listener)
            throws IOException, InterruptedException {
        Gateway gateway = context.pickGateway(random);
        Transport transport = Transport.values()[random.nextInt(Transport.values().length)];
        FeedRequest request = new FeedRequest(
                List.copyOf(initialState.digests().keySet()), initialState.timestamp(), minIntervalMillis);
        String source = "a %s feed on %s with cursor=%d and minIntervalMillis=%d"
                .formatted(transport, gateway, request.cursor(), minIntervalMillis);
        long lowerTimestamp = initialState.hasSnapshot() ? 0 : context.history().getKnownTimestamp();

        try (Feed feed = openFeed(gateway, transport, request)) {
            if (random.nextInt(20) == 0) {
                context.findings().incrementCount("feed_consumer_pauses");
                Thread.sleep(MAX_CONNECTION_DURATION);
            }
            long endNanos = System.nanoTime() + random.nextLong(MAX_CONNECTION_DURATION.toNanos());
            FeedState current = initialState;
            do {
                current = recordEvent(source, lowerTimestamp, current, feed.readEvent());
                listener.accept(current);
            } while (System.nanoTime() - endNanos < 0);
            context.findings().incrementCount(initialState.hasSnapshot() ? "feed_resumes" : "feed_snapshots");
        } catch (RequestException failure) {
            throw new RequestException(
                    failure.getCode(), source + ": " + failure.getMessage(), !RequestException.isPermanent(failure));
        }
    }

    private Feed openFeed(Gateway gateway, Transport transport, FeedRequest request)
            throws IOException, InterruptedException {
        return transport == Transport.EVENT_STREAM
                ? gateway.getHttp().openFeed(request, random.nextBoolean(), Context.READ_TIMEOUT)
                : gateway.openSql(Context.READ_TIMEOUT).openFeed(request, transport == Transport.CURSOR);
    }

    private FeedState recordEvent(String source, long lowerTimestamp, FeedState previous, FeedEvent event) {
        context.timing().recordReceipt(event.timestamp(), System.nanoTime());
        FeedState next = previous.applyEvent(event, source, context.findings());
        context.history().recordObservation(next.createObservation(source, lowerTimestamp, event.failedRelations()));
        if (previous.hasSnapshot() && minIntervalMillis == 0) {
            context.history()
                    .recordObservation(new Observation.Succession(source, previous.timestamp(), event.timestamp()));
        }
        context.findings().incrementCount("feed_events");
        return next;
    }
}
