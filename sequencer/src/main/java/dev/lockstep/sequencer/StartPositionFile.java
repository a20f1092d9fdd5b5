package dev.lockstep.sequencer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps a log node's {@link StartPosition} current, so that a restored cluster recognizes the directory however late it returns. */
final class StartPositionFile {
    private static final long UPDATE_INTERVAL_MILLIS = 10_000;

    private final Disk disk;
    private final List<String> fileNames = new ArrayList<>();
    private StartPosition stored = StartPosition.NONE;
    private CompletableFuture<?> update = completedFuture(true);

    StartPositionFile(Disk disk) {
        this.disk = disk;
    }

    StartPosition loadPosition(List<Disk.FileStatus> files) {
        files.stream()
                .map(Disk.FileStatus::name)
                .filter(name -> name.startsWith(StartPosition.FILE_PREFIX))
                .forEach(fileNames::add);
        stored = fileNames.stream()
                .flatMap(name -> StartPosition.parseFileName(name).stream())
                .findFirst()
                .orElse(StartPosition.NONE);
        return stored;
    }

    /** A failed update is repeated by a later call. */
    void updatePosition(StartPosition position) {
        if (update.isDone()
                && (position.startId() != stored.startId()
                        || position.uptimeMillis() - stored.uptimeMillis() >= UPDATE_INTERVAL_MILLIS)) {
            // A crash or a full disk may leave no file, which only weakens the check.
            update = CompletableFuture.allOf(
                            fileNames.stream().map(disk::delete).toArray(CompletableFuture[]::new))
                    .thenCompose(_ -> {
                        fileNames.clear();
                        fileNames.add(position.formatFileName());
                        return disk.replace(position.formatFileName(), List.of(), Lane.BULK);
                    })
                    .thenRun(() -> stored = position);
        }
    }
}
