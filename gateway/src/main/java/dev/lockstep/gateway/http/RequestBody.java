package dev.lockstep.gateway.http;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A request's body as a blocking stream, which can also be read as one stream for each line. */
final class RequestBody extends InputStream {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    private final HttpInbox inbox;
    private final Runnable firstReadHandler;
    private byte[] bytes = new byte[0];
    private HttpInbox.@Nullable Item nextItem;
    private long arrivalNanos;
    private int position;
    private boolean isStarted;
    private boolean isLast;
    private boolean isLineMode;
    private boolean isAtLineEnd;

    RequestBody(HttpInbox inbox, Runnable firstReadHandler) {
        this.inbox = inbox;
        this.firstReadHandler = firstReadHandler;
    }

    boolean isAtLineEnd() {
        return isAtLineEnd;
    }

    boolean isStarted() {
        return isStarted;
    }

    /** Makes the stream end after the next line feed. Returns false at the end of the body. */
    boolean startLine() throws IOException {
        isLineMode = true;
        isAtLineEnd = false;
        return fillBuffer();
    }

    /** Returns the time since the gateway received the first byte of the line that has just been started. */
    long getLineAgeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivalNanos);
    }

    /** Returns whether the next line can be read without waiting for the client. */
    boolean hasWholeLine() {
        return isLast
                || findLineFeed(bytes.length) >= 0
                || (nextItem != null && HttpInbox.hasLineEnd(nextItem))
                || inbox.hasLineEnd();
    }

    /** Waits until a read would not wait for the client, and returns false after the timeout. */
    boolean awaitInput(Duration timeout) {
        startReading();
        if (position < bytes.length || isLast) {
            return true;
        }
        nextItem = nextItem == null ? inbox.pollItem(timeout) : nextItem;
        return nextItem != null;
    }

    /** Skips the rest of the body, and returns false if it exceeds maxBytes. */
    boolean discardRemaining(long maxBytes) throws IOException {
        for (long discardedBytes = 0; fillBuffer(); position = bytes.length) {
            discardedBytes += bytes.length - position;
            if (discardedBytes > maxBytes) {
                return false;
            }
        }
        return true;
    }

    @Override
    public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : single[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        if (isAtLineEnd || !fillBuffer()) {
            return -1;
        }
        int count = Math.min(length, bytes.length - position);
        int lineFeedIndex = isLineMode ? findLineFeed(position + count) : -1;
        if (lineFeedIndex >= 0) {
            count = lineFeedIndex + 1 - position;
            isAtLineEnd = true;
        }
        System.arraycopy(bytes, position, target, offset, count);
        position += count;
        return count;
    }

    private void startReading() {
        if (!isStarted) {
            isStarted = true;
            firstReadHandler.run();
        }
    }

    private int findLineFeed(int endIndex) {
        return ByteBufUtil.indexOf(Unpooled.wrappedBuffer(bytes), position, endIndex, (byte) '\n');
    }

    private boolean fillBuffer() throws IOException {
        startReading();
        while (position == bytes.length && !isLast) {
            HttpInbox.Item item = nextItem == null ? inbox.takeItem(IDLE_TIMEOUT) : nextItem;
            nextItem = null;
            if (item instanceof HttpInbox.Overflow) {
                throw new LockstepException(
                        ErrorCode.OVERLOADED, "the gateway has no memory for the request body; retry later");
            }
            if (!(item instanceof HttpInbox.Content content)) {
                throw new EOFException("the request body is incomplete");
            }
            bytes = content.bytes();
            arrivalNanos = content.arrivalNanos();
            position = 0;
            isLast = content.isLast();
        }
        return position < bytes.length;
    }
}
