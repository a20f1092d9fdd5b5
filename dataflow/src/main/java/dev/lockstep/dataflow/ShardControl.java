package dev.lockstep.dataflow;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lockstep.core.Pools;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.dataflow.control.BackfillStep;
import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.dataflow.control.ControlState;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.control.FailureProposal;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.control.ShardSupervisor;
import dev.lockstep.dataflow.control.ViewFailure;
import dev.lockstep.dataflow.exchange.ExchangeOperator;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.exchange.Routes;
import dev.lockstep.dataflow.graph.ActivationCheck;
import dev.lockstep.dataflow.graph.BackfillScheduler;
import dev.lockstep.dataflow.graph.FailureProposer;
import dev.lockstep.dataflow.graph.FailureTracker;
import dev.lockstep.dataflow.graph.PlanManager;
import dev.lockstep.dataflow.graph.Replacement;
import dev.lockstep.dataflow.graph.WorkLimiter;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.runtime.OperatorStoppedException;
import dev.lockstep.dataflow.runtime.ResourceLimitException;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.table.FormerTableNames;
import dev.lockstep.dataflow.table.TableChecksum;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.dataflow.write.LockHistory;
import dev.lockstep.dataflow.write.VoteChecksum;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.memory.HeapBudget;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Shard} that obeys and proposes control records: failures, backfill steps and the semantics version. */
public final class ShardControl {
    /** A proposed failure need not be exact, and the check costs a cache miss for each table. */
    private static final int STATE_CHECK_STEP_COUNT = 16;

    private final ShardContext shard;
    private final PlanManager plans;
    private final Supplier<Routes> routes;
    private final FailureTracker failures;
    private final FailureProposer proposer;
    private final BackfillScheduler backfills;
    private final ActivationCheck activationCheck;
    private final WorkBudget budget = new WorkBudget(this::monitorStage);

    /** By view id, the usage of a failed view before its state was freed. */
    private final Map<Integer, ViewUsage> usageAtFailure = new TreeMap<>();

    private final LockHistory lockHistory;
    private final FormerTableNames formerNames;

    /** By table id, the timestamp of the last delta since {@link #startTimestamp}. */
    private final Map<Integer, Long> changeTimestamps = new TreeMap<>();

    private final long startTimestamp;
    private SemanticsVersion semantics;
    private long voteSum;
    private VoteChecksum voteChecksum = VoteChecksum.NONE;
    private long stepCount;
    private boolean areSemanticsChecked;
    private @Nullable BackfillStep backfillStep;
    private @Nullable ShardSupervisor supervisor;
    private @Nullable WorkLimiter limiter;

    ShardControl(
            ShardContext shard,
            PlanManager plans,
            Supplier<Routes> routes,
            int backfillRowsPerStep,
            ControlState state) {
        this.shard = shard;
        this.plans = plans;
        this.routes = routes;
        this.failures = new FailureTracker(shard, plans, state.loggedFailureId());
        this.backfills = new BackfillScheduler(shard.shardIndex(), backfillRowsPerStep, plans);
        this.proposer = new FailureProposer(shard, plans, failures, backfills::isBeforeActivation);
        this.activationCheck = new ActivationCheck(shard, plans, proposer, backfillRowsPerStep);
        this.semantics = state.semantics();
        this.startTimestamp = shard.store().getTimestamp();
        this.lockHistory = state.lockHistory().copy();
        this.voteSum = state.voteSum();
        this.formerNames = state.formerNames().copy();
    }

    /** Leaves all decisions to a cluster. The caller must then pass each stage's payloads to {@link #completeStage}. */
    public void setSupervisor(ShardSupervisor newSupervisor) {
        supervisor = newSupervisor;
        limiter = new WorkLimiter(shard, newSupervisor, proposer, Pools.isDefault(plans.getPool()));
        shard.timer().setClock(newSupervisor::getNanos);
        shard.timer().setBlockCounter(shard.store()::getDecodedBlockCount);
    }

    /** Charges the operators' heap to {@code account}, which the shards of one replica share. */
    public void setHeapAccount(HeapBudget account) {
        shard.store().getAllocator().setHeapAccount(account);
    }

    /**
     * Makes a stage's {@code payloads} ready for sending, or after the last stage makes the step ready to finish. Returns false while
     * a proposed failure is undecided; the caller repeats the call after the supervisor has news.
     */
    public boolean completeStage(byte[] @Nullable [] payloads, boolean isLast) {
        if (isLast) {
            flushOperators();
        }
        if (proposer.updateProposals(supervisor)) {
            return false;
        }
        if (!isLast) {
            failures.announceFailures(payloads, routes.get());
        }
        return true;
    }

