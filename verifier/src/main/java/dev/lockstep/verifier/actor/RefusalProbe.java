package dev.lockstep.verifier.actor;

import com.google.common.collect.ImmutableList;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.OrderWitness;
import dev.lockstep.verifier.protocol.HttpConnection;
import dev.lockstep.verifier.protocol.JsonText;
import dev.lockstep.verifier.protocol.ProducerEpoch;
import dev.lockstep.verifier.protocol.SubmitReply;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Sends what must be refused: malformed transactions, truncated uploads and sequence gaps. Each of
 * them increments the order witness, so the table check fails if any part is applied.
 */
public final class RefusalProbe implements Actor {
    private static final Duration STEP_DELAY = Duration.ofSeconds(1);
    private static final int TRUNCATED_CHANGE_COUNT = 30_000;
    private static final ImmutableList<List<Change>> EMPTY_TRANSACTION = ImmutableList.of(List.of());
    private static final Change WRONG_TYPE =
            Change.createUpdate(OrderWitness.TABLE_NAME, Map.of("id", "0"), Map.of("sql_count", "seven"), Map.of());
    private static final ImmutableList<Change> MALFORMED_CHANGES = ImmutableList.of(
            Change.createInsert("verify_undefined", Map.of("id", "1")),
            Change.createInsert(OrderWitness.TABLE_NAME, Map.of("id", "1")),
            Change.createUpdate(OrderWitness.TABLE_NAME, Map.of("id", "0"), Map.of("undefined", "1"), Map.of()),
            WRONG_TYPE);

    private final Context context;
    private final Random random;

    public RefusalProbe(Context context, Random random) {
        this.context = context;
        this.random = random;
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        Thread.sleep(STEP_DELAY);
        ProducerSession session = new ProducerSession(context, random);
        Change malformed = MALFORMED_CHANGES.get(random.nextInt(MALFORMED_CHANGES.size()));
        session.commitBatch(
                EMPTY_TRANSACTION,
                List.of(List.of(OrderWitness.INCREMENT, malformed), List.of(OrderWitness.INCREMENT)));
        context.findings().incrementCount("malformed_transactions");
        checkErrorMessage(session);
        sendTruncatedUpload(session);
        session.commitTransactions(EMPTY_TRANSACTION);
        checkGap(session);
        checkLastSequence(session);
    }

    private void checkErrorMessage(ProducerSession session) throws InterruptedException {
        SubmitReply reply = session.sendUntilAnswered(
                session.getNextSequence(), List.of(List.of(OrderWitness.INCREMENT, WRONG_TYPE)));
        String message = reply.error().toString();
        checkRefused(
                Stream.of("line", "sql_count", "seven").allMatch(message::contains),
                "the refusal of a value does not name its line, column and value: " + reply);
    }

    private void sendTruncatedUpload(ProducerSession session) throws InterruptedException {
        byte[] body = JsonText.formatTransactions(
                List.of(Collections.nCopies(TRUNCATED_CHANGE_COUNT, OrderWitness.INCREMENT)));
        int length = random.nextInt(body.length / 3, body.length - 2);
        CompletableFuture<SubmitReply> upload = context.pickGateway(random)
                .getHttp()
                .submitTruncated(session.getOrOpenEpoch(), session.getNextSequence(), body, length);
        try {
            SubmitReply reply = HttpConnection.awaitReply(upload, Context.READ_TIMEOUT);
            checkRefused(reply.positions().isEmpty(), "a truncated upload got " + reply);
        } catch (IOException _) {
            context.findings().incrementCount("truncated_uploads");
        }
    }

    /** Also sends a copy of the refused request after the gap has closed, as a proxy might. */
    private void checkGap(ProducerSession session) throws IOException, InterruptedException {
        ProducerEpoch epoch = session.getOrOpenEpoch();
        long sequence = session.getNextSequence() + 1;
        List<List<Change>> transactions = List.of(List.of(OrderWitness.INCREMENT));
        SubmitReply reply = session.sendUntilAnswered(sequence, transactions);
        checkRefused(reply.getErrorCode().equals("sequence_gap"), "a sequence gap got " + reply);
        context.findings().incrementCount("sequence_gaps");
        checkFenced(epoch, sequence - 1, transactions);
        session.commitTransactions(EMPTY_TRANSACTION);
        checkFenced(epoch, sequence, transactions);
    }

    private void checkFenced(ProducerEpoch epoch, long sequence, List<List<Change>> transactions)
            throws IOException, InterruptedException {
        SubmitReply reply = HttpConnection.awaitReply(
                context.pickGateway(random)
                        .getHttp()
                        .submitTransactions(epoch, sequence, JsonText.formatTransactions(transactions)),
                Context.READ_TIMEOUT);
        checkRefused(
                reply.isRetryable() || reply.getErrorCode().equals("producer_fenced"),
                "a request of an ended epoch got " + reply);
    }

    private void checkLastSequence(ProducerSession session) throws IOException, InterruptedException {
        long lastSequence = context.pickGateway(random).getHttp().getLastSequence(session.getProducerId());
        checkRefused(
                lastSequence == session.getNextSequence() - 1,
                "producer=%s has last_sequence=%d, expected %d"
                        .formatted(session.getProducerId(), lastSequence, session.getNextSequence() - 1));
    }

    private void checkRefused(boolean isRefused, String message) {
        if (!isRefused) {
            context.findings().addViolation(Promise.EXACTLY_ONCE_INPUT, message);
        }
    }
}
