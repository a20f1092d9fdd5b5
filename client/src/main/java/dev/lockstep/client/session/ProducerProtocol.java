package dev.lockstep.client.session;

import dev.lockstep.client.Commit;
import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of a producer's protocol, without sockets, threads or clocks. It keeps segments until they are
 * acknowledged, and sends all of them again on each new connection, where the cluster discards the repetitions.
 *
 * <p>Invariant: a commit fails with a code other than OUTCOME_UNKNOWN and ALREADY_APPLIED only if it is never applied.
 */
public final class ProducerProtocol {
    private static final long REQUEST_ID = 1;

    /** Legal transitions are in declaration order, and from any state but ENDED to DISCONNECTED. */
    private enum State {
        DISCONNECTED,
        /** The producer opens its only epoch, before it sends any transaction. */
        OPENING_EPOCH,
        STREAMING,
        ENDED
    }

    /** Receives the protocol's output. */
    public interface Listener {
        void sendMessage(Message message);

        /** Reports that the producer's epoch is open, and has fenced all earlier instances. */
        void handleEpochOpen(long firstSequence);

        /** Reports that segments of sizeBytes are no longer kept. */
        void releaseBytes(long sizeBytes);

        /** Reports the end of the producer, before its remaining commits fail. */
        void handleEnd(LockstepException cause);
    }

    private final String producerId;
    private final RandomGenerator random;
    private final Listener listener;
    private final SendWindow window = new SendWindow(this::sendIfStreaming);
    private final List<Message> declarations = new ArrayList<>();
    private State state = State.DISCONNECTED;
    private Message.OpenEpoch epochRequest;
    private boolean isEpochOpen;
    private long ownerHash;
    private @Nullable Long replayEndSequence;
    private @Nullable LockstepException failure;

    /** The sequence number of the oldest submission's first transaction. */
    private long firstSequence;

    /**
     * @param replayFirstSequence the number of the first transaction, which may repeat one that an earlier instance has applied;
     *     null to continue after the last applied transaction
     * @param random the source of epoch ids
     */
    public ProducerProtocol(
            String producerId, @Nullable Long replayFirstSequence, RandomGenerator random, Listener listener) {
        this.producerId = producerId;
        this.random = random;
        this.epochRequest = createEpochRequest(0, replayFirstSequence);
        this.listener = listener;
    }

    /** Makes the gateways check that the id of table means that table in the following segments. */
    public void declareTable(TableDefinition table) {
        declarations.add(new Message.DeclareTable(table.id(), table.computeSchemaHash()));
        sendIfStreaming(declarations.getLast());
    }

    /** Notes that the following inserts may give a value to a column of a declared table. Only a replay needs that. */
    public void declareColumn(int tableId, int columnIndex) {
        if (epochRequest.firstSequence() != null) {
            declarations.add(new Message.DeclareColumn(tableId, columnIndex));
            sendIfStreaming(declarations.getLast());
        }
    }

    /** Queues whole transactions or the last chunk of one; or, if commits is empty, an earlier chunk. */
    public void addSegment(byte[] segment, List<CompletableFuture<Commit>> commits) {
        window.addChunk(segment, commits);
        if (failure != null) {
            failSubmissions(failure, 0);
        }
    }

    public void discardChunks() {
        window.discardOpenSubmission();
    }

    public boolean hasSendableSegment() {
        return state == State.STREAMING && window.hasWaitingSubmission();
    }

    /** Returns how long to wait between two calls of {@link #sendWaiting}, so that small segments are merged. */
    public long getSpacingNanos() {
        return window.getSpacingNanos();
    }

    /** Sends the queued segments that the window allows. */
    public void sendWaiting() {
        if (state == State.STREAMING) {
            window.sendWaiting();
        }
    }

    /** Starts on a new connection. */
    public void handleOpen() {
        if (!isEpochOpen) {
            state = State.OPENING_EPOCH;
            listener.sendMessage(epochRequest);
            return;
        }
        state = State.STREAMING;
        listener.sendMessage(new Message.OpenProducer(
                producerId, firstSequence, epochRequest.epochId(), replayEndSequence, ownerHash));
        declarations.forEach(listener::sendMessage);
        window.rewind();
        window.sendWaiting();
    }

