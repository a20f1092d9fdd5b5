package dev.lockstep.simulation.cluster;

import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Network;
import dev.lockstep.transport.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** A base for environments that change one aspect of another. */
public class ForwardingEnvironment implements Environment {
    private final Environment delegate;

    protected ForwardingEnvironment(Environment delegate) {
        this.delegate = delegate;
    }

    @Override
    public Clock getClock() {
        return delegate.getClock();
    }

    @Override
    public Scheduler getScheduler() {
        return delegate.getScheduler();
    }

    @Override
    public Network getNetwork() {
        return delegate.getNetwork();
    }

    @Override
    public Disk getDisk() {
        return delegate.getDisk();
    }

    @Override
    public RandomGenerator getRandom() {
        return delegate.getRandom();
    }

    @Override
    public MeterRegistry getMetrics() {
        return delegate.getMetrics();
    }

    @Override
    public Executor createComputeExecutor(String threadName) {
        return delegate.createComputeExecutor(threadName);
    }

    @Override
    public void waitUntilDone(CompletableFuture<?> future) {
        delegate.waitUntilDone(future);
    }

    @Override
    public void halt(Throwable cause) {
        delegate.halt(cause);
    }
}
