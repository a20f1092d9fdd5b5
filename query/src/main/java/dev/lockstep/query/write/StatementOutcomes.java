package dev.lockstep.query.write;

import com.google.common.base.Suppliers;
import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.CommitConditions;
import dev.lockstep.change.CommitConditions.InputLimit;
import dev.lockstep.change.CommitConditions.Locks;
import dev.lockstep.change.CommitConditions.RowCheck;
import dev.lockstep.change.RowCountOffsets;
import dev.lockstep.change.RowRule;
import dev.lockstep.change.StatementChanges;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.write.InputMeter;
import dev.lockstep.dataflow.write.RowDigests;
import dev.lockstep.dataflow.write.TransactionEvaluation;
import dev.lockstep.dataflow.write.WriteFailure;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.Backend;
import dev.lockstep.query.ColdScans;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.Waiter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The outcomes of one transaction's write statements: those that its client has received, and those that are open. */
final class StatementOutcomes implements AutoCloseable {
    private final Backend backend;
    private final Waiter waiter;
    private final Supplier<WriteContext> context;
    private final ValuePool openPool;
    private final Supplier<List<StatementChanges>> openChanges;
    private final OutcomePredictor predictor;
    private final WritePrescans prescans;
    private final RowChecks rowChecks = new RowChecks();
    private final List<PendingStatement> openStatements = new ArrayList<>();
    private final Set<TableDefinition> conditionalTables = new LinkedHashSet<>();
    private final RowCountOffsets reportedOffsets = new RowCountOffsets();

    /** The reported inserts that were too large to be checked for duplicate keys before the commit. */
    private final BitSet uncheckedStatements = new BitSet();

    private final BitSet costlyAssignments = new BitSet();
    private final BitSet costlyPredicates = new BitSet();
    private final Set<Integer> scannedTableIds = new HashSet<>(0);
    private int reportedCount;
    private boolean isCheckedForCommit;
    private boolean isResolvable = true;
    private boolean hasFailedStatement;

    /** Whether a table has been altered since the last outcomes, so that an earlier statement may violate a new constraint. */
    private boolean hasNewDefinition;

    /** @param openChanges lists the changes that are not in a chunk yet, whose handles are in {@code openPool} */
    StatementOutcomes(
            Backend backend,
            Waiter waiter,
            Supplier<WriteContext> context,
            ValuePool openPool,
            Supplier<List<StatementChanges>> openChanges) {
        this.backend = backend;
        this.waiter = waiter;
        this.context = context;
        this.openPool = openPool;
        this.openChanges = openChanges;
        prescans = new WritePrescans(backend, waiter);
        predictor = new OutcomePredictor(backend, waiter, context, rowChecks);
    }

    /** Notes the kind of a statement's first change. */
    void registerChange(PendingStatement statement, ChangeKind kind) {
        predictor.registerChange(statement.table, kind);
        statement.kind = kind;
        if (kind.isBroadcast()) {
            scannedTableIds.add(statement.table.id());
        }
        if (statement.isConditional()) {
            conditionalTables.add(predictor.getDefinition(statement.table.id()));
        }
    }

    /** Notes which clauses of a statement's rule have no bounded cost. See {@link RowRule#hasBoundedAssignments} for {@code hasOneRow}. */
    void registerRule(PendingStatement statement, RowRule rule, boolean hasOneRow) {
        costlyAssignments.set(statement.index, !rule.hasBoundedAssignments(hasOneRow));
        costlyPredicates.set(statement.index, !ExpressionCosts.hasBoundedScanCost(rule.predicate()));
        if (costlyAssignments.get(statement.index) || costlyPredicates.get(statement.index)) {
            predictor.markUnboundedCost(statement.table);
        }
    }

    void registerScan(PendingStatement statement, Expression predicate) {
        prescans.addStatement(statement, predicate);
    }

    void redefineTable(CatalogTable table) {
        if (conditionalTables.removeIf(earlier -> earlier.id() == table.id())
                || table.definition().hasPrimaryKey()) {
            conditionalTables.add(table.definition());
        }
        predictor.redefineTable(table);
        hasNewDefinition = true;
    }

    void keepAllChunks() {
        predictor.keepAllChunks();
    }

    void addChunk(ChangeSegment chunk, int changeCount) {
        predictor.addChunk(chunk, changeCount);
    }

