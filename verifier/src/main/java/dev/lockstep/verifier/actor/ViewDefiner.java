package dev.lockstep.verifier.actor;

import dev.lockstep.verifier.history.FeedEvent;
import dev.lockstep.verifier.history.FeedState;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.model.View;
import dev.lockstep.verifier.protocol.Feed;
import dev.lockstep.verifier.protocol.FeedRequest;
import dev.lockstep.verifier.protocol.RequestException;
import dev.lockstep.verifier.protocol.SqlConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Creates a copy of a view under load, follows it, and drops it. The copy filters every table with a new predicate that
 * is always true, so it must be backfilled, and must equal the original at every timestamp.
 */
public final class ViewDefiner implements Actor {
    private static final Duration DDL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration MAX_STEP_DELAY = Duration.ofSeconds(6);
    private static final int FOLLOWED_EVENT_COUNT = 50;

    private final Context context;
    private final Random random;

    private final Deque<String> undroppedNames = new ArrayDeque<>();

    public ViewDefiner(Context context, Random random) {
        this.context = context;
        this.random = random;
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        Thread.sleep(random.nextLong(MAX_STEP_DELAY.toMillis()));

        while (!undroppedNames.isEmpty()) {
            executeDdl("DROP MATERIALIZED VIEW IF EXISTS " + undroppedNames.getFirst());
            undroppedNames.removeFirst();
        }
        int number = random.nextInt(1, Integer.MAX_VALUE);
        Selection copy = new Selection(context.pickView(random), "verify_copy_" + number, false);
        String earlierCursor = context.pickGateway(random).getHttp().fetchCursor("0");
        undroppedNames.add(copy.relationName());
        executeDdl("CREATE MATERIALIZED VIEW %s AS %s"
                .formatted(copy.relationName(), createEquivalentQuery(copy.view(), number)));
        context.findings().incrementCount("views_created");
        checkExpiredCursor(copy, earlierCursor);
        followUntilDropped(copy);
        undroppedNames.remove(copy.relationName());
    }

    private String createEquivalentQuery(View view, int number) {
        return context.schema().tables().stream()
                .map(table -> "%1$s AS (SELECT * FROM %1$s WHERE coalesce(length(CAST(\"%2$s\" AS text)), 0) <> -%3$d)"
                        .formatted(table.name(), table.columns().getFirst().name(), number))
                .collect(Collectors.joining(", ", "WITH ", " " + view.query()));
    }

    private void checkExpiredCursor(Selection copy, String cursor) throws IOException, InterruptedException {
        try (Feed feed = openFeed(copy, cursor)) {
            context.findings()
                    .addViolation(
                            Promise.EXACTLY_ONCE_FEEDS,
                            "cursor=%s precedes the creation of %s, but got timestamp=%d"
                                    .formatted(
                                            cursor,
                                            copy.relationName(),
                                            feed.readEvent().timestamp()));
        } catch (RequestException failure) {
            countExpectedError(failure, "cursor_expired");
        }
    }

    private void followUntilDropped(Selection copy) throws IOException, InterruptedException {
        String source = "a feed of a new copy of " + copy.view().name();
        long lowerTimestamp = context.history().getKnownTimestamp();
        FeedState state = FeedState.createEmpty(List.of(copy));
        long droppedTimestamp = Long.MAX_VALUE;
        try (Feed feed = openFeed(copy, "")) {
            for (int count = 1; state.timestamp() <= droppedTimestamp; count++) {
                FeedEvent event = feed.readEvent();
                state = state.applyEvent(event, source, context.findings());
                context.history()
                        .recordObservation(state.createObservation(source, lowerTimestamp, event.failedRelations()));
                if (count == FOLLOWED_EVENT_COUNT) {
                    executeDdl("DROP MATERIALIZED VIEW " + copy.relationName());
                    droppedTimestamp = context.readStrictTimestamp(context.pickGateway(random));
                }
            }
            context.findings()
                    .addViolation(
                            Promise.EXACTLY_ONCE_FEEDS,
                            "%s continues to timestamp=%d after its view was dropped"
                                    .formatted(source, state.timestamp()));
        } catch (RequestException failure) {
            if (droppedTimestamp == Long.MAX_VALUE) {
                throw failure;
            }
            countExpectedError(failure, "view_dropped");
        }
    }

    private void countExpectedError(RequestException failure, String expectedCode) throws RequestException {
        if (!failure.getCode().equals(expectedCode)) {
            throw failure;
        }
        context.findings().incrementCount("feeds_ended_with_" + expectedCode);
    }

    private Feed openFeed(Selection selection, String cursor) throws IOException, InterruptedException {
        return context.pickGateway(random)
                .getHttp()
                .openFeed(new FeedRequest(List.of(selection), cursor, 0), false, Context.READ_TIMEOUT);
    }

    private void executeDdl(String statement) throws IOException {
        try (SqlConnection connection = context.pickGateway(random).openSql(DDL_TIMEOUT)) {
            connection.executeStatement(statement);
        }
    }
}
