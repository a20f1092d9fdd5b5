package dev.lockstep.worker.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.lockstep.log.BlobKind;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.shard.ShardThread;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes one shard's checkpoint in slices while its thread would be idle, and uploads the parts at a limited rate. */
final class ShardUpload {
    private static final int MAX_UPLOADS_IN_FLIGHT = 4;
    private static final long READ_POLL_NANOS = 1_000_000;

    private record Slices(List<byte[]> parts, @Nullable CheckpointWriter completeWriter) {}

    private final Environment environment;
    private final ObjectClient blobs;
    private final PartAccess partAccess;
    private final ShardThread thread;
    private final UploadSchedule schedule;
    private final Consumer<CheckpointManifest> receiver;
    private final Map<Integer, byte[]> locators = new TreeMap<>();
    private @Nullable CheckpointWriter completeWriter;
    private int partCount;
    private long writtenBytes;
    private long nextTaskNanos;
    private boolean isTaskPending;
    private boolean isCancelled;

    /** Confined to the shard's thread; null once the upload is cancelled. */
    private @Nullable CheckpointWriter writer;

    ShardUpload(
            Environment environment,
            ObjectClient blobs,
            PartAccess partAccess,
            ShardThread thread,
            UploadSchedule schedule,
            Consumer<CheckpointManifest> receiver) {
        this.environment = environment;
        this.blobs = blobs;
        this.partAccess = partAccess;
        this.thread = thread;
        this.schedule = schedule;
        this.receiver = receiver;
    }

    /** Captures the state as it is before the next step. */
    void start(@Nullable CheckpointManifest base) {
        thread.runBeforeNextStep(shard -> writer = shard.beginCheckpoint(base));
        nextTaskNanos = blobs.getWriteStartNanos();
        scheduleTask();
    }

    /** See {@link CheckpointWriter#getReusedTimestamp}. The upload must be complete. */
    long getReusedTimestamp() {
        return requireNonNull(completeWriter).getReusedTimestamp();
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    /** Call it between steps. */
    void cancel() {
        isCancelled = true;
        thread.runBeforeNextStep(_ -> {
            if (writer != null && !writer.isComplete()) {
                writer.close();
            }
            writer = null;
        });
    }

    private void scheduleTask() {
        if (isCancelled || isTaskPending) {
            return;
        }
        if (completeWriter != null) {
            if (locators.size() == partCount) {
                receiver.accept(completeWriter.finish(List.copyOf(locators.values())));
            }
        } else if (partCount - locators.size() < MAX_UPLOADS_IN_FLIGHT) {
            isTaskPending = true;
            long delayNanos = nextTaskNanos - environment.getClock().getNanos();
            if (delayNanos > 0) {
                environment.getScheduler().schedule(Duration.ofNanos(delayNanos), this::submitTask);
            } else {
                submitTask();
            }
        }
    }

    private void submitTask() {
        thread.runSlices(this::writeSlice, this::uploadParts);
    }

    /** Returns nothing until a slice has completed a part or the checkpoint, or waits for a read. */
    private Optional<Slices> writeSlice() {
        if (writer == null) {
            return Optional.of(new Slices(List.of(), null));
        }
        List<byte[]> parts = writer.isComplete() ? List.of() : writer.writeSlice();
        if (writer.isComplete()) {
            return Optional.of(new Slices(parts, writer));
        }
        return parts.isEmpty() && !writer.isWaiting() ? Optional.empty() : Optional.of(new Slices(parts, null));
    }

    private void uploadParts(Slices slices) {
        isTaskPending = false;
        completeWriter = slices.completeWriter;
        if (slices.parts.isEmpty()) {
            nextTaskNanos = Math.max(nextTaskNanos, environment.getClock().getNanos() + READ_POLL_NANOS);
        }
        for (byte[] part : slices.parts) {
            int index = partCount++;
            writtenBytes += part.length;
            long durationNanos = part.length
                    * 1_000_000_000L
                    / schedule.getBytesPerSecond(environment.getClock().getNanos() - blobs.getWriteStartNanos());
            nextTaskNanos = Math.max(nextTaskNanos, environment.getClock().getNanos() - durationNanos) + durationNanos;
            blobs.writeObject(part, BlobKind.CHECKPOINT, object -> {
                partAccess.offerPart(object, part);
                locators.put(index, object.encode());
                scheduleTask();
            });
        }
        scheduleTask();
    }
}
