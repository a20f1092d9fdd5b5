package dev.lockstep.dataflow;

import static dev.lockstep.dataflow.PlanFixtures.call;
import static dev.lockstep.dataflow.PlanFixtures.createSink;
import static dev.lockstep.dataflow.PlanFixtures.literal;
import static dev.lockstep.dataflow.PlanFixtures.number;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.ViewGroups;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFrame;
import dev.lockstep.plan.logical.WindowFunction;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.MemoryBudget;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard keeps on the Java heap between timestamps grows with neither its rows nor its tables' and views' past input. */
final class RetainedHeapTest {
    private static final long MAX_GROWTH_BYTES = 32 << 20;

    /** Views also fill the shard's bounded pools of arrays. */
    private static final long MAX_VIEW_GROWTH_BYTES = 96 << 20;

    private static final int SEGMENT_ROW_COUNT = 2000;
    private static final int FIRST_VIEW_ID = 1000;

    private MemoryBudget budget = MemoryBudget.createUnlimited();
    private LocalEngine engine = new LocalEngine(ShardConfiguration.of(0, 1, budget), false);

    private final Catalog.Builder catalog = Catalog.EMPTY.buildNextVersion();
    private final PhysicalPlanBuilder plan = new PhysicalPlanBuilder();
    private ChangeSegmentBuilder changes = new ChangeSegmentBuilder();
    private final List<ChangeSegment> segments = new ArrayList<>();
    private boolean hasViews;
    private long timestamp;
    private long initialBytes;

