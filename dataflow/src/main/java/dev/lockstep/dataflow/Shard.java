package dev.lockstep.dataflow;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.change.StatementHeader;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.dataflow.control.ViewFailure;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.exchange.Outboxes;
import dev.lockstep.dataflow.exchange.PayloadCombiner;
import dev.lockstep.dataflow.exchange.PayloadReader;
import dev.lockstep.dataflow.exchange.Routes;
import dev.lockstep.dataflow.exchange.Section;
import dev.lockstep.dataflow.graph.BackfillScheduler;
import dev.lockstep.dataflow.graph.DeferredInput;
import dev.lockstep.dataflow.graph.Graph;
import dev.lockstep.dataflow.graph.PlanManager;
import dev.lockstep.dataflow.graph.PlanState;
import dev.lockstep.dataflow.graph.ViewErrors;
import dev.lockstep.dataflow.index.ShardIndexes;
import dev.lockstep.dataflow.output.MovingViews;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.output.ViewChecksums;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.read.ShardReader;
import dev.lockstep.dataflow.runtime.ErrorCounts;
import dev.lockstep.dataflow.runtime.GrowthLimiter;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.OperatorTimer;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.table.BaseTable;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.MissedUpdates;
import dev.lockstep.dataflow.table.PrescanRequest;
import dev.lockstep.dataflow.table.TableChecksum;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.dataflow.table.TimeRange;
import dev.lockstep.dataflow.write.WriteVote;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.state.SharedValueSize;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One hash range of all tables and views: a deterministic function of its inputs, with no network, disk or clock. One
 * thread owns a shard and runs each timestamp as one step:
 *
 * <pre>
 * beginStep(input)
 * while hasNextStage():  outbox = runStage(stage, the payloads that other shards returned for it in the previous stage)
 * output = finishStep()
 * </pre>
 *
 * <p>Stage 0 routes the transactions' changes, stage 1 applies them to the base tables, and each further stage follows an
 * exchange. A timestamp with conditional transactions has one more stage after stage 0 for each round of its
 * {@link WriteVote}. A large input is routed in parts, with one more stage before stage 0 for each part but the last. Two replicas' payloads may differ in their bytes but have the same effect, so a receiver may take either.
 * Between steps the state is exactly that of the last timestamp; reads, checkpoints and statistics run only then. A step that does
 * not {@linkplain StepInput#computesViews compute the views} ends after stage 1, and may not be checkpointed or have its views read.
 */
public final class Shard implements AutoCloseable {

    private static final int COORDINATOR_INDEX = 0;

    private final ShardConfiguration configuration;
    private final StateStore store;
    private final ErrorCounts errors;
    private final OperatorTimer timer = new OperatorTimer();
    private final PayloadReader payloadReader;
    private final BaseTables tables;
    private final TableChecksum tableChecksum;
    private final UnavailableTables unavailableTables;
    private final ShardReader reader;
    private final ShardIndexes indexes;
    private final Outboxes outboxes;
    private final Outbox extraOutbox;
    private final HeapLedger heap;
    private final PlanManager plans;
    private final ShardControl control;
    private final ViewChecksums checksums;
    private final DeferredInput deferredInput;
    private Catalog previousCatalog = Catalog.EMPTY;
    private boolean computesViews;
    private List<InputSegment> segments = List.of();

    private Routes routes;
    private int stageCount;
    private int nextStage;
    private boolean countsMissedUpdates;
    private @Nullable WriteVote vote;
    private @Nullable CheckpointWriter warmUpWriter;
    private int inputPartCount;
    private int extraStageCount;

    /** Creates an empty shard with the empty catalog. */
    public Shard(ShardConfiguration configuration) {
        this(configuration, configuration.createStore(), PlanState.EMPTY, false);
    }

    /** Creates a shard over a store that is empty or restored. */
    Shard(ShardConfiguration configuration, StateStore store, PlanState planState, boolean isRescaled) {
        this.configuration = configuration;
        this.store = store;
        int shardIndex = configuration.shardIndex();
        int shardCount = configuration.shardCount();
        errors = new ErrorCounts(store);
        tables = new BaseTables(store, shardIndex, shardCount);
        tableChecksum = new TableChecksum(tables);
        unavailableTables = new UnavailableTables(tables);
        reader = new ShardReader(store, tables);
        indexes = new ShardIndexes(store, tables, reader);
        outboxes = new Outboxes(shardCount, store.getPool());
        extraOutbox = new Outbox(shardCount, store.getPool());
        routes = Routes.createSeparate(shardCount);
        ShardContext context = new ShardContext(
                shardIndex,
                shardCount,
                this::getLimits,
                store,
                new Scratch(configuration.memoryBudget()::getStoreCount),
                errors,
                timer,
                this::reportFailure);
        heap = context.scratch().getHeap();
        heap.attachShard(store.getAllocator(), timer::getRunningOperator, this::reportFailure);
        GrowthLimiter.limitShard(context);
        plans = new PlanManager(context, tables, reader, outboxes, configuration.pool());
        deferredInput = new DeferredInput(plans, tables, context.scratch());
        payloadReader = new PayloadReader(
                shardIndex, store.getPool(), (section, _) -> receiveSection(section), plans::receiveRun);
        control = new ShardControl(
                context, plans, () -> routes, configuration.backfillRowsPerStep(), planState.control());
        plans.restoreState(planState, isRescaled);
        checksums = new ViewChecksums(store, plans.getActiveCatalog().getVersion());
        control.restoreFailures(planState.control().unloggedFailures());
        reader.recordErrors(listErrors());
        indexes.finishStep(getLatestCatalog(), getActiveCatalog());
    }

    /** Sets how {@link #runStage} divides its payloads. By default each destination shard is a route. */
    public void setRoutes(Routes newRoutes) {
        routes = newRoutes;
    }

    /** Starts a timestamp and returns its number of stages without a vote or an activation check, which is the same on all shards. */
    public int beginStep(StepInput input) {
        checkBetweenSteps();
        checkArgument(
                input.timestamp() > getTimestamp(),
                "timestamp=%s does not follow the last one, %s",
                input.timestamp(),
                getTimestamp());
        computesViews = input.computesViews();
        previousCatalog = getLatestCatalog();
        boolean wasReplayingRelease = control.isReplayingRelease();
        countsMissedUpdates = !wasReplayingRelease && MissedUpdates.isCheckDue(getTimestamp(), input.timestamp());
        control.sampleVoteChecksum(input.timestamp(), tableChecksum);
        store.beginStep(input.timestamp(), input.catchUpMillis());
        segments = configuration.shardIndex() == 0
                ? UnavailableTables.addNewMirrors(input, getLatestCatalog())
                : input.segments();
        control.beginStep(input);
        tables.setChecksDefaults(control.hasRevision(5));
        if (input.catalog() != null) {
            tables.beginCreatedTables(previousCatalog, input.catalog());
        }
        if (!control.isReplayingRelease()) {
            tables.getMissedUpdates()
                    .beginStep(previousCatalog, getLatestCatalog(), wasReplayingRelease, control.findFormerNames());
        }
        inputPartCount = input.partCount();

        stageCount = plans.isBackfilling() ? BackfillScheduler.MIN_STAGE_COUNT : 0;
        for (Graph graph : plans.getGraphs()) {
            stageCount = Math.max(stageCount, graph.getStageCount());
        }
        stageCount = computesViews ? stageCount : PhysicalNode.SOURCE_STAGE + 1;
        nextStage = 0;
        extraStageCount = 0;

        return stageCount;
    }

    /**
     * Runs the next stage and returns its payloads by route, with null for none. They have nothing for this shard
     * itself, and there are none after the last stage.
     *
     * @param inbox in any order, and unchanged until the step ends; payloads may be concatenated or merged by a
     *     {@link PayloadCombiner}
     */
    public byte[] @Nullable [] runStage(int stage, List<byte[]> inbox) {
        checkState(stage == nextStage && hasNextStage(), "stage=%s is not the next stage, %s", stage, nextStage);
        nextStage++;
        byte[] @Nullable [] payloads = control.runWork(() -> processInbox(stage, inbox));
        if (!control.isSupervised() && hasNextStage()) {
            control.completeStage(payloads, false);
        }
        return payloads;
    }

    private byte[] @Nullable [] processInbox(int stage, List<byte[]> inbox) {

        inbox.forEach(payloadReader::readPayload);
        if (stage < inputPartCount - 1) {
            routeSegments(extraOutbox);
            extraStageCount++;
            return extraOutbox.takePayloads(routes);
        }
        if (stage - extraStageCount == PhysicalNode.SOURCE_STAGE && vote != null && !vote.runRound(extraOutbox)) {
            extraStageCount++;
            return extraOutbox.takePayloads(routes);
        }
        return computesViews ? runPlanStage(stage - extraStageCount) : runTableStage(stage - extraStageCount);
    }

    /** Sets this shard's segments of the next part of the input, which the next stage routes. */
    public void setInputPart(List<InputSegment> partSegments) {
        checkState(nextStage < inputPartCount, "stage=%s follows the last part of the input", nextStage);
        segments = partSegments;
    }

    /** Returns whether a stage remains to be run. All shards have the same number of stages. */
    public boolean hasNextStage() {
        return nextStage - extraStageCount < stageCount;
    }

    private byte[] @Nullable [] runTableStage(int stage) {
        Outbox outbox = outboxes.getOutbox(stage);
        if (stage == 0) {
            routeSegments(outbox);
            announceMissedUpdates(outbox);
        } else {
            applyChanges(deferredInput::addDelta);
        }
        return outbox.takePayloads(routes);
    }

    private byte[] @Nullable [] runPlanStage(int stage) {
        Outbox outbox = outboxes.getOutbox(stage);
        if (stage == 0) {
            routeSegments(outbox);
            announceMissedUpdates(outbox);
            control.planBackfill(outbox);
        } else if (stage == PhysicalNode.SOURCE_STAGE) {
            control.getBackfills().announceActivation(outbox);
            if (deferredInput.isEmpty()) {
                applyChanges(control::pushTableDelta);
            } else {
                applyChanges(deferredInput::addDelta);
                deferredInput.pushDeltas();
            }
        }
        plans.finishStage(stage);
        if (!hasNextStage() && control.checkActivation(outbox)) {
            stageCount++;
        }
        return outbox.takePayloads(routes);
    }

    private void applyChanges(Consumer<TableDelta> consumer) {
        tables.apply(delta -> {
            tableChecksum.addDelta(delta);
            consumer.accept(delta);
        });
    }

    /**
     * Runs one operator for which no other shard waits, and returns false if there was none. A caller uses it to fill the wait
     * for a stage's payloads; {@link #finishStep} runs the rest.
     */
    public boolean runDeferredOperator() {
        return control.runWork(plans.getActiveGraph()::flushDeferredOperator);
    }

    /** Ends the timestamp, after its last stage. */
    public StepOutput finishStep() {
        closeWarmUpWriter();
        checkState(stageCount > 0 && !hasNextStage(), "stage=%s has not run", nextStage);
        stageCount = 0;
        if (control.isComparingTables()) {
            tableChecksum.advanceScans(getLatestCatalog());
        } else {
            tableChecksum.discardScans();
        }
        ViewDelta outcomes = vote == null ? null : vote.encodeOutcomes();
        vote = null;
        if (outcomes != null) {
            control.recordOutcomes(outcomes);
        }
        if (!computesViews) {
            indexes.finishStep(getLatestCatalog(), getActiveCatalog());
            store.getPool().sweep();
            return createOutput(List.of(), List.of(), OutputChecksum.UNKNOWN);
        }
        if (!control.isSupervised()) {
            control.completeStage(new byte[0][], true);
        }
        List<ViewDelta> deltas = new ArrayList<>();
        plans.getActiveGraph().takeFlushedSinks().forEach(sink -> sink.takeDeltas(deltas));
        control.getActivationCheck().replaceDeltas(deltas);
        Set<Integer> failedViewIds = control.getFailures().listFailedViews().keySet();
        deltas.removeIf(delta -> failedViewIds.contains(delta.viewId()));
        if (outcomes != null && configuration.shardIndex() == COORDINATOR_INDEX) {
            deltas.add(outcomes);
        }
        MovingViews.removeForeignDeltas(deltas, getLatestCatalog(), configuration.pool());
        control.finishStep();
        List<ViewError> viewErrors = listErrors();
        reader.recordErrors(viewErrors);
        heap.finishStep();
        plans.releaseRetiredOperators();
        indexes.finishStep(getLatestCatalog(), getActiveCatalog());
        store.getPool().sweep();
        return createOutput(
                deltas,
                MovingViews.markForeignErrors(
                        configuration.shardIndex() == COORDINATOR_INDEX
                                ? MovingViews.addMarkers(
                                        markPostponedViews(viewErrors), previousCatalog, getLatestCatalog())
                                : viewErrors,
                        getLatestCatalog(),
                        configuration.pool()),
                checksums.addStep(getActiveCatalog(), configuration.pool(), deltas, viewErrors));
    }

    private List<ViewError> markPostponedViews(List<ViewError> viewErrors) {
        if (plans.getPostponedViewIds().isEmpty()) {
            return viewErrors;
        }
        List<ViewError> marked = new ArrayList<>(viewErrors);
        plans.getPostponedViewIds().forEach(viewId -> marked.add(new ViewError(viewId, ErrorCode.VIEW_POSTPONED, 1)));
        return ViewError.combine(marked);
    }

    private StepOutput createOutput(List<ViewDelta> deltas, List<ViewError> viewErrors, OutputChecksum checksum) {
        return new StepOutput(
                getTimestamp(),
                getActiveCatalog().getVersion(),
                getLatestCatalog().getVersion(),
                plans.getBackfillProgress(),
                deltas,
                viewErrors,
                checksum);
    }

    /** Returns the timestamp of the current or last step, or 0 before the first. */
    public long getTimestamp() {
        return store.getTimestamp();
    }

    /** Returns the catalog whose views are maintained and readable. */
    public Catalog getActiveCatalog() {
        return plans.getActiveCatalog();
    }

    /** Returns the last catalog that was set, which is not active yet during a backfill. */
    public Catalog getLatestCatalog() {
        return plans.getLatestCatalog();
    }

    /** Returns false also for a prepared plan that only waits for its catalog. */
    public boolean isBackfilling() {
        return plans.isBackfilling() && !plans.getPreparationStatus().isReady();
    }

    /** Returns one page of this shard's rows of a table or view. */
    public ReadPage read(ReadRequest request) {
        checkBetweenSteps();
        return reader.read(request);
    }

    /** See {@link BaseTables#advancePrescan}. */
    public PrescanRequest.Status advancePrescan(PrescanRequest request, BooleanSupplier hasTime) {
        checkBetweenSteps();
        return tables.advancePrescan(request, hasTime);
    }

    /** Returns whether {@link #buildIndexSlice} has work. */
    public boolean isBuildingIndexes() {
        return indexes.isBuilding();
    }

    /** See {@link ShardIndexes#buildSlice}. */
    public boolean buildIndexSlice() {
        checkBetweenSteps();
        return indexes.buildSlice();
    }

    /** Starts a checkpoint of the last timestamp; {@code base} is this shard's last complete checkpoint, if any. */
    public CheckpointWriter beginCheckpoint(@Nullable CheckpointManifest base) {
        checkBetweenSteps();
        checksums.saveSums();
        return new CheckpointWriter(store, configuration.getRange(), base, plans.encodeState(control.getState()));
    }

    /** Makes the next checkpoint an increment for every table, so that older parts that a replica has cached or loaded stay usable. */
    public void deferChainRewrites() {
        store.getRewriteBackoff().deferRewrites();
    }

    /** Notes that the other replica writes a checkpoint of the last timestamp, so that the next can be incremental. */
    public void markCheckpoint() {
        checkBetweenSteps();
        store.markCheckpoint();
    }

    /**
     * Like {@link #markCheckpoint}, but begins a checkpoint and abandons it after one step. The JIT otherwise compiles the operators
     * without copy on write, and a replica that becomes the writer deoptimizes them just when no peer masks that.
     */
    public void warmUpCheckpoint(@Nullable CheckpointManifest base) {
        warmUpWriter = beginCheckpoint(base);
    }

    private void closeWarmUpWriter() {
        if (warmUpWriter != null) {
            warmUpWriter.close();
            warmUpWriter = null;
        }
    }

    /** Notes that a checkpoint is complete, so that the changes before it can be forgotten and its history offloaded. */
    public void confirmCheckpoint(CheckpointManifest manifest) {
        closeWarmUpWriter();
        store.confirmCheckpoint(manifest);
    }

    /** See {@link StateStore#getLeasedTimestamp}. */
    public long getLeasedTimestamp() {
        return store.getLeasedTimestamp();
    }

    /** See {@link StateStore#getPinnedTimestamp}. */
    public long getPinnedTimestamp() {
        return store.getPinnedTimestamp();
    }

    /** See {@link StateStore#getSharedValueSize}. */
    public SharedValueSize getSharedValueSize() {
        return store.getSharedValueSize();
    }

    /** Starts measuring each operator's time, for {@link #getStatistics}; see {@link OperatorTimer}. */
    public void enableProfiling() {
        timer.setClock(System::nanoTime);
    }

    public ShardControl getControl() {
        return control;
    }

    /** Returns the names of the tables' and the operators' state, or without {@code includesBackfill} only of the active plan's. */
    List<String> listStateNames(boolean includesBackfill) {
        List<String> names = new ArrayList<>();
        getLatestCatalog().getTables().forEach(table -> names.add(BaseTable.getStateName(table.id())));
        for (StreamOperator operator : includesBackfill
                ? plans.listOperators()
                : plans.getActiveGraph().getOperators().values()) {
            if (!operator.hasFailed()) {
                operator.getContext().getTables().forEach(table -> names.add(table.getName()));
                operator.getContext().getDeltaTables().forEach(table -> names.add(table.getName()));
            }
        }
        return names;
    }

    private ResourceLimits getLimits() {
        return control.isReplayingRelease() ? ResourceLimits.DEFAULT : configuration.limits();
    }

    private void reportFailure(StreamOperator operator, String message) {
        control.reportFailure(operator, message);
    }

    public ShardStatistics getStatistics() {
        checkBetweenSteps();
        return ShardStatistics.collect(store, tables, plans, control, indexes);
    }

    /** See {@link BaseTable#listTimeRanges}. An unknown table or column has none. */
    public List<TimeRange> listTimeRanges(int tableId, int column) {
        checkBetweenSteps();
        BaseTable table = tables.findTable(tableId);
        return table == null || column >= table.getDefinition().columns().size()
                ? List.of()
                : table.listTimeRanges(column);
    }

    /** Frees the native memory. */
    @Override
    public void close() {
        store.close();
    }

    private List<ViewError> listErrors() {
        return unavailableTables.addErrors(
                ViewErrors.listErrors(
                        plans.getActiveGraph(), errors, control.getFailures().listFailedViews()),
                getActiveCatalog(),
                getLatestCatalog());
    }

    private void routeSegments(Outbox outbox) {
        for (InputSegment input : segments) {
            StatementHeader header = input.segment().findHeader();
            if (header != null) {
                openVote().routeChunk(input.order(), input.segment(), header, outbox);
                continue;
            }
            tables.route(
                    input.order(),
                    input.segment(),
                    input.skipCount(),
                    destination -> outbox.openSection(destination, Section.TABLE_CHANGES));
        }
        segments = List.of();
    }

    private void announceMissedUpdates(Outbox outbox) {
        if (countsMissedUpdates && tables.getMissedUpdates().getTable().getRowCount() > 0) {
            byte[] rowCounts = tables.getMissedUpdates().countRows();
            outbox.broadcastSection(
                    configuration.shardIndex(), Section.MISSED_UPDATE_COUNTS, body -> body.writeRaw(rowCounts));
        }
    }

    private WriteVote openVote() {
        if (vote == null) {
            vote = new WriteVote(
                    tables, store.getPool(), configuration.shardIndex(), control.getLockHistory(), getTimestamp());
        }
        return vote;
    }

    private void receiveSection(Section section) {
        switch (section.channel()) {
            case Section.TABLE_CHANGES -> tables.receive(section.body());
            case Section.WRITE_TRANSACTION, Section.WRITE_CHANGES, Section.WRITE_VOTE ->
                openVote().receiveSection(section);
            case Section.MISSED_UPDATE_COUNTS -> tables.getMissedUpdates().addRowCounts(section.body());
            case Section.BACKFILL_DONE -> control.getBackfills().receiveReport(section.body());
            case Section.SWITCH_PLAN -> control.getBackfills().receiveActivation(section.body());
            case Section.REPLANNED_VIEW_ERRORS -> control.getActivationCheck().receiveErrors(section.body());
            case Section.VIEW_DIFFERENCE -> control.getActivationCheck().receiveRows(section.body());
            case Section.OPERATOR_FAILED -> control.getFailures().addFailure(ViewFailure.readFrom(section.body()));
            default -> throw new IllegalArgumentException("a section has the unknown channel=" + section.channel());
        }
    }

    private void checkBetweenSteps() {
        checkState(stageCount == 0, "timestamp=%s is not finished", getTimestamp());
    }
}
