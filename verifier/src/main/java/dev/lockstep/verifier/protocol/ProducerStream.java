package dev.lockstep.verifier.protocol;

import dev.lockstep.verifier.model.Change;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** One producer instance, which sends transactions without waiting for their replies. */
public interface ProducerStream {
    void sendTransaction(List<Change> changes) throws IOException;

    /** Ends the stream and returns its replies. Those that are missing after timeout are {@code outcome_unknown}. */
    SubmitReply finishStream(Duration timeout) throws InterruptedException;
}
