package dev.lockstep.dataflow.runtime;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.Words;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.state.DeltaTable;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.TableLayout;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** One operator's part of the plan, its tables and its error collection. */
public final class OperatorContext {
    private final ShardContext shard;
    private final PhysicalNode node;
    private final List<PhysicalNode> inputs;
    private final List<StreamShape> inputShapes;
    private final int inputKeyCount;
    private final String stateName;
    private final long owner;
    private final List<RowTable> tables = new ArrayList<>(0);
    private final List<DeltaTable> deltaTables = new ArrayList<>(0);
    private final List<Runnable> cleanups = new ArrayList<>(0);
    private final List<Runnable> stateCleanups = new ArrayList<>(0);
    private boolean isDropped;
    private boolean isInLoop;

    /** @param stateName the prefix of the operator's table names; equal on all shards */
    public OperatorContext(ShardContext shard, PhysicalPlan plan, PhysicalNode node, String stateName) {
        this.shard = shard;
        this.node = node;
        this.inputs = List.copyOf(Lists.transform(node.inputs(), plan::getNode));
        this.inputShapes = List.copyOf(Lists.transform(inputs, input -> StreamShape.of(plan, input)));
        this.inputKeyCount = !inputs.isEmpty() && inputs.getFirst().operator() instanceof Operator.Aggregate
                ? plan.getInput(inputs.getFirst(), 0).valueTypes().size()
                : 0;
        this.stateName = stateName;
        byte[] nameBytes = stateName.getBytes(StandardCharsets.UTF_8);
        this.owner = Hashing.hashBytes(nameBytes, 0, nameBytes.length) >>> 1;
    }

    public ShardContext getShard() {
        return shard;
    }

    /** Returns the node that the operator was created for. Its id and its inputs' ids may differ in later plans. */
    public PhysicalNode getNode() {
        return node;
    }

    public PhysicalNode getInput(int inputIndex) {
        return inputs.get(inputIndex);
    }

    public StreamShape getInputShape(int inputIndex) {
        return inputShapes.get(inputIndex);
    }

    /** Returns the number of group keys of the first input, if that is an aggregate. */
    public int getInputKeyCount() {
        return inputKeyCount;
    }

    /** Returns whether the operator depends on the working table of a recursion, and so may be flushed many times at one timestamp. */
    public boolean isInLoop() {
        return isInLoop;
    }

    public void markInLoop() {
        isInLoop = true;
    }

    public String getStateName() {
        return stateName;
    }

    /** Returns a hash of the state name, which identifies the operator in error collections and between shards. */
    public long getOwner() {
        return owner;
    }

    public RowTable openTable(String role, TableLayout layout) {
        RowTable table = shard.store().openTable(stateName + "/" + role, layout);
        if (!tables.contains(table)) {
            tables.add(table);
        }
        return table;
    }

    public DeltaTable openDeltaTable(String role, TableLayout layout) {
        deltaTables.add(shard.store().openDeltaTable(stateName + "/" + role, layout));
        return deltaTables.getLast();
    }

    /** Returns the number of stored rows. */
    public long getRowCount() {
        return tables.stream().mapToLong(RowTable::getRowCount).sum()
                + deltaTables.stream().mapToLong(DeltaTable::getRowCount).sum();
    }

    /** Returns the native memory of the stored rows. */
    public long getSizeBytes() {
        return tables.stream().mapToLong(RowTable::getSizeBytes).sum()
                + deltaTables.stream().mapToLong(DeltaTable::getSizeBytes).sum();
    }

    public List<DeltaTable> getDeltaTables() {
        return deltaTables;
    }

    public List<RowTable> getTables() {
        return tables;
    }

    public RowAccumulator createAccumulator(int keyCount, int measureCount) {
        return new RowAccumulator(keyCount, measureCount, shard.getPool(), shard.scratch());
    }

    /** Returns an accumulator that consolidates a stream without measures. */
    public RowAccumulator createAccumulator(StreamShape shape) {
        RowAccumulator accumulator = createAccumulator(shape.valueCount(), 0);
        if (shape.uniqueKey() != null) {
            accumulator.expectUpdates(Ints.toArray(shape.uniqueKey()));
        }
        return accumulator;
    }

    /** Adds {@code weight} rows with the error {@code errorWord} to the operator's error collection. */
    public void addError(long errorWord, long weight) {
        addViewError(ErrorCounts.ALL_VIEWS, errorWord, weight);
    }

    public void addViewError(int viewId, long errorWord, long weight) {
        shard.errors().add(owner, viewId, Words.toError(errorWord), weight);
    }

    /** Moves the rows with an error value in one of the given columns to the error collection, and returns the rest. */
    public Batch removeErrorRows(Batch rows, int[] columnIndexes) {
        return Batches.removeErrorRows(
                rows, columnIndexes, shard.scratch(), (error, row) -> addError(error, rows.getWeight(row)));
    }

    /** Registers an action, such as releasing the handles of constants, for when the operator is dropped. */
    public void addCleanup(Runnable cleanup) {
        cleanups.add(cleanup);
    }

    /** Runs the cleanup actions, after which the operator's expressions must not be evaluated. */
    public void releaseConstants() {
        cleanups.forEach(Runnable::run);
        cleanups.clear();
    }

    /** Registers an action of {@link #dropState} that frees native memory outside the operator's tables. */
    public void addStateCleanup(Runnable cleanup) {
        stateCleanups.add(cleanup);
    }

    /** Frees the operator's tables. Its error collection stays. */
    public void dropState() {
        tables.forEach(table -> shard.store().dropTable(table.getName()));
        tables.clear();
        deltaTables.forEach(table -> shard.store().dropDeltaTable(table.getName()));
        deltaTables.clear();
        stateCleanups.forEach(Runnable::run);
        stateCleanups.clear();
        isDropped = true;
    }

    public boolean isDropped() {
        return isDropped;
    }
}
