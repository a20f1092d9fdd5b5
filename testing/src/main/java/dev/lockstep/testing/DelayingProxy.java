package dev.lockstep.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Forwards loopback connections like a long-distance link: the handshake takes one round trip, each direction takes half of one,
 * and at most {@link #WINDOW_BYTES} are unacknowledged in each direction.
 */
public final class DelayingProxy implements AutoCloseable {
    /** The largest send buffer in Linux's default {@code tcp_wmem}. */
    public static final int WINDOW_BYTES = 4 << 20;

    private static final int MAX_CHUNK_BYTES = 64 << 10;

    /** Bytes that arrive at {@code arrivalNanos}. An empty chunk ends the stream. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Chunk(long arrivalNanos, byte[] bytes) {}

    private final ServerSocket listener;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile Duration roundTripTime;

    /** Listens on a free port. */
    public DelayingProxy(int targetPort, Duration roundTripTime) throws IOException {
        this(0, targetPort, roundTripTime);
    }

    /** Listens on {@code port}, for a server that must advertise the proxy's address. */
    public DelayingProxy(int port, int targetPort, Duration roundTripTime) throws IOException {
        this.roundTripTime = roundTripTime;
        listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
        var _ = threads.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                var _ = threads.submit(() -> forwardConnection(client, targetPort));
            }
        });
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    /** Also applies to the open connections. */
    public void setRoundTripTime(Duration newRoundTripTime) {
        roundTripTime = newRoundTripTime;
    }

    /** Closes all connections. */
    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private Void forwardConnection(Socket client, int targetPort)
            throws IOException, InterruptedException, ExecutionException {
        try (client;
                Socket server = new Socket(listener.getInetAddress(), targetPort)) {
            Thread.sleep(roundTripTime);
            Future<Void> requests = threads.submit(() -> forwardBytes(client, server));
            forwardBytes(server, client);
            return requests.get();
        }
    }

    private Void forwardBytes(Socket input, Socket output) throws IOException, InterruptedException {
        BlockingQueue<Chunk> chunks = new LinkedBlockingQueue<>();
        Semaphore window = new Semaphore(WINDOW_BYTES);
        Future<Void> receiver = threads.submit(() -> receiveChunks(input, chunks, window));
        try {
            output.setTcpNoDelay(true);
            while (true) {
                Chunk chunk = chunks.take();
                TimeUnit.NANOSECONDS.sleep(chunk.arrivalNanos - System.nanoTime());
                if (chunk.bytes.length == 0) {
                    output.shutdownOutput();
                    return null;
                }
                output.getOutputStream().write(chunk.bytes);
                CompletableFuture.delayedExecutor(getDelayNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                        .execute(() -> window.release(chunk.bytes.length));
            }
        } catch (IOException failure) {
            // The sender must learn that its peer has closed the connection.
            input.close();
            throw failure;
        } finally {
            receiver.cancel(true);
        }
    }

    private Void receiveChunks(Socket input, BlockingQueue<Chunk> chunks, Semaphore window)
            throws IOException, InterruptedException {
        try {
            byte[] buffer = new byte[MAX_CHUNK_BYTES];
            for (int length; (length = input.getInputStream().read(buffer)) >= 0; ) {
                window.acquire(length);
                chunks.add(new Chunk(System.nanoTime() + getDelayNanos(), Arrays.copyOf(buffer, length)));
            }
            return null;
        } finally {
            chunks.add(new Chunk(System.nanoTime() + getDelayNanos(), new byte[0]));
        }
    }

    private long getDelayNanos() {
        return roundTripTime.toNanos() / 2;
    }
}
