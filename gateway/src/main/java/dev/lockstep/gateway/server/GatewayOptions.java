package dev.lockstep.gateway.server;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a gateway's HTTP and binary ports.
 *
 * @param sslContext if present, both ports accept only TLS
 * @param allowedOrigins the origins, such as {@code https://desk.example.com} or {@code *}, whose pages may call the API
 * @param maxConnectionCount the limit for each port
 */
public record GatewayOptions(
        InetSocketAddress httpAddress,
        InetSocketAddress clientAddress,
        @Nullable SslContext sslContext,
        List<String> allowedOrigins,
        int maxConnectionCount,
        int ioThreadCount) {}
