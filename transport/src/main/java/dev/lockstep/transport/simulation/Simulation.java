package dev.lockstep.transport.simulation;

import static java.util.Objects.requireNonNull;

import dev.lockstep.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A discrete-event simulation of a cluster on the calling thread. The seed determines every delay and fault, so a run
 * repeats exactly. An exception in a node's code fails the run with an {@link AssertionError} that names the seed.
 */
public final class Simulation {
    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int order = Long.compare(timeNanos, other.timeNanos);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }

    /** 2027-01-01T00:00:00Z. */
    private static final long INITIAL_WALL_MILLIS = 1_798_761_600_000L;

    private final long seed;
    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final SimulatedNetwork network;
    private @Nullable EventThreads threads;
    private long nowNanos;
    private long nextSequence;

    public Simulation(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(this, random.split());
    }

    /** Adds a node and starts it. {@code starter} builds the node's components, now and at each restart. */
    public SimulatedNode addNode(Address address, Consumer<SimulatedEnvironment> starter) {
        SimulatedNode node = new SimulatedNode(this, address, starter, random.split());
        nodes.add(node);
        network.attachNode(node);
        node.start();
        return node;
    }

    public List<SimulatedNode> getNodes() {
        return List.copyOf(nodes);
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Returns the generator from which a scenario draws its workload and faults. */
    public RandomGenerator getRandom() {
        return random;
    }

    /** Returns the true time since the start of the simulation. */
    public long getNanos() {
        return nowNanos;
    }

    /** Lets compute tasks call {@code Environment.waitUntilDone}, for which the events move to other threads. */
    public void allowBlockingTasks() {
        threads = new EventThreads();
    }

    EventThreads getThreads() {
        return requireNonNull(threads, "a compute task may block only after allowBlockingTasks");
    }

    /** Returns the time that a correct wall clock shows. */
    public long getWallMillis() {
        return INITIAL_WALL_MILLIS + nowNanos / 1_000_000;
    }

    /** Runs {@code action}, which belongs to no node, after {@code delay}. */
    public void schedule(Duration delay, Runnable action) {
        scheduleAt(nowNanos + delay.toNanos(), action);
    }

    public void runFor(Duration duration) {
        runEvents(() -> false, duration);
    }

    /** Runs until {@code condition} holds, and fails if it does not within {@code timeout} of simulated time. */
    public void runUntil(BooleanSupplier condition, Duration timeout) {
        if (!runEvents(condition, timeout)) {
            throw new AssertionError(
                    "seed=%d: the condition did not hold within timeoutMillis=%d".formatted(seed, timeout.toMillis()));
        }
    }

    /** Runs until {@code future} completes and returns its {@link CompletableFuture#join}. */
    public <T> T runUntilComplete(CompletableFuture<T> future, Duration timeout) {
        runUntil(future::isDone, timeout);
        return future.join();
    }

    void scheduleAt(long timeNanos, Runnable action) {
        events.add(new Event(Math.max(timeNanos, nowNanos), nextSequence++, action));
    }

    /** Fails the run from outside any node's call stack, where no future can catch the error. */
    void reportFailure(Address address, Throwable cause) {
        String message =
                "seed=%d: node=%s halted at millis=%d: %s".formatted(seed, address, nowNanos / 1_000_000, cause);
        events.add(new Event(nowNanos, -1, () -> {
            throw new AssertionError(message, cause);
        }));
    }

    private boolean runEvents(BooleanSupplier condition, Duration duration) {
        long deadlineNanos = nowNanos + duration.toNanos();
        AtomicBoolean isSatisfied = new AtomicBoolean();
        BooleanSupplier eventRunner = () -> {
            isSatisfied.setPlain(!hasPendingFailure() && condition.getAsBoolean());
            return !isSatisfied.getPlain() && runNextEvent(deadlineNanos);
        };
        if (threads == null) {
            EventThreads.repeatWhileTrue(eventRunner);
        } else {
            threads.runEvents(eventRunner);
        }
        return isSatisfied.getPlain();
    }

    /** Runs one event, or returns false if there is none until {@code deadlineNanos}. */
    private boolean runNextEvent(long deadlineNanos) {
        Event event = events.peek();
        if (event == null || event.timeNanos > deadlineNanos) {
            nowNanos = deadlineNanos;
            return false;
        }
        events.remove();
        nowNanos = event.timeNanos;
        event.action.run();
        return true;
    }

    private boolean hasPendingFailure() {
        return !events.isEmpty() && events.element().sequence < 0;
    }
}
