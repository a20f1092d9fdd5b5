package dev.lockstep.verifier.workload;

import com.google.common.io.Resources;
import dev.lockstep.verifier.model.Change;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * A built-in workload. Its transactions conflict on hot keys and do not commute, so a wrong order changes the tables.
 * Its state is bounded, apart from the missed updates, so it suits a soak test.
 */
abstract class GeneratedWorkload implements Workload {
    private static final int LARGE_TRANSACTION_TRANSFER_COUNT = 15_000;
    private static final long LARGE_TRANSACTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(7);

    private final String scriptName;
    private final AtomicLong largeTransactionNanos = new AtomicLong(System.nanoTime());

    GeneratedWorkload(String scriptName) {
        this.scriptName = scriptName;
    }

    abstract List<Change> createTransaction(Random random);

    /** Returns pairs of increments that commute with all other changes and keep the invariant views empty. */
    abstract List<Change> createTransfers(Random random, int transferCount);

    @Override
    public final String getScript() throws IOException {
        return Resources.toString(Resources.getResource(GeneratedWorkload.class, scriptName), StandardCharsets.UTF_8);
    }

    @Override
    public final List<List<Change>> generateTransactions(Random random, int count) {
        return Stream.generate(() -> isLargeTransactionDue()
                        ? createTransfers(random, LARGE_TRANSACTION_TRANSFER_COUNT)
                        : createTransaction(random))
                .limit(count)
                .toList();
    }

    @Override
    public final List<Change> generateCommutingTransaction(Random random) {
        return createTransfers(random, 1);
    }

    private boolean isLargeTransactionDue() {
        long previousNanos = largeTransactionNanos.get();
        long nanos = System.nanoTime();
        return nanos - previousNanos > LARGE_TRANSACTION_INTERVAL_NANOS
                && largeTransactionNanos.compareAndSet(previousNanos, nanos);
    }
}
