package dev.lockstep.query;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.StatementResult.Command;
import dev.lockstep.sql.statement.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Runs CREATE SNAPSHOT and DROP SNAPSHOT, which take effect at once and cannot be rolled back. {@code effectListener} runs when one has, and {@code accessCheck} throws unless the cached catalog permits it. */
record SnapshotCommands(SnapshotService snapshots, Waiter waiter, Runnable accessCheck, Runnable effectListener) {
    private static final int MAX_NOTICE_COUNT = 100;

    /** Passes the timestamp of a new snapshot to {@code timestampReceiver}. */
    Command createSnapshot(Statement.CreateSnapshot create, LongConsumer timestampReceiver) {
        CompletableFuture<Optional<SnapshotService.Creation>> result =
                snapshots.createSnapshot(create.name(), create.retention(), accessCheck);
        try {
            SnapshotService.Creation creation = waiter.awaitCommit(result).orElse(null);
            if (creation == null) {
                return skipOrFail(
                        "CREATE SNAPSHOT",
                        create.ifNotExists(),
                        ErrorCode.DUPLICATE_OBJECT,
                        "snapshot \"%s\" already exists".formatted(create.name()));
            }
            effectListener.run();
            timestampReceiver.accept(creation.timestamp());
            return new Command(
                    "CREATE SNAPSHOT",
                    creation.unreadableNames().stream()
                            .limit(MAX_NOTICE_COUNT)
                            .map("\"%s\" is in error or backfilling, so it cannot be read in this snapshot"::formatted)
                            .toList());
        } finally {
            result.cancel(false);
        }
    }

    Command dropSnapshot(Statement.DropSnapshot drop) {
        if (!waiter.awaitCommit(snapshots.dropSnapshot(drop.name(), accessCheck))) {
            return skipOrFail(
                    "DROP SNAPSHOT",
                    drop.ifExists(),
                    ErrorCode.UNDEFINED_OBJECT,
                    "snapshot \"%s\" does not exist".formatted(drop.name()));
        }
        effectListener.run();
        return new Command("DROP SNAPSHOT");
    }

    private static Command skipOrFail(String tag, boolean isSkipped, ErrorCode code, String message) {
        if (!isSkipped) {
            throw new LockstepException(code, message);
        }
        return new Command(tag, List.of(message + ", skipping"));
    }
}
