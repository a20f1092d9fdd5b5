package dev.lockstep.verifier.actor;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import dev.lockstep.verifier.history.FeedEvent;
import dev.lockstep.verifier.history.FeedState;
import dev.lockstep.verifier.history.Observation;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.history.Retention;
import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.protocol.Feed;
import dev.lockstep.verifier.protocol.FeedRequest;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Follows a few views, whole or filtered, merged or not. Each step is one connection, on any gateway and interface,
 * that resumes from the cursor, from an old cursor, or starts a new subscription. Some stop reading for a while.
 */
public final class Subscriber implements Actor {
    private static final Duration MAX_CONNECTION_DURATION = Duration.ofSeconds(4);
    private static final int OLD_STATE_COUNT = 20;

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
    private volatile long timestamp;

    public Subscriber(Context context, Random random, int minIntervalMillis) {
        this.context = context;
        this.random = random;
        this.minIntervalMillis = minIntervalMillis;
        this.state = FeedState.createEmpty(context.pickSelections(random));
    }

    public long getTimestamp() {
        return timestamp;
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
        if (!state.isResumable() || random.nextInt(5) == 0) {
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
        timestamp = next.timestamp();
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
        boolean expectsRefusal = initialState.hasSnapshot() && !initialState.isResumable();
        FeedRequest request =
                new FeedRequest(List.copyOf(initialState.digests().keySet()), initialState.cursor(), minIntervalMillis);
        String source = "a %s feed on %s with cursor=%s and minIntervalMillis=%d"
                .formatted(transport, gateway, request.cursor(), minIntervalMillis);
        long lowerTimestamp = initialState.hasSnapshot() ? 0 : context.history().getKnownTimestamp();

        FeedState current = initialState;
        try (Feed feed = openFeed(gateway, transport, request, initialState.isResumable())) {
            if (expectsRefusal) {
                context.findings()
                        .addViolation(
                                Promise.EXACTLY_ONCE_FEEDS,
                                "%s lacks the rows of a view, but got timestamp=%d"
                                        .formatted(source, feed.readEvent().timestamp()));
                return;
            }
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

            if (expectsRefusal) {
                context.findings().incrementCount("refused_non_resumable_cursors");
                return;
            }
            String description = source + " (" + failure.getMessage() + ")";
            if (String.valueOf(failure.getMessage()).contains("changed its pool")) {
                Observation.Expiry expiry = new Observation.Expiry(
                        description,
                        Retention.CURSORS,
                        Math.max(lowerTimestamp, current.timestamp()),
                        context.waitForStrictTimestamp(random));
                context.history().recordObservation(new Observation.MoveExpiry(expiry, request.selections()));
            } else {
                context.recordExpiry(description, Retention.CURSORS, current.timestamp(), random);
            }
        }
    }

    private Feed openFeed(Gateway gateway, Transport transport, FeedRequest request, boolean allowsHeader)
            throws IOException, InterruptedException {
        return transport == Transport.EVENT_STREAM
                ? gateway.getHttp().openFeed(request, allowsHeader && random.nextBoolean(), Context.READ_TIMEOUT)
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
            Observation.Succession succession =
                    new Observation.Succession(source, previous.timestamp(), event.timestamp());
            Set<Selection> selections = next.digests().keySet();
            if (selections.stream().anyMatch(Selection::isPooled)) {
                context.history()
                        .getPools()
                        .recordSuccession(
                                succession,
                                selections.stream().map(Selection::relationName).toList());
            } else {
                context.history().recordObservation(succession);
            }
        }
        context.findings().incrementCount("feed_events");
        return next;
    }
}
