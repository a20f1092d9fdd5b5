package dev.lockstep.simulation.engine;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A client outside the cluster. It acts at random intervals on one gateway at a time, and moves to another when that
 * one fails or stays silent. It does not tell the silent gateway, which may therefore wake up and continue its work.
 */
abstract class BankClient {
    private static final long SILENCE_TIMEOUT_NANOS = Duration.ofMillis(1_500).toNanos();

    final Simulation simulation;
    final RandomGenerator random;
    final BankOracle oracle;

    private final Supplier<Gateway> gateways;
    private final long meanIntervalMillis;
    private @Nullable Gateway gateway;
    private long lastResponseNanos;
    private long progressTimestamp;

    BankClient(Simulation simulation, BankOracle oracle, Supplier<Gateway> gateways, long meanIntervalMillis) {
        this.simulation = simulation;
        this.random = simulation.getRandom();
        this.oracle = oracle;
        this.gateways = gateways;
        this.meanIntervalMillis = meanIntervalMillis;
    }

    /** Starts using {@code newGateway}, whose catalog has the schema, and forgets the previous one. */
    abstract void connect(Gateway newGateway);

    abstract void act(Gateway currentGateway);

    final void start() {
        if (oracle.isClosed()) {
            return;
        }
        if (simulation.getNanos() - lastResponseNanos > SILENCE_TIMEOUT_NANOS) {
            disconnect();
        }
        if (gateway != null) {
            act(gateway);
        } else {
            Gateway candidate = gateways.get();
            if (candidate.getCachedCatalog().findRelation(BankRelation.TOTAL.getSqlName()) != null) {
                gateway = candidate;
                lastResponseNanos = simulation.getNanos();
                connect(candidate);
            }
        }
        simulation.schedule(Duration.ofMillis(random.nextLong(2 * meanIntervalMillis)), this::start);
    }

    /** Returns the newest timestamp at which an operation of this client succeeded. */
    final long getProgressTimestamp() {
        return progressTimestamp;
    }

    final void recordProgress(long timestamp) {
        progressTimestamp = Math.max(progressTimestamp, timestamp);
        lastResponseNanos = simulation.getNanos();
    }

    final void disconnect() {
        gateway = null;
    }

    /** Runs a gateway's callback outside that gateway, where none of its futures can absorb a failed check. */
    final void deliver(Runnable callback) {
        simulation.schedule(Duration.ZERO, callback);
    }

    final <T> void handleOutcome(CompletableFuture<T> future, Consumer<Throwable> onFailure, Consumer<T> onSuccess) {
        future.whenComplete((value, failure) -> deliver(() -> {
            if (failure == null) {
                onSuccess.accept(value);
            } else {
                onFailure.accept(failure);
            }
        }));
    }

    final void checkFailure(Throwable failure, Collection<ErrorCode> expectedCodes) {
        checkFailure(failure, expectedCodes, oracle.hasStandby());
    }

    /** Fails the run unless a retry can fix {@code failure}, with {@code hasStandby} also on the other cluster, or its code is one of {@code expectedCodes}. */
    static void checkFailure(Throwable failure, Collection<ErrorCode> expectedCodes, boolean hasStandby) {
        LockstepException exception = LockstepException.from(failure);
        boolean isDemoted = hasStandby
                && exception.getMessage().equals(Standby.createWriteRefusal().getMessage());
        if (!exception.getCode().isRetryable() && !isDemoted && !expectedCodes.contains(exception.getCode())) {
            throw new AssertionError(
                    "a client got code=%s: %s".formatted(exception.getCode(), exception.getMessage()), failure);
        }
    }
}
