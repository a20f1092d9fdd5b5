package dev.lockstep.pgwire;

import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * @param address where to listen; port 0 selects a free port
 * @param sslContext a server context, with which every session must use TLS; null for clear text
 * @param maxConnectionCount the limit on open sessions
 */
public record PgwireOptions(
        InetSocketAddress address, @Nullable SslContext sslContext, int maxConnectionCount) {}