    @AfterEach
    void closeEngine() {
        engine.close();
        budget.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void freesTheBuffersOfWideTables(boolean isKeyed) {
        List<TableDefinition> tables = IntStream.rangeClosed(1, 60)
                .mapToObj(id -> addTable(id, 400, isKeyed))
                .toList();
        start();
        for (TableDefinition table : tables) {
            insertRows(table, 400, row -> row);
            step();
            deleteAllRows(table);
            step();
        }
        checkHeap();
    }

    @Test
    void freesTheEncodedChunksOfKeylessTables() {
        List<TableDefinition> tables = IntStream.rangeClosed(1, 30)
                .mapToObj(id ->
                        new TableDefinition(id, "t" + id, List.of(new Column("c", DataType.TEXT, true)), List.of()))
                .toList();
        tables.forEach(table -> catalog.putRelation(CatalogTable.of(table)));
        start();
        for (TableDefinition table : tables) {
            changes.addChange(
                    ChangeShape.forInsert(table), TextWords.fromString("a".repeat(3_000_000), changes.getPool()));
            finishSegment();
            step();
        }
        checkHeap();
    }

    @Test
    void freesTheInputOfTopKViews() {
        TableDefinition table = addTable(1, 40, true);
        PhysicalNode rows = plan.add(
                new Operator.Exchange(List.of()),
                plan.addScan(table, IntStream.range(0, 40).boxed().toList()));
        for (int index = 0; index < 30; index++) {
            addView(
                    index,
                    plan.add(
                            new Operator.TopK(
                                    List.of(), List.of(new SortKey(number(index), false, false)), 0, 10, false),
                            rows));
        }
        start();
        insertRows(table, 10_000, row -> row);
        step();
        checkHeap();
    }

    @Test
    void keepsNoBuffersOfTimeWindowsAfterALoadWithOneTime() {
        TableDefinition table = addTable(1, 1, false);
        IntStream.range(0, 100).forEach(index -> addTimeWindow(index, table));
        start();
        insertRows(table, 200_000, _ -> 1000);
        step();
        checkHeap();
    }

    @Test
    void keepsTheCrossingsOfATimeWindowOutsideTheHeap() {
        TableDefinition table = addTable(1, 1, false);
        IntStream.range(0, 8).forEach(index -> addTimeWindow(index, table));
        start();
        insertRows(table, 250_000, row -> 1000 + row);
        step();
        checkHeap();

        timestamp = 100_999;
        assertThat(step().deltas().getFirst().rowCount()).isEqualTo(100_001);
    }

    /** The second step exceeds the crossing log's buffer, and retracts the rows that the first has logged. */
    @Test
    void expiresTheRowsOfSmallAndLargeStepsTogether() {
        TableDefinition table = addTable(1, 100, false);
        addTimeWindow(0, table);
        start();
        insertRows(table, 100, row -> 500 + row);
        step();
        deleteAllRows(table);
        insertRows(table, 150_000, row -> 1000 + row);
        step();
        checkHeap();

        timestamp = 998;
        assertThat(step().deltas()).isEmpty();
        timestamp = 200_000;
        assertThat(step().deltas()).extracting(ViewDelta::rowCount).containsExactly(150_000);
    }

    @Test
    void keepsTheIndexesOfPastScansOutsideTheHeap() {
        TableDefinition table = addTable(1, 2, true);
        start();
        insertRows(table, 200_000, row -> row);
        step();
        long firstTimestamp = timestamp;
        timestamp += 10;
        deleteAllRows(table);
        step();
        for (int offset = 0; offset < 10; offset++) {
            ReadRequest request =
                    new ReadRequest(1, firstTimestamp + offset, Expressions.TRUE, List.of(0), ReadRequest.START);
            while (engine.getShards().getFirst().read(request).nextPosition() == ReadRequest.START) {
                step();
            }
        }
        checkHeap();
    }

    @Test
    void keepsDeletedKeysAndRowIdsOutsideTheHeap() {
        TableDefinition table = new TableDefinition(
                1, "t", listColumns(12), IntStream.range(0, 12).boxed().toList());
        catalog.putRelation(CatalogTable.of(table));
        start();
        for (long offset : new long[] {0, 1_000_000}) {
            insertRows(table, 510_000, row -> row + offset);
            step();
        }
        engine.getShards().getFirst().markCheckpoint();
        engine.getShards()
                .getFirst()
                .confirmCheckpoint(new CheckpointManifest(
                        timestamp, new ShardRange(0, 1), List.of(), List.of(), List.of(), new byte[0]));
        changes.addChange(ChangeShape.forDeleteWhere(table, call("<", number(0), literal(500_000))));
        finishSegment();
        step();
        checkHeap();
    }

    /** Nothing counts this memory against {@code max_operator_heap}, so it must not grow with the group. */
    @Test
    void findsTheNextMinimumOfALargeGroupInBoundedHeap() {
        TableDefinition table = addTable(1, 1, true);
        AggregateCall minimum =
                new AggregateCall(AggregateFunction.MIN, List.of(number(0)), false, List.of(), DataType.BIGINT);
        PhysicalNode rows = plan.add(new Operator.Exchange(List.of()), plan.addScan(table, List.of(0)));
        addView(0, plan.add(new Operator.OrderedAggregate(0, List.of(minimum)), rows));
        start();
        insertRows(table, 900_000, row -> row);
        step();
        changes.addChange(ChangeShape.forDelete(table), 0);
        finishSegment();
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes();

        assertThat(step().deltas()).extracting(ViewDelta::rowCount).containsExactly(2);

        assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
                .as("the heap that retracting a minimum allocates")
                .isLessThan(16 << 20);
    }

    /** Deleting the last rows first fills the shard's pools of arrays, so that only the reserve grows afterward. */
    @Test
    void keepsTheReserveOfATopKViewWithinItsCharge(@TempDir Path directory) {
        limitOperatorHeap(400 << 20, directory);
        int rowCount = 100_000;
        TableDefinition table = addTable(1, 100, true);
        PhysicalNode rows = plan.add(
                new Operator.Exchange(List.of()),
                plan.addScan(table, IntStream.range(0, 100).boxed().toList()));
        List<SortKey> ordering = List.of(new SortKey(number(0), false, false));
        addView(0, plan.add(new Operator.TopK(List.of(), ordering, 0, 10, false), rows));
        start();
        insertRows(table, rowCount, row -> row);
        step();
        deleteInDoublingSteps(table, count -> call(">=", number(0), literal(rowCount - count)));
        long liveBytes = measureLiveBytes();

        deleteInDoublingSteps(table, count -> call("<", number(0), literal(count)));

        assertThat(measureLiveBytes() - liveBytes)
                .as("the heap of the top-k reserve")
                .isLessThan(4 << 20);
        assertThat(budget.getHeap().getUsedBytes()).isGreaterThanOrEqualTo(2 << 20);
        deleteAllRows(table);
        step();
        step();
        assertThat(budget.getHeap().getUsedBytes()).isZero();
    }

    /** Each value of the second column is in 500 rows, and so in all of the group's buckets. */
    @Test
    void sumsTheWeightsOfAValueThatRecursInSeveralBuckets() {
        TableDefinition table = addTable(1, 2, true);
        List<AggregateCall> calls = IntStream.range(0, 2)
                .mapToObj(column -> new AggregateCall(
                        AggregateFunction.MIN, List.of(number(column)), false, List.of(), DataType.BIGINT))
                .toList();
        PhysicalNode rows = plan.add(new Operator.Exchange(List.of()), plan.addScan(table, List.of(0, 1)));
        plan.add(
                createSink(FIRST_VIEW_ID, List.of(number(0), number(1)), List.of(), false),
                plan.add(new Operator.OrderedAggregate(0, calls), rows));
        start();
        for (long id = 0; id < 40_000; id++) {
            changes.addChange(ChangeShape.forInsert(table), id, id / 500);
        }
        finishSegment();
        step();

        for (long firstId = 333; firstId < 40_000; firstId += 333) {
            changes.addChange(ChangeShape.forDeleteWhere(table, call("<", number(0), literal(firstId))));
            finishSegment();
            Batch delta = step().deltas().getFirst().decodeRows(new ValuePool());
            assertThat(delta.copyRow(delta.getWeight(0) > 0 ? 0 : 1)).containsExactly(firstId, firstId / 500);
        }
    }

    @Test
    void dividesTheRecycledArraysAmongTheShardsOfItsBudget() {
        budget.addStoreCount(1_000);
        TableDefinition table = addTable(1, 8, false);
        addTimeWindow(0, table);
        start();
        insertRows(table, 400_000, row -> 1_000 + row);
        step();
        deleteAllRows(table);
        step();
        step();

        assertThat(measureLiveBytes() - initialBytes).isLessThan(MAX_GROWTH_BYTES);
    }

    @Test
    void chargesTheDuplicatesOfACachedWindowPartition() {
        TableDefinition table = addTable(1, 1, false);
        addWindowOverCrossJoin(table);
        start();
        insertRows(table, 1000, row -> row % 20);
        step();
        step();
        assertThat(budget.getHeap().getUsedBytes()).isGreaterThanOrEqualTo(3 << 20);

        deleteAllRows(table);
        step();
        step();
        assertThat(budget.getHeap().getUsedBytes()).isZero();
    }

    @Test
    void suspendsAWindowWhoseDuplicatesExceedTheHeapLimit(@TempDir Path directory) {
        limitOperatorHeap(8 << 20, directory);
        TableDefinition table = addTable(1, 1, false);
        addWindowOverCrossJoin(table);
        start();
        insertRows(table, 2000, _ -> 0);

        assertThat(engine.step(++timestamp, segments, null).getFirst().errors())
                .singleElement()
                .asString()
                .contains("max_operator_heap");
    }

    @Test
    void freesTheArrayOfAWindowPartitionWhoseDuplicatesAreDeleted() {
        TableDefinition table = addTable(1, 1, false);
        addWindowOverCrossJoin(table);
        start();
        insertRows(table, 20, row -> row + 1);
        insertRows(table, 3000, _ -> 0);
        step();
        changes.addChange(ChangeShape.forDeleteWhere(table, call("<", number(0), literal(1))));
        finishSegment();
        step();
        step();
        long unchargedBytes = measureLiveBytes() - budget.getHeap().getUsedBytes();

        deleteAllRows(table);
        step();
        step();

        assertThat(unchargedBytes - measureLiveBytes())
                .as("the uncharged heap of shrunken window partitions")
                .isLessThan(8 << 20);
    }

    private void addWindowOverCrossJoin(TableDefinition table) {
        PhysicalNode rows = plan.add(new Operator.Exchange(List.of()), plan.addScan(table, List.of(0)));
        Operator.Join join = new Operator.Join(
                JoinKind.INNER, List.of(), List.of(), Expressions.TRUE, List.of(0), Operator.RightAccess.MULTIMAP);
        WindowCall first =
                new WindowCall(WindowFunction.FIRST_VALUE, List.of(number(0)), WindowFrame.DEFAULT, DataType.BIGINT);
        addView(
                0,
                plan.add(
                        new Operator.Window(List.of(), List.of(new SortKey(number(0), false, false)), List.of(first)),
                        plan.add(join, rows, rows)));
    }

    private void limitOperatorHeap(long limitBytes, Path spillDirectory) {
        closeEngine();
        budget = MemoryBudget.create(Long.MAX_VALUE, limitBytes, Long.MAX_VALUE, spillDirectory);
        engine = new LocalEngine(ShardConfiguration.of(0, 1, budget), false);
    }

    private void deleteInDoublingSteps(TableDefinition table, IntFunction<Expression> predicateByRowCount) {
        for (int rowCount = 32; rowCount <= 16_384; rowCount *= 2) {
            changes.addChange(ChangeShape.forDeleteWhere(table, predicateByRowCount.apply(rowCount)));
            finishSegment();
            step();
        }
        step();
    }

    private TableDefinition addTable(int id, int columnCount, boolean isKeyed) {
        TableDefinition table =
                new TableDefinition(id, "t" + id, listColumns(columnCount), isKeyed ? List.of(0) : List.of());
        catalog.putRelation(CatalogTable.of(table));
        return table;
    }

    private static List<Column> listColumns(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Column("c" + index, DataType.BIGINT, false))
                .toList();
    }

