package dev.lockstep.sequencer;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.transport.rpc.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records, with what else another cluster needs in order to continue the log after any of them.
 *
 * @param retirements those that were committed among the records
 * @param seals those that were committed among the records, as far as the leader remembers them
 * @param workerStates by pool; like the following components, as of {@code latestTimestamp}
 * @param sealedTimestamp that of the default pool
 * @param isSynchronous whether no timestamp after the records reaches a client before it is archived
 * @param namedSnapshotHash see {@link dev.lockstep.storage.LeaseTable#hashSnapshots}; null up to release 0.2.0
 */
public record LogExcerpt(
        List<LoggedRecord> records,
        List<Retirement> retirements,
        List<Command.UpdatePoolSeal> seals,
        Map<String, WorkerState> workerStates,
        ClusterHistory history,
        long sealedTimestamp,
        long latestTimestamp,
        boolean isSynchronous,
        @Tag(660) @Nullable Long namedSnapshotHash) {
    /** A record, with its catalog's bytes, and the cluster uptime at its commit. */
    public record LoggedRecord(TimestampRecord record, long uptimeMillis) {
        public long getTimestamp() {
            return record.timestamp();
        }
    }

    /** A prefix of producer ids that was retired while {@code timestamp} was the latest. */
    public record Retirement(long timestamp, String prefix) {}

    public LogExcerpt withoutRecords() {
        return new LogExcerpt(
                List.of(),
                retirements,
                seals,
                workerStates,
                history,
                sealedTimestamp,
                latestTimestamp,
                false,
                namedSnapshotHash);
    }

    public List<BlobId> listInputBlobs() {
        return records.stream()
                .flatMap(logged -> logged.record.entries().stream())
                .flatMap(entry -> entry.chunks().stream())
                .map(BlobSlice::blob)
                .distinct()
                .toList();
    }

    /** Returns the command that imports the records after {@code afterTimestamp} through {@code endTimestamp}. */
    public Command.ImportRecords createImport(long afterTimestamp, long endTimestamp) {
        return new Command.ImportRecords(
                afterTimestamp,
                records.stream()
                        .filter(logged ->
                                logged.getTimestamp() > afterTimestamp && logged.getTimestamp() <= endTimestamp)
                        .toList(),
                retirements,
                history,
                Long.MAX_VALUE);
    }
}
