package dev.lockstep.dataflow.order;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.AccumulatingOperator;
import dev.lockstep.dataflow.runtime.AppendedRows;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * MIN and MAX by group: dOut = new row - old row for each changed group. A group's stored row is its keys, its row count
 * and its extrema, so most changes cost one probe. All input rows are also appended to a table that is read only when an
 * extremum is retracted; a large group then keeps the runners-up on the heap, as a cache.
 */
public final class ExtremumOperator extends StreamOperator implements AccumulatingOperator {
    private static final int MIN_CACHED_VALUES = 64;

    private static final long CACHE_ENTRY_BYTES = 640;
    private static final int MAX_RETAINED_CHANGE_WORDS = 1 << 8;
    /** The state of a call during a timestamp: whether its stored extremum may have lost its last row. */
    private static final long STALE = 1;

    private final int keyCount;
    private final int width;
    private final ColumnEvaluator storedColumns;
    private final int[] argumentColumns;
    private final RowOrdering[] orderings;
    private final RowAccumulator input;
    private final AppendedRows inputRows;
    /** The scratch word is 1 plus the offset in {@link #changedGroups} while the group is changed, and otherwise 0. */
    private final RowTable groups;
    /** For each changed group: its row id, its old count, and for each call its old extremum and its state. */
    private final LongArrayList changedGroups = new LongArrayList();
    /** By call and by the group's row id. They retain their handles, because offloaded input rows do not. */
    private final List<Int2ObjectMap<TopRows>> runnersUp = new ArrayList<>();

    private final HeapLedger.Charge cacheCharge = scratch.getHeap().openCharge(this::discardCaches);

    private final HeapLedger.Charge changeCharge = scratch.getHeap().openCharge(this::discardChanges);

    private boolean isInsertOnly;

    public ExtremumOperator(OperatorContext context, Operator.OrderedAggregate aggregate) {
        super(context);
        List<Expression> columns = OrderedAggregateOperator.listStoredColumns(context, aggregate);
        List<AggregateCall> calls = aggregate.calls();
        keyCount = aggregate.keyCount();
        width = keyCount + 1 + calls.size();
        storedColumns = new ColumnEvaluator(columns, context);
        argumentColumns = calls.stream()
                .mapToInt(call -> columns.indexOf(call.arguments().getFirst()))
                .toArray();
        orderings = calls.stream().map(this::createOrdering).toArray(RowOrdering[]::new);
        calls.forEach(_ -> runnersUp.add(new Int2ObjectOpenHashMap<>()));
        StreamShape shape = context.getInputShape(0).withValueCount(columns.size());
        int[] keyColumns = Batches.listRange(0, keyCount);
        input = context.createAccumulator(columns.size(), 0);
        inputRows = new AppendedRows(context, "rows", shape, keyColumns);
        groups = context.openTable(
                "groups", shape.createLayout(keyColumns, 1 + calls.size()).withScratchWidth(1));
    }

    private RowOrdering createOrdering(AggregateCall call) {
        DataType type = call.arguments().getFirst().type();
        RowOrdering.Key key = RowOrdering.Key.of(0, type, call.function() == AggregateFunction.MAX, false);
        return new RowOrdering(List.of(key), List.of(type), pool);
    }

    @Override
    public RowAccumulator getAccumulator() {
        return input;
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        Batch stored = new Batch(storedColumns.evaluate(rows), rows.getWeights(), rows.getRowCount());
        if (isInsertOnly) {
            applyChunk(stored);
            forgetChanges();
        } else {
            input.addRows(stored);
        }
    }

    @Override
    public void assumeInsertOnlyInput() {
        isInsertOnly = true;
    }

    @Override
    protected void flush() {
        if (isInsertOnly) {
            emitAllGroups();
        } else if (!input.isEmpty()) {
            emitChangedGroups();
        }
    }

    private void emitAllGroups() {
        Batch output = scratch.allocateBatch(width - 1);
        for (int row = groups.getNextRow(0); row != RowTable.ABSENT; row = groups.getNextRow(row + 1)) {
            appendCurrentRow(output, row);
            emitIfFull(output);
        }
        emit(output);
    }

    private void emitIfFull(Batch output) {
        if (output.getRowCount() >= Scratch.CHUNK_ROWS - 1) {
            emit(output);
            output.clear();
        }
    }

    private void emitChangedGroups() {
        input.drain(chunk -> {
            inputRows.addRows(chunk);
            applyChunk(chunk);
        });
        Batch output = scratch.allocateBatch(width - 1);
        for (int offset = 0; offset < changedGroups.size(); offset += 2 + 2 * orderings.length) {
            finishGroup(offset, output);
            emitIfFull(output);
        }
        emit(output);
        forgetChanges();
    }

    private void forgetChanges() {
        for (int offset = 0; offset < changedGroups.size(); offset += 2 + 2 * orderings.length) {
            Memory.putWord(groups.getAddress((int) changedGroups.getLong(offset)), width, 0);
        }
        discardChanges();
        changeCharge.releaseAll();
    }

    private void discardChanges() {
        changedGroups.clear();
        changedGroups.trim(MAX_RETAINED_CHANGE_WORDS);
    }