    /** A row is in the view until the timestamp in its first column, plus {@code index}. */
    private void addTimeWindow(int index, TableDefinition table) {
        List<Integer> columns =
                IntStream.range(0, table.columns().size()).boxed().toList();
        List<Expression> expressions =
                new ArrayList<>(columns.stream().map(PlanFixtures::number).toList());
        expressions.add(call("*", call("+", number(0), literal(index)), literal(1000)));
        Expression bound = new Expression.ColumnReference(columns.size(), DataType.TIMESTAMP);
        PhysicalNode rows = plan.add(
                new Operator.TemporalFilter(Operator.Comparison.LESS, bound),
                plan.add(new Operator.Project(expressions), plan.addScan(table, columns)));
        addView(
                index,
                plan.add(new Operator.Exchange(List.of(0)), plan.add(new Operator.Project(List.of(number(0))), rows)));
    }

    private void addView(int index, PhysicalNode input) {
        hasViews = true;
        plan.add(createSink(FIRST_VIEW_ID + index, List.of(number(0)), List.of(), false), input);
    }

    private void start() {
        engine.step(++timestamp, List.of(), catalog.build().withPhysicalPlan(plan.build(), ViewGroups.EMPTY));
        initialBytes = measureLiveBytes();
    }

    private void insertRows(TableDefinition table, int rowCount, LongUnaryOperator valueByRow) {
        ChangeShape shape = ChangeShape.forInsert(table);
        long[] words = new long[table.columns().size()];
        for (int row = 0; row < rowCount; row++) {
            Arrays.fill(words, valueByRow.applyAsLong(row));
            changes.addChange(shape, words);
            if ((row + 1) % SEGMENT_ROW_COUNT == 0 || row == rowCount - 1) {
                finishSegment();
            }
        }
    }

    private void deleteAllRows(TableDefinition table) {
        changes.addChange(ChangeShape.forDeleteWhere(table, Expressions.TRUE));
        finishSegment();
    }

    private void finishSegment() {
        changes.commitTransaction();
        segments.add(changes.buildSegment());
        changes = new ChangeSegmentBuilder();
    }

    private StepOutput step() {
        StepOutput output =
                engine.step(++timestamp, List.copyOf(segments), null).getFirst();
        segments.clear();
        assertThat(output.errors()).isEmpty();
        return output;
    }

    private void checkHeap() {
        // The engine keeps the input and output of its last step.
        step();
        assertThat(measureLiveBytes() - initialBytes).isLessThan(hasViews ? MAX_VIEW_GROWTH_BYTES : MAX_GROWTH_BYTES);
    }

    private static long measureLiveBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
