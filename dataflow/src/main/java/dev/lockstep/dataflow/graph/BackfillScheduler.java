package dev.lockstep.dataflow.graph;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.control.BackfillStep;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.exchange.Section;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link BackfillStep}s of the log, and finds the next one to propose: at each timestamp every shard tells shard 0 which
 * step it is ready for. A backfill of few and cheap rows in all is a function of the input, and shard 0 announces its activation in
 * its first timestamp. Later DDL overtakes a backfill by an activation that postpones the unfinished views.
 *
 * <p>Without control records, in a {@code LocalEngine} and in the log of release 0.1.0, each timestamp reads a fixed number of
 * rows, and shard 0 announces the activation in the timestamp in which all shards are ready for it.
 */
public final class BackfillScheduler {
    /** That announcement takes a payload to shard 0 and one back. */
    public static final int MIN_STAGE_COUNT = 3;

    private static final int COORDINATOR_INDEX = 0;
    private static final int IMMEDIATE_DIVISOR = 32;

    /** After the failure of a new view, the time in which its gateway can drop it before the backfill meets the limit again. */
    private static final long FAILURE_PAUSE_MILLIS = 5_000;

    private final int shardIndex;
    private final int maxRowCount;
    private final PlanManager plans;
    private @Nullable BackfillPacer pacer;
    private int immediateRowCount;
    private @Nullable BackfillStep step;
    private @Nullable BackfillStep proposal;
    private boolean isLogged;
    private boolean isFirstTimestamp;
    private boolean isPaused;
    private boolean isBackfilled;
    private int pacedPhase = BackfillStep.SCANNING;
    private long startNanos;
    private Set<Integer> postponedViewIds = Set.of();

    /** On shard 0, the union of the shards' {@link Backfill#getUnfinishedScanIds}. */
    private final Set<Integer> unfinishedScanIds = new TreeSet<>();

    /** In the first timestamp of a backfill, the rows of the shards that have reported; otherwise more than any limit. */
    private long sourceRowCount;

    public BackfillScheduler(int shardIndex, int maxRowCount, PlanManager plans) {
        this.shardIndex = shardIndex;
        this.maxRowCount = maxRowCount;
        this.plans = plans;
    }

    /** Plans the timestamp's work in stage 0. {@code logged} is ignored unless the log {@code hasControlRecords}. */
    public void beginStep(
            boolean hasControlRecords,
            SemanticsVersion semantics,
            @Nullable BackfillStep logged,
            long timestamp,
            Outbox outbox) {
        isLogged = hasControlRecords;
        step = null;
        proposal = null;
        postponedViewIds = Set.of();
        unfinishedScanIds.clear();
        Backfill backfill = plans.findBackfill();
        if (backfill == null) {
            return;
        }
        long startTimestamp = plans.getBackfillTimestamp();
        isFirstTimestamp = startTimestamp == timestamp;
        isPaused = plans.getFailedViews().entrySet().stream()
                .anyMatch(view -> timestamp - view.getValue().timestamp() < FAILURE_PAUSE_MILLIS
                        && plans.isPendingView(view.getKey()));
        if (pacer == null || isFirstTimestamp) {
            pacer = backfill.createPacer(maxRowCount, !Pools.isDefault(plans.getPool()));
        }
        immediateRowCount =
                semantics.hasRevision(3) && backfill.hasExpensiveCalls() ? 0 : maxRowCount / IMMEDIATE_DIVISOR;
        Replacement replacement = plans.findReplacement();
        if (startTimestamp != timestamp || plans.isRebuilding() || replacement != null) {
            sourceRowCount = Integer.MAX_VALUE;
        } else {
            sourceRowCount = semantics.hasRevision(3) ? backfill.getTableRowCount() : backfill.getRowCount();
        }
        int nextPhase;
        if (replacement != null && replacement.isAdopted()) {
            step = new BackfillStep(startTimestamp, BackfillStep.ACTIVATION, maxRowCount, 1);
            nextPhase = backfill.planStep(step, postponedViewIds);
        } else if (isLogged) {
            if (sourceRowCount <= immediateRowCount) {
                backfill.planAllRows();
            }
            step = chooseStep(logged, startTimestamp, timestamp);
            postponedViewIds = step == null ? Set.of() : plans.selectPostponedViews(step.postponedViewIds());
            startNanos = backfill.getTotalNanos();
            nextPhase = backfill.planStep(step, postponedViewIds);
        } else {
            nextPhase = backfill.planScans(maxRowCount, false) ? BackfillStep.ACTIVATION : BackfillStep.SCANNING;
        }
        isBackfilled = nextPhase == BackfillStep.ACTIVATION;
        BackfillStep next = new BackfillStep(
                startTimestamp,
                replacement != null && isBackfilled ? BackfillStep.PREPARED : nextPhase,
                getPacer().getRowCount(),
                backfill.getProgress());
        if (shardIndex == COORDINATOR_INDEX) {
            proposal = next;
            unfinishedScanIds.addAll(backfill.getUnfinishedScanIds());
        } else {
            outbox.addSection(
                    COORDINATOR_INDEX,
                    Section.BACKFILL_DONE,
                    body -> next.writeTo(body.writeVarint(sourceRowCount)
                            .writeIntList(List.copyOf(backfill.getUnfinishedScanIds()))));
        }
    }

