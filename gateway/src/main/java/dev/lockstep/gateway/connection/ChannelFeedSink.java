package dev.lockstep.gateway.connection;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.QueuedParts;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The bounded buffer between a feed and a socket. Events queue by reference, so their shared bytes are copied only as
 * the socket takes them, and events that queue up leave in one system call.
 */
public abstract class ChannelFeedSink extends ChannelInboundHandlerAdapter implements FeedSink {
    private static final long MAX_QUEUED_BYTES = 4 << 20;
    /** The limit for each sink while all sinks together hold more than {@link #SHARED_BUDGET_BYTES}. */
    private static final long GUARANTEED_QUEUED_BYTES = 32 << 10;

    private static final long SHARED_BUDGET_BYTES =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

    /** The limit for each sink while half of the shared budget is free. It holds a page of history. */
    private static final long BURST_QUEUED_BYTES = 48 << 20;

    private static final int EVENT_OVERHEAD_BYTES = 160;
    private static final int WRITE_BYTES = 64 << 10;
    private static final ThreadLocal<ByteWriter> WRITERS = ThreadLocal.withInitial(ByteWriter::new);

    private record Item(
            Consumer<ByteWriter> encoder,
            long sizeBytes,
            @Nullable FeedEvent event) {}

    protected final Channel channel;

    private final AtomicLong sharedQueuedBytes;
    private final Queue<Item> queue = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
    private final AtomicBoolean needsResume = new AtomicBoolean();
    private final Runnable drainTask = this::drainQueue;
    private FeedService.@Nullable Feed feed;
    private boolean hasEnded;
    private String userName = "";
    private volatile boolean isRefused;

    private Supplier<CompletableFuture<Void>> catalogConfirmer = CompletableFuture::new;
    private boolean isAwaitingCatalog;

    /** How much of the queue an awaited confirmation covers, even if that was too slow to make the catalog recent. */
    private long confirmedBytes;

    /** A queued UNAVAILABLE failure, which does not wait behind events that lack a confirmation. */
    private volatile @Nullable LockstepException outage;

    /** The failure that has ended the user's access, or left it unconfirmed. It replaces the queued events and any earlier failure. */
    private volatile @Nullable LockstepException revocation;

    protected ChannelFeedSink(Channel channel, AtomicLong sharedQueuedBytes) {
        this.channel = channel;
        this.sharedQueuedBytes = sharedQueuedBytes;
    }

    /**
     * Opens the feed, which lasts until the channel closes. Call it on the channel's event loop. Each write waits for a result of
     * {@code catalogConfirmer}, so that a gateway that may have missed a revocation sends nothing.
     */
    public final void openFeed(
            FeedService service, Supplier<CompletableFuture<Void>> catalogConfirmer, FeedRequest request) {
        this.catalogConfirmer = catalogConfirmer;
        userName = request.userName();
        FeedService.Feed opened = service.openFeed(request, this);
        feed = opened;
        channel.pipeline().addLast(this);
        channel.closeFuture().addListener(_ -> {
            opened.close();
            scheduleDrain();
        });
    }

    // The encoding methods run on the channel's event loop.
    protected abstract void encodeStart(ByteWriter writer);

    /** Encodes an event. A {@link LockstepException} ends the feed. */
    protected abstract void encodeEvent(FeedEvent event, ByteWriter writer);

    protected abstract void encodeFailure(LockstepException failure, ByteWriter writer);

    /** Ends the connection after what has been written. */
    protected abstract void closeChannel();

    @Override
    public final boolean isWritable() {
        if (hasCapacity(1)) {
            return true;
        }
        needsResume.set(true);
        scheduleDrain();
        return false;
    }

    @Override
    public final void handleStart() {
        enqueueItem(new Item(this::encodeStart, EVENT_OVERHEAD_BYTES, null));
    }

    @Override
    public final void handleEvent(FeedEvent event) {
        long sizeBytes = event.getSizeBytes();
        if (sizeBytes <= WRITE_BYTES || event.parts().size() == 1) {
            enqueueEvent(event, sizeBytes + EVENT_OVERHEAD_BYTES);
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
        if (failure.getCode().getCategory() == ErrorCode.Category.ACCESS) {
            revocation = failure;
        } else if (failure.getCode() == ErrorCode.UNAVAILABLE) {
            outage = failure;
        }
        enqueueItem(new Item(
                _ -> {
                    throw requireNonNullElse(revocation, failure);
                },
                EVENT_OVERHEAD_BYTES,
                null));
    }

    @Override
    public final void handleRevocation(LockstepException refusal) {
        handleFailure(refusal);
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            scheduleDrain();
        }
    }

