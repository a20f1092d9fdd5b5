package dev.lockstep.verifier.history;

import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.protocol.SubmitReply;
import java.util.ArrayList;
import java.util.List;

/**
 * The replies to all attempts to send one batch, including those that arrive after a retry has succeeded. They must
 * agree on every position. The batch is an open submission of the history until it is complete. Thread-safe.
 */
public final class Acknowledgments {
    private final String description;
    private final List<List<Change>> transactions;
    private final History history;
    private final Findings findings;
    private final History.Submission submission;
    private final List<Position> positions = new ArrayList<>();
    private Position predecessor;

    /** {@code predecessor} is the position of the producer's previous transaction. */
    public Acknowledgments(
            String producerId,
            long firstSequence,
            List<List<Change>> transactions,
            Position predecessor,
            History history,
            Findings findings) {
        this.description = "the batch of producer=%s from sequence=%d".formatted(producerId, firstSequence);
        this.transactions = transactions;
        this.predecessor = predecessor;
        this.history = history;
        this.findings = findings;
        this.submission = history.beginSubmission();
    }

    public synchronized List<Position> getPositions() {
        return List.copyOf(positions);
    }

    /**
     * Records the reply to the lines from {@code offset}, and returns whether the batch is complete.
     *
     * @param hasMalformedSuffix whether a malformed line followed the batch in the request
     */
    public synchronized boolean recordReply(int offset, boolean hasMalformedSuffix, SubmitReply reply) {
        int endIndex = offset + reply.positions().size();
        boolean isExpected = endIndex < transactions.size()
                ? reply.isRetryable()
                : endIndex == transactions.size() && reply.error().isPresent() == hasMalformedSuffix;
        if (!isExpected) {
            findings.addViolation(
                    Promise.EXACTLY_ONCE_INPUT,
                    "%s with lineCount=%d got acknowledgments up to line=%d and error=%s"
                            .formatted(description, transactions.size(), endIndex, reply.error()));
        }
        for (int index = offset; index < Math.min(endIndex, transactions.size()); index++) {
            recordPosition(index, reply.positions().get(index - offset));
        }
        return positions.size() == transactions.size();
    }

    private void recordPosition(int index, Position position) {
        if (index < positions.size()) {
            findings.incrementCount("repeated_acknowledgments");
            if (!position.equals(positions.get(index))) {
                findings.addViolation(
                        Promise.EXACTLY_ONCE_INPUT,
                        "line=%d of %s got position=%s and position=%s"
                                .formatted(index, description, positions.get(index), position));
            }
            return;
        }
        history.recordCommit(submission, predecessor, new Commit(position, transactions.get(index), System.nanoTime()));
        positions.add(position);
        predecessor = position;
        if (positions.size() == transactions.size()) {
            history.endSubmission(submission);
        }
    }
}
