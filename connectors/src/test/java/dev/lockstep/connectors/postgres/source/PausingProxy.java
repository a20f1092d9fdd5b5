package dev.lockstep.connectors.postgres.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards loopback connections, and pauses one for a time after each buffer that contains {@link #TRIGGER}. */
final class PausingProxy implements AutoCloseable {
    static final String TRIGGER = "pause after this text";

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger pauseCount = new AtomicInteger();
    private final AtomicBoolean disconnectsAtTrigger = new AtomicBoolean();

    PausingProxy(int serverPort, Duration pauseDuration) throws IOException {
        var _ = threads.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                try {
                    Socket server = new Socket(listener.getInetAddress(), serverPort);
                    var _ = threads.submit(() -> forwardBytes(client, server, Duration.ZERO));
                    var _ = threads.submit(() -> forwardBytes(server, client, pauseDuration));
                } catch (ConnectException _) {
                    // The server is restarting, and later connections must still be accepted.
                    client.close();
                }
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    int getPauseCount() {
        return pauseCount.get();
    }

    /** Makes the next pause close its connection instead. */
    void disconnectAtNextTrigger() {
        disconnectsAtTrigger.set(true);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private Void forwardBytes(Socket input, Socket output, Duration pauseDuration)
            throws IOException, InterruptedException {
        try (output) {
            output.setTcpNoDelay(true);
            byte[] buffer = new byte[4096];
            for (int length; (length = input.getInputStream().read(buffer)) >= 0; ) {
                output.getOutputStream().write(buffer, 0, length);
                if (new String(buffer, 0, length, UTF_8).contains(TRIGGER)) {
                    pauseCount.incrementAndGet();
                    if (disconnectsAtTrigger.getAndSet(false)) {
                        input.close();
                        break;
                    }
                    Thread.sleep(pauseDuration);
                }
            }
        }
        return null;
    }
}
