package dev.lockstep.dataflow.control;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.dataflow.table.FormerTableNames;
import dev.lockstep.dataflow.write.LockHistory;
import dev.lockstep.dataflow.write.VoteChecksum;
import java.util.List;
import java.util.Map;

/**
 * The sum of the control records up to a checkpoint.
 *
 * @param backfillTimestamp the {@link BackfillStep#startTimestamp} of a running backfill
 * @param loggedFailureId the id of the newest failure that a control record has had
 * @param failedViews the views of the logged failures, by id
 * @param unloggedFailures the other failures that the shard knew of
 * @param lockHistory the locks of the conditional transactions, since format version 3
 * @param voteSum see {@link VoteChecksum}; since format version 5, like {@code formerNames}
 */
public record ControlState(
        SemanticsVersion semantics,
        long backfillTimestamp,
        long loggedFailureId,
        Map<Integer, FailureCause> failedViews,
        List<ViewFailure> unloggedFailures,
        LockHistory lockHistory,
        long voteSum,
        FormerTableNames formerNames) {
    public static final ControlState INITIAL = new ControlState(
            SemanticsVersion.UNLOGGED, 0, 0, Map.of(), List.of(), new LockHistory(), 0, new FormerTableNames());

    /** Returns what a new pool inherits, whose backfill starts at {@code timestamp}. */
    public ControlState toSeed(long timestamp) {
        return new ControlState(semantics, timestamp, 0, Map.of(), List.of(), lockHistory, voteSum, formerNames);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(semantics.revision())
                .writeString(semantics.platform())
                .writeVarint(backfillTimestamp)
                .writeVarint(loggedFailureId)
                .writeList(
                        List.copyOf(failedViews.entrySet()),
                        (view, views) -> view.getValue().writeTo(views.writeVarint(view.getKey())))
                .writeList(unloggedFailures, ViewFailure::writeTo);
        lockHistory.writeTo(writer);
        formerNames.writeTo(writer.writeLong(voteSum));
    }

    public static ControlState readFrom(ByteReader reader, int formatVersion) {
        return new ControlState(
                new SemanticsVersion(reader.readVarintAsInt(), reader.readString()),
                reader.readVarint(),
                reader.readVarint(),
                ImmutableMap.copyOf(
                        reader.readList(_ -> Map.entry(reader.readVarintAsInt(), FailureCause.readFrom(reader)))),
                reader.readList(ViewFailure::readFrom),
                formatVersion < 3 ? new LockHistory() : LockHistory.readFrom(reader),
                formatVersion < 5 ? 0 : reader.readLong(),
                formatVersion < 5 ? new FormerTableNames() : FormerTableNames.readFrom(reader));
    }
}
