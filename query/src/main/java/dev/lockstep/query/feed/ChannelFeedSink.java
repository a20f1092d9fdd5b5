package dev.lockstep.query.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Queues;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.LockstepException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bounded buffer between a feed and a socket. Events queue by reference, so their shared bytes are copied only as
 * the socket takes them, and events that queue up leave in one system call.
 */
public abstract class ChannelFeedSink extends ChannelInboundHandlerAdapter implements FeedSink {

    private static final int WRITE_BYTES = 64 << 10;
    private static final ThreadLocal<ByteWriter> WRITERS = ThreadLocal.withInitial(ByteWriter::new);

    private record Item(
            Consumer<ByteWriter> encoder, @Nullable FeedEvent event) {}

    protected final Channel channel;

    /** A dead node of a linked queue in the old generation would keep all later nodes alive. */
    private final Queue<Item> queue = Queues.synchronizedQueue(new ArrayDeque<>(2));

    private final FeedQueueSize queueSize = new FeedQueueSize();
    private final ChannelFutureListener closeListener = _ -> closeFeed();
    private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
    private final AtomicBoolean needsResume = new AtomicBoolean();
    private final Runnable drainTask = this::drainQueue;
    private FeedService.@Nullable Feed feed;
    private boolean hasEnded;
    private String userName = "";
    private volatile boolean isRefused;

    protected ChannelFeedSink(Channel channel) {
        this.channel = channel;
    }

    /** Opens the feed, which lasts until the channel closes. Call it on the channel's event loop. */
    public final void openFeed(FeedService service, FeedRequest request) {
        userName = request.userName();
        feed = service.openFeed(request, this);
        channel.pipeline().addLast(this);
        channel.closeFuture().addListener(closeListener);
    }

    /** Ends the feed and discards its queue, but leaves the channel open. Call it on the channel's event loop. */
    protected final void closeFeed() {
        hasEnded = true;
        requireNonNull(feed).close();
        channel.closeFuture().removeListener(closeListener);
        if (channel.pipeline().context(this) != null) {
            channel.pipeline().remove(this);
        }
        scheduleDrain();
    }

    // The encoding methods run on the channel's event loop.
    protected abstract void encodeStart(ByteWriter writer);

    /** Encodes an event. A {@link LockstepException} ends the feed. */
    protected abstract void encodeEvent(FeedEvent event, ByteWriter writer);

    protected abstract void encodeFailure(LockstepException failure, ByteWriter writer);

    /** Runs once the failure that ends the feed has been written. */
    protected abstract void handleEnd();

    @Override
    public final boolean isWritable() {
        if (queueSize.hasCapacity()) {
            return true;
        }
        needsResume.set(true);
        scheduleDrain();
        return false;
    }

    @Override
    public final void handleStart() {
        enqueueItem(new Item(this::encodeStart, null));
    }

    @Override
    public final void handleEvent(FeedEvent event) {
        if (event.getSizeBytes() <= WRITE_BYTES || event.parts().size() == 1) {
            enqueueEvent(event);
            return;
        }
        for (FeedEvent.Part part : event.parts()) {
            handleEvent(new FeedEvent(
                    event.timestamp(), event.isSnapshot(), false, event.isResumable(), List.of(part), List.of()));
        }
        if (event.isComplete()) {
            handleEvent(event.withParts(List.of()));
        }
    }

    @Override
    public final void handleFailure(LockstepException failure) {
        enqueueItem(new Item(
                _ -> {
                    throw failure;
                },
                null));
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            scheduleDrain();
        }
    }

    private void enqueueEvent(FeedEvent event) {
        if (isRefused) {
            return;
        }
        LockstepException refusal = QueuedParts.PROCESS.tryRetainEvent(event, userName);
        if (refusal == null) {
            queueSize.addEvent(event);
            enqueueItem(new Item(writer -> encodeEvent(event, writer), event));
        } else {
            isRefused = true;
            handleFailure(refusal);
        }
    }

    private void enqueueItem(Item item) {

        queue.add(item);
        scheduleDrain();
    }

    private void scheduleDrain() {
        if (isDrainScheduled.compareAndSet(false, true) && !channel.eventLoop().isShuttingDown()) {
            channel.eventLoop().execute(drainTask);
        }
    }

    private void drainQueue() {
        isDrainScheduled.set(false);
        boolean isDiscarding = hasEnded || !channel.isActive();
        if (isDiscarding || channel.isWritable()) {
            writeItems(isDiscarding);
            if (!queue.isEmpty()) {
                scheduleDrain();
            }
        }
        if (needsResume.get() && queueSize.canResume() && needsResume.compareAndSet(true, false)) {
            requireNonNull(feed).resume();
        }
    }

    private void writeItems(boolean isDiscarding) {
        ByteWriter writer = WRITERS.get();
        writer.clear();
        for (Item item; writer.getSize() < WRITE_BYTES && (item = queue.poll()) != null; ) {
            if (item.event() != null) {
                queueSize.removeEvent(item.event());
                QueuedParts.PROCESS.releaseEvent(item.event(), userName);
            }
            if (!isDiscarding && !hasEnded) {
                encodeItem(item, writer);
            }
        }
        if (writer.getSize() > 0) {
            channel.writeAndFlush(
                    channel.alloc().ioBuffer(writer.getSize()).writeBytes(writer.getArray(), 0, writer.getSize()),
                    channel.voidPromise());
        }
        if (hasEnded && !isDiscarding) {
            requireNonNull(feed).close();
            handleEnd();
        }
    }

    private void encodeItem(Item item, ByteWriter writer) {
        try {
            item.encoder().accept(writer);
        } catch (LockstepException failure) {
            hasEnded = true;
            encodeFailure(failure, writer);
        }
    }
}