    /** Returns the control record that this shard proposes after a step. Only shard 0 proposes any. */
    public ControlRecord proposeControl() {
        if (supervisor == null || shard.shardIndex() != 0) {
            return ControlRecord.NONE;
        }
        List<ViewFailure> unlogged = supervisor.getCommittedFailures().stream()
                .filter(failure -> failure.cause().id() > failures.getLoggedId())
                .toList();
        return new ControlRecord(
                unlogged, backfills.getProposal(), hasOtherSemantics() ? supervisor.getSemantics() : null);
    }

    /** Returns the failure of the operator that has thrown {@code cause}, or null if none was running. */
    public @Nullable FailureProposal describeCrash(Throwable cause) {
        StreamOperator running = shard.timer().getRunningOperator();
        return running == null ? null : proposer.describeCrash(running, cause);
    }

    /** Returns the version with which the state has been computed. */
    public SemanticsVersion getSemantics() {
        return semantics;
    }

    /** Returns the checksum at the end of the last complete interval since the restore, or {@link VoteChecksum#NONE}. */
    public VoteChecksum getVoteChecksum() {
        return voteChecksum;
    }

    boolean isComparingTables() {
        return supervisor != null && supervisor.isComparingTables();
    }

    /** Must precede each step. */
    void sampleVoteChecksum(long nextTimestamp, TableChecksum tables) {
        long timestamp = shard.store().getTimestamp();
        if (semantics.hasRevision(VoteChecksum.FIRST_REVISION)
                && timestamp / VoteChecksum.INTERVAL_MILLIS != nextTimestamp / VoteChecksum.INTERVAL_MILLIS) {
            voteChecksum = new VoteChecksum(timestamp, voteSum, tables.findSum());
        }
    }

    void recordOutcomes(ViewDelta outcomes) {
        voteSum += semantics.hasRevision(VoteChecksum.FIRST_REVISION) ? outcomes.checksum() : 0;
    }

    public long getLoggedFailureId() {
        return failures.getLoggedId();
    }

    /** Returns what each view costs on this shard, by id. */
    public Map<Integer, ViewUsage> collectViewUsage() {
        Map<Integer, ViewUsage> usage = ViewUsage.collectUsage(plans.listOperators());
        usage.putAll(usageAtFailure);
        return usage;
    }

    FailureTracker getFailures() {
        return failures;
    }

    BackfillScheduler getBackfills() {
        return backfills;
    }

    ActivationCheck getActivationCheck() {
        return activationCheck;
    }

    /** Follows the step's last stage, and returns whether it needs one more. Earlier revisions activated without a check. */
    boolean checkActivation(Outbox outbox) {
        return backfills.isActivating()
                && (supervisor == null || semantics.hasRevision(3))
                && activationCheck.finishStage(outbox, supervisor == null || semantics.hasRevision(4));
    }

    /** Returns a timestamp after which this shard's rows of a table have not changed. */
    long getChangeTimestamp(int tableId) {
        return changeTimestamps.getOrDefault(tableId, startTimestamp);
    }

    LockHistory getLockHistory() {
        return lockHistory;
    }

    /** Returns null in a log that precedes revision 5. */
    @Nullable
    FormerTableNames findFormerNames() {
        return hasRevision(5) ? formerNames : null;
    }

    /** Returns whether the rules that {@code firstRevision} introduced apply to the input. A shard outside a cluster has no earlier log. */
    boolean hasRevision(int firstRevision) {
        return supervisor == null || semantics.hasRevision(firstRevision);
    }

    ControlState getState() {
        return new ControlState(
                semantics,
                plans.getBackfillTimestamp(),
                failures.getLoggedId(),
                plans.getFailedViews(),
                failures.getUnloggedFailures(),
                lockHistory,
                voteSum,
                formerNames);
    }

    private boolean hasControlRecords() {
        return !semantics.equals(SemanticsVersion.UNLOGGED);
    }

    /** Returns whether a worker is replaying the log of release 0.1.0, and so needs the limits of that release. */
    boolean isReplayingRelease() {
        return supervisor != null && !hasControlRecords();
    }

    void reportFailure(StreamOperator operator, String message) {
        proposer.requireFailure(List.of(operator), message, false);
    }

    /** Applies the failures of a checkpoint that are not in its {@link ControlState#failedViews}. */
    void restoreFailures(List<ViewFailure> unlogged) {
        unlogged.forEach(failures::addFailure);
        Set<Long> owners = shard.errors().listFailedOwners();
        requireFailures(
                operator -> owners.contains(operator.getContext().getOwner()),
                FailureCause.UNRECORDED.message(),
                false);
    }