    /** Returns about how many stored rows this timestamp's step reads at most on any shard. */
    public int getStepRowCount() {
        Backfill backfill = plans.findBackfill();
        return step != null && backfill != null && backfill.readsStoredRows() ? step.rowCount() : 0;
    }

    public void receiveReport(ByteReader body) {
        sourceRowCount += body.readVarint();
        unfinishedScanIds.addAll(body.readIntList());
        proposal = requireNonNull(proposal).limitTo(BackfillStep.readFrom(body));
    }

    /** Announces the activation in stage 1, if it needs no control record. */
    public void announceActivation(Outbox outbox) {
        if ((!isLogged || sourceRowCount <= immediateRowCount)
                && proposal != null
                && proposal.phase() == BackfillStep.ACTIVATION) {
            step = proposal;
            outbox.broadcastSection(COORDINATOR_INDEX, Section.SWITCH_PLAN, proposal::writeTo);
        }
    }

    public void receiveActivation(ByteReader body) {
        step = BackfillStep.readFrom(body);
    }

    /** Returns whether this timestamp activates the pending plan. Every shard knows from stage 2 on. */
    public boolean isActivating() {
        return step != null && step.phase() == BackfillStep.ACTIVATION && plans.isBackfilling();
    }

    /** Returns whether a backfill runs that this timestamp does not activate. Unlike {@link #isActivating}, it is known in every stage. */
    public boolean isBeforeActivation() {
        return isLogged && plans.isBackfilling() && !isFirstTimestamp && !isActivating();
    }

    /** Activates the views if that is this timestamp's step, and otherwise measures the step. */
    public void finishStep() {
        Replacement replacement = plans.findReplacement();
        if (replacement != null && isBackfilled && !replacement.isAdopted()) {
            replacement.scanViews();
        }
        Backfill backfill = plans.findBackfill();
        if (step == null || backfill == null) {
            return;
        }
        if (isActivating()) {
            plans.switchPlan(postponedViewIds);
            proposal = null;
        } else {
            long scannedCount = backfill.getPlannedRowCount();
            getPacer()
                    .addMeasurement(
                            scannedCount > 0 ? scannedCount : step.rowCount(), backfill.getTotalNanos() - startNanos);
        }
    }

    /** Returns, on shard 0, the step that all shards are ready for. A new phase has another cost per row, so it starts small. */
    public @Nullable BackfillStep getProposal() {
        if (isPaused) {
            return null;
        }
        List<Integer> overtakenViewIds = proposal == null ? List.of() : plans.listOvertakenViews(unfinishedScanIds);
        if (proposal != null && !overtakenViewIds.isEmpty()) {
            return new BackfillStep(
                    proposal.startTimestamp(),
                    BackfillStep.ACTIVATION,
                    getPacer().getInitialRowCount(),
                    proposal.progress(),
                    overtakenViewIds);
        }
        if (proposal == null || proposal.phase() == pacedPhase) {
            return proposal;
        }
        return proposal.limitTo(
                new BackfillStep(0, BackfillStep.ACTIVATION, getPacer().getInitialRowCount(), 1));
    }

    private BackfillPacer getPacer() {
        return requireNonNull(pacer);
    }

    private @Nullable BackfillStep chooseStep(@Nullable BackfillStep logged, long startTimestamp, long timestamp) {
        if (startTimestamp == timestamp) {
            pacedPhase = BackfillStep.SCANNING;
            return new BackfillStep(startTimestamp, pacedPhase, getPacer().getRowCount(), 0);
        }
        if (logged == null || logged.startTimestamp() != startTimestamp) {
            return null;
        }
        pacedPhase = logged.phase();
        return logged;
    }
}
