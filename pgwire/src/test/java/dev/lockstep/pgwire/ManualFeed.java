package dev.lockstep.pgwire;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** A feed whose events a test supplies. */
final class ManualFeed implements FeedService.Feed {
    final FeedRequest request;
    final FeedSink sink;
    final Semaphore resumptions = new Semaphore(0);
    final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    ManualFeed(FeedRequest request, FeedSink sink) {
        this.request = request;
        this.sink = sink;
    }

    /** Publishes a timestamp at which one row of one view changes. */
    void publishRow(long timestamp, int viewIndex, long weight, String... values) {
        FeedView view = request.views().get(viewIndex);
        ValuePool pool = new ValuePool();
        Batch delta = new Batch(values.length);
        delta.appendRow(
                IntStream.range(0, values.length)
                        .mapToLong(index -> TextInput.parse(
                                values[index], view.columns().get(index).type(), pool))
                        .toArray(),
                weight);
        FeedEvent.Part part =
                new FeedEvent.Part(viewIndex, 1, sink.getFormat().encodeRows(view, timestamp, delta, pool));
        sink.handleEvent(new FeedEvent(timestamp, false, true, true, List.of(part), List.of()));
    }

    @Override
    public void resume() {
        resumptions.release();
    }

    @Override
    public void close() {
        closed.complete(true);
    }
}
