package dev.lockstep.gateway.feed;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one subscriber the snapshot at its cursor, view by view and page by page, at the pace of its sink. The rows of
 * a view in error are withheld in memory for the first good event. Confined to the live thread.
 */
final class SnapshotStream {
    private static final long MAX_WITHHELD_BYTES = 16 << 20;

    private final FeedContext context;
    private final SnapshotPages pages;
    private final Subscriber subscriber;
    private final BiConsumer<Subscriber, Runnable> writabilityWaiter;
    private final List<FeedEvent.ViewError> errors;
    private final Runnable completionHandler;

    /** Whether the subscriber lacks only the views whose snapshots are withheld. */
    private final boolean isResuming;

    private long withheldBytes;
    private long reservedBytes;

    SnapshotStream(
            FeedContext context,
            SnapshotPages pages,
            Subscriber subscriber,
            List<FeedEvent.ViewError> errors,
            BiConsumer<Subscriber, Runnable> writabilityWaiter,
            Runnable completionHandler) {
        this.context = context;
        this.pages = pages;
        this.subscriber = subscriber;
        this.errors = errors;
        this.writabilityWaiter = writabilityWaiter;
        this.completionHandler = completionHandler;
        this.isResuming = subscriber.request.cursor() != null;
        if (!isResuming) {
            errors.forEach(error -> subscriber.withheldSnapshots.put(error.viewIndex(), new ArrayList<>()));
        }
    }

    void start() {
        sendView(0);
    }

    private void sendView(int firstViewIndex) {
        for (int viewIndex = firstViewIndex; viewIndex < subscriber.views.size(); viewIndex++) {
            if (!isResuming || subscriber.withheldSnapshots.containsKey(viewIndex)) {
                sendPage(viewIndex, null);
                return;
            }
        }
        if (!isResuming) {
            subscriber.completeTimestamp(true, List.of(), errors);
        }
        completionHandler.run();
    }

    private void sendPage(int viewIndex, @Nullable Supplier<CompletableFuture<RowPage>> continuation) {
        FeedFormat format =
                subscriber.withheldSnapshots.containsKey(viewIndex) ? ColumnarFormat.INSTANCE : subscriber.format;
        var key = new SnapshotPages.Key(subscriber.views.get(viewIndex), format, subscriber.cursor, continuation);
        writabilityWaiter.accept(
                subscriber,
                () -> context.whenComplete(
                        pages.getPage(key),
                        page -> {
                            deliverParts(viewIndex, page.parts());
                            if (page.nextPage() != null) {
                                sendPage(viewIndex, page.nextPage());
                            } else {
                                sendView(viewIndex + 1);
                            }
                        },
                        subscriber::fail));
    }

    private void deliverParts(int viewIndex, List<EncodedRows> parts) {
        List<byte[]> withheld = subscriber.withheldSnapshots.get(viewIndex);
        if (withheld != null) {
            parts.forEach(part -> withholdRows(viewIndex, withheld, part));
        } else if (!parts.isEmpty()) {
            subscriber.deliverEvent(new FeedEvent(
                    subscriber.cursor,
                    true,
                    false,
                    errors.isEmpty(),
                    parts.stream().map(part -> part.toPart(viewIndex)).toList(),
                    List.of()));
        }
    }

    private void withholdRows(int viewIndex, List<byte[]> withheld, EncodedRows rows) {
        FeedView view = subscriber.views.get(viewIndex);
        withheldBytes += rows.bytes().length;
        // The encoded rows, their values in a pool, and a buffer that may have twice the capacity.
        reservedBytes += 2L * rows.bytes().length
                + 2L * rows.rowCount() * (view.columns().size() + 1) * Long.BYTES;
        if (withheldBytes <= MAX_WITHHELD_BYTES && subscriber.tryReserveWithheldBytes(reservedBytes)) {
            withheld.add(rows.bytes());
            return;
        }
        boolean isLoading = errors.stream().anyMatch(error -> error.code() == ErrorCode.SOURCE_UNAVAILABLE);
        boolean isTooLarge = withheldBytes > MAX_WITHHELD_BYTES
                || reservedBytes > context.withheldAccount().getLimitBytes();
        ErrorCode code = isTooLarge ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OVERLOADED;
        subscriber.fail(LockstepException.format(
                isLoading ? ErrorCode.SOURCE_UNAVAILABLE : code,
                "view \"%s\" is in error, and its withheld snapshot exceeds %d encoded bytes or what other feeds have left of %s; subscribe once it is corrected",
                view.name(),
                MAX_WITHHELD_BYTES,
                context.withheldAccount().describeLimit()));
        withheld.clear();
    }
}
