package dev.lockstep.worker.client;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.OutputCollector;
import dev.lockstep.worker.output.OutputMessage;
import dev.lockstep.worker.output.Subscription;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.OutputSeal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A gateway's subscription to the serving layout's output, which follows it from one generation to the next. */
final class LiveOutput {
    /** Each further tree takes load off the groups that serve the gateways, and costs every worker two more messages. */
    private static final int TREE_COUNT = 2;

    private final Messenger messenger;
    private final int treeIndex;
    private final CoordinatorClient coordinator;
    private final ReplayVerifier verifier;
    private Consumer<CompletedTimestamp> listener = _ -> {};
    private ViewSelection selection = ViewSelection.WRITE_OUTCOMES;
    private long version;
    private long publishedTimestamp;
    private @Nullable Connection connection;

    private record Connection(Layout layout, OutputCollector collector) {}

    LiveOutput(
            Messenger messenger,
            CoordinatorClient coordinator,
            LongFunction<CompletableFuture<OutputChecksum>> historyReader) {
        this.messenger = messenger;
        this.treeIndex = messenger.getEnvironment().getRandom().nextInt(TREE_COUNT);
        this.coordinator = coordinator;
        this.verifier =
                new ReplayVerifier(messenger.getEnvironment(), coordinator, historyReader, this::publishTimestamp);

        messenger
                .getEnvironment()
                .getScheduler()
                .scheduleRepeating(Subscription.RENEWAL_INTERVAL, this::renewSubscription);
    }

    /** Ignores a message of another subscription. */
    void acceptMessage(Address source, OutputMessage message) {
        if (connection != null) {
            connection.collector.acceptMessage(source, message);
        }
    }

    long getPublishedTimestamp() {
        return publishedTimestamp;
    }

    void setListener(Consumer<CompletedTimestamp> newListener) {
        listener = newListener;
    }

    void setSelection(long newVersion, ViewSelection newSelection) {
        version = newVersion;
        selection = ViewSelection.unite(List.of(newSelection, ViewSelection.WRITE_OUTCOMES));
        renewSubscription();
    }

    OutputSeal getPublishedSeal() {
        return verifier.getPublishedSeal();
    }

    void setLayout(Layout layout, OutputSeal seal) {
        verifier.updateTopology(layout.generation(), seal);
        if (connection != null && connection.layout.generation() == layout.generation()) {
            connection = new Connection(layout, connection.collector);
        } else {
            OutputCollector collector = new OutputCollector(
                    messenger,
                    new GroupRange(treeIndex % layout.getGroupCount(), layout.getGroupCount())
                            .split(layout.getGroupCount()),
                    false,
                    verifier::acceptOutput,
                    () -> coordinator.reportDivergence(layout.generation()));
            connection = new Connection(layout, collector);
        }
        renewSubscription();
    }

    /** Publishes {@code timestamp} from the page of history that starts with it, unless it or a later one arrives live. */
    CompletableFuture<?> recoverOutput(
            long timestamp, Function<ViewSelection, CompletableFuture<List<CompletedTimestamp>>> historyReader) {
        if (connection == null || timestamp <= publishedTimestamp) {
            return CompletableFuture.completedFuture(true);
        }
        OutputCollector collector = connection.collector;
        long readVersion = version;
        return historyReader.apply(selection).thenAccept(page -> {
            if (connection != null && connection.collector == collector && version == readVersion && !page.isEmpty()) {
                collector.acceptWholeOutput(
                        page.getFirst().withDeltas(readVersion, page.getFirst().deltas()));
            }
        });
    }

    private void publishTimestamp(CompletedTimestamp completed) {
        publishedTimestamp = completed.timestamp();
        listener.accept(completed);
    }

    private void renewSubscription() {
        if (connection != null) {
            connection.collector.renewSubscription(connection.layout, version, selection, publishedTimestamp);
        }
    }
}