    /** Handles a gateway's message. An exception must end the connection. */
    public void handleMessage(Message message) {
        switch (message) {
            case Message.Acknowledgment(int transactionCount, Cursor cursor, int firstIndex) ->
                completeCommits(
                        transactionCount,
                        (commit, sequence, offset) ->
                                commit.complete(new Commit(sequence, cursor.timestamp(), firstIndex + offset)));
            case Message.AlreadyApplied(int transactionCount) -> {
                LockstepException reply = LockstepException.format(
                        ErrorCode.ALREADY_APPLIED,
                        "producer=%s has applied the transaction, and its original reply is no longer kept",
                        producerId);
                completeCommits(transactionCount, (commit, _, _) -> commit.completeExceptionally(reply));
            }
            case Message.Refusal(ErrorCode code, String text, boolean coversEarlierConnections) ->
                endProducer(new LockstepException(code, text), coversEarlierConnections ? Integer.MAX_VALUE : 1);
            case Message.NewestEpoch newest when state == State.OPENING_EPOCH -> handleNewestEpoch(newest);
            case Message.Failure requestFailure -> throw requestFailure.toException();
            default -> throw Connection.createUnexpectedMessageError(message);
        }
    }

    /** Handles the loss of a connection, which ends the producer unless cause is retryable. */
    public void handleDisconnect(LockstepException cause) {
        if (!cause.getCode().isRetryable()) {
            abort(cause);
        } else if (state != State.ENDED) {
            state = State.DISCONNECTED;
        }
    }

    /** Ends the producer. The commits that were sent fail with OUTCOME_UNKNOWN, and the others with cause. */
    public void abort(LockstepException cause) {
        endProducer(cause, 0);
    }

    private Message.OpenEpoch createEpochRequest(long expectedEpochId, @Nullable Long replayFirstSequence) {
        return new Message.OpenEpoch(
                REQUEST_ID, producerId, random.nextLong(1, Long.MAX_VALUE), expectedEpochId, replayFirstSequence);
    }

    private void handleNewestEpoch(Message.NewestEpoch newest) {
        Long replayFirstSequence = epochRequest.firstSequence();
        if (newest.epochId() == epochRequest.epochId()) {
            isEpochOpen = true;
            ownerHash = newest.ownerHash();
            firstSequence = replayFirstSequence == null ? newest.startSequence() + 1 : replayFirstSequence;
            replayEndSequence = replayFirstSequence == null ? null : newest.startSequence();
            listener.handleEpochOpen(firstSequence);
        } else {
            // An earlier copy of the request may have opened its epoch, so that id is not used again.
            epochRequest = createEpochRequest(newest.epochId(), replayFirstSequence);
        }
        handleOpen();
    }

    @FunctionalInterface
    private interface Completion {
        void complete(CompletableFuture<Commit> commit, long sequence, int offset);
    }

    private void completeCommits(int transactionCount, Completion completion) {
        SendWindow.Submission oldest = window.findOldestInFlight();
        if (oldest == null || transactionCount > oldest.commits.size() - oldest.acknowledgedCount) {
            throw LockstepException.format(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "acknowledged transactionCount=%d exceeds the oldest segment",
                    transactionCount);
        }
        for (int offset = 0; offset < transactionCount; offset++) {
            int index = oldest.acknowledgedCount++;
            completion.complete(oldest.commits.get(index), firstSequence + index, offset);
        }
        if (oldest.acknowledgedCount == oldest.commits.size()) {
            window.removeOldestInFlight();
            firstSequence += oldest.commits.size();
            listener.releaseBytes(oldest.sizeBytes);
        }
    }

    private void endProducer(LockstepException cause, int refusedAttemptCount) {
        if (state != State.ENDED) {
            state = State.ENDED;
            failure = cause.getCode() == ErrorCode.ALREADY_APPLIED
                    ? new LockstepException(ErrorCode.SEQUENCE_CONFLICT, cause.getMessage(), cause)
                    : cause;
            listener.handleEnd(failure);
            failSubmissions(failure, refusedAttemptCount);
        }
    }

    /** Fails all commits. The outcome of those with more than refusedAttemptCount attempts is unknown. */
    private void failSubmissions(LockstepException cause, int refusedAttemptCount) {
        LockstepException unknown = new LockstepException(
                ErrorCode.OUTCOME_UNKNOWN, "the transaction may or may not be applied: " + cause.getMessage(), cause);
        for (SendWindow.Submission submission : window.removeAll()) {
            LockstepException reply = submission.attemptCount <= refusedAttemptCount ? cause : unknown;
            submission.commits.forEach(commit -> commit.completeExceptionally(reply));
        }
    }

    private void sendIfStreaming(Message message) {
        if (state == State.STREAMING) {
            listener.sendMessage(message);
        }
    }
}
