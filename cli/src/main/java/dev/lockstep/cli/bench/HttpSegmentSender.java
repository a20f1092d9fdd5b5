package dev.lockstep.cli.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lockstep.benchmarks.cluster.SegmentSender;
import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.benchmarks.workload.WorkloadCatalog;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.client.Commit;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.transport.runtime.SocketTransport;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.ProducerEpoch;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Streams one producer's transactions as the body of one HTTP request, without TLS and without retries. */
final class HttpSegmentSender extends SimpleChannelInboundHandler<HttpContent> implements SegmentSender {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int MAX_UNACKNOWLEDGED_COUNT = 256;

    private record PendingCommit(long sequence, CompletableFuture<Commit> result) {}

    private final JsonLineEncoder encoder;
    private final EventLoopGroup eventLoop =
            new MultiThreadIoEventLoopGroup(1, SocketTransport.createIoHandlerFactory());
    private final Semaphore permits = new Semaphore(MAX_UNACKNOWLEDGED_COUNT);
    private final Channel channel;
    private long sentCount;

    /** Confined to the event loop, like the following fields. */
    private final Deque<PendingCommit> pendingCommits = new ArrayDeque<>();

    private final ByteArrayOutputStream replyLine = new ByteArrayOutputStream();
    private byte[] lastReplyLine = new byte[0];
    private long replyCount;

    private HttpSegmentSender(URI url, ProducerEpoch epoch, JsonLineEncoder encoder) {
        this.encoder = encoder;
        channel = new Bootstrap()
                .group(eventLoop)
                .channel(SocketTransport.getChannelClass())
                .handler(new HttpClientCodec())
                .connect(url.getHost(), url.getPort())
                .syncUninterruptibly()
                .channel();
        channel.pipeline().addLast(this);
        HttpRequest request = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.POST,
                "/v1/transactions?sequence=1&producer=%s&producer_epoch=%s".formatted(epoch.producerId(), epoch.id()));
        request.headers()
                .set(HttpHeaderNames.HOST, url.getHost() + ":" + url.getPort())
                .set(
                        HttpHeaderNames.AUTHORIZATION,
                        "Basic "
                                + Base64.getEncoder()
                                        .encodeToString(url.getUserInfo().getBytes(UTF_8)));
        HttpUtil.setTransferEncodingChunked(request, true);
        channel.writeAndFlush(request);
    }

    /** Returns a factory of senders that connect to the gateways in turn. */
    static Function<LockstepClient, SegmentSender> createFactory(List<URI> urls, Workload workload) {
        if (urls.isEmpty() || !urls.stream().allMatch(url -> "http".equals(url.getScheme()))) {
            throw new LockstepException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "--http-input needs a local cluster, or --http-url without TLS");
        }
        List<CatalogTable> tables = WorkloadCatalog.listTables(workload);
        AtomicInteger senderCount = new AtomicInteger();
        return client -> {
            Map<Integer, TableDefinition> tablesById = Maps.uniqueIndex(
                    Lists.transform(tables, table -> client.getTable(table.name())), TableDefinition::id);
            URI url = urls.get(senderCount.getAndIncrement() % urls.size());
            return new HttpSegmentSender(
                    url, openEpoch(url), new JsonLineEncoder(id -> Objects.requireNonNull(tablesById.get(id))));
        };
    }

    private static ProducerEpoch openEpoch(URI url) {
        try {
            return new Gateway(new Gateway.Urls(url, url), Optional.empty())
                    .getHttp()
                    .openEpoch("bench-" + UUID.randomUUID(), 1);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while opening a producer epoch", interruption);
        }
    }

    @Override
    public CompletableFuture<Commit> sendSegments(List<ChangeSegment> segments) {
        ByteWriter lines = new ByteWriter();
        encoder.writeLines(segments, lines);
        sentCount += segments.getLast().getTransactionCount();
        PendingCommit pending = new PendingCommit(sentCount, new CompletableFuture<>());
        permits.acquireUninterruptibly();
        eventLoop.execute(() -> {
            pendingCommits.add(pending);
            if (channel.isActive()) {
                channel.writeAndFlush(
                        new DefaultHttpContent(Unpooled.wrappedBuffer(lines.getArray(), 0, lines.getSize())));
            } else {
                failPendingCommits();
            }
        });
        return pending.result().whenComplete((_, _) -> permits.release());
    }

    @Override
    public void close() {
        permits.acquireUninterruptibly(MAX_UNACKNOWLEDGED_COUNT);
        channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).awaitUninterruptibly();
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpContent content) throws IOException {
        byte[] bytes = ByteBufUtil.getBytes(content.content());
        int start = 0;
        for (int index = 0; index < bytes.length; index++) {
            if (bytes[index] == '\n') {
                replyLine.write(bytes, start, index - start);
                start = index + 1;
                finishReplyLine();
            }
        }
        replyLine.write(bytes, start, bytes.length - start);
        if (content instanceof LastHttpContent) {
            channel.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        channel.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failPendingCommits();
    }

    /** Parses only the lines that end a segment. An error is the last line of the reply. */
    private void finishReplyLine() throws IOException {
        lastReplyLine = replyLine.toByteArray();
        replyLine.reset();
        PendingCommit oldest = pendingCommits.peek();
        if (oldest != null && ++replyCount == oldest.sequence()) {
            JsonNode reply = MAPPER.readTree(lastReplyLine);
            Commit commit = new Commit(
                    replyCount,
                    reply.required("timestamp").asLong(),
                    reply.required("index").asInt());
            pendingCommits.remove().result().complete(commit);
        }
    }

    private void failPendingCommits() {
        IOException failure = new IOException(
                "the HTTP reply has ended with " + new String(lastReplyLine, UTF_8) + replyLine.toString(UTF_8));
        pendingCommits.forEach(pending -> pending.result().completeExceptionally(failure));
        pendingCommits.clear();
    }
}
