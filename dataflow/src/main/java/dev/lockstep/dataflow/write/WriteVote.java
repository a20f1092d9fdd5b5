package dev.lockstep.dataflow.write;

import static java.util.Objects.requireNonNull;

import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.CommitConditions;
import dev.lockstep.change.RowCountOffsets;
import dev.lockstep.change.StatementChanges;
import dev.lockstep.change.StatementHeader;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.PoolMemory;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.exchange.Section;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.table.BaseTable;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.NativePoolMemory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part in deciding which conditional transactions of one timestamp commit. The result is that of running them
 * one after the other, in log order, on the state of the previous timestamp. It is therefore independent of the shard count.
 *
 * <p>In each round every shard evaluates its changes under a common assumption of which transactions abort, at first
 * none, and sends all others what it found. The sum decides every transaction up to and including the first whose
 * assumption was wrong, and is the next assumption for the rest. One round suffices unless a transaction aborts.
 */
public final class WriteVote {
    private final BaseTables tables;
    private final ValuePool shardPool;
    private final int shardIndex;
    private final LockHistory lockHistory;
    private final long timestamp;
    private final List<Transaction> transactions = new ArrayList<>();
    private final List<StatementShare> shares = new ArrayList<>();
    private final Set<Long> idsWithDroppedTable = new HashSet<>();
    private boolean hasVoted;
    private int decidedCount;

    private static final class Transaction {
        final long id;
        final int order;
        final CommitConditions conditions;

        /** Whether this shard routed the last chunk, and so records the probes that no shard has found. */
        final boolean isRoutedLocally;

        final List<StatementShare> shares = new ArrayList<>();
        TransactionEvaluation evaluation;

        /** For each share of key probes, the number of the transaction's probes that precede it. */
        final Map<StatementShare, Integer> probeOffsets = new HashMap<>();

        /** The reason for which the transaction aborts, or is assumed to. */
        @Nullable
        WriteFailure failure;

        Transaction(long id, int order, CommitConditions conditions, boolean isRoutedLocally) {
            this.isRoutedLocally = isRoutedLocally;
            this.id = id;
            this.order = order;
            this.conditions = conditions;
            evaluation = createEvaluation();
        }

        TransactionEvaluation createEvaluation() {
            TransactionEvaluation created = new TransactionEvaluation(conditions.maxGrowthBytes());
            if (conditions.rowCheck() != null) {
                created.setDigests(RowDigests.forCheck(
                        conditions.rowCheck(), conditions.reportedStatementCount(), conditions.formatVersion()));
            }
            if (conditions.inputLimit() != null) {
                created.setInputMeter(new InputMeter(conditions.inputLimit()));
            }
            return created;
        }

        @Nullable
        WriteFailure findFailure(long earlierGrowthBytes) {
            WriteFailure found = evaluation.findFailure(earlierGrowthBytes);
            RowCountOffsets offsets = evaluation.getOffsets().selectStatements(0, conditions.reportedStatementCount());
            if (found != null) {
                return found;
            }
            if (!offsets.equals(conditions.reportedOffsets())) {
                return WriteFailure.ROW_COUNT_CONFLICT;
            }
            return conditions.rowCheck() == null
                            || requireNonNull(evaluation.findDigests()).matchesCheck(conditions.rowCheck())
                    ? null
                    : WriteFailure.ROW_CONFLICT;
        }
    }

    public WriteVote(BaseTables tables, ValuePool shardPool, int shardIndex, LockHistory lockHistory, long timestamp) {
        this.lockHistory = lockHistory;
        this.timestamp = timestamp;
        this.tables = tables;
        this.shardPool = shardPool;
        this.shardIndex = shardIndex;
    }

