package dev.lockstep.gateway.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Hands a connection's decoded input from its event loop to its virtual thread, and stops reading while it is full. */
final class HttpInbox extends SimpleChannelInboundHandler<HttpObject> {
    private static final long MAX_QUEUED_BYTES = 512 << 10;
    private static final long ITEM_OVERHEAD_BYTES = 1024;

    sealed interface Item {}

    record Head(HttpRequest request) implements Item {}

    record Content(byte[] bytes, boolean isLast) implements Item {}

    /** The connection has closed, timed out or sent a malformed body. */
    record End() implements Item {}

    private final Channel channel;
    private final BlockingQueue<Item> items = new LinkedBlockingQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private Runnable inputEndListener = () -> {};
    private boolean hasInputEnded;
    private boolean hasEnded;

    HttpInbox(Channel channel) {
        this.channel = channel;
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

    boolean isEmpty() {
        return items.isEmpty();
    }

    Item takeItem(Duration timeout) {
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
        hasEnded |= item == null || item instanceof End;
        if (item != null && queuedBytes.getAndAdd(-getSizeBytes(item)) >= MAX_QUEUED_BYTES) {
            channel.eventLoop().execute(this::updateReading);
        }
        return item == null ? new End() : item;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request) {
            addItem(new Head(request));
        } else if (message.decoderResult().isFailure()) {
            addItem(new End());
        } else if (message instanceof HttpContent content) {
            addItem(new Content(ByteBufUtil.getBytes(content.content()), content instanceof LastHttpContent));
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
        queuedBytes.addAndGet(getSizeBytes(item));
        items.add(item);
        if (item instanceof End) {
            handleInputEnd();
        }
        updateReading();
    }

    private void updateReading() {
        channel.config().setAutoRead(queuedBytes.get() < MAX_QUEUED_BYTES);
    }

    private static long getSizeBytes(Item item) {
        return ITEM_OVERHEAD_BYTES + (item instanceof Content content ? content.bytes().length : 0);
    }
}
