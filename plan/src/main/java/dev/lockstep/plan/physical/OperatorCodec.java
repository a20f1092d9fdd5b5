package dev.lockstep.plan.physical;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowCall;
import java.util.List;

/** The binary form of an {@link Operator}: a tag and its fields. It is also the input of a node's fingerprint. */
final class OperatorCodec {
    /** The ordinal is stored, so new tags are appended. */
    private enum Tag {
        SCAN,
        INPUT,
        CONSTANT,
        FILTER,
        PROJECT,
        COMBINE,
        EXCHANGE,
        UNION,
        AGGREGATE,
        ORDERED_AGGREGATE,
        JOIN,
        TOP_K,
        WINDOW,
        TEMPORAL_FILTER,
        SINK,
        INDEX,
        COMPARING_JOIN,
        WORKING_TABLE,
        RECURSION
    }

    private enum TermTag {
        WEIGHT,
        VALUE,
        INPUT_MEASURE,
        PRODUCT
    }

    private OperatorCodec() {}

    static ByteWriter write(Operator operator, ByteWriter writer) {
        return switch (operator) {
            case Operator.Scan scan ->
                writer.writeEnum(Tag.SCAN).writeVarint(scan.tableId()).writeIntList(scan.columns());
            case Operator.Input input -> writer.writeEnum(Tag.INPUT).writeVarint(input.index());

            case Operator.Constant constant ->
                writer.writeEnum(Tag.CONSTANT).writeList(constant.rows(), OperatorCodec::writeExpressions);
            case Operator.Filter filter ->
                writeExpression(filter.predicate(), writer.writeEnum(Tag.FILTER))
                        .writeBoolean(filter.keepErrors());
            case Operator.Project project -> writeExpressions(project.expressions(), writer.writeEnum(Tag.PROJECT));
            case Operator.Combine combine ->
                writeExpressions(combine.keys(), writer.writeEnum(Tag.COMBINE))
                        .writeList(combine.measures(), OperatorCodec::writeMeasure)
                        .writeBoolean(combine.hashed());
            case Operator.Exchange exchange -> writer.writeEnum(Tag.EXCHANGE).writeIntList(exchange.columns());
            case Operator.Index index -> writer.writeEnum(Tag.INDEX).writeIntList(index.keyColumns());
            case Operator.Union _ -> writer.writeEnum(Tag.UNION);
            case Operator.Aggregate _ -> writer.writeEnum(Tag.AGGREGATE);
            case Operator.OrderedAggregate aggregate ->
                writer.writeEnum(Tag.ORDERED_AGGREGATE)
                        .writeVarint(aggregate.keyCount())
                        .writeList(aggregate.calls(), AggregateCall::writeTo);
            case Operator.Join join when join.comparisons().isEmpty() -> writeJoin(join, writer.writeEnum(Tag.JOIN));
            case Operator.Join join ->
                writeExpressions(join.comparisons(), writeJoin(join, writer.writeEnum(Tag.COMPARING_JOIN)));
            case Operator.TopK topK ->
                writer.writeEnum(Tag.TOP_K)
                        .writeIntList(topK.partitionColumns())
                        .writeList(topK.ordering(), SortKey::writeTo)
                        .writeLong(topK.offset())
                        .writeLong(topK.limit())
                        .writeBoolean(topK.keepErrors());
            case Operator.Window window ->
                writer.writeEnum(Tag.WINDOW)
                        .writeIntList(window.partitionColumns())
                        .writeList(window.ordering(), SortKey::writeTo)
                        .writeList(window.calls(), WindowCall::writeTo);
            case Operator.TemporalFilter filter ->
                writeExpression(
                        filter.bound(), writer.writeEnum(Tag.TEMPORAL_FILTER).writeEnum(filter.comparison()));
            case Operator.WorkingTable table ->
                writer.writeEnum(Tag.WORKING_TABLE).writeString(table.loopId());
            case Operator.Recursion recursion ->
                writer.writeEnum(Tag.RECURSION)
                        .writeBoolean(recursion.isDistinct())
                        .writeIntList(recursion.keyColumns())
                        .writeVarint(recursion.maxIterationCount())
                        .writeLong(recursion.maxSizeBytes());
            case Operator.Sink sink -> writeSink(sink, writer.writeEnum(Tag.SINK));
        };
    }

