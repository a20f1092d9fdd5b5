package dev.lockstep.worker.client;

import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.OutputCollector;
import dev.lockstep.worker.output.OutputMessage;
import dev.lockstep.worker.output.Subscription;
import dev.lockstep.worker.output.ViewSet;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.Layout;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gateway's subscription to the serving layout's output, which follows it from one generation to the next. */
final class LiveOutput {
    private final Messenger messenger;
    private final CoordinatorClient coordinator;
    private Consumer<CompletedTimestamp> listener = _ -> {};
    private ViewSet views = ViewSet.EMPTY;
    private long version;
    private long publishedTimestamp;
    private @Nullable Connection connection;

    private record Connection(Layout layout, long streamId, GroupRange range, OutputCollector collector) {}

    LiveOutput(Messenger messenger, CoordinatorClient coordinator) {
        this.messenger = messenger;
        this.coordinator = coordinator;
        messenger.register(OutputMessage.TYPE, (source, message) -> {
            if (connection != null && connection.streamId == message.streamId()) {
                connection.collector.acceptMessage(source, message);
            }
        });
        messenger
                .getEnvironment()
                .getScheduler()
                .scheduleRepeating(Subscription.RENEWAL_INTERVAL, this::renewSubscription);
    }

    long getPublishedTimestamp() {
        return publishedTimestamp;
    }

    void setListener(Consumer<CompletedTimestamp> newListener) {
        listener = newListener;
    }

    void setViews(ViewSet newViews) {
        if (!newViews.equals(views)) {
            views = newViews;
            version++;
            renewSubscription();
        }
    }

    /** Follows {@code layout}, through the tree that is rooted in {@code range}. */
    void setLayout(Layout layout, GroupRange range) {
        if (connection != null && connection.layout.generation() == layout.generation()) {
            connection = new Connection(layout, connection.streamId, range, connection.collector);
        } else {
            OutputCollector collector = new OutputCollector(
                    messenger,
                    range.split(layout.getGroupCount()),
                    false,
                    this::publishTimestamp,
                    () -> coordinator.reportDivergence(layout.generation()));
            connection = new Connection(
                    layout, messenger.getEnvironment().getRandom().nextLong(), range, collector);
        }
        renewSubscription();
    }

    private void publishTimestamp(CompletedTimestamp completed) {
        publishedTimestamp = completed.timestamp();
        listener.accept(completed);
    }

    private void renewSubscription() {
        if (connection != null) {
            Layout layout = connection.layout;
            connection.collector.renewSubscription(
                    layout,
                    new Subscription(
                            layout.generation(),
                            connection.streamId,
                            connection.range,
                            version,
                            views,
                            publishedTimestamp,
                            publishedTimestamp));
        }
    }
}
