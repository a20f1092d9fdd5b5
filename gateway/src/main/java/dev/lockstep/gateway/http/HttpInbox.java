package dev.lockstep.gateway.http;

import com.google.common.primitives.Bytes;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Hands a connection's decoded input from its event loop to its virtual thread, and stops reading while it is full. */
final class HttpInbox extends SimpleChannelInboundHandler<HttpObject> {
    private static final long MAX_QUEUED_BYTES = 512 << 10;
    private static final long ITEM_OVERHEAD_BYTES = 1024;

    /** Above this total of all connections, each reads only when its queue is empty. */
    private static final long SHARED_PRESSURE_BYTES = Runtime.getRuntime().maxMemory() / 32;

    /** Above this total, a connection that queues more than a small request is refused. */
    private static final long MAX_SHARED_BYTES = 3 * SHARED_PRESSURE_BYTES;

    private static final long SMALL_REQUEST_BYTES = 8 << 10;
    private static final AtomicLong SHARED_BYTES = new AtomicLong();

    sealed interface Item {}

    record Head(HttpRequest request) implements Item {}

    /** arrivalNanos is a value of {@link System#nanoTime}. */
    record Content(byte[] bytes, boolean isLast, long arrivalNanos) implements Item {}

    /** The connection has closed, timed out or sent a malformed body. */
    record End() implements Item {}

    /** The gateway has dropped the connection's further input for lack of memory. */
    record Overflow() implements Item {}

    private final Channel channel;
    private final long maxSharedBytes;
    private final BlockingQueue<Item> items = new LinkedBlockingQueue<>();
    private volatile long queuedBytes;
    private volatile boolean isFull;
    private volatile boolean isDiscarding;
    private volatile boolean hasOverflowed;
    private Runnable inputEndListener = () -> {};
    private volatile boolean hasInputEnded;
    private boolean hasEnded;

    HttpInbox(Channel channel) {
        this(channel, MAX_SHARED_BYTES);
    }

    HttpInbox(Channel channel, long maxSharedBytes) {
        this.channel = channel;
        this.maxSharedBytes = maxSharedBytes;
    }

    /** Replaces the listener that runs once the client has ended its input, which is also how a disconnect shows. */
    synchronized void setInputEndListener(Runnable listener) {
        inputEndListener = listener;
        if (hasInputEnded) {
            listener.run();
        }
    }

    private synchronized void handleInputEnd() {
        if (!hasInputEnded) {
            hasInputEnded = true;
            inputEndListener.run();
        }
    }

    boolean hasQueuedRequest() {
        return items.stream().anyMatch(Head.class::isInstance);
    }

    boolean hasOverflowed() {
        return hasOverflowed;
    }

    /** Returns whether the queue has a line feed of the current body, or its end. */
    boolean hasLineEnd() {
        return items.stream().anyMatch(HttpInbox::hasLineEnd);
    }

    static boolean hasLineEnd(Item item) {
        return !(item instanceof Content(byte[] bytes, boolean isLast, long _))
                || isLast
                || Bytes.contains(bytes, (byte) '\n');
    }

    /** Returns the next item. A timeout ends the input. */
    Item takeItem(Duration timeout) {
        Item item = pollItem(timeout);
        hasEnded |= item == null;
        return item == null ? new End() : item;
    }

    /** Returns the next item, or null after the timeout. */
    @Nullable
    Item pollItem(Duration timeout) {
        if (hasEnded) {
            return new End();
        }
        Item item;
        try {
            item = items.poll(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            item = null;
        }
        hasEnded |= item instanceof End || item instanceof Overflow;
        if (item != null && addQueuedBytes(-getSizeBytes(item))) {
            channel.eventLoop().execute(this::updateReading);
        }
        return item;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request) {
            addItem(new Head(request));
        } else if (message.decoderResult().isFailure()) {
            addItem(new End());
        } else if (message instanceof HttpContent content) {
            addItem(new Content(
                    ByteBufUtil.getBytes(content.content()), content instanceof LastHttpContent, System.nanoTime()));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        addItem(new End());
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            addItem(new End());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void addItem(Item item) {
        if (item instanceof End) {
            enqueueItem(item);
            handleInputEnd();
        } else if (!hasOverflowed && !isDiscarding) {
            if (SHARED_BYTES.get() > maxSharedBytes && queuedBytes > SMALL_REQUEST_BYTES) {
                dropQueuedInput();
            } else {
                enqueueItem(item);
            }
        }
        updateReading();
    }

    private void enqueueItem(Item item) {
        addQueuedBytes(getSizeBytes(item));
        items.add(item);
    }

    /** Keeps only the head of the next request, so that its client gets an error response. */
    private void dropQueuedInput() {
        hasOverflowed = true;
        stopDecoding();
        List<Item> droppedItems = new ArrayList<>();
        items.drainTo(droppedItems);
        droppedItems.forEach(item -> addQueuedBytes(-getSizeBytes(item)));
        if (!droppedItems.isEmpty() && droppedItems.getFirst() instanceof Head head) {
            enqueueItem(head);
        }
        enqueueItem(new Overflow());
    }

    /** Discards further bytes before the codec, which would retain an entry for each request that gets no response. */
    private void stopDecoding() {
        ChannelHandlerContext codec = channel.pipeline().context(HttpServerCodec.class);
        if (codec != null) {
            channel.pipeline().addBefore(codec.name(), null, new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object message) {
                    ReferenceCountUtil.release(message);
                }
            });
        }
    }

    /** Drops the queued input and all later input. */
    synchronized void discardInput() {
        addQueuedBytes(-queuedBytes);
        isDiscarding = true;
        isFull = false;
        items.clear();
    }

    /** Returns whether the change allows reading to resume. */
    private synchronized boolean addQueuedBytes(long sizeBytes) {
        if (isDiscarding) {
            return false;
        }
        boolean wasFull = isFull;
        queuedBytes += sizeBytes;
        isFull = queuedBytes >= (SHARED_BYTES.addAndGet(sizeBytes) > SHARED_PRESSURE_BYTES ? 1 : MAX_QUEUED_BYTES);
        return wasFull && !isFull;
    }

    private void updateReading() {
        channel.config().setAutoRead(!isFull || hasOverflowed);
    }

    private static long getSizeBytes(Item item) {
        return ITEM_OVERHEAD_BYTES + (item instanceof Content content ? content.bytes().length : 0);
    }
}
