package dev.lockstep.verifier.actor;

import com.google.common.collect.ImmutableList;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.OrderWitness;
import dev.lockstep.verifier.protocol.JsonText;
import dev.lockstep.verifier.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Feeds one of the cluster's sources, such as a Kafka topic with one partition, through the standard input of a command.
 * A source acknowledges nothing, so its transactions commute with all others and count themselves in the order witness.
 */
public final class SourceWriter implements Actor {
    private static final int STEPS_PER_SECOND = 20;

    private final Context context;
    private final Workload workload;
    private final Random random;
    private final int transactionsPerStep;
    private final Process process;

    public SourceWriter(Context context, Workload workload, Random random, String command, double transactionsPerSecond)
            throws IOException {
        this.context = context;
        this.workload = workload;
        this.random = random;
        this.transactionsPerStep = (int) Math.ceil(transactionsPerSecond / STEPS_PER_SECOND);
        this.process = new ProcessBuilder("sh", "-c", command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    @Override
    public void runStep() throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
        List<List<Change>> transactions = Stream.<List<Change>>generate(() -> ImmutableList.<Change>builder()
                        .addAll(workload.generateCommutingTransaction(random))
                        .add(OrderWitness.SOURCE_INCREMENT)
                        .build())
                .limit(transactionsPerStep)
                .toList();
        context.history().recordSourceTransactions(transactions);
        try {
            process.getOutputStream().write(JsonText.formatTransactions(transactions));
            process.getOutputStream().flush();
        } catch (IOException failure) {
            throw new UncheckedIOException("the source command no longer reads its input", failure);
        }
    }

    @Override
    public void close() throws IOException {
        process.getOutputStream().close();
    }
}
