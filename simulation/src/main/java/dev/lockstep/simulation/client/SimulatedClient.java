package dev.lockstep.simulation.client;

import dev.lockstep.client.protocol.Message;
import dev.lockstep.client.session.SeenHistory;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.binary.ClientPositions;
import dev.lockstep.gateway.binary.ProducerSession;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The transport of a Java client's protocol: one connection at a time, to a random gateway.
 *
 * <p>A connection delivers each direction in order. It may lose its replies, or hold its requests for seconds and deliver
 * them after the client has left, as a paused gateway does. The client itself may pause too.
 */
abstract class SimulatedClient {
    static final Duration MAX_REQUEST_DELAY = Duration.ofSeconds(5);

    private static final long SILENCE_TIMEOUT_NANOS = Duration.ofMillis(1_500).toNanos();
    private static final int MAX_STEP_MILLIS = 80;
    private static final int MAX_PAUSE_MILLIS = 12_000;

    final Simulation simulation;
    final RandomGenerator random;
    final SeenHistory history = new SeenHistory();

    private final Supplier<Gateway> gateways;
    private @Nullable Link link;
    private long lastInputNanos;
    private long resumeNanos;
    private boolean isStopped;

    /** One connection, as both of its ends see it. */
    final class Link implements ProducerSession.Peer {
        final Gateway gateway;
        Consumer<Message> requestHandler = _ -> {};
        Runnable closeHandler = () -> {};
        private long requestNanos;
        private long replyNanos;
        private boolean isLosingReplies;

        Link(Gateway gateway) {
            this.gateway = gateway;
        }

        @Override
        public void sendMessage(Message message) {
            replyNanos = scheduleAfter(replyNanos, () -> {
                if (link == this && !isLosingReplies) {
                    receiveMessage(message);
                }
            });
        }

        @Override
        public void endConnection(Message lastMessage) {
            requestHandler = _ -> {};
            sendMessage(lastMessage);
        }

        @Override
        public void fetchCatalog(Consumer<Catalog> continuation) {
            runWhenDone(gateway.fetchCatalog(), continuation);
        }

        @Override
        public void updateReading() {}

        <T> void runWhenDone(CompletableFuture<T> future, Consumer<T> continuation) {
            future.thenAccept(continuation).exceptionally(failure -> {
                endConnection(Message.Failure.of(Message.CONNECTION_REQUEST_ID, LockstepException.from(failure)));
                return null;
            });
        }

        private void runOnGateway(Runnable action) {
            requestNanos = scheduleAfter(requestNanos, action);
        }

        private long scheduleAfter(long previousNanos, Runnable action) {
            long dueNanos = Math.max(previousNanos, simulation.getNanos()) + random.nextLong(1, 500_000);
            simulation.schedule(Duration.ofNanos(dueNanos - simulation.getNanos()), action);
            return dueNanos;
        }
    }

    SimulatedClient(Simulation simulation, Supplier<Gateway> gateways) {
        this.simulation = simulation;
        this.random = simulation.getRandom();
        this.gateways = gateways;
    }

    /** Handles a request on the gateway's side of a connection, until it replaces the connection's handler. */
    abstract void serveRequest(Link connection, Message request);

    abstract void handleOpen();

    abstract void handleMessage(Message message);

    abstract void handleDisconnect(LockstepException cause);

    /** Runs the application's next action. */
    abstract void runStep();

    final void start() {
        if (isStopped) {
            return;
        }
        if (simulation.getNanos() < resumeNanos) {
            simulation.schedule(Duration.ofNanos(resumeNanos - simulation.getNanos()), this::start);
            return;
        }
        int delayMillis = random.nextInt(MAX_STEP_MILLIS);
        if (link == null) {
            connect();
        } else if (simulation.getNanos() - lastInputNanos > SILENCE_TIMEOUT_NANOS) {
            disconnect(new LockstepException(ErrorCode.UNAVAILABLE, "the gateway is silent"));
            delayMillis = random.nextInt(4) == 0 ? random.nextInt(MAX_PAUSE_MILLIS) : delayMillis;
        } else {
            injectFault(link);
        }
        runStep();
        simulation.schedule(Duration.ofMillis(delayMillis), this::start);
    }

    /** Loses the connection with its replies in flight, and does nothing for duration. */
    final void pauseFor(Duration duration) {
        resumeNanos = simulation.getNanos() + duration.toNanos();
        disconnect(new LockstepException(ErrorCode.UNAVAILABLE, "the client is paused"));
    }

    final void stop() {
        isStopped = true;
        closeLink();
    }

    final void sendRequest(Message message) {
        Link current = link;
        if (current != null) {
            current.runOnGateway(() -> current.requestHandler.accept(message));
        }
    }

    private void connect() {
        Link opened = new Link(gateways.get());
        link = opened;
        lastInputNanos = simulation.getNanos();
        opened.requestHandler = request -> serveRequest(opened, request);
        Message.Position seen = history.getPosition();
        opened.runWhenDone(
                opened.gateway.fetchStrictSnapshot(),
                strict -> opened.sendMessage(
                        ClientPositions.checkPosition(opened.gateway.getHistory(), strict.timestamp(), seen)));
    }

    private void injectFault(Link current) {
        switch (random.nextInt(100)) {
            case 0 -> current.isLosingReplies = true;
            case 1 ->
                current.requestNanos = Math.max(
                        current.requestNanos, simulation.getNanos() + random.nextLong(MAX_REQUEST_DELAY.toNanos()));
            case 2, 3 -> disconnect(new LockstepException(ErrorCode.UNAVAILABLE, "the connection was reset"));
            default -> {}
        }
    }

    private void receiveMessage(Message message) {
        lastInputNanos = simulation.getNanos();
        switch (message) {
            case Message.Failure failure -> disconnect(failure.toException());
            case Message.Position position -> {
                history.recordPosition(position);
                handleOpen();
            }
            default -> handleMessage(message);
        }
    }

    private void disconnect(LockstepException cause) {
        closeLink();
        isStopped |= !cause.getCode().isRetryable();
        handleDisconnect(cause);
    }

    private void closeLink() {
        Link closed = link;
        link = null;
        if (closed != null) {
            closed.runOnGateway(
                    () -> simulation.schedule(Duration.ofMillis(random.nextInt(500)), () -> closed.closeHandler.run()));
        }
    }
}