    /** Sends a chunk's changes to their shards. The last chunk also announces the transaction to all shards. */
    public void routeChunk(int order, ChangeSegment chunk, StatementHeader header, Outbox outbox) {
        long id = header.transactionId();
        Map<Integer, ByteWriter> writers = new TreeMap<>();
        tables.routeStatements(chunk, header, statement -> {
            if (tables.findTable(statement.getFirstShape().getTableId()) == null) {
                idsWithDroppedTable.add(id);
            }
            return shard ->
                    StatementShare.writePrefix(order, statement, writers.computeIfAbsent(shard, _ -> new ByteWriter()));
        });
        writers.forEach((shard, writer) -> {
            if (shard == shardIndex) {
                shares.addAll(StatementShare.readShares(new ByteReader(writer.toByteArray()), tables::retainChanges));
            } else {
                outbox.addSection(
                        shard, Section.WRITE_CHANGES, body -> body.writeRaw(writer.getArray(), 0, writer.getSize()));
            }
        });
        CommitConditions conditions = header.conditions();
        if (conditions != null) {
            transactions.add(new Transaction(id, order, conditions, true));
            outbox.broadcastSection(
                    shardIndex,
                    Section.WRITE_TRANSACTION,
                    body -> conditions.writeTo(
                            body.writeLong(id).writeVarint(order).writeVarint(conditions.formatVersion())));
        }
    }

    /** Consumes a section of one of the three write channels. */
    public void receiveSection(Section section) {
        ByteReader body = section.body();
        switch (section.channel()) {
            case Section.WRITE_CHANGES -> shares.addAll(StatementShare.readShares(body, tables::retainChanges));
            case Section.WRITE_TRANSACTION ->
                transactions.add(new Transaction(
                        body.readLong(),
                        body.readVarintAsInt(),
                        CommitConditions.readFrom(body, body.readVarintAsInt()),
                        false));
            default -> {
                while (body.hasRemaining()) {
                    transactions.get(body.readVarintAsInt()).evaluation.addVote(body);
                }
            }
        }
    }

    /**
     * Counts the votes of the last round, all of which must have been received. Returns true if that has decided all
     * transactions; the base tables then have the committed changes. Otherwise adds the next round's vote to {@code outbox}.
     */
    public boolean runRound(Outbox outbox) {
        if (hasVoted) {
            countVotes();
        } else {
            assignShares();
        }
        if (decidedCount == transactions.size()) {
            transactions.stream()
                    .filter(transaction -> transaction.failure == null)
                    .forEach(this::commitTransaction);
            return true;
        }
        try (Allocator allocator = Allocator.createTemporary(tables.getMemoryBudget())) {
            evaluateTransactions(createOverlays(new NativePoolMemory(allocator)));
        }
        sendVote(outbox);
        hasVoted = true;
        return false;
    }

    /** Returns the outcomes, which are the same on all shards, after the last round. */
    public ViewDelta encodeOutcomes() {
        return WriteOutcome.encodeOutcomes(transactions.stream()
                .map(transaction ->
                        new WriteOutcome(transaction.id, transaction.evaluation.getOffsets(), transaction.failure))
                .toList());
    }

    private void commitTransaction(Transaction transaction) {
        for (StatementShare share : transaction.shares) {
            if (share.kind() != ChangeKind.PROBE_PADDED_KEY) {
                tables.addChanges(share.changes());
            } else if (transaction.isRoutedLocally) {
                int offset = requireNonNull(transaction.probeOffsets.get(share));
                tables.addChanges(
                        share.changes().selectChanges(index -> !transaction.evaluation.isKeyFound(offset + index)));
            }
        }
        if (transaction.conditions.locks() != null) {
            lockHistory.recordCommit(transaction.conditions.locks(), timestamp);
        }
    }

    private void assignShares() {
        transactions.sort(Comparator.comparingInt(transaction -> transaction.order));
        shares.sort(StatementShare.LOG_ORDER);
        int index = 0;
        for (StatementShare share : shares) {
            // The chunks of a transaction are consecutive, and its order is that of the last.
            while (transactions.get(index).order < share.order()) {
                index++;
            }
            transactions.get(index).shares.add(share);
        }
    }

