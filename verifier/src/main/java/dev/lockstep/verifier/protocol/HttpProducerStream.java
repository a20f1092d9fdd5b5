package dev.lockstep.verifier.protocol;

import dev.lockstep.verifier.model.Change;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.SubmissionPublisher;

/** One request in a new epoch, whose lines are sent as they occur. */
public final class HttpProducerStream implements ProducerStream {
    private final SubmissionPublisher<ByteBuffer> lines = new SubmissionPublisher<>();
    private final CompletableFuture<SubmitReply> reply;

    /** Completes once the request has started and has taken the lines so far. */
    private CompletableFuture<?> sent;

    public HttpProducerStream(HttpConnection connection, String producerId, long firstSequence)
            throws IOException, InterruptedException {
        CompletableFuture<Void> start = new CompletableFuture<>();
        sent = start;
        reply = connection.submitBody(
                connection.openEpoch(producerId, firstSequence),
                firstSequence,
                HttpRequest.BodyPublishers.fromPublisher(subscriber -> {
                    lines.subscribe(subscriber);
                    // The JDK's client may repeat a request on a new connection, where its first lines would be
                    // missing.
                    if (!start.complete(null)) {
                        lines.closeExceptionally(new IOException("the request was repeated"));
                    }
                }));
    }

    @Override
    public void sendTransaction(List<Change> changes) {
        sent = sent.thenRun(() -> lines.submit(ByteBuffer.wrap(JsonText.formatTransactions(List.of(changes)))));
    }

    @Override
    public SubmitReply finishStream(Duration timeout) throws InterruptedException {
        sent = sent.thenRun(lines::close);
        try {
            return HttpConnection.awaitReply(reply, timeout);
        } catch (IOException failure) {
            return new SubmitReply(
                    List.of(), Optional.of(new RequestException("outcome_unknown", failure.toString(), true)));
        }
    }
}
