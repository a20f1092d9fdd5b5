package dev.lockstep.connectors.postgres.source;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards loopback connections. As in a network partition, the server does not learn that one was cut. */
final class PartitioningProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Socket> clients = new CopyOnWriteArrayList<>();
    private final List<Socket> servers = new CopyOnWriteArrayList<>();
    private boolean isPartitioned;

    PartitioningProxy(int serverPort) throws IOException {
        var _ = threads.submit(() -> {
            while (true) {
                forwardConnection(listener.accept(), serverPort);
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** Closes new connections until {@link #endPartition}, and the open ones, newest first so that a replication stream cannot end cleanly. */
    synchronized void startPartition() throws IOException {
        isPartitioned = true;
        for (Socket client : clients.reversed()) {
            client.close();
        }
    }

    synchronized void endPartition() {
        isPartitioned = false;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        startPartition();
        for (Socket server : servers) {
            server.close();
        }
        threads.shutdownNow();
    }

    private synchronized void forwardConnection(Socket client, int serverPort) throws IOException {
        if (isPartitioned) {
            client.close();
            return;
        }
        Socket server = new Socket(listener.getInetAddress(), serverPort);
        clients.add(client);
        servers.add(server);
        var _ = threads.submit(() -> client.getInputStream().transferTo(server.getOutputStream()));
        var _ = threads.submit(() -> server.getInputStream().transferTo(client.getOutputStream()));
    }
}
