package dev.lockstep.client;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.connection.Connector;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Pipelines requests on one connection. Reads are repeated after a failover; a write that was sent is not. */
final class RequestChannel implements Connection.Handler {
    private static final long MIN_RETRY_DELAY_MILLIS = 50;
    private static final long MAX_RETRY_DELAY_MILLIS = 2000;
    private static final int MAX_OUTSTANDING_COUNT = 2048;

    /** The message that ends a request, and the result pages before it. */
    record Reply(Message message, List<Message.EncodedRows> pages) {}

    private static final class Request {
        final LongFunction<Message> messageFactory;
        final boolean isRead;
        final CompletableFuture<Reply> reply = new CompletableFuture<>();
        final List<Message.EncodedRows> pages = new ArrayList<>();
        long id;
        boolean isSent;
        long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;

        Request(LongFunction<Message> messageFactory, boolean isRead) {
            this.messageFactory = messageFactory;
            this.isRead = isRead;
        }
    }

    private final Connector connector;
    private final EventLoop eventLoop;
    private final Map<Long, Request> requestsById = new LinkedHashMap<>();
    private @Nullable Connection connection;
    private @Nullable LockstepException lastFailure;
    private long lastRequestId;

    RequestChannel(Connector connector) {
        this.connector = connector;
        this.eventLoop = connector.selectEventLoop();
    }

    CompletableFuture<Reply> sendRead(LongFunction<Message> messageFactory, Duration timeout) {
        return submitRequest(new Request(messageFactory, true), timeout);
    }

    /** The timeout only bounds the wait for a connection, because DDL may backfill for any length of time. */
    CompletableFuture<Reply> sendWrite(LongFunction<Message> messageFactory, Duration timeout) {
        return submitRequest(new Request(messageFactory, false), timeout);
    }

    private CompletableFuture<Reply> submitRequest(Request request, Duration timeout) {
        try {
            connector.runIfOpen(() -> eventLoop.execute(() -> addRequest(request, timeout)));
        } catch (LockstepException closed) {
            request.reply.completeExceptionally(closed);
        }
        CompletableFuture<Reply> result = request.reply.copy();
        result.whenComplete((_, _) -> {
            if (result.isCancelled() && !eventLoop.isShuttingDown()) {
                eventLoop.execute(() -> abandonRequest(
                        request, new LockstepException(ErrorCode.QUERY_CANCELED, "the future was canceled")));
            }
        });
        return result;
    }

    /** Returns {@code derived}, whose cancellation now also cancels {@code source}. */
    static <T> CompletableFuture<T> forwardCancellation(CompletableFuture<T> derived, CompletableFuture<?> source) {
        derived.whenComplete((_, _) -> {
            if (derived.isCancelled()) {
                source.cancel(false);
            }
        });
        return derived;
    }

    /** Fails a request, and stops its statement on the gateway. */
    private void abandonRequest(Request request, LockstepException failure) {
        if (request.reply.completeExceptionally(failure)
                && request.isSent
                && connection != null
                && connection.isOpen()) {
            connection.send(new Message.Cancel(request.id));
        }
    }

    private void addRequest(Request request, Duration timeout) {
        try {
            if (requestsById.size() >= MAX_OUTSTANDING_COUNT) {
                throw LockstepException.format(
                        ErrorCode.OVERLOADED,
                        "the client has its limit of %d requests outstanding",
                        MAX_OUTSTANDING_COUNT);
            }
            if (connection == null) {
                Connection started = new Connection(connector, eventLoop, this);
                started.start();
                connection = started;
            }
        } catch (LockstepException refusal) {
            request.reply.completeExceptionally(refusal);
            return;
        }
        long requestId = ++lastRequestId;
        request.id = requestId;
        requestsById.put(requestId, request);
        var timer = eventLoop.schedule(() -> expireRequest(request, timeout), timeout.toNanos(), TimeUnit.NANOSECONDS);
        request.reply.whenComplete((_, _) -> {
            timer.cancel(false);
            requestsById.remove(requestId);
        });
        transmitRequest(requestId, request);
    }

    private void transmitRequest(long requestId, Request request) {
        if (connection != null && connection.isOpen() && !request.isSent && !request.reply.isDone()) {
            request.isSent = true;
            request.pages.clear();
            connection.send(request.messageFactory.apply(requestId));
        }
    }

    private void expireRequest(Request request, Duration timeout) {
        if (request.isRead || !request.isSent) {
            String reason = lastFailure == null ? "" : "; last failure: " + lastFailure.getMessage();
            abandonRequest(
                    request,
                    new LockstepException(
                            ErrorCode.TIMEOUT, "no reply within requestTimeout=" + timeout + reason, lastFailure));
        }
    }

    @Override
    public void handleOpen() {
        new LinkedHashMap<>(requestsById).forEach(this::transmitRequest);
    }

    @Override
    public void handleMessage(Message message) {
        switch (message) {
            case Message.ResultPage page ->
                findRequest(page.requestId()).ifPresent(request -> request.pages.add(page.rows()));
            case Message.ResultEnd end -> completeRequest(end.requestId(), end);
            case Message.TableDescription table -> completeRequest(table.requestId(), table);
            case Message.ProducerState state -> completeRequest(state.requestId(), state);
            case Message.Failure failure ->
                findRequest(failure.requestId()).ifPresent(request -> handleFailure(request, failure));
            default -> throw Connection.createUnexpectedMessageError(message);
        }
    }

    private Optional<Request> findRequest(long requestId) {
        return Optional.ofNullable(requestsById.get(requestId));
    }

    private void completeRequest(long requestId, Message message) {
        lastFailure = null;
        requireNonNull(connection).recordProgress();
        findRequest(requestId).ifPresent(request -> request.reply.complete(new Reply(message, request.pages)));
    }

    private void handleFailure(Request request, Message.Failure failure) {
        if (request.isRead && failure.code().isRetryable() && failure.code() != ErrorCode.STALENESS_EXCEEDED) {
            lastFailure = failure.toException();
            request.isSent = false;
            request.retryDelayMillis = Math.min(MAX_RETRY_DELAY_MILLIS, 2 * request.retryDelayMillis);
            eventLoop.schedule(
                    () -> transmitRequest(failure.requestId(), request),
                    ThreadLocalRandom.current().nextLong(request.retryDelayMillis / 2, request.retryDelayMillis),
                    TimeUnit.MILLISECONDS);
        } else {
            request.reply.completeExceptionally(failure.toException());
        }
    }

    @Override
    public void handleDisconnect(LockstepException cause) {
        failSentRequests(cause, !cause.getCode().isRetryable());
    }

    @Override
    public void handleClientClose() {
        failSentRequests(new LockstepException(ErrorCode.UNAVAILABLE, "the client is closed"), true);
    }

    private void failSentRequests(LockstepException cause, boolean isFatal) {
        lastFailure = cause;
        if (isFatal) {
            connection = null;
        }
        for (Request request : List.copyOf(requestsById.values())) {
            if (request.isSent && !request.isRead) {
                request.reply.completeExceptionally(new LockstepException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the statements may or may not have run: " + cause.getMessage(),
                        cause));
            } else if (isFatal) {
                request.reply.completeExceptionally(cause);
            }
            request.isSent = false;
        }
    }

    @Override
    public boolean isRepeatable() {
        return requestsById.values().stream().allMatch(request -> request.isRead || !request.isSent);
    }
}
