package dev.lockstep.transport.runtime;

import static java.util.Objects.requireNonNull;

import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Network;
import dev.lockstep.transport.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Environment} of a real process. One thread runs the protocol code and the sockets, so that a message needs
 * no thread switch; disk operations run on a small pool.
 *
 * <p>Build the node's components inside {@link #callOnEventLoop}.
 */
public final class NodeEnvironment implements Environment, AutoCloseable {
    /** The exit status of a process that has halted. */
    public static final int HALT_EXIT_STATUS = 70;

    private static final Logger LOGGER = LoggerFactory.getLogger(NodeEnvironment.class);

    /** Netty's default of 1 s would let a chain of tasks starve the sockets. */
    private static final long MAX_TASK_QUANTUM_MILLIS = 1;

    /**
     * Before the JIT compiler has run, a pass over an expression of the maximum depth takes up to 2 MB, twice the default stack. An
     * overflow would depend on the process's age, so no replica could repeat it as an outcome. Only the used pages take memory.
     */
    private static final long STACK_BYTES = 16 << 20;

    private static final Clock SYSTEM_CLOCK = new Clock() {
        @Override
        public long getThreadCpuNanos() {
            return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        }

        @Override
        public long getNanos() {
            return System.nanoTime();
        }

        @Override
        public long getWallMillis() {
            return System.currentTimeMillis();
        }
    };

    private final MeterRegistry metrics;
    private final Consumer<Throwable> haltHandler;
    private final SingleThreadIoEventLoop loop;
    private final EventLoopScheduler scheduler;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final Queue<ExecutorService> computeExecutors = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Void> closure = new CompletableFuture<>();
    private @Nullable FileDisk disk;
    private @Nullable SocketNetwork network;

    private NodeEnvironment(MeterRegistry metrics, Consumer<Throwable> haltHandler) {
        this.metrics = metrics;
        this.haltHandler = haltHandler;
        this.loop = new SingleThreadIoEventLoop(
                null,
                new DefaultThreadFactory("event-loop") {
                    @Override
                    protected Thread newThread(Runnable task, String name) {
                        return new FastThreadLocalThread(threadGroup, task, name, STACK_BYTES);
                    }
                },
                SocketTransport.createIoHandlerFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                MAX_TASK_QUANTUM_MILLIS);
        this.scheduler = new EventLoopScheduler(loop, this::halt);
    }

    /** Locks the data directory and starts listening. A violated invariant ends the process. */
    public static NodeEnvironment start(NodeOptions options, MeterRegistry metrics) throws IOException {
        return start(options, metrics, _ -> Runtime.getRuntime().halt(HALT_EXIT_STATUS));
    }

    /** Like {@link #start(NodeOptions, MeterRegistry)}, but passes a violated invariant to {@code haltHandler}. */
    public static NodeEnvironment start(NodeOptions options, MeterRegistry metrics, Consumer<Throwable> haltHandler)
            throws IOException {
        NodeEnvironment environment = new NodeEnvironment(metrics, haltHandler);
        try {
            if (options.dataDirectory() != null) {
                environment.disk = new FileDisk(options.dataDirectory(), environment.scheduler);
            }
            environment.network = new SocketNetwork(options, environment.loop, environment.scheduler, metrics);
        } catch (IOException | RuntimeException failure) {
            environment.close();
            throw failure;
        }
        return environment;
    }

    /** Evaluates {@code task} on the event loop, from any thread. Its exception fails the future. */
    public <T> CompletableFuture<T> callOnEventLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, scheduler);
    }

    @Override
    public Clock getClock() {
        return SYSTEM_CLOCK;
    }

    @Override
    public Scheduler getScheduler() {
        return scheduler;
    }

    @Override
    public Network getNetwork() {
        return requireNonNull(network);
    }

    @Override
    public Disk getDisk() {
        return requireNonNull(disk, "this process has no data directory");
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
        ExecutorService executor = Executors.newSingleThreadExecutor(Thread.ofPlatform()
                .name(threadName)
                .stackSize(STACK_BYTES)
                .daemon()
                .factory());
        computeExecutors.add(executor);
        return task -> executor.execute(() -> scheduler.runGuarded(task));
    }

    @Override
    public void waitUntilDone(CompletableFuture<?> future) {
        CompletableFuture.anyOf(future, closure)
                .exceptionally(failure -> failure)
                .join();
    }

    @Override
    public void halt(Throwable cause) {
        try {
            LOGGER.error("The node halts", cause);
        } finally {
            haltHandler.accept(cause);
        }
    }

    /** Stops the node as a crash would, and releases its port and data directory. Not for the node's own threads. */
    @Override
    public void close() throws IOException {
        loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        closure.complete(null);
        computeExecutors.forEach(ExecutorService::close);
        if (disk != null) {
            disk.close();
        }
    }
}