    /** Adds a statement that has all its changes. */
    void addStatement(PendingStatement statement) {
        openStatements.add(statement);
    }

    Set<Integer> getLockedTableIds() {
        return rowChecks.getLockedTableIds();
    }

    boolean isConditional() {
        return !conditionalTables.isEmpty();
    }

    boolean dependsOnTablesOf(Catalog catalog) {
        return conditionalTables.stream().anyMatch(table -> catalog.findRelation(table.id()) != null);
    }

    /** Notes that {@link #checkOutcomes} directly precedes the commit, so that the workers must not abort it. */
    void markCheckedForCommit() {
        isCheckedForCommit = true;
    }

    boolean isCheckedForCommit() {
        return isCheckedForCommit;
    }

    boolean hasOpenStatements() {
        return !openStatements.isEmpty();
    }

    boolean hasFailedStatement() {
        return hasFailedStatement;
    }

    /** Predicts the outcomes of the open statements. It does nothing after a failure or once the commit has begun. */
    void resolveStatements() {
        if (openStatements.isEmpty() || !isResolvable) {
            return;
        }
        isResolvable = false;
        ColdScans.checkTables(backend, waiter, scannedTableIds);
        prescans.runScans(reportedCount);
        RowDigests digests = rowChecks.beginPrediction(reportedCount);
        predictor.getEvaluation().setDigests(digests);
        predictor.getEvaluation().setFirstNewStatement(reportedCount);
        evaluateOpenStatements();
        rowChecks.finishPrediction(digests);
        reportOutcomes(
                predictor.getEvaluation().getOffsets(),
                predictor.getEvaluation().findFailure(0));
        isResolvable = true;
    }

    /** Notes a query of committed rows. All statements must be resolved. */
    void addQuery() {
        rowChecks.addQuery(reportedCount);
    }

    private void evaluateOpenStatements() {
        Map<Integer, Boolean> isEvaluatedByTable = new HashMap<>();
        Supplier<Snapshot> snapshots = createSnapshotSupplier();
        for (PendingStatement statement : openStatements) {
            if (statement.isConditional()
                    && !isEvaluatedByTable.computeIfAbsent(
                            statement.table.id(),
                            _ -> predictor.tryEvaluateTable(statement.table, snapshots, openChanges.get(), openPool))) {
                if (statement.kind != ChangeKind.INSERT) {
                    throw OutcomePredictor.createLimitError(statement.table);
                }
                uncheckedStatements.set(statement.index);
            }
        }
    }

    /** Evaluates all statements again at {@code snapshot}, and throws unless each has its reported outcome. */
    void checkOutcomes(Snapshot snapshot) {
        if (uncheckedStatements.isEmpty() && !dependsOnTablesOf(snapshot.catalog())) {
            return;
        }
        predictor.restartEvaluation();
        TransactionEvaluation evaluation = predictor.getEvaluation();
        RowCheck rowCheck = rowChecks.findCheck();
        RowDigests digests = rowCheck == null
                ? null
                : RowDigests.forCheck(rowCheck, reportedCount, CommitConditions.CURRENT_VERSION);
        if (digests != null) {
            evaluation.setDigests(digests);
        }
        evaluateTables(conditionalTables, () -> snapshot);
        reportOutcomes(evaluation.getOffsets(), evaluation.findFailure(0));
        if (!evaluation.getOffsets().equals(reportedOffsets)) {
            throw WriteFailure.ROW_COUNT_CONFLICT.toException();
        }
        if (rowCheck != null && digests != null && !digests.matchesCheck(rowCheck)) {
            throw WriteFailure.ROW_CONFLICT.toException();
        }
    }

    /** Returns whether {@link #checkOutcomes} at {@code checkedTimestamp} holds at {@code snapshot} too, if only {@code changedTableIds} have changed in between. */
    boolean holdsAt(Snapshot snapshot, long checkedTimestamp, Set<Integer> changedTableIds) {
        return conditionalTables.stream()
                .filter(table -> changedTableIds.contains(table.id()))
                .allMatch(table -> predictor.holdsAt(table, checkedTimestamp, snapshot));
    }

