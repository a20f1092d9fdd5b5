package dev.lockstep.simulation.inputlog;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.lockstep.core.CatalogDifference;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencedEntry;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.simulation.cluster.NodeProcess;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Stands in for a gateway: it pipelines input, reads strictly and changes the catalog. All instances share the same
 * producer ids, so their entries overlap as those of a retry through another gateway do.
 */
final class LogProducer {
    private static final int MAX_PENDING_COUNT = 8;
    private static final int PRODUCER_COUNT = 3;

    private final Environment environment;
    private final RandomGenerator random;
    private final SequencerClient client;
    private final InputLogOracle oracle;
    private final Map<String, Long> lastSequences = new HashMap<>();
    private final Cancellable timer;
    private int pendingCount;
    private long acknowledgedTimestamp;

    LogProducer(NodeProcess process, InputLogOracle oracle) {
        this.environment = process.messenger().getEnvironment();
        this.random = environment.getRandom();
        this.client = process.createSequencerClient();
        this.oracle = oracle;
        this.timer = environment
                .getScheduler()
                .scheduleRepeating(Duration.ofMillis(random.nextInt(10, 60)), this::startOperation);
    }

    long getAcknowledgedTimestamp() {
        return acknowledgedTimestamp;
    }

    /** Starts no more operations, and returns whether the pending ones have ended. */
    boolean stopOperations() {
        timer.cancel();
        return pendingCount == 0;
    }

    private void startOperation() {
        if (pendingCount == MAX_PENDING_COUNT) {
            return;
        }
        pendingCount++;
        CompletableFuture<Void> operation = switch (random.nextInt(12)) {
            case 0 -> changeCatalog();
            case 1 -> readProducer();
            case 2, 3, 4 -> readStrictly();
            default -> writeInput();
        };
        environment.whenComplete(operation, _ -> pendingCount--, failure -> {
            pendingCount--;
            if (!LockstepException.from(failure).getCode().isRetryable()) {
                environment.halt(failure);
            }
        });
    }

    private CompletableFuture<Void> writeInput() {
        byte[] data = new byte[random.nextInt(50) == 0 ? random.nextInt(100_000) : random.nextInt(2, 200)];
        random.nextBytes(data);
        return client.getLogClient().write(data, BlobKind.INPUT).thenCompose(blob -> {
            oracle.observeWrite(blob, data);
            int split = random.nextInt(data.length + 1);
            List<InputEntry> entries = List.of(
                    createEntry(new BlobSlice(blob, 0, split)), createEntry(new BlobSlice(blob, split, data.length)));
            return client.submit(entries, 0)
                    .thenAccept(outcomes -> IntStream.range(0, entries.size())
                            .forEach(index -> handleOutcome(entries.get(index), outcomes.get(index))));
        });
    }

    private InputEntry createEntry(BlobSlice slice) {
        int count = random.nextInt(1, 5);
        if (random.nextBoolean()) {
            return new InputEntry(null, 0, count, 0, List.of(slice));
        }
        String producer = pickProducer();
        long lastSequence = lastSequences.getOrDefault(producer, 0L);
        int skipCount = Math.clamp(lastSequence, 0, random.nextInt(3));
        lastSequences.put(producer, lastSequence + count);
        return new InputEntry(producer, lastSequence + 1 - skipCount, skipCount + count, skipCount, List.of(slice));
    }

    private void handleOutcome(InputEntry entry, EntryOutcome outcome) {
        if (outcome instanceof EntryOutcome.Accepted(long timestamp, int firstIndex)) {
            oracle.observeAcknowledgment(new SequencedEntry(timestamp, firstIndex, entry));
            acknowledgedTimestamp = Math.max(acknowledgedTimestamp, timestamp);
        } else if (outcome instanceof EntryOutcome.Mismatch(long lastSequence)) {
            lastSequences.put(requireNonNull(entry.producer()), lastSequence);
        }
    }

    private CompletableFuture<Void> readStrictly() {
        long newestTimestamp = oracle.getNewestTimestamp();
        return client.getStrictTimestamp()
                .thenAccept(result -> oracle.observeStrictRead(newestTimestamp, result.timestamp()));
    }

    private CompletableFuture<Void> readProducer() {
        String producer = pickProducer();
        long sequence = lastSequences.getOrDefault(producer, 0L);
        return client.getProducer(producer, sequence - 10, sequence)
                .thenAccept(history -> history.entries().forEach(oracle::observeAcknowledgment));
    }

    private CompletableFuture<Void> changeCatalog() {
        // With one key, each difference equals the whole catalog of its version.
        byte[] bytes =
                new CatalogDifference(new TreeMap<>(Map.of("key", Longs.toByteArray(random.nextLong())))).encode();
        return client.getCatalogUpdate(0).thenCompose(update -> {
            update.differences().forEach(oracle::observeCatalog);
            StoredCatalog current = update.differences().isEmpty()
                    ? StoredCatalog.INITIAL
                    : update.differences().getLast();
            return client.compareAndSetCatalog(current.version(), bytes, false)
                    .thenAccept(result -> result.ifPresent(timestamp -> oracle.observeCatalogChange(
                            new StoredCatalog(current.version() + 1, timestamp, 0, bytes))));
        });
    }

    private String pickProducer() {
        return "producer-" + random.nextInt(PRODUCER_COUNT);
    }
}
