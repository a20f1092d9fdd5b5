package dev.lockstep.transport.rpc;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Typed messages and RPCs over a node's network. Create one per node and share it between the node's components.
 *
 * <p>Delivery is as lossy as the network's: nothing is retried, and a handler may see a message twice. {@link #send}
 * and {@link #multicast} are thread-safe; everything else runs on the event loop.
 *
 * <pre>
 * kind (1 byte) | type id (2) | request id (8, zero for a one-way message) | record
 * </pre>
 */
public final class Messenger {
    private static final Logger LOGGER = LoggerFactory.getLogger(Messenger.class);
    private static final int HEADER_BYTES = 11;
    private static final byte REQUEST = 0;
    private static final byte RESPONSE = 1;
    private static final byte FAILURE = 2;
    private static final RecordCodec<Failure> FAILURE_CODEC = RecordCodec.of(Failure.class);

    /** A one-way message in its wire format. */
    public record EncodedMessage(Lane lane, byte[] bytes) {}

    /** A request in its wire format, for {@link #call(Address, EncodedRequest, Duration)}. */
    public record EncodedRequest<R>(RpcType<?, R> type, long requestId, byte[] bytes) {}

    /** {@code destination} is null if the request has only one, which may then answer under another of its names. */
    private record CallKey(long requestId, @Nullable Address destination) {}

    private record Failure(int errorCodeId, String message) {}

    private record PendingCall<R>(RecordCodec<R> codec, CompletableFuture<R> result, Cancellable timer) {}

    private interface Dispatcher {
        void dispatch(Address source, long requestId, ByteBuffer body);
    }

    private final Environment environment;
    private final RelayRouter router;
    private final Map<Integer, Dispatcher> dispatchers = new HashMap<>();
    private final Map<CallKey, PendingCall<?>> pendingCalls = new HashMap<>();

    /** Starts at a random value, so that a response to an earlier process never matches a request of this one. */
    private long nextRequestId;

    public Messenger(Environment environment) {
        this.environment = environment;
        this.nextRequestId = environment.getRandom().nextLong();
        this.router = new RelayRouter(environment, this::receiveMessage);
        environment.getNetwork().setReceiver(router::receiveMessage);
    }

    public Environment getEnvironment() {
        return environment;
    }

    public Address getLocalAddress() {
        return environment.getNetwork().getLocalAddress();
    }

    /** Registers the only handler of {@code type}; it receives the source and the message. */
    public <M> void register(MessageType<M> type, BiConsumer<Address, M> handler) {
        addDispatcher(type.id(), (source, _, body) -> {
            M message = decodeBody(type.codec(), source, body);
            if (message != null) {
                handler.accept(source, message);
            }
        });
    }

    /**
     * Registers the only handler of {@code type}. A {@link LockstepException}, thrown or in the future, reaches the
     * caller with its code. A future that fails otherwise, or never completes, lets the caller time out.
     */
    public <Q, R> void register(RpcType<Q, R> type, BiFunction<Address, Q, CompletableFuture<R>> handler) {
        addDispatcher(type.id(), (source, requestId, body) -> {
            Q request = decodeBody(type.requestCodec(), source, body);
            if (request == null) {
                return;
            }
            try {
                environment.whenComplete(
                        handler.apply(source, request),
                        response -> transmit(
                                source,
                                type.lane(),
                                encodeMessage(RESPONSE, type.id(), requestId, type.responseCodec(), response)),
                        failure -> sendFailure(source, type, requestId, failure));
            } catch (LockstepException refusal) {
                sendFailure(source, type, requestId, refusal);
            }
        });
    }

    public <M> void send(Address destination, MessageType<M> type, M message) {
        send(destination, encode(type, message));
    }

    public void send(Address destination, EncodedMessage message) {
        transmit(destination, message.lane(), message.bytes());
    }

    /** Encodes {@code message} for a sender that retains it or sends it several times. */
    public static <M> EncodedMessage encode(MessageType<M> type, M message) {
        return new EncodedMessage(type.lane(), encodeMessage(REQUEST, type.id(), 0, type.codec(), message));
    }

    /** Encodes {@code message} once and sends it to each destination. */
    public <M> void multicast(Collection<Address> destinations, MessageType<M> type, M message) {
        EncodedMessage encoded = encode(type, message);
        for (Address destination : destinations) {
            send(destination, encoded);
        }
    }

    /** Like {@link #multicast}, but never through a relay, so the message shows that the link itself works. */
    public <M> void multicastDirectly(Collection<Address> destinations, MessageType<M> type, M message) {
        byte[] bytes = encode(type, message).bytes();
        destinations.forEach(destination -> environment.getNetwork().sendMessage(destination, type.lane(), bytes));
    }

    /**
     * Probes the links to {@code peers}. If one is cut, the messages to and from that peer pass through another of them until it is
     * repaired. Call it at least once a second while a peer's response is overdue.
     */
    public void checkLinks(List<Address> peers) {
        router.checkLinks(peers);
    }

    /**
     * Sends a request once. The future completes on the event loop with the response, the handler's {@link
     * LockstepException}, or an {@link RpcTimeoutException}.
     */
    public <Q, R> CompletableFuture<R> call(Address destination, RpcType<Q, R> type, Q request, Duration timeout) {
        EncodedRequest<R> encoded = encodeRequest(type, request);
        return startCall(new CallKey(encoded.requestId(), null), destination, encoded, timeout);
    }

    /** Encodes a large request once for several destinations. */
    public <Q, R> EncodedRequest<R> encodeRequest(RpcType<Q, R> type, Q request) {
        long requestId = nextRequestId++;
        return new EncodedRequest<>(
                type, requestId, encodeMessage(REQUEST, type.id(), requestId, type.requestCodec(), request));
    }

    /** Calls {@code destination}, which is the address that the node advertises and has no pending {@code request}. */
    public <R> CompletableFuture<R> call(Address destination, EncodedRequest<R> request, Duration timeout) {
        return startCall(new CallKey(request.requestId(), destination), destination, request, timeout);
    }

    private <R> CompletableFuture<R> startCall(
            CallKey key, Address destination, EncodedRequest<R> request, Duration timeout) {
        RpcType<?, R> type = request.type();
        CompletableFuture<R> result = new CompletableFuture<>();
        Cancellable timer = environment.getScheduler().schedule(timeout, () -> {
            pendingCalls.remove(key);
            result.completeExceptionally(new RpcTimeoutException(type.id(), destination, timeout));
        });
        pendingCalls.put(key, new PendingCall<>(type.responseCodec(), result, timer));
        transmit(destination, type.lane(), request.bytes());
        return result;
    }

    private void addDispatcher(int typeId, Dispatcher dispatcher) {
        if (dispatchers.putIfAbsent(typeId, dispatcher) != null) {
            throw new IllegalStateException("typeId=%d already has a handler".formatted(typeId));
        }
    }

    private void transmit(Address destination, Lane lane, byte[] message) {
        router.sendMessage(destination, lane, message);
    }

    private void sendFailure(Address destination, RpcType<?, ?> type, long requestId, Throwable cause) {
        if (cause instanceof LockstepException refusal) {
            Failure failure = new Failure(refusal.getCode().getId(), refusal.getMessage());
            transmit(destination, type.lane(), encodeMessage(FAILURE, type.id(), requestId, FAILURE_CODEC, failure));
        } else if (!(cause instanceof RpcTimeoutException)) {
            LOGGER.warn("Request typeId={} from source={} failed", type.id(), destination, cause);
        }
    }

    private static <T> byte[] encodeMessage(byte kind, int typeId, long requestId, RecordCodec<T> codec, T value) {
        return codec.encodeAfterHeader(HEADER_BYTES, value)
                .put(kind)
                .putShort((short) typeId)
                .putLong(requestId)
                .array();
    }

    private void receiveMessage(Address source, byte[] message) {
        if (message.length < HEADER_BYTES) {
            LOGGER.warn("Dropped a message of sizeBytes={} from source={}", message.length, source);
            return;
        }
        ByteBuffer buffer = ByteBuffer.wrap(message);
        byte kind = buffer.get();
        int typeId = buffer.getShort();
        long requestId = buffer.getLong();
        if (kind == REQUEST) {
            Dispatcher dispatcher = dispatchers.get(typeId);
            if (dispatcher != null) {
                dispatcher.dispatch(source, requestId, buffer);
            }
            return;
        }
        CallKey key = new CallKey(requestId, null);
        key = pendingCalls.containsKey(key) ? key : new CallKey(requestId, source);
        PendingCall<?> call = pendingCalls.get(key);
        if (call != null && completeCall(call, kind, source, buffer)) {
            pendingCalls.remove(key, call);
            call.timer.cancel();
        }
    }

    private static <R> boolean completeCall(PendingCall<R> call, byte kind, Address source, ByteBuffer body) {
        if (kind == RESPONSE) {
            R response = decodeBody(call.codec, source, body);
            return response != null && call.result.complete(response);
        }
        Failure failure = decodeBody(FAILURE_CODEC, source, body);
        return failure != null
                && call.result.completeExceptionally(
                        new LockstepException(ErrorCode.fromId(failure.errorCodeId), failure.message));
    }

    /** Returns null for a malformed body, which is treated as a lost message. */
    static <T> @Nullable T decodeBody(RecordCodec<T> codec, Address source, ByteBuffer body) {
        try {
            return codec.decodeRemaining(body);
        } catch (IllegalArgumentException malformed) {
            LOGGER.warn("Dropped a malformed message from source={}: {}", source, malformed.getMessage());
            return null;
        }
    }
}
