package dev.lockstep.dataflow.write;

import dev.lockstep.change.RowCountOffsets;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What evaluating one conditional transaction has found so far: on one shard, on a gateway, or summed over all shards. */
public final class TransactionEvaluation {
    private final RowCountOffsets offsets = new RowCountOffsets();
    private final long maxGrowthBytes;

    /** The indexes of the key probes that found a row. Every shard gets all probes, so the indexes agree. */
    private final BitSet foundProbes = new BitSet(0);

    private int probeCount;
    private long growthBytes;
    private @Nullable WriteFailure failure;
    private boolean isDiscarded;
    private @Nullable RowDigests digests;
    private int firstNewStatementIndex;
    private InputMeter input = InputMeter.createUnlimited();

    /** Scans stop evaluating the transaction once it has computed values of over {@code maxGrowthBytes}. */
    public TransactionEvaluation(long maxGrowthBytes) {
        this.maxGrowthBytes = maxGrowthBytes;
    }

    /** Notes that the statements before {@code index} are accounted for, though a scan applies them again. */
    public void setFirstNewStatement(int index) {
        firstNewStatementIndex = index;
    }

    boolean isNewStatement(int index) {
        return index >= firstNewStatementIndex;
    }

    /** Makes the evaluation add the rows that it changes to {@code newDigests}. All shards must agree on whether it does. */
    public void setDigests(RowDigests newDigests) {
        digests = newDigests;
    }

    @Nullable
    RowDigests findDigests() {
        return digests;
    }

    /** Scans also stop evaluating the transaction once {@code meter} exceeds its limit. */
    public void setInputMeter(InputMeter meter) {
        input = meter;
    }

    InputMeter getInputMeter() {
        return input;
    }

    public RowCountOffsets getOffsets() {
        return offsets;
    }

    /**
     * Returns the reason for which the transaction must abort, or null.
     *
     * @param earlierGrowthBytes the growth of the transactions that commit before it in its timestamp
     */
    public @Nullable WriteFailure findFailure(long earlierGrowthBytes) {
        if (input.exceedsLimit()) {
            return WriteFailure.INPUT_CONFLICT;
        }
        if (growthBytes == 0 || earlierGrowthBytes + growthBytes <= maxGrowthBytes) {
            return failure;
        }
        return new WriteFailure(
                WriteFailure.COMMIT_INDEX,
                0,
                growthBytes > maxGrowthBytes ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OVERLOADED,
                "the values that the transaction computes exceed the workers' free memory of maxGrowthBytes=%d; change fewer rows, delete data or add workers"
                        .formatted(maxGrowthBytes));
    }

    void addProbe(boolean isFound) {
        foundProbes.set(probeCount++, isFound);
    }

    int getProbeCount() {
        return probeCount;
    }

    boolean isKeyFound(int probeIndex) {
        return foundProbes.get(probeIndex);
    }

    long getGrowthBytes() {
        return growthBytes;
    }

    void addGrowth(long sizeBytes) {
        growthBytes += sizeBytes;
    }

    boolean exceedsLimit() {
        return growthBytes > maxGrowthBytes || input.exceedsLimit();
    }

    boolean hasFailed() {
        return failure != null || exceedsLimit();
    }

    /** Keeps the failure with the lowest statement index and row hash. {@code errorFactory} runs only for that. */
    void recordFailure(int statementIndex, long rowHash, Supplier<LockstepException> errorFactory) {
        if (failure == null
                || statementIndex < failure.statementIndex()
                || (statementIndex == failure.statementIndex() && rowHash < failure.rowHash())) {
            LockstepException error = errorFactory.get();
            failure = new WriteFailure(statementIndex, rowHash, error.getCode(), error.getMessage());
        }
    }

    /** Hides the transaction's changes from the later ones. It must precede their evaluation. */
    void discardChanges() {
        isDiscarded = true;
    }

    boolean isDiscarded() {
        return isDiscarded;
    }

    /** Returns whether every change has found its row and nothing else is to report. */
    boolean isEmpty() {
        return failure == null
                && growthBytes == 0
                && foundProbes.isEmpty()
                && input.getUnitsByCounter().isEmpty()
                && (digests == null || digests.isEmpty())
                && offsets.offsetsByStatement().isEmpty();
    }

    void writeVote(ByteWriter writer) {
        offsets.writeTo(writer);
        input.writeVote(writer);
        writer.writeBytes(foundProbes.toByteArray());
        writer.writeVarint(growthBytes).writeNullable(failure, WriteFailure::writeTo);
        if (digests != null) {
            digests.writeVote(writer);
        }
    }

    /** Adds the findings that another shard has written with {@link #writeVote}. */
    void addVote(ByteReader reader) {
        offsets.addOffsets(RowCountOffsets.readFrom(reader));
        input.addVote(reader);
        foundProbes.or(BitSet.valueOf(reader.readBytes()));
        growthBytes += reader.readVarint();
        WriteFailure other = reader.readNullable(WriteFailure::readFrom);
        if (other != null) {
            recordFailure(other.statementIndex(), other.rowHash(), other::toException);
        }
        if (digests != null) {
            digests.addVote(reader);
        }
    }
}
