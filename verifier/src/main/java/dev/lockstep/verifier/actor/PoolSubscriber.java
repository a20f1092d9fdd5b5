package dev.lockstep.verifier.actor;

import dev.lockstep.verifier.history.FeedEvent;
import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.protocol.Feed;
import dev.lockstep.verifier.protocol.FeedRequest;
import java.io.IOException;
import java.util.List;
import java.util.Random;

/** Records every timestamp that one pool publishes, from the feed of a view that never leaves it. */
public final class PoolSubscriber implements Actor {
    private static final int MAX_EVENTS_PER_CONNECTION = 200;

    private final Context context;
    private final Random random;
    private final String pool;
    private final List<Selection> selections;
    private String cursor = "";

    public PoolSubscriber(Context context, Random random, String pool) {
        this.context = context;
        this.random = random;
        this.pool = pool;
        this.selections =
                List.of(new Selection(context.getWitnessSelection().view(), getViewName(context, pool), false));
    }

    /** Returns the name of the witness view's copy in {@code pool}. */
    public static String getViewName(Context context, String pool) {
        return "verify_pool_witness_" + context.pools().indexOf(pool);
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        try (Feed feed = context.pickGateway(random)
                .getHttp()
                .openFeed(new FeedRequest(selections, cursor, 0), false, Context.READ_TIMEOUT)) {
            for (int count = random.nextInt(MAX_EVENTS_PER_CONNECTION); count >= 0; count--) {
                FeedEvent event = feed.readEvent();
                cursor = event.cursor();
                context.history().getPools().recordPublication(pool, event.timestamp());
            }
        }
    }
}