    private void applyChunk(Batch delta) {
        int[] rows = scratch.allocateIndexes();
        int[] offsets = scratch.allocateIndexes();
        int oldWordCount = changedGroups.size();
        groups.findOrInsertAll(delta.getColumns(), delta.getRowCount(), rows);
        for (int index = 0; index < delta.getRowCount(); index++) {
            offsets[index] = markChanged(rows[index]);
            groups.set(rows[index], keyCount, Math.addExact(groups.get(rows[index], keyCount), delta.getWeight(index)));
        }
        changeCharge.addBytes((long) (changedGroups.size() - oldWordCount) * Long.BYTES);
        for (int call = 0; call < orderings.length; call++) {
            long[] words = delta.getColumn(argumentColumns[call]);
            for (int index = 0; index < delta.getRowCount(); index++) {
                applyValue(
                        rows[index], call, words[index], delta.getWeight(index), getStateOffset(offsets[index], call));
            }
        }
    }

    /** Returns the group's offset in {@link #changedGroups}. */
    private int markChanged(int row) {
        long address = groups.getAddress(row);
        if (Memory.getWord(address, width) == 0) {
            Memory.putWord(address, width, changedGroups.size() + 1L);
            long count = groups.get(row, keyCount);
            changedGroups.add(row);
            changedGroups.add(count);
            for (int column = keyCount + 1; column < width; column++) {
                groups.set(row, column, count == 0 ? Words.NULL : groups.get(row, column));
                changedGroups.add(groups.get(row, column));
                changedGroups.add(0);
            }
        }
        return (int) Memory.getWord(address, width) - 1;
    }

    private void applyValue(int row, int call, long word, long weight, int stateOffset) {
        long extremum = groups.get(row, keyCount + 1 + call);
        if (weight < 0 && word == extremum && word != Words.NULL) {
            changedGroups.set(stateOffset, STALE);
        } else if (weight > 0 && orderings[call].compareSingleColumn(word, extremum) < 0) {
            groups.set(row, keyCount + 1 + call, word);
            changedGroups.set(stateOffset, 0);
        }
        TopRows cached =
                runnersUp.get(call).isEmpty() ? null : runnersUp.get(call).get(row);
        if (cached != null) {
            cached.addChange(new long[] {word}, weight, TopRows::ignoreChange);
        }
    }

    private void finishGroup(int offset, Batch output) {
        int row = (int) changedGroups.getLong(offset);
        boolean existed = changedGroups.getLong(offset + 1) != 0;
        boolean exists = groups.get(row, keyCount) != 0;
        boolean hasChanged = existed != exists;
        for (int call = 0; call < orderings.length && exists; call++) {
            finishExtremum(row, call, changedGroups.getLong(getStateOffset(offset, call)) == STALE);
            hasChanged |=
                    groups.get(row, keyCount + 1 + call) != changedGroups.getLong(getStateOffset(offset, call) - 1);
        }
        if (hasChanged && existed) {
            appendOutput(output, row, -1, call -> changedGroups.getLong(getStateOffset(offset, call) - 1));
        }
        if (hasChanged && exists) {
            appendCurrentRow(output, row);
        }
        if (!exists) {
            runnersUp.forEach(cache -> releaseCacheEntry(cache.remove(row)));
            groups.remove(row);
        }
    }

    private void releaseCacheEntry(@Nullable TopRows cached) {
        if (cached != null) {
            cacheCharge.addBytes(-estimateCacheBytes(cached));
            cached.releaseRows();
        }
    }

    private void discardCaches() {
        runnersUp.forEach(cache -> cache.values().forEach(TopRows::releaseRows));
        runnersUp.replaceAll(_ -> new Int2ObjectOpenHashMap<>());
    }

    private void finishExtremum(int row, int call, boolean isStale) {
        TopRows top = runnersUp.get(call).isEmpty() ? null : runnersUp.get(call).get(row);
        if (top == null && !isStale) {
            return;
        }
        long[] key = new long[keyCount];
        Arrays.setAll(key, column -> groups.get(row, column));
        ArgumentReader values = new ArgumentReader(inputRows.getTable(), key, argumentColumns[call]);
        if (top != null) {
            long oldBytes = estimateCacheBytes(top);
            top.finishChanges(values, scratch.getHeap(), TopRows::ignoreChange);
            cacheCharge.addBytes(estimateCacheBytes(top) - oldBytes);
        } else if (values.getSize() >= MIN_CACHED_VALUES && cacheCharge.hasCacheRoom(CACHE_ENTRY_BYTES)) {
            cacheCharge.addBytes(CACHE_ENTRY_BYTES);
            top = new TopRows(orderings[call], 1, values, pool);
            runnersUp.get(call).put(row, top);
        }
        long extremum = top == null ? findFirstValue(values, orderings[call]) : requireNonNull(top.getFirstRow())[0];
        groups.set(row, keyCount + 1 + call, extremum);
    }

    private static long estimateCacheBytes(@Nullable TopRows top) {
        return top == null ? 0 : CACHE_ENTRY_BYTES + top.estimateReserveGrowthBytes();
    }

    private static long findFirstValue(RowSource values, RowOrdering ordering) {
        long[] first = {Words.NULL};
        values.forEachRow((words, _) -> first[0] = ordering.compare(words, first) < 0 ? words[0] : first[0]);
        return first[0];
    }

    private void appendCurrentRow(Batch output, int row) {
        appendOutput(output, row, 1, call -> groups.get(row, keyCount + 1 + call));
    }

    private void appendOutput(Batch output, int row, long weight, IntToLongFunction extrema) {
        int index = output.addRow(weight);
        for (int column = 0; column < width - 1; column++) {
            output.getColumn(column)[index] =
                    column < keyCount ? groups.get(row, column) : extrema.applyAsLong(column - keyCount);
        }
    }

    private static int getStateOffset(int groupOffset, int call) {
        return groupOffset + 3 + 2 * call;
    }
}