    /** Applies the timestamp's control record and its catalog. */
    void beginStep(StepInput input) {
        stepCount += input.computesViews() ? 1 : 0;
        shard.timer().beginStep();
        if (limiter != null) {
            limiter.beginStep(input.catchUpMillis() != 0);
        }
        ControlRecord control = input.control();
        backfillStep = control.backfill();
        if (supervisor != null) {
            supervisor.getCommittedFailures().forEach(failures::addFailure);
        }
        checkSemantics();
        failures.logFailures(control.failures(), semantics);
        semantics = Objects.requireNonNullElse(control.semantics(), semantics);
        plans.setRetainsBackfills(!isReplayingRelease());
        if (input.catalog() != null) {
            plans.beginChange(input.catalog());
        }
        if (input.computesViews()) {
            plans.beginPreparation();
        }
        failures.stopOperators();
        if (input.catalog() != null) {
            changeTimestamps.keySet().removeIf(tableId -> input.catalog().findRelation(tableId) == null);
        }
        areSemanticsChecked &= input.catalog() == null && control.equals(ControlRecord.NONE);
        checkSemantics();
    }

    /** Runs a part of a step, which is timed and can be interrupted. */
    <T> T runWork(Supplier<T> work) {
        shard.timer().resumeStep();
        T result = budget.call(work);
        shard.timer().chargeInterval();
        return result;
    }

    void planBackfill(Outbox outbox) {
        backfills.beginStep(
                hasControlRecords(), semantics, backfillStep, shard.store().getTimestamp(), outbox);
        if (limiter != null) {
            limiter.countScannedRows(backfills.getStepRowCount());
        }
    }

    void pushTableDelta(TableDelta delta) {
        if (limiter != null) {
            limiter.countTableRows(delta.getRows().getRowCount(), plans.isBackfillingFrom(delta.getTableId()));
        }
        changeTimestamps.put(delta.getTableId(), shard.store().getTimestamp());
        plans.pushTableDelta(delta);
    }

    /** Ends a step whose deltas have been taken. */
    void finishStep() {
        if (limiter != null) {
            limiter.finishStep();
        }
        Set<Integer> failedViewIds = failures.listFailedViews().keySet();
        usageAtFailure.keySet().retainAll(failedViewIds);
        if (!failures.getUnloggedFailures().isEmpty()) {
            usageAtFailure.putAll(Maps.filterKeys(collectViewUsage(), failedViewIds::contains));
        }
        backfills.finishStep();
        Replacement replacement = plans.findReplacement();
        // After a published timestamp the log may have the adoption, which would repeat a failed backfill in one step.
        if (replacement != null
                && (supervisor == null || !supervisor.isPublished(shard.store().getTimestamp()))) {
            replacement.reserveHeap(proposer);
        }
        failures.finishStep();
    }

    boolean isSupervised() {
        return supervisor != null;
    }

    private void flushOperators() {
        runWork(() -> {
            plans.getActiveGraph().flushDeferredOperators();
            return true;
        });
        if (supervisor == null || stepCount % STATE_CHECK_STEP_COUNT == 0) {
            checkStateSizes();
        }
    }

    private void checkStateSizes() {
        long maxWords = shard.getLimits().maxStateWords();
        for (StreamOperator operator : shard.timer().getStepOperators()) {
            long wordCount = 0;
            for (RowTable table : operator.getContext().getTables()) {
                wordCount += (long) table.getRowCount() * table.getLayout().getWidth();
            }
            if (wordCount > maxWords && !operator.hasFailed()) {
                reportFailure(
                        operator,
                        requireNonNull(
                                new ResourceLimitException("max_state_words", maxWords, wordCount).getMessage()));
            }
        }
    }

    /** An exchange is never unwound, because it may be writing to a payload that all views share; its loops are short. */
    private void monitorStage() {
        if (limiter != null && !proposer.updateProposals(supervisor)) {
            limiter.checkLimits();
        }
        StreamOperator running = shard.timer().getRunningOperator();
        if (running != null && running.hasFailed() && !(running instanceof ExchangeOperator)) {
            throw new OperatorStoppedException();
        }
    }

    private boolean hasOtherSemantics() {
        return supervisor != null && !semantics.equals(supervisor.getSemantics());
    }

    private void checkSemantics() {
        if (!areSemanticsChecked && hasOtherSemantics()) {
            SemanticsVersion own = requireNonNull(supervisor).getSemantics();
            // Before revision 3, a large timestamp could corrupt the output of these joins.
            Set<StreamOperator> chainedJoins = new HashSet<>();
            if (!semantics.hasRevision(3)) {
                plans.getGraphs().forEach(graph -> chainedJoins.addAll(graph.listChainedJoins()));
            }
            requireFailures(
                    operator -> chainedJoins.contains(operator)
                            || semantics.affectsOperator(
                                    own, operator.getContext().getNode().operator()),
                    "it was computed with semantics_version=%s, and a worker has %s".formatted(semantics, own),
                    true);
        }
        areSemanticsChecked = true;
    }

    private void requireFailures(Predicate<StreamOperator> isFailing, String message, boolean hasOtherSemantics) {
        List<StreamOperator> operators = plans.listOperators().stream()
                .filter(operator -> !operator.hasFailed() && isFailing.test(operator))
                .toList();
        if (!operators.isEmpty()) {
            proposer.requireFailure(operators, message, hasOtherSemantics);
        }
    }
}