    private void evaluateTransactions(Map<Integer, TableOverlay> overlays) {
        ChangeList changes = new ChangeList();
        ColumnCodec codec = new ColumnCodec();
        ValuePool changePool = new ValuePool();
        for (int index = 0; index < transactions.size(); index++) {
            Transaction transaction = transactions.get(index);
            TransactionEvaluation evaluation = transaction.createEvaluation();
            if (index >= decidedCount) {
                transaction.evaluation = evaluation;
            } else if (transaction.failure != null) {
                continue;
            }
            if (idsWithDroppedTable.contains(transaction.id)) {
                evaluation.recordFailure(
                        WriteFailure.COMMIT_INDEX,
                        0,
                        () -> new LockstepException(
                                ErrorCode.UNDEFINED_TABLE, "a table of the transaction was dropped"));
            }
            for (StatementShare share : transaction.shares) {
                share.changes().appendTo(changes, codec, changePool);
                TableOverlay overlay = requireNonNull(overlays.get(share.tableId()));
                List<StatementChanges> statements = StatementChanges.splitChanges(
                        changes, share.statementIndex(), List.of(changes.getChangeCount()));
                if (share.kind() == ChangeKind.PROBE_PADDED_KEY) {
                    transaction.probeOffsets.put(share, evaluation.getProbeCount());
                    overlay.probeKeys(evaluation, statements.getFirst(), changePool);
                } else {
                    overlay.addStatements(evaluation, statements, changePool);
                }
                changes.clear();
                changePool.sweep();
            }
            if (transaction.failure != null || evaluation.hasFailed()) {
                evaluation.discardChanges();
            }
        }
        overlays.values().forEach(TableOverlay::finishStatements);
    }

    private Map<Integer, TableOverlay> createOverlays(PoolMemory memory) {
        Map<Integer, Boolean> readsRowsByTable = new HashMap<>();
        shares.forEach(
                share -> readsRowsByTable.merge(share.tableId(), share.kind().readsRows(), Boolean::logicalOr));
        Map<Integer, TableOverlay> overlays = new TreeMap<>();
        boolean isFirstVersion = transactions.stream()
                .allMatch(transaction -> transaction.conditions.formatVersion() == CommitConditions.FIRST_VERSION);
        readsRowsByTable.forEach((tableId, readsRows) -> {
            BaseTable table = tables.getTable(tableId);
            overlays.put(
                    tableId,
                    new TableOverlay(
                            table.getDefinition(), new ShardRows(table, shardPool), readsRows, memory, isFirstVersion));
        });
        return overlays;
    }

    private void sendVote(Outbox outbox) {
        ByteWriter vote = new ByteWriter();
        for (int index = decidedCount; index < transactions.size(); index++) {
            TransactionEvaluation evaluation = transactions.get(index).evaluation;
            if (!evaluation.isEmpty()) {
                evaluation.writeVote(vote.writeVarint(index));
            }
        }
        if (vote.getSize() > 0) {
            outbox.broadcastSection(
                    shardIndex, Section.WRITE_VOTE, body -> body.writeRaw(vote.getArray(), 0, vote.getSize()));
        }
    }

    private void countVotes() {
        long growthBytes = 0;
        Set<Long> acquiredLockIds = new HashSet<>();
        boolean areAssumptionsRight = true;
        for (int index = 0; index < transactions.size(); index++) {
            Transaction transaction = transactions.get(index);
            CommitConditions.Locks locks = transaction.conditions.locks();
            if (index >= decidedCount) {
                WriteFailure failure = transaction.findFailure(growthBytes);
                if (failure == null
                        && locks != null
                        && (lockHistory.hasConflict(locks)
                                || !Collections.disjoint(acquiredLockIds, locks.checkedIds()))) {
                    failure = WriteFailure.ROW_CONFLICT;
                }
                decidedCount += areAssumptionsRight ? 1 : 0;
                areAssumptionsRight &= (failure == null) == (transaction.failure == null);
                transaction.failure = failure;
            }
            growthBytes += transaction.failure == null ? transaction.evaluation.getGrowthBytes() : 0;
            if (transaction.failure == null && locks != null) {
                acquiredLockIds.addAll(locks.acquiredIds());
            }
        }
    }
}
