package dev.lockstep.simulation.engine;

import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.CommitConditions;
import dev.lockstep.change.RowCountOffsets;
import dev.lockstep.change.StatementHeader;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.transport.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends bursts of conditional transactions in chunks, with row counts that were predicted on an older state. Each has a
 * producer of its own, by which the oracle recognizes it in the log, and none is retried.
 */
final class BankSqlWriter extends BankClient {
    private long lastTransactionId;

    BankSqlWriter(Simulation simulation, BankOracle oracle, Supplier<Gateway> gateways) {
        super(simulation, oracle, gateways, 150);
    }

    @Override
    void connect(Gateway gateway) {
        act(gateway);
    }

    @Override
    void act(Gateway gateway) {
        for (int count = random.nextInt(1, 6); count > 0; count--) {
            new Upload(gateway, ++lastTransactionId).sendTransaction();
        }
    }

    private final class Upload implements CommitListener {
        private final Gateway gateway;
        private final long id;
        private final String producer;

        /** For each statement, 1 if it names a row and 0 if it scans. */
        private final List<Integer> namedRowCounts = new ArrayList<>();

        Upload(Gateway gateway, long id) {
            this.gateway = gateway;
            this.id = id;
            producer = "sql-" + id;
        }

        void sendTransaction() {
            List<BankStatement> statements = Stream.generate(
                            () -> BankStatement.createRandom(random, simulation.getWallMillis()))
                    .limit(random.nextInt(1, 5))
                    .toList();
            List<Long> predicted = SqlTransaction.runStatements(statements, oracle.copyNewestState())
                    .rowCounts();
            List<Long> reportedCounts = predicted.subList(0, random.nextInt(predicted.size() + 1));
            oracle.observeSqlSubmission(producer, new SqlTransaction(statements, reportedCounts));

            IngestStream stream = gateway.getIngest().openProducer(producer, 1, this);
            ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
            for (BankStatement statement : statements) {
                statement.encoder().accept(gateway.getCachedCatalog(), builder);
                ChangeList changes = builder.getChanges();
                ChangeList.Group group = changes.getGroups().get(changes.getGroupIndex(changes.getChangeCount() - 1));
                namedRowCounts.add(group.shape().getKind().isBroadcast() ? 0 : 1);
                if (random.nextInt(4) == 0) {
                    stream.appendChunk(buildChunk(builder, null));
                }
            }
            stream.appendSegment(buildChunk(builder, createConditions(reportedCounts)));
        }

        @Override
        public void handleCommit(int transactionCount, long timestamp, int firstIndex) {
            deliver(() -> gateway.fetchWriteOutcome(timestamp, id)
                    .whenComplete((outcome, failure) -> deliver(() -> {
                        if (failure != null) {
                            throw new AssertionError("the outcome of producer=%s is lost".formatted(producer), failure);
                        }
                        oracle.observeSqlOutcome(producer, timestamp, convertOutcome(outcome));
                        recordProgress(timestamp);
                    })));
        }

        @Override
        public void handleFailure(LockstepException failure) {
            deliver(() -> checkFailure(failure, List.of()));
        }

        private ValidSegment buildChunk(ChangeSegmentBuilder builder, @Nullable CommitConditions conditions) {
            int statementCount = builder.getChangeCount();
            StatementHeader header = new StatementHeader(
                    id, namedRowCounts.size() - statementCount, Collections.nCopies(statementCount, 1), conditions);
            return new ValidSegment(builder.buildChunk().withHeader(header).getBytes(), 1, List.of());
        }

        private CommitConditions createConditions(List<Long> reportedCounts) {
            RowCountOffsets offsets = new RowCountOffsets();
            for (int index = 0; index < reportedCounts.size(); index++) {
                long offset = reportedCounts.get(index) - namedRowCounts.get(index);
                if (offset != 0) {
                    offsets.addOffset(index, offset);
                }
            }
            return new CommitConditions(reportedCounts.size(), offsets, Long.MAX_VALUE);
        }

        private SqlTransaction.Outcome convertOutcome(WriteOutcome outcome) {
            return outcome.failure() != null
                    ? new SqlTransaction.Outcome(List.of(), outcome.failure().code())
                    : new SqlTransaction.Outcome(
                            IntStream.range(0, namedRowCounts.size())
                                    .mapToObj(index -> namedRowCounts.get(index)
                                            + outcome.offsets().getOffset(index))
                                    .toList(),
                            null);
        }
    }
}
