package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.protocol.Sockets;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.gateway.http.HttpService;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A line's commit stays unsent only if the next line is already buffered. A socket's back-pressure prevents that for a large line, so
 * this listener passes each body to the service in one piece.
 */
@Timeout(120)
class BufferedUploadTest {
    private static final int MAX_BODY_BYTES = 64 << 20;

    private final TestCluster cluster = TestCluster.getShared();
    private final String table = TestCluster.createName("documents");

    @Test
    void acceptsTwoLargeChangesAfterAnUnsentCommit() throws IOException {
        cluster.administrator.execute("CREATE TABLE %s (a text, b text, c text, d text)".formatted(table));
        String text = "x".repeat(4_000_000);
        String body = "{'changes':[%s]}\n{'changes':[%s,%s]}\n"
                .formatted(formatInsert(""), formatInsert(text + 1), formatInsert(text + 2));
        EventLoopGroup eventLoops = Sockets.createEventLoops("buffered-upload", 1);
        try (HttpSocket upload = new HttpSocket(cluster.createHttpClient(0), bindListener(eventLoops))) {
            upload.sendRequest("/v1/transactions", body, "connection: close");

            assertThat(upload.readRemaining()).doesNotContain("error");
            assertThat(cluster.administrator
                            .query("SELECT count(*) FROM " + table)
                            .getRow(0))
                    .containsExactly(3L);
        } finally {
            eventLoops.shutdownGracefully().syncUninterruptibly();
            cluster.administrator.execute("DROP TABLE " + table);
        }
    }

    private String formatInsert(String text) {
        return "{'op':'insert','table':'%1$s','row':{'a':'a%2$s','b':'b%2$s','c':'c%2$s','d':'d%2$s'}}"
                .formatted(table, text);
    }

    /** Returns the listener's port. */
    private int bindListener(EventLoopGroup eventLoops) {
        Gateway gateway = cluster.gateways.getFirst();
        HttpService service = new HttpService(
                new ConnectionContext(gateway),
                List.of(),
                _ -> CompletableFuture.completedFuture(""),
                TestCluster.TICKETS.get(gateway));
        Channel listener = new ServerBootstrap()
                .group(eventLoops)
                .channel(Sockets.getServerChannelClass())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        service.serveChannel(channel);
                        aggregateBodies(channel.pipeline());
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private static void aggregateBodies(ChannelPipeline pipeline) {
        pipeline.addAfter(
                pipeline.context(HttpServerCodec.class).name(), "aggregator", new HttpObjectAggregator(MAX_BODY_BYTES));
        pipeline.addAfter("aggregator", null, new SimpleChannelInboundHandler<FullHttpRequest>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
                context.fireChannelRead(new DefaultHttpRequest(
                        request.protocolVersion(), request.method(), request.uri(), request.headers()));
                context.fireChannelRead(
                        new DefaultLastHttpContent(request.content().retain()));
            }
        });
    }
}
