package dev.lockstep.gateway.http;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.gateway.feed.FeedViews;
import dev.lockstep.gateway.read.CursorValidator;
import dev.lockstep.gateway.read.ViewState;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedView;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;

/** {@code GET /v1/subscribe}. */
record SubscribeEndpoint(ConnectionContext context) {
    /** An element of {@code views}: a name in double quotes, or the text up to the next comma. */
    private static final Pattern VIEW_NAME = Pattern.compile("\\s*+\"((?:[^\"]++|\"\")*+)\"\\s*+(?=,|$)|[^,]+");

    private static final String FILTER_PREFIX = "filter.";
    private static final Set<String> PARAMETER_NAMES = Set.of("views", "after", "min_interval_ms", "max_snapshot_rows");
    private static final long CHECK_INTERVAL_MILLIS = 1000;
    /** A gateway that is cut off from the cluster closes its streams, so that a load balancer can move them. */
    private static final long MAX_STALL_MILLIS = 5000;

    void streamEvents(HttpExchange exchange, Principal principal) {
        exchange.setHeader(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        Map<String, String> parameters = exchange.getParameters();
        List<String> viewNames = VIEW_NAME
                .matcher(parameters.getOrDefault("views", ""))
                .results()
                .map(name -> name.group(1) == null
                        ? name.group().strip()
                        : name.group(1).replace("\"\"", "\""))
                .filter(name -> !name.isEmpty())
                .toList();
        if (viewNames.isEmpty()) {
            throw new LockstepException(ErrorCode.INVALID_REQUEST, "parameter views must name at least one view");
        }
        exchange.checkParameterNames(name -> PARAMETER_NAMES.contains(name)
                || (name.startsWith(FILTER_PREFIX) && viewNames.contains(name.substring(FILTER_PREFIX.length()))));
        viewNames.forEach(principal::checkView);
        String lastEventId = exchange.request.headers().get("last-event-id", "");
        String cursorText = lastEventId.isEmpty() ? parameters.get("after") : lastEventId;
        Cursor cursor = cursorText == null
                ? null
                : Cursor.parseText(lastEventId.isEmpty() ? "after" : "Last-Event-ID", cursorText);
        Snapshot strict = context.gateway().fetchConfirmedSnapshot().join();
        Catalog catalog = strict.catalog();
        principal.checkCredentials(catalog, context.gateway());
        if (cursor != null) {
            // The views may be newer than a standby's catalog.
            CursorValidator.checkImported(context.gateway().getHistory(), cursor.timestamp(), strict.timestamp());
        }
        exchange.detectDisconnect();
        List<FeedView> views = ConnectionContext.runStatement(
                principal.userName(),
                exchange.channel,
                () -> viewNames.stream()
                        .map(name -> FeedViews.bindView(
                                catalog,
                                principal.userName(),
                                name,
                                parameters.get(FILTER_PREFIX + name),
                                cursor != null))
                        .toList());
        // An EventSource cannot omit its last id, so one that is not resumable asks for a new snapshot.
        boolean isRestart = cursor != null && !cursor.isResumable() && !lastEventId.isEmpty();
        if (cursor != null
                && isRestart
                && cursor.timestamp() <= strict.timestamp()
                && context.gateway().getHistory().containsCursor(cursor)) {
            views.forEach(view -> checkNotRecreated(view, cursor.timestamp()));
        }
        FeedRequest request = new FeedRequest(
                principal.userName(),
                views,
                isRestart ? null : cursor,
                getInteger(parameters, "min_interval_ms", 0),
                principal.loginVersion());
        EventStreamSink sink = new EventStreamSink(
                exchange,
                context.queuedFeedBytes(),
                views,
                getInteger(parameters, "max_snapshot_rows", Long.MAX_VALUE),
                principal.createCredentialCheck(context.gateway()));
        exchange.channel
                .eventLoop()
                .execute(() ->
                        sink.openFeed(context.gateway().getFeeds(), context.gateway()::awaitRecentCatalog, request));
        exchange.inbox.setInputEndListener(exchange.channel::close);
        superviseStream(
                exchange, principal, sink, views.stream().map(FeedView::id).toList());
    }

    /**
     * Refuses a view that the feed's earlier connection cannot have had. One that was in error there may have been rebuilt
     * since, and keeps its id. Beyond the retained history, the request counts as a new feed.
     */
    private void checkNotRecreated(FeedView view, long lastEventTimestamp) {
        ViewState state;
        try {
            state = context.gateway()
                    .fetchViewState(view.id(), lastEventTimestamp)
                    .orTimeout(MAX_STALL_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof TimeoutException) {
                throw createStallError();
            }
            if (LockstepException.from(failure).getCode() == ErrorCode.CURSOR_EXPIRED) {
                return;
            }
            throw failure;
        }
        if (!state.isActive() && state.error() == null) {
            throw LockstepException.format(
                    ErrorCode.VIEW_DROPPED,
                    "view \"%s\" was created again after the feed's last event at timestamp=%d",
                    view.name(),
                    lastEventTimestamp);
        }
    }

    private static LockstepException createStallError() {
        return new LockstepException(ErrorCode.UNAVAILABLE, "the gateway is not publishing timestamps");
    }

    private void superviseStream(
            HttpExchange exchange, Principal principal, EventStreamSink sink, List<Integer> viewIds) {
        try {
            while (!exchange.channel.closeFuture().awaitUninterruptibly(CHECK_INTERVAL_MILLIS)) {
                principal.checkCredentials(context.gateway().getCachedCatalog(), context.gateway());
                if (context.gateway().getOutageMillis(viewIds) > MAX_STALL_MILLIS) {
                    throw createStallError();
                }
            }
        } catch (LockstepException failure) {
            sink.handleFailure(failure);
            exchange.channel.closeFuture().awaitUninterruptibly();
        }
    }

    private static long getInteger(Map<String, String> parameters, String name, long defaultValue) {
        return Objects.requireNonNullElse(HttpExchange.parseInteger(name, parameters.get(name)), defaultValue);
    }
}
