package dev.lockstep.dataflow.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.Evaluator;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BoundsFilterTest {
    private static final int COLUMN_COUNT = 2;
    private static final List<ScalarFunction> COMPARISONS = Arrays.stream(ScalarFunction.values())
            .filter(ScalarFunction::isComparison)
            .toList();

    private final Random random = new Random(1);
    private final ValuePool pool = new ValuePool();

    @Test
    void skipsOnlyChunksForWhichThePredicateIsNeitherTrueNorAnError() {
        int skippedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            DataType type =
                    List.of(DataType.BIGINT, DataType.TEXT, DataType.DOUBLE).get(round % 3);
            Batch rows = new Batch(COLUMN_COUNT);
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                rows.appendRow(
                        LongStream.generate(() -> createWord(type))
                                .limit(COLUMN_COUNT)
                                .toArray(),
                        1);
            }
            ByteWriter writer = new ByteWriter();
            new ColumnCodec().encodeBatch(rows, pool, writer);
            ChunkCompressor compressor = new ChunkCompressor(COLUMN_COUNT, new int[0]);
            compressor.encodeChunk(writer.toByteArray());
            Expression predicate = createPredicate(type, 2);

            if (!new BoundsFilter(predicate).test(compressor.takeBounds())) {
                skippedCount++;
                try (RowSelector selector = new RowSelector(predicate, 0, pool)) {
                    assertThat(selector.selectRows(rows))
                            .as("predicate=%s", predicate)
                            .isFalse();
                }
            }
        }
        assertThat(skippedCount).isGreaterThan(1_500);
    }

    private Expression createPredicate(DataType type, int depth) {
        int choice = depth == 0 ? 0 : random.nextInt(4);
        if (choice == 0) {
            List<Expression> operands = Arrays.asList(
                    new Expression.ColumnReference(random.nextInt(COLUMN_COUNT), type), createLiteral(type));
            Collections.shuffle(operands, random);
            return new Expression.Call(COMPARISONS.get(random.nextInt(COMPARISONS.size())), operands, DataType.BOOLEAN);
        }
        List<Expression> operands = List.of(createPredicate(type, depth - 1), createPredicate(type, depth - 1));
        return switch (choice) {
            case 1 -> new Expression.Or(operands);
            case 2 -> new Expression.And(operands);
            default -> Expressions.rejectNullConjuncts(new Expression.And(operands));
        };
    }

    private long createWord(DataType type) {
        return random.nextInt(12) == 0
                ? Words.fromError(ErrorCode.NOT_NULL_VIOLATION)
                : Evaluator.evaluateConstant(createLiteral(type), pool);
    }

    private Expression createLiteral(DataType type) {
        int number = random.nextInt(-4, 5);
        Object value = switch (type.kind()) {
            case TEXT -> Character.toString('e' + number).repeat(number == 1 ? 20 : 1);
            case DOUBLE -> number == 1 ? -0.0 : (double) number;
            default -> (long) number;
        };
        return new Expression.Literal(number == 4 ? null : value, type);
    }
}