    /** A blocked feed resumes at half of the limit, so that it reads history in large steps. */
    private boolean hasCapacity(int divisor) {
        long sizeBytes = queuedBytes.get() * divisor;
        return sizeBytes < GUARANTEED_QUEUED_BYTES
                || (sizeBytes < MAX_QUEUED_BYTES && sharedQueuedBytes.get() < SHARED_BUDGET_BYTES)
                || (sizeBytes < BURST_QUEUED_BYTES && sharedQueuedBytes.get() < SHARED_BUDGET_BYTES / 2);
    }

    private void enqueueEvent(FeedEvent event, long sizeBytes) {
        if (isRefused) {
            return;
        }
        LockstepException refusal = QueuedParts.PROCESS.tryRetainEvent(event, userName);
        if (refusal == null) {
            enqueueItem(new Item(writer -> encodeEvent(event, writer), sizeBytes, event));
        } else {
            isRefused = true;
            handleFailure(refusal);
        }
    }

    private void enqueueItem(Item item) {
        queuedBytes.addAndGet(item.sizeBytes());
        sharedQueuedBytes.addAndGet(item.sizeBytes());
        queue.add(item);
        scheduleDrain();
    }

    private void scheduleDrain() {
        if (isDrainScheduled.compareAndSet(false, true)) {
            ChannelTasks.tryExecute(channel, drainTask);
        }
    }

    private void drainQueue() {
        isDrainScheduled.set(false);
        boolean isDiscarding = hasEnded || !channel.isActive();
        long maxBytes = isDiscarding ? Long.MAX_VALUE : channel.isWritable() ? authorizeQueuedBytes() : 0;
        if (maxBytes > 0) {
            writeItems(isDiscarding, maxBytes);
            if (!queue.isEmpty()) {
                scheduleDrain();
            }
        }
        if (!channel.isWritable()) {
            // The client decides when the rest is written, which may be long after the confirmation.
            confirmedBytes = 0;
        }
        if (needsResume.get() && hasCapacity(2) && needsResume.compareAndSet(true, false)) {
            requireNonNull(feed).resume();
        }
    }

    /** Returns how many queued bytes may be written now. If that is 0, another drain follows the catalog's confirmation. */
    private long authorizeQueuedBytes() {
        if (revocation != null) {
            return Long.MAX_VALUE;
        }
        if (confirmedBytes > 0) {
            return confirmedBytes;
        }
        if (!isAwaitingCatalog) {
            long sizeBytes = queuedBytes.get();
            CompletableFuture<Void> confirmation = catalogConfirmer.get();
            if (confirmation.isDone()) {
                return Long.MAX_VALUE;
            }
            isAwaitingCatalog = true;
            confirmation.thenRun(() -> ChannelTasks.tryExecute(channel, () -> {
                isAwaitingCatalog = false;
                confirmedBytes = sizeBytes;
                drainQueue();
            }));
        }
        if (outage == null) {
            return 0;
        }
        revocation = requireNonNullElse(revocation, outage);
        return Long.MAX_VALUE;
    }

    private void writeItems(boolean isDiscarding, long maxBytes) {
        ByteWriter writer = WRITERS.get();
        writer.clear();
        long remainingBytes = maxBytes;
        for (Item item; remainingBytes > 0 && writer.getSize() < WRITE_BYTES && (item = queue.poll()) != null; ) {
            remainingBytes -= item.sizeBytes();
            confirmedBytes = Math.max(0, confirmedBytes - item.sizeBytes());
            queuedBytes.addAndGet(-item.sizeBytes());
            sharedQueuedBytes.addAndGet(-item.sizeBytes());
            if (item.event() != null) {
                QueuedParts.PROCESS.releaseEvent(item.event(), userName);
            }
            if (!isDiscarding && !hasEnded && !(revocation != null && item.event() != null)) {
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
            closeChannel();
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