    /** Checks the {@link WorkLimit} and the growth of costly statements, leaves the open statements to the workers, and returns the conditions under which they may commit. The workers accept twice the metered input, plus {@code slackUnits}. */
    CommitConditions beginCommit(long slackUnits) {
        isResolvable = false;
        ColdScans.checkTables(backend, waiter, scannedTableIds);
        prescans.runScans(0);
        predictor.stopComparingReads();
        Locks locks = rowChecks.findLocks(context.get().findReadSnapshot());
        if (isCheckedForCommit) {
            Locks acquired = locks == null ? null : new Locks(locks.readTimestamp(), List.of(), locks.acquiredIds());
            return new CommitConditions(
                    CommitConditions.CURRENT_VERSION,
                    reportedCount,
                    reportedOffsets,
                    Long.MAX_VALUE,
                    null,
                    acquired,
                    null);
        }
        predictor.restartEvaluation();
        InputMeter meter =
                new InputMeter(new InputLimit(costlyAssignments, costlyPredicates, Map.of(), Long.MAX_VALUE));
        predictor.getEvaluation().setInputMeter(meter);
        List<TableDefinition> meteredTables = predictor.listTablesWithUnboundedCost();
        evaluateTables(meteredTables, createSnapshotSupplier());
        WriteFailure failure = predictor.getEvaluation().findFailure(0);
        if (failure != null && failure.statementIndex() == WriteFailure.COMMIT_INDEX) {
            throw failure.toException();
        }
        return new CommitConditions(
                CommitConditions.CURRENT_VERSION,
                reportedCount,
                reportedOffsets,
                backend.getWriteHeadroomBytes(),
                rowChecks.findCheck(),
                locks,
                meteredTables.isEmpty() ? null : createInputLimit(meter, slackUnits));
    }

    private InputLimit createInputLimit(InputMeter meter, long slackUnits) {
        Map<Integer, Long> allowedUnits = new HashMap<>(meter.getUnitsByCounter());
        allowedUnits.merge(InputMeter.SCAN_COUNTER, predictor.getScanUnits(), Long::sum);
        allowedUnits.replaceAll((_, units) -> 2 * units);
        return new InputLimit(costlyAssignments, costlyPredicates, allowedUnits, slackUnits);
    }

    /** Returns the chunks so far, or null if they have exceeded the memory. */
    @Nullable
    List<ChangeSegment> findChunks() {
        return predictor.findChunks();
    }

    /** Resolves the open statements by the workers' outcome, and throws if they have aborted the transaction. */
    void finishCommit(WriteOutcome outcome) {
        reportOutcomes(outcome.offsets(), outcome.failure());
    }

    @Override
    public void close() {
        predictor.close();
    }

    private void evaluateTables(Collection<TableDefinition> tables, Supplier<Snapshot> snapshots) {
        for (TableDefinition table : tables) {
            if (!predictor.tryEvaluateTable(table, snapshots, openChanges.get(), openPool)) {
                throw OutcomePredictor.createLimitError(table);
            }
        }
    }

    /** Resolves the open statements that precede {@code failure}, and throws it unless its statement is incomplete. */
    private void reportOutcomes(RowCountOffsets offsets, @Nullable WriteFailure failure) {
        int completeCount = reportedCount + openStatements.size();
        int failedIndex = failure == null ? completeCount : failure.statementIndex();
        openStatements.stream()
                .filter(statement -> statement.index < failedIndex)
                .forEach(statement -> statement.resolveRowCount(offsets));
        if (failure != null && failedIndex < completeCount) {
            hasFailedStatement = failedIndex >= reportedCount;
            boolean wasPredictedToSucceed = !hasFailedStatement
                    && !hasNewDefinition
                    && failedIndex != WriteFailure.COMMIT_INDEX
                    && !uncheckedStatements.get(failedIndex);
            throw (wasPredictedToSucceed ? WriteFailure.forConflict(failure.message()) : failure).toException();
        }
        reportedOffsets.addOffsets(offsets.selectStatements(reportedCount, completeCount));
        reportedCount = completeCount;
        hasNewDefinition = false;
        openStatements.clear();
    }

    /** Returns the snapshot of one evaluation, which is acquired when its first row is read. */
    private Supplier<Snapshot> createSnapshotSupplier() {
        return Suppliers.memoize(context.get()::acquireWriteSnapshot);
    }
}
