package dev.lockstep.client.session;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.Column;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The client's side of a feed's protocol, without sockets or threads. It resumes from its cursor on each connection. */
public final class FeedProtocol {
    private final SubscriptionRequest request;
    private final Predicate<ChangeEvent> eventHandler;

    /** The pages of an incomplete timestamp, which a failover discards. */
    private final List<Message.EncodedRows> pendingParts = new ArrayList<>();

    private List<List<Column>> schemas = List.of();

    /** Ties a feed without a cursor to its views, whose names a later view may have. */
    private List<Integer> viewIds = List.of();

    private volatile @Nullable Cursor cursor;

    /** @param eventHandler returns whether it has handled an event, which advances the cursor */
    public FeedProtocol(SubscriptionRequest request, Predicate<ChangeEvent> eventHandler) {
        this.request = request;
        this.eventHandler = eventHandler;
        this.cursor = request.cursor();
    }

    /** Returns the cursor after which the next connection resumes, or null for a snapshot. Thread-safe. */
    public @Nullable Cursor getCursor() {
        return cursor;
    }

    /** Starts on a new connection, and returns its first message. */
    public Message handleOpen() {
        pendingParts.clear();
        List<Message.ViewFilter> views = request.viewNames().stream()
                .map(name -> new Message.ViewFilter(name, request.filters().get(name)))
                .toList();
        return new Message.Subscribe(
                views, cursor, request.minInterval().toMillis(), cursor == null ? viewIds : List.of());
    }

    /** Handles a gateway's message. An exception must end the connection. */
    public void handleMessage(Message message) {
        switch (message) {
            case Message.FeedPage page when page.isComplete() -> deliverEvent(mergePendingParts(page));
            case Message.FeedPage page -> pendingParts.addAll(page.parts());
            case Message.FeedStart start -> {
                checkSameColumns(start.schemas());
                schemas = start.schemas();
                viewIds = start.viewIds();
            }
            default -> throw Connection.createUnexpectedMessageError(message);
        }
    }

    /** Without a cursor, the gateway cannot tell that the columns have changed since the previous connection. */
    private void checkSameColumns(List<List<Column>> newSchemas) {
        for (int viewIndex = 0; viewIndex < schemas.size(); viewIndex++) {
            if (!Column.haveSameWordsAndNames(schemas.get(viewIndex), newSchemas.get(viewIndex))) {
                throw LockstepException.format(
                        ErrorCode.CURSOR_EXPIRED,
                        "the columns of view \"%s\" have changed while the feed was disconnected; subscribe again",
                        request.viewNames().get(viewIndex));
            }
        }
    }

    /** Returns the failure with which a disconnect that is not retryable ends the feed. */
    public LockstepException describeEnd(LockstepException cause) {
        return cause.getCode() == ErrorCode.HISTORY_MISMATCH && cursor != null
                ? new LockstepException(ErrorCode.CURSOR_EXPIRED, cause.getMessage(), cause)
                : cause;
    }

    private Message.FeedPage mergePendingParts(Message.FeedPage page) {
        if (pendingParts.isEmpty()) {
            return page;
        }
        pendingParts.addAll(page.parts());
        List<Message.EncodedRows> parts = List.copyOf(pendingParts);
        pendingParts.clear();
        return new Message.FeedPage(page.cursor(), page.isSnapshot(), true, parts, page.errors());
    }

    private void deliverEvent(Message.FeedPage page) {
        if (eventHandler.test(new ChangeEvent(request.viewNames(), schemas, page))) {
            cursor = page.cursor().isResumable() ? page.cursor() : null;
        }
    }
}
