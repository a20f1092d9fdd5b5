package dev.lockstep.cli.verify;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.ClientConfiguration;
import dev.lockstep.client.Commit;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.Rows;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.client.Transaction;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.verifier.history.Position;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.protocol.JavaClient;
import dev.lockstep.verifier.protocol.ProducerStream;
import dev.lockstep.verifier.protocol.RequestException;
import dev.lockstep.verifier.protocol.SubmitReply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Presents the Java client to the verifier. */
final class VerifiedJavaClient implements JavaClient {
    private final LockstepClient client;
    private final Map<String, TableDefinition> tablesByName = new HashMap<>();

    VerifiedJavaClient(ClientConfiguration base, String userName, String password) {
        client = LockstepClient.connect(new ClientConfiguration(
                base.gateways(),
                userName,
                password,
                base.isTls(),
                base.trustedCertificateFile(),
                1,
                base.requestTimeout()));
    }

    @Override
    public ProducerStream openProducer(String producerId, long firstSequence) {
        return new ProducerAdapter(client.createProducer(producerId, firstSequence));
    }

    @Override
    public CompletableFuture<String> subscribe(String viewName, String cursor, BiConsumer<Long, Long> listener) {
        SubscriptionRequest request = SubscriptionRequest.of(viewName);
        return client.subscribe(
                        cursor.isEmpty() ? request : request.withCursor(cursor),
                        event -> listener.accept(event.getTimestamp(), computeSum(event.getChanges(viewName))))
                .getCompletion()
                .handle((_, failure) ->
                        failure == null ? "" : convertFailure(failure).getCode());
    }

    @Override
    public void close() {
        client.close();
    }

    private static long computeSum(Rows rows) {
        return IntStream.range(0, rows.getRowCount())
                .mapToLong(index -> rows.getWeight(index) * (Long) requireNonNull(rows.getValue(index, 0)))
                .sum();
    }

    private static RequestException convertFailure(Throwable failure) {
        LockstepException cause = LockstepException.from(failure);
        return new RequestException(
                cause.getCode().getWireName(),
                cause.getMessage(),
                cause.getCode().isRetryable());
    }

    private final class ProducerAdapter implements ProducerStream {
        private final Producer producer;
        private final List<CompletableFuture<Commit>> commits = new ArrayList<>();

        ProducerAdapter(Producer producer) {
            this.producer = producer;
        }

        @Override
        public void sendTransaction(List<Change> changes) throws IOException {
            try {
                changes.forEach(change -> tablesByName.computeIfAbsent(change.table(), client::getTable));
            } catch (LockstepException failure) {
                throw convertFailure(failure);
            }
            try (Transaction transaction = producer.beginTransaction()) {
                for (Change change : changes) {
                    transaction.insert(requireNonNull(tablesByName.get(change.table())));
                    change.values().forEach((column, value) -> transaction.set(column, Long.valueOf(value)));
                }
                commits.add(transaction.commit());
            } catch (LockstepException end) {
                commits.add(CompletableFuture.failedFuture(end));
            }
        }

        @Override
        public SubmitReply finishStream(Duration timeout) {
            CompletableFuture.allOf(commits.toArray(CompletableFuture[]::new))
                    .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                    .exceptionally(_ -> null)
                    .join();
            producer.abort();
            List<Position> positions = new ArrayList<>();
            try {
                commits.stream()
                        .map(CompletableFuture::join)
                        .forEach(commit -> positions.add(new Position(commit.timestamp(), commit.index())));
                return new SubmitReply(positions, Optional.empty());
            } catch (CompletionException failure) {
                return new SubmitReply(positions, Optional.of(convertFailure(failure)));
            }
        }
    }
}
