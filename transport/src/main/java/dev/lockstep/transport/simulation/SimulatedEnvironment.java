package dev.lockstep.transport.simulation;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Network;
import dev.lockstep.transport.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The environment of one simulated process, from its start until it is killed. */
public final class SimulatedEnvironment implements Environment {
    private final Simulation simulation;
    private final SimulatedNode node;
    private final RandomGenerator random;
    private final Clock clock = new ProcessClock();
    private final Scheduler scheduler = new ProcessScheduler();
    private final Network network = new ProcessNetwork();
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
    private final List<Runnable> terminationListeners = new ArrayList<>();
    private final Disk disk;
    private final long monotonicOffsetNanos;
    private Network.Receiver receiver = (_, _) -> {};
    private boolean paused;
    private boolean terminated;

    SimulatedEnvironment(Simulation simulation, SimulatedNode node, RandomGenerator random) {
        this.simulation = simulation;
        this.node = node;
        this.random = random;
        this.monotonicOffsetNanos = random.nextLong(1L << 50);
        this.disk = new DiskQueue(simulation, node.getDisk(), this::runAt);
    }

    /** Runs {@code listener} when the process is killed, to free what an operating system would: native memory. */
    public void addTerminationListener(Runnable listener) {
        terminationListeners.add(listener);
    }

    @Override
    public Clock getClock() {
        return clock;
    }

    @Override
    public Scheduler getScheduler() {
        return scheduler;
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public MeterRegistry getMetrics() {
        return metrics;
    }

    @Override
    public Executor createComputeExecutor(String threadName) {
        return new Executor() {
            // The running task, and those that have become due while it is blocked.
            private final ArrayDeque<Runnable> dueTasks = new ArrayDeque<>();

            private long idleAtNanos;

            @Override
            public void execute(Runnable task) {
                long durationNanos = node.chooseComputeNanos(random);
                idleAtNanos = Math.max(idleAtNanos, simulation.getNanos()) + durationNanos;
                runAt(idleAtNanos, () -> {
                    dueTasks.add(task);
                    for (boolean runs = dueTasks.size() == 1; runs; runs = !dueTasks.isEmpty()) {
                        dueTasks.element().run();
                        dueTasks.remove();
                    }
                });
            }
        };
    }

    @Override
    public void waitUntilDone(CompletableFuture<?> future) {
        simulation.getThreads().waitUntilDone(future, scheduler);
    }

    @Override
    public void halt(Throwable cause) {
        simulation.reportFailure(node.getAddress(), cause);
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        runAt(simulation.getNanos(), () -> {});
    }

    void terminate() {
        terminated = true;
        deferredTasks.clear();
        simulation.getNetwork().resetQueues(node.getAddress());
        terminationListeners.forEach(Runnable::run);
    }

    void receiveMessage(Address source, byte[] message) {
        receiver.receiveMessage(source, message);
    }

    /** Runs {@code task} now, unless the process is paused (then after the tasks deferred before it) or killed. */
    void runTask(Runnable task) {
        if (!terminated) {
            deferredTasks.add(task);
        }
        while (!paused && !deferredTasks.isEmpty()) {
            try {
                deferredTasks.remove().run();
            } catch (RuntimeException | AssertionError failure) {
                halt(failure);
                return;
            }
        }
    }

    private void runAt(long timeNanos, Runnable task) {
        simulation.scheduleAt(timeNanos, () -> runTask(task));
    }

    private final class ProcessClock implements Clock {
        @Override
        public long getNanos() {
            return monotonicOffsetNanos + simulation.getNanos();
        }

        @Override
        public long getWallMillis() {
            return node.getWallMillis();
        }
    }

    private final class ProcessScheduler implements Scheduler {
        @Override
        public void execute(Runnable task) {
            runAt(simulation.getNanos(), task);
        }

        @Override
        public Cancellable schedule(Duration delay, Runnable task) {
            return new Timer(task, delay, false).start();
        }

        @Override
        public Cancellable scheduleRepeating(Duration interval, Runnable task) {
            return new Timer(task, interval, true).start();
        }
    }

    private final class Timer implements Cancellable {
        private final Duration delay;
        private final boolean repeating;
        private @Nullable Runnable task;

        Timer(Runnable task, Duration delay, boolean repeating) {
            this.task = task;
            this.delay = delay;
            this.repeating = repeating;
        }

        Timer start() {
            runAt(simulation.getNanos() + delay.toNanos(), this::expire);
            return this;
        }

        private void expire() {
            if (task != null) {
                task.run();
                if (repeating) {
                    start();
                }
            }
        }

        @Override
        public void cancel() {
            task = null;
        }
    }

    private final class ProcessNetwork implements Network {
        @Override
        public Address getLocalAddress() {
            return node.getAddress();
        }

        @Override
        public void setReceiver(Receiver newReceiver) {
            receiver = newReceiver;
        }

        @Override
        public void sendMessage(Address destination, Lane lane, byte[] message) {
            if (!terminated) {
                simulation.getNetwork().sendMessage(node.getAddress(), destination, lane, message);
            }
        }

        @Override
        public long getQueuedBytes(Address destination, Lane lane) {
            return simulation.getNetwork().getQueuedBytes(node.getAddress(), destination, lane);
        }
    }
}