    static Operator read(ByteReader reader) {
        return switch (reader.readEnum(Tag.class)) {
            case SCAN -> new Operator.Scan(reader.readVarintAsInt(), reader.readIntList());
            case INPUT -> new Operator.Input(reader.readVarintAsInt());
            case CONSTANT -> new Operator.Constant(reader.readList(OperatorCodec::readExpressions));
            case FILTER -> new Operator.Filter(ExpressionCodec.read(reader), reader.readBoolean());
            case PROJECT -> new Operator.Project(readExpressions(reader));
            case COMBINE ->
                new Operator.Combine(
                        readExpressions(reader), reader.readList(OperatorCodec::readMeasure), reader.readBoolean());
            case EXCHANGE -> new Operator.Exchange(reader.readIntList());
            case INDEX -> new Operator.Index(reader.readIntList());
            case UNION -> new Operator.Union();
            case AGGREGATE -> new Operator.Aggregate();
            case ORDERED_AGGREGATE ->
                new Operator.OrderedAggregate(reader.readVarintAsInt(), reader.readList(AggregateCall::readFrom));
            case JOIN -> readJoin(reader, false);
            case COMPARING_JOIN -> readJoin(reader, true);
            case TOP_K ->
                new Operator.TopK(
                        reader.readIntList(),
                        reader.readList(SortKey::readFrom),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readBoolean());
            case WINDOW ->
                new Operator.Window(
                        reader.readIntList(),
                        reader.readList(SortKey::readFrom),
                        reader.readList(WindowCall::readFrom));
            case TEMPORAL_FILTER ->
                new Operator.TemporalFilter(reader.readEnum(Operator.Comparison.class), ExpressionCodec.read(reader));
            case WORKING_TABLE -> new Operator.WorkingTable(reader.readString());
            case RECURSION ->
                new Operator.Recursion(
                        reader.readBoolean(), reader.readIntList(), reader.readVarintAsInt(), reader.readLong());
            case SINK -> readSink(reader);
        };
    }

    private static ByteWriter writeJoin(Operator.Join join, ByteWriter writer) {
        writer.writeEnum(join.kind()).writeIntList(join.leftKeys()).writeIntList(join.rightKeys());
        return writeExpression(join.residual(), writer)
                .writeIntList(join.outputColumns())
                .writeEnum(join.rightAccess());
    }

    private static Operator readJoin(ByteReader reader, boolean hasComparisons) {
        return new Operator.Join(
                reader.readEnum(JoinKind.class),
                reader.readIntList(),
                reader.readIntList(),
                ExpressionCodec.read(reader),
                reader.readIntList(),
                reader.readEnum(Operator.RightAccess.class),
                hasComparisons ? readExpressions(reader) : List.of());
    }

    private static ByteWriter writeSink(Operator.Sink sink, ByteWriter writer) {
        writer.writeIntList(sink.routeColumns());
        writer.writeList(
                sink.routes(), (route, _) -> writeExpressions(route.values(), writer.writeVarint(route.viewId())));
        writeExpression(sink.predicate(), writer);
        return writeExpressions(sink.expressions(), writer)
                .writeIntList(sink.uniqueKey())
                .writeBoolean(sink.readsInputState());
    }

    private static Operator readSink(ByteReader reader) {
        return new Operator.Sink(
                reader.readIntList(),
                reader.readList(_ -> new Operator.Route(reader.readVarintAsInt(), readExpressions(reader))),
                ExpressionCodec.read(reader),
                readExpressions(reader),
                reader.readIntList(),
                reader.readBoolean());
    }

    private static void writeMeasure(Measure measure, ByteWriter writer) {
        ExpressionCodec.write(measure.condition(), writer);
        switch (measure.term()) {
            case Measure.Weight _ -> writer.writeEnum(TermTag.WEIGHT);
            case Measure.Value value -> ExpressionCodec.write(value.expression(), writer.writeEnum(TermTag.VALUE));
            case Measure.InputMeasure input ->
                writer.writeEnum(TermTag.INPUT_MEASURE).writeVarint(input.index());
            case Measure.Product product ->
                ExpressionCodec.write(
                        product.factor(), writer.writeEnum(TermTag.PRODUCT).writeVarint(product.index()));
        }
    }

    private static Measure readMeasure(ByteReader reader) {
        Expression condition = ExpressionCodec.read(reader);
        Measure.Term term = switch (reader.readEnum(TermTag.class)) {
            case WEIGHT -> new Measure.Weight();
            case VALUE -> new Measure.Value(ExpressionCodec.read(reader));
            case INPUT_MEASURE -> new Measure.InputMeasure(reader.readVarintAsInt());
            case PRODUCT -> new Measure.Product(reader.readVarintAsInt(), ExpressionCodec.read(reader));
        };
        return new Measure(condition, term);
    }

    private static ByteWriter writeExpression(Expression expression, ByteWriter writer) {
        ExpressionCodec.write(expression, writer);
        return writer;
    }

    private static ByteWriter writeExpressions(List<Expression> expressions, ByteWriter writer) {
        return writer.writeList(expressions, ExpressionCodec::write);
    }

    private static List<Expression> readExpressions(ByteReader reader) {
        return reader.readList(ExpressionCodec::read);
    }
}
