package dev.lockstep.pgwire;

import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** Exposes the socket of a pgjdbc connection, so that a test can write raw messages after authentication. */
public final class RecordingSocketFactory extends SocketFactory {
    static volatile Socket lastSocket;

    @Override
    public Socket createSocket() {
        lastSocket = new Socket();
        return lastSocket;
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localAddress, int localPort) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localAddress, int localPort) {
        throw new UnsupportedOperationException();
    }
}
