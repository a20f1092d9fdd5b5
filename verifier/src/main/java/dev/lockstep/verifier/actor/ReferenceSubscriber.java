package dev.lockstep.verifier.actor;

import dev.lockstep.verifier.history.FeedEvent;
import dev.lockstep.verifier.history.FeedState;
import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.protocol.Feed;
import dev.lockstep.verifier.protocol.FeedRequest;
import dev.lockstep.verifier.protocol.Gateway;
import java.io.IOException;
import java.util.List;
import java.util.Random;

/** Receives every timestamp of every view on one feed, which it resumes on another gateway every few seconds. */
public final class ReferenceSubscriber implements Actor {
    private static final int MAX_EVENTS_PER_CONNECTION = 1_000;

    private final Context context;
    private final Random random;
    private final List<Selection> selections;
    private FeedState state;
    private volatile long timestamp;

    public ReferenceSubscriber(Context context, Random random) {
        this.context = context;
        this.random = random;
        this.selections =
                context.schema().views().stream().map(Selection::selectAll).toList();
        this.state = FeedState.createEmpty(selections);
    }

    /** Returns 0 until the snapshot has arrived. */
    public long getTimestamp() {
        return timestamp;
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        Gateway gateway = context.pickGateway(random);
        String source = "the reference feed on " + gateway;
        try (Feed feed = gateway.getHttp()
                .openFeed(
                        new FeedRequest(selections, state.cursor(), 0),
                        state.isResumable() && random.nextBoolean(),
                        Context.READ_TIMEOUT)) {
            for (int count = random.nextInt(MAX_EVENTS_PER_CONNECTION); count >= 0; count--) {
                FeedEvent event = feed.readEvent();
                context.timing().recordReceipt(event.timestamp(), System.nanoTime());
                state = state.applyEvent(event, source, context.findings());
                context.history().recordReferenceEvent(event);
                timestamp = event.timestamp();
            }
        }
    }
}
