package dev.lockstep.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.gateway.connection.ChannelTasks;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.json.JsonSupport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Streams one line for each transaction. Many clients read nothing until their upload ends, so unsent lines wait as
 * one small record for each segment and never hold the upload back. The state is confined to the channel's event loop.
 */
final class TransactionReply implements CommitListener {
    private static final String CONTENT_TYPE = "application/x-ndjson";
    private static final int WRITE_BYTES = 64 << 10;
    private static final long RANGE_BYTES = 40;
    private static final int MAX_UNSENT_RANGE_COUNT = 1 << 18;

    private record Range(int transactionCount, long timestamp, int firstIndex) {}

    private final HttpExchange exchange;
    private final boolean hasProducer;
    private final Deque<Range> unsentRanges = new ArrayDeque<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private long expectedCount = Long.MAX_VALUE;
    private long committedCount;
    private boolean isWriting;
    private volatile int unsentRangeCount;
    private volatile @Nullable LockstepException failure;

    TransactionReply(HttpExchange exchange, boolean hasProducer) {
        this.hasProducer = hasProducer;
        this.exchange = exchange;
    }

    /** Returns the memory of the lines that wait for the client to read. */
    long getUnsentBytes() {
        return RANGE_BYTES * unsentRangeCount;
    }

    boolean hasEnded() {
        return failure != null || completion.isDone();
    }

    /** Ends the reply once transactionCount lines are written. */
    void setExpectedCount(long transactionCount) {
        updateState(() -> expectedCount = transactionCount);
    }

    void awaitCompletion() {
        completion.join();
    }

    @Override
    public void handleCommit(int transactionCount, long timestamp, int firstIndex) {
        exchange.seenTimestamp.accumulate(timestamp);
        updateState(() -> {
            committedCount += transactionCount;
            unsentRanges.add(new Range(transactionCount, timestamp, firstIndex));
            if (unsentRanges.size() > MAX_UNSENT_RANGE_COUNT) {
                exchange.channel.close();
            }
        });
    }

    @Override
    public void handleFailure(LockstepException cause) {
        updateState(() -> failure = hasProducer ? ProducerRequests.describeFailure(cause) : cause);
    }

    private void updateState(Runnable update) {
        boolean isScheduled = ChannelTasks.tryExecute(exchange.channel, () -> {
            update.run();
            writeLines();
            unsentRangeCount = unsentRanges.size();
        });
        if (!isScheduled) {
            completion.complete(null);
        }
    }

    private void writeLines() {
        if (isWriting || completion.isDone()) {
            return;
        }
        LockstepException cause = failure;
        if (cause != null && committedCount == 0) {
            HttpRouter.sendFailure(exchange, TransactionEndpoint.TRANSACTIONS_PATH, cause);
            completion.complete(null);
            return;
        }
        ByteWriter writer = encodeRanges();
        boolean isLast = unsentRanges.isEmpty() && (cause != null || committedCount == expectedCount);
        if (isLast && cause != null) {
            writer.writeRaw(JsonSupport.encodeFailure(cause)).writeByte('\n');
            if (hasProducer) {

                ProducerRequests.closeAfterErrorLine(exchange);
            }
        }
        if (isLast && !exchange.isResponseStarted()) {
            exchange.sendResponse(HttpResponseStatus.OK, CONTENT_TYPE, writer.toByteArray());
            completion.complete(null);
        } else if (isLast || writer.getSize() > 0) {
            writeChunk(Unpooled.wrappedBuffer(writer.getArray(), 0, writer.getSize()), isLast);
        }
    }

    private void writeChunk(ByteBuf chunk, boolean isLast) {
        if (!exchange.isResponseStarted()) {
            exchange.startStream(CONTENT_TYPE);
        }
        isWriting = true;
        exchange.channel
                .writeAndFlush(isLast ? new DefaultLastHttpContent(chunk) : chunk)
                .addListener(written -> updateState(() -> {
                    isWriting = false;
                    if (!written.isSuccess()) {
                        completion.complete(null);
                    }
                }));
        if (isLast) {
            completion.complete(null);
        }
    }

    private ByteWriter encodeRanges() {
        ByteWriter writer = new ByteWriter();
        for (Range range; writer.getSize() < WRITE_BYTES && (range = unsentRanges.poll()) != null; ) {
            byte[] prefix = ("{\"timestamp\":" + range.timestamp() + ",\"index\":").getBytes(UTF_8);
            for (int offset = 0; offset < range.transactionCount(); offset++) {
                TextOutput.writeLong((long) range.firstIndex() + offset, writer.writeRaw(prefix));
                writer.writeByte('}').writeByte('\n');
            }
        }
        return writer;
    }
}
