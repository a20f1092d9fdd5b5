package dev.lockstep.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.gateway.connection.ChannelFeedSink;
import dev.lockstep.gateway.json.JsonFeedFormat;
import dev.lockstep.gateway.json.JsonSupport;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.transport.runtime.LingeringClose;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A feed as server-sent events, one for each timestamp. Each page of a large event is a {@code data} line of its own,
 * and the event's id then comes last, so that no client can take the cursor of an event that it received in part.
 */
final class EventStreamSink extends ChannelFeedSink {
    private static final String CONTENT_TYPE = "text/event-stream";
    private static final String RETRY_FIELD = "retry: 250\n";

    private final HttpExchange exchange;
    private final List<FeedView> views;
    private final byte[][] quotedNames;
    private final long maxSnapshotRowCount;
    private final Runnable credentialCheck;
    private final BitSet writtenViews = new BitSet();
    private long snapshotRowCount;
    private boolean isInEvent;
    private boolean isResponseComplete;
    private int openViewIndex = -1;

    EventStreamSink(
            HttpExchange exchange,
            AtomicLong sharedQueuedBytes,
            List<FeedView> views,
            long maxSnapshotRowCount,
            Runnable credentialCheck) {
        super(exchange.channel, sharedQueuedBytes);
        this.exchange = exchange;
        this.views = views;
        this.quotedNames =
                views.stream().map(view -> JsonSupport.encodeValue(view.name())).toArray(byte[][]::new);
        this.maxSnapshotRowCount = maxSnapshotRowCount;
        this.credentialCheck = credentialCheck;
    }

    /** Answers with an empty stream, after which an EventSource reconnects, whereas it gives up on status 503. */
    static void sendRetry(HttpExchange exchange, LockstepException failure) {
        exchange.sendResponse(
                HttpResponseStatus.OK,
                CONTENT_TYPE,
                (RETRY_FIELD + ": " + failure.getCode().getWireName() + "\n").getBytes(UTF_8));
    }

    @Override
    public FeedFormat getFormat() {
        return JsonFeedFormat.INSTANCE;
    }

    @Override
    protected void encodeStart(ByteWriter writer) {
        exchange.setHeader("x-accel-buffering", "no");
        exchange.startStream(CONTENT_TYPE);
        JsonSupport.writeAscii(RETRY_FIELD, writer);
    }

    @Override
    protected void encodeEvent(FeedEvent event, ByteWriter writer) {
        credentialCheck.run();
        if (event.isSnapshot()) {
            countSnapshotRows(event);
        }
        String cursor = event.getCursor().toString();
        boolean isWhole = event.isComplete() && !isInEvent;
        if (isWhole) {
            JsonSupport.writeAscii("id: " + cursor + "\n", writer);
        }
        JsonSupport.writeAscii("data: ", writer);
        if (!isInEvent) {
            writeHeader(event, writer);
        }
        event.parts().forEach(part -> writePart(part, writer));
        isInEvent = !event.isComplete();
        if (event.isComplete()) {
            if (event.isSnapshot()) {
                writeEmptyViews(event.errors(), writer);
            }
            closeChanges(writer);
            writeErrors(event.errors(), writer);
            JsonSupport.writeAscii(",\"cursor\":\"" + cursor + "\"}\n", writer);
        }
        if (event.isComplete() && !isWhole) {
            JsonSupport.writeAscii("id: " + cursor + "\n", writer);
        }
        writer.writeByte('\n');
    }

    @Override
    protected void encodeFailure(LockstepException failure, ByteWriter writer) {
        if (!exchange.isResponseStarted()) {
            if (failure.getCode().isRetryable()) {
                sendRetry(exchange, failure);

            } else {
                exchange.sendFailure(failure);
            }
            isResponseComplete = true;
        } else if (!failure.getCode().isRetryable()) {
            byte[] error = JsonSupport.encodeFailure(failure);
            JsonSupport.writeAscii("event: error\ndata: ", writer);
            if (isInEvent) {
                // The lines already sent belong to this event, so the error becomes a field of their object.
                closeChanges(writer);
                error[0] = ',';
            }
            JsonSupport.writeAscii("\n\n", writer.writeRaw(error));
            isInEvent = false;
        }
    }

    @Override
    protected void closeChannel() {
        if (!isResponseComplete && !isInEvent) {
            channel.write(LastHttpContent.EMPTY_LAST_CONTENT);
        }
        LingeringClose.closeChannel(channel);
    }

    private void countSnapshotRows(FeedEvent event) {
        snapshotRowCount +=
                event.parts().stream().mapToLong(FeedEvent.Part::rowCount).sum();
        if (snapshotRowCount > maxSnapshotRowCount) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the snapshot has more than max_snapshot_rows=%d rows; add a filter",
                    maxSnapshotRowCount);
        }
    }

    private void writeHeader(FeedEvent event, ByteWriter writer) {
        JsonSupport.writeAscii("{\"timestamp\":", writer);
        TextOutput.writeLong(event.timestamp(), writer);
        if (event.isSnapshot()) {
            ObjectNode schemas = JsonSupport.MAPPER.createObjectNode();
            views.forEach(view -> schemas.set(view.name(), JsonSupport.describeColumns(view.columns())));
            JsonSupport.writeAscii(",\"snapshot\":true,\"schemas\":", writer);
            writer.writeRaw(JsonSupport.encodeValue(schemas));
        }
        JsonSupport.writeAscii(event.isResumable() ? ",\"changes\":{" : ",\"resumable\":false,\"changes\":{", writer);
    }

    private void writePart(FeedEvent.Part part, ByteWriter writer) {
        if (part.viewIndex() == openViewIndex) {
            writer.writeByte(',');
        } else {
            if (openViewIndex >= 0) {
                writer.writeByte(']').writeByte(',');
            }
            writer.writeRaw(quotedNames[part.viewIndex()]).writeByte(':').writeByte('[');
            openViewIndex = part.viewIndex();
        }
        writer.writeRaw(part.bytes());
        writtenViews.set(part.viewIndex());
    }

    /** A snapshot names every view that is not in error, even if it has no rows. */
    private void writeEmptyViews(List<FeedEvent.ViewError> errors, ByteWriter writer) {
        errors.forEach(error -> writtenViews.set(error.viewIndex()));
        for (int index = writtenViews.nextClearBit(0); index < views.size(); index = writtenViews.nextClearBit(index)) {
            writePart(new FeedEvent.Part(index, 0, new byte[0]), writer);
        }
    }

    private void closeChanges(ByteWriter writer) {
        JsonSupport.writeAscii(openViewIndex >= 0 ? "]}" : "}", writer);
        openViewIndex = -1;
    }

    private void writeErrors(List<FeedEvent.ViewError> errors, ByteWriter writer) {
        if (!errors.isEmpty()) {
            ObjectNode errorsByView = JsonSupport.MAPPER.createObjectNode();
            errors.forEach(error -> errorsByView.set(
                    views.get(error.viewIndex()).name(), JsonSupport.describeError(error.code(), error.message())));
            JsonSupport.writeAscii(",\"errors\":", writer);
            writer.writeRaw(JsonSupport.encodeValue(errorsByView));
        }
    }
}
