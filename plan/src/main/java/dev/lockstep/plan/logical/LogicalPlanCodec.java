package dev.lockstep.plan.logical;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.ConstantRows;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlan.Join;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlan.Recursion;
import dev.lockstep.plan.logical.LogicalPlan.TableScan;
import dev.lockstep.plan.logical.LogicalPlan.TopK;
import dev.lockstep.plan.logical.LogicalPlan.UnionAll;
import dev.lockstep.plan.logical.LogicalPlan.ViewScan;
import dev.lockstep.plan.logical.LogicalPlan.Window;
import dev.lockstep.plan.logical.LogicalPlan.WorkingTable;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The binary form of a {@link LogicalPlan}; its container supplies the version and checksum. The nodes are listed with
 * inputs first, each as its inputs' list positions, a tag and its fields, so shared subplans stay shared.
 */
public final class LogicalPlanCodec {
    /** The ordinal is stored, so new tags are appended. */
    private enum Tag {
        TABLE_SCAN,
        VIEW_SCAN,
        CONSTANT_ROWS,
        PROJECT,
        FILTER,
        JOIN,
        AGGREGATE,
        UNION_ALL,
        TOP_K,
        WINDOW,
        RECURSION,
        WORKING_TABLE
    }

    private LogicalPlanCodec() {}

    public static void write(LogicalPlan plan, ByteWriter writer) {
        IdentityHashMap<LogicalPlan, Integer> positions = new IdentityHashMap<>();
        writer.writeList(LogicalPlans.listNodes(plan), (node, _) -> {
            writer.writeIntList(node.getInputs().stream()
                    .map(input -> requireNonNull(positions.get(input)))
                    .toList());
            writeNode(node, writer);
            positions.put(node, positions.size());
        });
    }

    public static LogicalPlan read(ByteReader reader) {
        List<LogicalPlan> nodes = new ArrayList<>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            nodes.add(readNode(reader.readIntList().stream().map(nodes::get).toList(), reader));
        }
        return nodes.getLast();
    }

    private static void writeNode(LogicalPlan node, ByteWriter writer) {
        switch (node) {
            case TableScan scan ->
                writer.writeEnum(Tag.TABLE_SCAN)
                        .writeVarint(scan.tableId())
                        .writeList(scan.columnTypes(), DataType::writeTo);
            case ViewScan scan ->
                writer.writeEnum(Tag.VIEW_SCAN)
                        .writeVarint(scan.viewId())
                        .writeList(scan.columnTypes(), DataType::writeTo);
            case ConstantRows constant ->
                writer.writeEnum(Tag.CONSTANT_ROWS)
                        .writeList(constant.rows(), (row, _) -> writer.writeList(row, ExpressionCodec::write))
                        .writeList(constant.columnTypes(), DataType::writeTo);
            case Project project ->
                writer.writeEnum(Tag.PROJECT).writeList(project.expressions(), ExpressionCodec::write);
            case Filter filter -> ExpressionCodec.write(filter.predicate(), writer.writeEnum(Tag.FILTER));
            case Join join ->
                ExpressionCodec.write(
                        join.condition(), writer.writeEnum(Tag.JOIN).writeEnum(join.kind()));
            case Aggregate aggregate ->
                writer.writeEnum(Tag.AGGREGATE)
                        .writeList(aggregate.groupKeys(), ExpressionCodec::write)
                        .writeList(aggregate.calls(), AggregateCall::writeTo);
            case Recursion recursion ->
                writer.writeEnum(Tag.RECURSION)
                        .writeBoolean(recursion.isDistinct())
                        .writeIntList(recursion.keyColumns());
            case WorkingTable table ->
                writer.writeEnum(Tag.WORKING_TABLE).writeList(table.columnTypes(), DataType::writeTo);
            case UnionAll _ -> writer.writeEnum(Tag.UNION_ALL);
            case TopK topK ->
                writer.writeEnum(Tag.TOP_K)
                        .writeList(topK.partitionKeys(), ExpressionCodec::write)
                        .writeList(topK.ordering(), SortKey::writeTo)
                        .writeLong(topK.offset())
                        .writeLong(topK.limit());
            case Window window ->
                writer.writeEnum(Tag.WINDOW)
                        .writeList(window.partitionKeys(), ExpressionCodec::write)
                        .writeList(window.ordering(), SortKey::writeTo)
                        .writeList(window.calls(), WindowCall::writeTo);
        }
    }

    private static LogicalPlan readNode(List<LogicalPlan> inputs, ByteReader reader) {
        return switch (reader.readEnum(Tag.class)) {
            case TABLE_SCAN -> new TableScan(reader.readVarintAsInt(), reader.readList(DataType::readFrom));
            case VIEW_SCAN -> new ViewScan(reader.readVarintAsInt(), reader.readList(DataType::readFrom));
            case CONSTANT_ROWS ->
                new ConstantRows(
                        reader.readList(LogicalPlanCodec::readExpressions), reader.readList(DataType::readFrom));
            case PROJECT -> new Project(inputs.getFirst(), readExpressions(reader));
            case FILTER -> new Filter(inputs.getFirst(), ExpressionCodec.read(reader));
            case JOIN ->
                new Join(
                        reader.readEnum(JoinKind.class),
                        inputs.getFirst(),
                        inputs.getLast(),
                        ExpressionCodec.read(reader));
            case AGGREGATE ->
                new Aggregate(inputs.getFirst(), readExpressions(reader), reader.readList(AggregateCall::readFrom));
            case RECURSION ->
                new Recursion(inputs.getFirst(), inputs.getLast(), reader.readBoolean(), reader.readIntList());
            case WORKING_TABLE -> new WorkingTable(reader.readList(DataType::readFrom));
            case UNION_ALL -> new UnionAll(inputs);
            case TOP_K ->
                new TopK(
                        inputs.getFirst(),
                        readExpressions(reader),
                        reader.readList(SortKey::readFrom),
                        reader.readLong(),
                        reader.readLong());
            case WINDOW ->
                new Window(
                        inputs.getFirst(),
                        readExpressions(reader),
                        reader.readList(SortKey::readFrom),
                        reader.readList(WindowCall::readFrom));
        };
    }

    private static List<Expression> readExpressions(ByteReader reader) {
        return reader.readList(ExpressionCodec::read);
    }
}
