package dev.lockstep.simulation.client;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.Rows;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.client.session.FeedProtocol;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.feed.ColumnarFormat;
import dev.lockstep.gateway.feed.FeedViews;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.transport.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows the ledger through the Java client's feed protocol, and records when each transaction was applied. */
final class LedgerSubscriber extends SimulatedClient {
    record TransactionId(String producerId, long sequence) {}

    record Application(long author, long timestamp) {}

    final Map<TransactionId, Application> applications = new HashMap<>();
    final List<Cursor> cursors = new ArrayList<>();

    private final FeedProtocol protocol =
            new FeedProtocol(SubscriptionRequest.of(LedgerSchema.VIEW_NAME), this::handleEvent);
    private @Nullable LockstepException end;

    /** Sends a feed's events as messages. */
    private record MessageSink(FeedView view, Consumer<Message> output) implements FeedSink {
        @Override
        public FeedFormat getFormat() {
            return ColumnarFormat.INSTANCE;
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void handleStart() {
            output.accept(new Message.FeedStart(List.of(view.columns()), List.of(view.id())));
        }

        /** Sends each part as a page of its own, so that a connection can break within a timestamp. */
        @Override
        public void handleEvent(FeedEvent event) {
            event.parts()
                    .forEach(part ->
                            sendPage(event, false, List.of(new Message.EncodedRows(0, part.rowCount(), part.bytes()))));
            sendPage(event, event.isComplete(), List.of());
        }

        private void sendPage(FeedEvent event, boolean isComplete, List<Message.EncodedRows> parts) {
            output.accept(new Message.FeedPage(event.getCursor(), event.isSnapshot(), isComplete, parts, List.of()));
        }

        @Override
        public void handleFailure(LockstepException failure) {
            output.accept(Message.Failure.of(Message.CONNECTION_REQUEST_ID, failure));
        }
    }

    LedgerSubscriber(Simulation simulation, Supplier<Gateway> gateways) {
        super(simulation, gateways);
    }

    /** Opens a feed of the ledger after cursor, or from a snapshot. */
    static FeedService.Feed openFeed(Gateway gateway, @Nullable Cursor cursor, Consumer<Message> output) {
        FeedView view = FeedViews.bindView(
                gateway.getCachedCatalog(), Gateway.SUPERUSER_NAME, LedgerSchema.VIEW_NAME, null, false);
        return gateway.getFeeds()
                .openFeed(
                        new FeedRequest(Gateway.SUPERUSER_NAME, List.of(view), cursor, 0),
                        new MessageSink(view, output));
    }

    @Nullable
    LockstepException getEnd() {
        return end;
    }

    private boolean handleEvent(ChangeEvent event) {
        long timestamp = event.getTimestamp();
        Invariant.EXACTLY_ONCE_FEED.check(
                timestamp > history.getHighestTimestamp(), "timestamp=%d is repeated or out of order", timestamp);
        cursors.add(Cursor.parseText("cursor", String.valueOf(event.getCursor())));
        history.recordCursor(cursors.getLast());
        Rows rows = event.getChanges(LedgerSchema.VIEW_NAME);
        for (int index = 0; index < rows.getRowCount(); index++) {
            TransactionId id = new TransactionId(
                    (String) requireNonNull(rows.getValue(index, 0)), (Long) requireNonNull(rows.getValue(index, 1)));
            Application application = new Application((Long) requireNonNull(rows.getValue(index, 2)), timestamp);
            Invariant.EXACTLY_ONCE_INPUT.check(
                    rows.getWeight(index) == 1 && applications.put(id, application) == null,
                    "%s is applied or delivered twice",
                    id);
        }
        return true;
    }

    @Override
    void serveRequest(Link connection, Message request) {
        connection.closeHandler =
                openFeed(connection.gateway, ((Message.Subscribe) request).cursor(), connection::sendMessage)::close;
    }

    @Override
    void handleOpen() {
        sendRequest(protocol.handleOpen());
    }

    @Override
    void handleMessage(Message message) {
        protocol.handleMessage(message);
    }

    @Override
    void handleDisconnect(LockstepException cause) {
        end = cause.getCode().isRetryable() ? null : protocol.describeEnd(cause);
    }

    @Override
    void runStep() {}
}
