package dev.lockstep.testing;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Allocates loopback ports for test servers that run in other processes and may restart. */
public final class ReservedPorts {
    /** The ports are below those of local clusters and the kernel's ephemeral range, where any socket could take a stopped server's. */
    private static final int MIN_PORT = 2_000;

    private static final int PORT_COUNT = 3_000;
    private static final AtomicInteger NEXT_PORT_INDEX = new AtomicInteger();

    /** A UDP socket with each server's port number, which keeps other JVMs from choosing it until this one exits. */
    private static final List<DatagramSocket> PORT_RESERVATIONS = new CopyOnWriteArrayList<>();

    private ReservedPorts() {}

    /** Returns a free TCP port that no other call returns, in any JVM, until this JVM exits. */
    public static int reservePort() throws IOException {
        for (int attempt = 1; ; attempt++) {
            int port = MIN_PORT + NEXT_PORT_INDEX.getAndIncrement() % PORT_COUNT;
            try {
                // The reservation precedes the TCP probe, which could otherwise fail the bind of another JVM's server.
                PORT_RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                return port;
            } catch (BindException exception) {
                if (attempt == PORT_COUNT) {
                    throw exception;
                }
            }
        }
    }
}
