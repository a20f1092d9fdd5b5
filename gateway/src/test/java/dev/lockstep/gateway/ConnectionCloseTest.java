package dev.lockstep.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.gateway.server.GatewayServer;
import dev.lockstep.transport.tls.ClusterCertificates;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client gets the response to a refused request, although it has sent more than the gateway needed. */
@Timeout(120)
class ConnectionCloseTest {
    /** Exceeds the socket buffers, so that a write of this size fails if the gateway has closed the connection. */
    private static final int EXCESS_BYTES = 32 << 20;

    private final TestCluster cluster = TestCluster.getShared();

    private static String sendAndReadAll(int port, String head, int paddingBytes) throws IOException {
        return sendAndReadAll(new Socket(InetAddress.getLoopbackAddress(), port), head, paddingBytes);
    }

    private static String sendAndReadAll(Socket socket, String head, int paddingBytes) throws IOException {
        try (socket) {
            socket.getOutputStream().write((head + "x".repeat(paddingBytes)).getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void answersRefusedHttpRequestsWithUnreadInput() throws IOException {
        int port = cluster.servers.getFirst().getHttpPort();

        assertThat(sendAndReadAll(port, "GET /health HTTP/1.1\r\nx-padding: ", EXCESS_BYTES))
                .startsWith("HTTP/1.1 413");
        assertThat(sendAndReadAll(
                        port, "POST /v1/query HTTP/1.1\r\ncontent-length: " + EXCESS_BYTES + "\r\n\r\n", EXCESS_BYTES))
                .startsWith("HTTP/1.1 401");
    }

    @Test
    void reportsTheConnectionLimitOnBothPortsWithUnreadInput() throws IOException {
        try (GatewayServer limited = TestCluster.startServer(cluster.gateways.getFirst(), null, 0)) {
            String head = "POST /v1/query HTTP/1.1\r\ncontent-length: " + EXCESS_BYTES + "\r\n\r\n";

            assertThat(sendAndReadAll(limited.getHttpPort(), head, EXCESS_BYTES))
                    .startsWith("HTTP/1.1 503");
            assertThat(sendAndReadAll(limited.getClientPort(), "", EXCESS_BYTES))
                    .contains("limit of 0 connections");
        }
    }

    @Test
    void answersARefusedTlsRequestWithUnreadInput(@TempDir Path directory) throws IOException {
        SslContext serverContext = ClusterCertificates.create(directory.resolve("tls"), List.of("127.0.0.1"))
                .createPublicServerContext();
        var trust = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("tls/ca.pem").toFile())
                .build();
        try (GatewayServer server = TestCluster.startServer(cluster.gateways.getFirst(), serverContext, 100)) {
            Socket socket = trust.context()
                    .getSocketFactory()
                    .createSocket(InetAddress.getLoopbackAddress(), server.getHttpPort());

            assertThat(sendAndReadAll(socket, "GET /health HTTP/1.1\r\nx-padding: ", EXCESS_BYTES))
                    .startsWith("HTTP/1.1 413");
        }
    }

    @Test
    void answersEveryPipelinedRequest() throws IOException {
        int requestCount = 500;
        String requests = "GET /missing HTTP/1.1\r\n\r\n".repeat(requestCount - 1)
                + "GET /missing HTTP/1.1\r\nconnection: close\r\n\r\n";

        String responses = sendAndReadAll(cluster.servers.getFirst().getHttpPort(), requests, 0);

        assertThat(responses.lines().filter(line -> line.startsWith("HTTP/1.1 404")))
                .hasSize(requestCount);
    }
}
