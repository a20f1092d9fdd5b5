package dev.lockstep.storage;

import dev.lockstep.log.BlobId;
import dev.lockstep.storage.LeaseService.WriterGrant;
import dev.lockstep.storage.LeaseService.WriterRelease;
import dev.lockstep.storage.LeaseService.WriterRequest;
import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A writer's side of its lease, which retains every blob that it writes until it releases the blob or loses the lease. So a crashed
 * writer's blobs need no search: they become garbage when its successor opens a lease of the same name.
 */
public final class WriteLease implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final Environment environment;
    private final LeaseService service;
    private final WriterRequest request;
    private final Runnable lossListener;
    private final CompletableFuture<WriterGrant> grant = new CompletableFuture<>();
    private final Map<String, Long> lastIdsByStream = new HashMap<>();
    private BlobRanges unsentReleases = BlobRanges.EMPTY;
    private boolean isReleasing;
    private boolean isClosed;

    /** Requests the lease; see {@link WriterRequest}. If {@code lossListener} runs, unreleased blobs may have been deleted. */
    public WriteLease(Environment environment, LeaseService service, String name, long epoch, Runnable lossListener) {
        this(
                environment,
                service,
                new WriterRequest(name, epoch, environment.getRandom().nextLong()),
                lossListener);
    }

    public WriteLease(Environment environment, LeaseService service, WriterRequest request, Runnable lossListener) {
        this.environment = environment;
        this.service = service;
        this.request = request;
        this.lossListener = lossListener;
        environment.getScheduler().execute(this::requestGrant);
    }

    /** Releases all blobs. */
    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            runWhenGranted(
                    () -> releaseBlobs(BlobRanges.forWriter(grant.resultNow().writerNumber())));
        }
    }

    public void runWhenGranted(Runnable action) {
        environment.whenComplete(grant, _ -> action.run(), environment::halt);
    }

    /** Returns the next id of {@code streamName}. Call it only after the grant. */
    BlobId createBlobId(String streamName) {
        WriterGrant granted = grant.resultNow();
        long uniqueId = lastIdsByStream.compute(
                streamName,
                (_, lastId) -> lastId == null ? environment.getRandom().nextLong() : lastId + 1);
        return BlobId.forWriter(
                granted.writerNumber(), Math.max(granted.uptimeMillis(), service.getUptimeMillis()), uniqueId);
    }

    /** The releases of one turn of the event loop share a request. */
    void releaseBlobs(BlobRanges blobs) {
        unsentReleases = unsentReleases.withBlobs(blobs);
        if (!isReleasing && !unsentReleases.isEmpty()) {
            isReleasing = true;
            environment.getScheduler().execute(this::sendReleases);
        }
    }

    private void requestGrant() {
        if (!isClosed) {
            environment.whenComplete(
                    service.openWriter(request),
                    granted -> {
                        if (granted.writerNumber() == 0) {
                            handleLoss();
                        } else {
                            grant.complete(granted);
                        }
                    },
                    _ -> environment.getScheduler().schedule(RETRY_DELAY, this::requestGrant));
        }
    }

    private void sendReleases() {
        BlobRanges sent = unsentReleases;
        environment.whenComplete(
                service.releaseBlobs(new WriterRelease(request, sent)),
                isHeld -> {
                    isReleasing = false;
                    unsentReleases = unsentReleases.withoutBlobs(sent);
                    if (isHeld) {
                        releaseBlobs(BlobRanges.EMPTY);
                    } else {
                        handleLoss();
                    }
                },
                _ -> environment.getScheduler().schedule(RETRY_DELAY, this::sendReleases));
    }

    private void handleLoss() {
        if (!isClosed) {
            isClosed = true;
            lossListener.run();
        }
    }
}
