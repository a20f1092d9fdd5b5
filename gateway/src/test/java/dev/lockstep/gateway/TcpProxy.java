package dev.lockstep.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/** Forwards loopback connections to a gateway, and can imitate its pause by holding all bytes in both directions. */
final class TcpProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final int targetPort;
    private volatile CompletableFuture<Void> resumption = CompletableFuture.completedFuture(null);

    private volatile boolean isDiscardingReplies;
    private final AtomicReference<CompletableFuture<Void>> requestLoss = new AtomicReference<>();
    private volatile String lossMarker = "";

    TcpProxy(int targetPort) throws IOException {
        this.targetPort = targetPort;
        Thread.startVirtualThread(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    void pause() {
        resumption = new CompletableFuture<>();
    }

    /** Delivers what was held, also for clients that have left meanwhile. */
    void resume() {
        resumption.complete(null);
    }

    /** Forwards the clients' bytes but discards the gateway's, until the next {@link #restoreReplies}. */
    void discardReplies() {
        isDiscardingReplies = true;
    }

    /** Closes the connections that have lost replies, and forwards those of new ones. */
    void restoreReplies() throws IOException {
        dropConnections();
        isDiscardingReplies = false;
    }

    /** Discards a connection's requests from the next one that contains marker, whose arrival completes the future. */
    CompletableFuture<Void> discardRequestsFrom(String marker) {
        lossMarker = marker;
        CompletableFuture<Void> loss = new CompletableFuture<>();
        requestLoss.set(loss);
        return loss;
    }

    void dropConnections() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        resume();
        dropConnections();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                sockets.addAll(List.of(client, server));
                if (listener.isClosed()) {
                    // An accept that is concurrent with close can still return a connection.
                    dropConnections();
                    return;
                }
                Thread.startVirtualThread(() -> forwardBytes(client, server, false));
                Thread.startVirtualThread(() -> forwardBytes(server, client, true));
            }
        } catch (IOException _) {
            // The proxy is closed.
        }
    }

    private void forwardBytes(Socket source, Socket target, boolean isReply) {
        byte[] buffer = new byte[1 << 16];
        try (target) {
            for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
                resumption.join();
                if (!isReply && requestLoss.get() != null && new String(buffer, 0, count, UTF_8).contains(lossMarker)) {
                    requestLoss.getAndSet(null).complete(null);
                    source.getInputStream().transferTo(OutputStream.nullOutputStream());
                    return;
                }
                if (!isReply || !isDiscardingReplies) {
                    target.getOutputStream().write(buffer, 0, count);
                }
            }
        } catch (IOException _) {
            // One side has closed.
        }
    }
}
