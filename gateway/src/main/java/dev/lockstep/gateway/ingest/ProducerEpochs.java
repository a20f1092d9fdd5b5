package dev.lockstep.gateway.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.sequencer.ProducerEpoch;
import dev.lockstep.sequencer.ProducerHistory;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.state.Command.OpenProducerEpoch;
import dev.lockstep.transport.Environment;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Opens {@linkplain ProducerEpoch producer epochs}, and converts their ids to and from text. Thread-safe. */
public final class ProducerEpochs {
    private static final int ID_LENGTH = 2 * Long.BYTES;
    private static final int MAX_ATTEMPT_COUNT = 32;

    private final Environment environment;
    private final SequencerClient sequencer;

    ProducerEpochs(Environment environment, SequencerClient sequencer) {
        this.environment = environment;
        this.sequencer = sequencer;
    }

    public static String formatId(long epochId) {
        return HexFormat.of().toHexDigits(epochId);
    }

    public static long parseId(String text) {
        if (text.length() != ID_LENGTH || !text.chars().allMatch(HexFormat::isHexDigit)) {
            throw createInvalidIdError(text);
        }
        return checkId(HexFormat.fromHexDigitsToLong(text));
    }

    /** Returns a client's epochId, or throws if it is the one that is reserved for producers without epochs. */
    public static long checkId(long epochId) {
        if (epochId == ProducerEpoch.NO_ID) {
            throw createInvalidIdError(formatId(epochId));
        }
        return epochId;
    }

    /** Fences all epochs of the producer, and returns the producer with a new one. */
    public CompletableFuture<ProducerHistory> openEpoch(String producerId, long firstSequence) {
        return EventLoopCalls.callOnEventLoop(
                environment,
                () -> readProducer(producerId, firstSequence)
                        .thenCompose(history -> replaceEpoch(producerId, history.getEpochId(), firstSequence, 1)));
    }

    /**
     * Opens the epoch with epochId if the producer's newest has expectedEpochId, and returns the producer in any case. It is
     * idempotent; see {@link OpenProducerEpoch}.
     */
    public CompletableFuture<ProducerHistory> compareAndOpenEpoch(
            String producerId, long epochId, long expectedEpochId, @Nullable Long firstSequence) {
        OpenProducerEpoch opening = new OpenProducerEpoch(producerId, checkId(epochId), expectedEpochId, firstSequence);
        return EventLoopCalls.callOnEventLoop(
                environment,
                () -> readProducer(producerId, firstSequence)
                        .thenCompose(history -> history.getEpochId() == expectedEpochId && epochId != expectedEpochId
                                ? sequencer.openProducerEpoch(opening)
                                : completedFuture(history)));
    }

    /** Refuses a gap before any command is sent, since a delayed copy of the command could take effect once the gap has closed. */
    private CompletableFuture<ProducerHistory> readProducer(String producerId, @Nullable Long firstSequence) {
        return sequencer.getProducer(producerId, 0, 0).thenApply(history -> {
            if (firstSequence != null) {
                IngestService.checkSequence("first_sequence", firstSequence);
                if (firstSequence > history.lastSequence() + 1) {
                    throw LockstepException.format(
                            ErrorCode.SEQUENCE_GAP,
                            "producer=%s cannot start at first_sequence=%d, because its next sequence is %d",
                            producerId,
                            firstSequence,
                            history.lastSequence() + 1);
                }
            }
            return history;
        });
    }

    private CompletableFuture<ProducerHistory> replaceEpoch(
            String producerId, long expectedEpochId, long firstSequence, int attemptCount) {
        if (attemptCount > MAX_ATTEMPT_COUNT) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "concurrent requests keep opening epochs of producer=%s; retry later",
                    producerId);
        }
        long epochId = environment.getRandom().nextLong(1, Long.MAX_VALUE);
        return sequencer
                .openProducerEpoch(new OpenProducerEpoch(producerId, epochId, expectedEpochId, firstSequence))
                .thenCompose(history -> history.getEpochId() == epochId
                        ? completedFuture(history)
                        : replaceEpoch(producerId, history.getEpochId(), firstSequence, attemptCount + 1));
    }

    private static LockstepException createInvalidIdError(String text) {
        return LockstepException.format(
                ErrorCode.INVALID_PARAMETER_VALUE,
                "producer_epoch=%.64s is not a value that POST /v1/producers/ID/epochs returns",
                text);
    }
}
