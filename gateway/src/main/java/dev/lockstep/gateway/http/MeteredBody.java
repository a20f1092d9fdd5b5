package dev.lockstep.gateway.http;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.gateway.ingest.IngestMemory;
import java.io.FilterInputStream;
import java.io.IOException;
import java.time.Duration;

/**
 * A request body that reserves the memory which parsing its bytes takes, and fails the read that would exceed the limit.
 * The request's thread owns it.
 */
final class MeteredBody extends FilterInputStream {
    /** The parser holds a value as UTF-16 segments, as one array, as a string and as UTF-8, and the pool copies it. */
    private static final int CHANGE_EXPANSION_FACTOR = 6;

    /** The builder holds finished changes as words and pooled values, and encodes a copy. */
    private static final int SEGMENT_EXPANSION_FACTOR = 3;

    /** A builder is full before it holds the values of more input than this, apart from its last change. */
    private static final long MAX_SEGMENT_INPUT_BYTES = 2 << 20;

    private static final long GRANULE_BYTES = 32 << 10;

    /** How long an upload keeps the growth permit while it waits for its client. */
    private static final Duration PERMIT_IDLE_TIMEOUT = Duration.ofMillis(250);

    private final RequestBody body;
    private final IngestMemory memory;
    private final IngestMemory.UserShare share;
    private final MemoryAccount.Reservation shareReservation;
    private final MemoryAccount.Reservation reservation;
    private final ChangeSegmentBuilder builder;
    private final TransactionReply reply;
    private boolean hasGrowthPermit;
    private int changeCount;
    private long changeBytes;
    private long segmentBytes;

    /** The builder keeps the buffers of its largest segment. */
    private long maxSegmentBytes;

    MeteredBody(
            RequestBody body,
            IngestMemory memory,
            String userName,
            ChangeSegmentBuilder builder,
            TransactionReply reply) {
        super(body);
        this.body = body;
        this.memory = memory;
        this.share = memory.getUserShare(userName);
        this.shareReservation = share.openReservation();
        this.reservation = memory.openReservation();
        this.builder = builder;
        this.reply = reply;
    }

    /** Records that the builder has been emptied. */
    void startSegment() {
        changeBytes = 0;
        segmentBytes = 0;
        releaseGrowthPermit();
    }

    void startLine() {
        changeBytes = 0;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (hasGrowthPermit && !body.isAtLineEnd() && !body.awaitInput(PERMIT_IDLE_TIMEOUT)) {
            releaseGrowthPermit();
        }
        int count = in.read(target, offset, length);
        if (count > 0) {
            changeBytes = (builder.getChangeCount() == changeCount ? changeBytes : 0) + count;
            changeCount = builder.getChangeCount();
            segmentBytes += count;
            maxSegmentBytes = Math.clamp(segmentBytes, maxSegmentBytes, MAX_SEGMENT_INPUT_BYTES);
            reserveBytes(CHANGE_EXPANSION_FACTOR * changeBytes
                    + SEGMENT_EXPANSION_FACTOR * maxSegmentBytes
                    + reply.getUnsentBytes());
        }
        return count;
    }

    /** Releases the memory, and leaves the body open. */
    @Override
    public void close() {
        reservation.close();
        shareReservation.close();
        releaseGrowthPermit();
    }

    private void releaseGrowthPermit() {
        if (hasGrowthPermit) {
            hasGrowthPermit = false;
            share.releaseGrowthPermit();
        }
    }

    private void reserveBytes(long sizeBytes) {
        long roundedBytes = (sizeBytes / GRANULE_BYTES + 1) * GRANULE_BYTES;
        if (!hasGrowthPermit && roundedBytes > Math.max(GRANULE_BYTES, reservation.getSizeBytes())) {
            hasGrowthPermit = share.acquireGrowthPermit();
        }
        if (roundedBytes == reservation.getSizeBytes()) {
            return;
        }
        LockstepException refusal = share.tryResize(shareReservation, roundedBytes);
        refusal = refusal == null ? memory.tryResize(reservation, roundedBytes) : refusal;
        if (refusal != null) {
            throw refusal;
        }
    }
}
