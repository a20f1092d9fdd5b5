package dev.lockstep.verifier.actor;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import dev.lockstep.verifier.history.FeedEvent;
import dev.lockstep.verifier.history.FeedState;
import dev.lockstep.verifier.history.Observation;
import dev.lockstep.verifier.history.Retention;
import dev.lockstep.verifier.protocol.Feed;
import dev.lockstep.verifier.protocol.FeedRequest;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Follows a few views, whole or filtered, merged or not. Each step is one connection, on any gateway and interface,
 * that resumes from the cursor, from an old cursor, or starts a new subscription. Some stop reading for a while.
 */
public final class Subscriber implements Actor {
    private static final Duration MAX_CONNECTION_DURATION = Duration.ofSeconds(4);
    private static final int OLD_STATE_COUNT = 20;

    /** The only reason for which a recent cursor may be refused, and only if it is bare and within an error. */
    private static final String AMBIGUOUS_CURSOR_TEXT = "may come from a snapshot that withheld";

    private static final ImmutableSet<String> EXPIRED_CODES = ImmutableSet.of("cursor_expired", "72000");

    public enum Transport {
        EVENT_STREAM,
        COPY,
        CURSOR;

        /** Returns the name under which the successful connections are counted. */
        public String getCountName() {
            return Ascii.toLowerCase(name()) + "_feeds";
        }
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
        long minTimestamp = context.history().getKnownTimestamp() - Retention.MAX_CURSOR_AGE.toMillis();
        oldStates.removeIf(old -> old.timestamp() < minTimestamp);
        if (!oldStates.isEmpty() && random.nextInt(6) == 0) {
            FeedState oldState = oldStates.get(random.nextInt(oldStates.size()));
            resumeFeed(() -> oldState, _ -> {});
            context.findings().incrementCount("feed_resumes_from_old_cursors");
            return;
        }
        if (!state.hasSnapshot() || random.nextInt(5) == 0) {
            followFeed(
                    FeedState.createEmpty(context.pickSelections(random)), context.pickGateway(random), this::setState);
        } else {
            resumeFeed(() -> state, this::setState);
        }
        oldStates.add(state);
        if (oldStates.size() > OLD_STATE_COUNT) {
            oldStates.remove((int) (Math.sqrt(random.nextDouble()) * OLD_STATE_COUNT));
        }
    }

    private void setState(FeedState next) {
        state = next;
        cursor = next.timestamp();
    }

    /** Returns once a connection has lasted, or has been refused because its cursor has expired. */
    private void resumeFeed(Supplier<FeedState> initialState, Consumer<FeedState> listener)
            throws IOException, InterruptedException {
        new RequestRetrier(context, random)
                .retryUntilAnswered(
                        "a feed that resumes " + initialState.get(),
                        gateway -> followFeed(initialState.get(), gateway, listener));
    }

    private void followFeed(FeedState initialState, Gateway gateway, Consumer<FeedState> listener)
            throws IOException, InterruptedException {
        Transport transport = Transport.values()[random.nextInt(Transport.values().length)];
        FeedRequest request = new FeedRequest(
                List.copyOf(initialState.digests().keySet()),
                initialState.timestamp(),
                minIntervalMillis,
                initialState.isResumable() && random.nextBoolean());
        String source = "a %s feed on %s with cursor=%d and minIntervalMillis=%d"
                .formatted(transport, gateway, request.cursor(), minIntervalMillis);
        long lowerTimestamp = initialState.hasSnapshot() ? 0 : context.history().getKnownTimestamp();

        FeedState current = initialState;
        try (Feed feed = openFeed(gateway, transport, request)) {
            if (random.nextInt(20) == 0) {
                context.findings().incrementCount("feed_consumer_pauses");
                Thread.sleep(MAX_CONNECTION_DURATION);
            }
            // Some connections end after one event, so that snapshots serve as cursors too.
            long endNanos = System.nanoTime()
                    + (random.nextInt(3) == 0 ? 0 : random.nextLong(MAX_CONNECTION_DURATION.toNanos()));
            do {
                current = recordEvent(source, lowerTimestamp, current, feed.readEvent());
                listener.accept(current);
            } while (System.nanoTime() - endNanos < 0);
            context.findings().incrementCount(initialState.hasSnapshot() ? "feed_resumes" : "feed_snapshots");
            context.findings().incrementCount(transport.getCountName());
        } catch (RequestException failure) {
            if (!EXPIRED_CODES.contains(failure.getCode())) {
                throw failure.addSource(source);
            }
            boolean isAmbiguous = !request.isResumable()
                    && String.valueOf(failure.getMessage()).contains(AMBIGUOUS_CURSOR_TEXT);
            context.recordExpiry(
                    source + " (" + failure.getMessage() + ")",
                    Retention.CURSORS,
                    current.timestamp(),
                    isAmbiguous ? request.selections() : List.of(),
                    random);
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
        if (!previous.hasSnapshot() && !event.failedRelations().isEmpty()) {
            context.findings().incrementCount("feed_snapshots_of_failed_views");
        }
        if (previous.hasSnapshot() && minIntervalMillis == 0) {
            context.history()
                    .recordObservation(new Observation.Succession(source, previous.timestamp(), event.timestamp()));
        }
        context.findings().incrementCount("feed_events");
        return next;
    }
}
