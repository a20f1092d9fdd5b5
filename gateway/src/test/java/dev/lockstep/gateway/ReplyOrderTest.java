package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.client.protocol.MessageCodec;
import dev.lockstep.client.protocol.Sockets;
import dev.lockstep.core.ByteReader;
import dev.lockstep.gateway.binary.BinaryService;
import dev.lockstep.gateway.connection.ConnectionContext;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ReplyOrderTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final EventLoopGroup eventLoops = Sockets.createEventLoops("reply-order", 1);
    private final AtomicInteger queuedPageCount = new AtomicInteger();

    /** Puts each result page into the event loop's task queue, as a write from another thread does. */
    private final class PageQueueingHandler extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext context, Object frame, ChannelPromise promise) {
            ByteReader reader = new ByteReader(ByteBufUtil.getBytes((ByteBuf) frame));
            reader.skip(Integer.BYTES);
            if (MessageCodec.readMessage(reader) instanceof Message.ResultPage) {
                queuedPageCount.incrementAndGet();
                context.executor().execute(() -> context.writeAndFlush(frame, promise));
            } else {
                context.write(frame, promise);
            }
        }
    }

    @AfterEach
    void stopServer() {
        eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** A point query always finishes on the event loop, where a direct write of the reply would overtake the queue. */
    @Test
    void sendsTheEndOfAResultAfterItsQueuedPages() {
        String tableName = cluster.createAccounts();
        cluster.administrator.execute("INSERT INTO %s VALUES (1, 0, 'first')".formatted(tableName));

        try (LockstepClient client = TestCluster.connect(Gateway.SUPERUSER_NAME, TestCluster.PASSWORD, startServer())) {
            assertThat(client.query("SELECT note FROM %s WHERE id = 1".formatted(tableName))
                            .toList())
                    .containsExactly(List.of("first"));
        }
        assertThat(queuedPageCount).hasValue(1);
    }

    /** Returns the port. */
    private int startServer() {
        BinaryService service = new BinaryService(new ConnectionContext(cluster.gateways.getFirst()));
        Channel listener = new ServerBootstrap()
                .group(eventLoops)
                .channel(Sockets.getServerChannelClass())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new PageQueueingHandler());
                        service.serveChannel(channel);
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }
}
