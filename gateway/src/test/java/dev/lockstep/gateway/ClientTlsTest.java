package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ClientConfiguration;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.protocol.FrameEncoder;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.tls.ClusterCertificates;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The Java client's check of a gateway's certificate, against a server that refuses each login after the handshake. */
@Timeout(120)
class ClientTlsTest {
    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    @AfterEach
    void stopServer() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @ParameterizedTest
    @CsvSource({
        "app_gateway_1, own, handshake complete",
        "app-gateway-1, own, handshake complete",
        "app_gateway_2, own, app_gateway_2",
        "app-gateway-2, own, app-gateway-2",
        "app_gateway_1, other, not trusted: PKIX"
    })
    void checksTheAuthorityAndTheHostName(
            String host, String authorityName, String expectedMessage, @TempDir Path directory) throws Exception {
        List<String> hosts = List.of("app_gateway_1", "app-gateway-1");
        ClusterCertificates.create(directory.resolve("other"), hosts);
        int port = startServer(
                ClusterCertificates.create(directory.resolve("own"), hosts).createPublicServerContext());
        InetAddress address =
                InetAddress.getByAddress(host, InetAddress.getLoopbackAddress().getAddress());
        ClientConfiguration configuration = new ClientConfiguration(
                List.of(new InetSocketAddress(address, port)),
                "guest",
                "password",
                true,
                directory.resolve(authorityName).resolve(ClusterCertificates.AUTHORITY_FILE),
                1,
                Duration.ofSeconds(60));

        assertThatThrownBy(() -> {
                    try (LockstepClient client = LockstepClient.connect(configuration)) {
                        client.query("SELECT 1");
                    }
                })
                .hasMessageContaining(expectedMessage);
    }

    private int startServer(SslContext context) {
        ByteWriter refusal = new ByteWriter();
        FrameEncoder.writeFrame(
                Message.Failure.of(
                        Message.CONNECTION_REQUEST_ID,
                        new LockstepException(ErrorCode.AUTHENTICATION_FAILED, "handshake complete")),
                refusal);
        Channel server = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        SslHandler handler = context.newHandler(channel.alloc());
                        channel.pipeline().addLast(handler);
                        handler.handshakeFuture()
                                .addListener(_ -> channel.writeAndFlush(Unpooled.wrappedBuffer(refusal.toByteArray())));
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) server.localAddress()).getPort();
    }
}
