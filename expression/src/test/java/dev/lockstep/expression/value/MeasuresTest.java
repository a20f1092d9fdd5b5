package dev.lockstep.expression.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MeasuresTest {
    private final ValuePool pool = new ValuePool();

    @Test
    void doubleSumIsExactInAnyOrder() {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            List<Double> terms = new ArrayList<>(random.doubles(20)
                    .map(fraction -> Math.scalb(fraction - 0.5, random.nextInt(200) - 100))
                    .boxed()
                    .toList());
            BigDecimal exact = terms.stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
            long measure = sumValues(DataType.DOUBLE, terms.toArray());
            Collections.shuffle(terms, random);
            assertThat(sumValues(DataType.DOUBLE, terms.toArray())).isEqualTo(measure);
            assertThat(finishSum(measure, DataType.DOUBLE)).isEqualTo(exact.doubleValue());
        }
    }

    @Test
    void doubleSumHandlesExtremeValues() {
        assertThat(finishSum(sumValues(DataType.DOUBLE, Double.MIN_VALUE, Double.MIN_VALUE), DataType.DOUBLE))
                .isEqualTo(2 * Double.MIN_VALUE);
        assertThat(finishSum(sumValues(DataType.DOUBLE, Double.MAX_VALUE, Double.MAX_VALUE), DataType.DOUBLE))
                .isEqualTo(ErrorCode.NUMERIC_OUT_OF_RANGE);
        assertThat(finishSum(
                        sumValues(DataType.DOUBLE, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY),
                        DataType.DOUBLE))
                .isEqualTo(Double.NaN);
    }

    @Test
    void rangeIsCheckedOnlyOnTheFinalSum() {
        long measure = sumValues(DataType.BIGINT, Long.MAX_VALUE, Long.MAX_VALUE);
        assertThat(finishSum(measure, DataType.BIGINT)).isEqualTo(ErrorCode.NUMERIC_OUT_OF_RANGE);
        assertThat(finishSum(measure, DataType.numericWithScale(0))).isEqualTo(new BigDecimal("18446744073709551614"));
        assertThat(Measures.add(measure, sumValues(DataType.BIGINT, Long.MIN_VALUE, Long.MIN_VALUE), pool))
                .isEqualTo(-2);
    }

    @Test
    void errorIsRetractable() {
        long error = sumValues(DataType.BIGINT, ErrorCode.DIVISION_BY_ZERO);
        long measure = Measures.add(5, Measures.multiply(error, 3, pool), pool);
        assertThat(finishSum(measure, DataType.BIGINT)).isEqualTo(ErrorCode.DIVISION_BY_ZERO);
        assertThat(Measures.add(measure, Measures.multiply(error, -3, pool), pool))
                .isEqualTo(5);
    }

    @Test
    void numericSumHasTheLargestScaleOfItsCurrentTerms() {
        BigDecimal fine = new BigDecimal("0.000");
        long measure = sumValues(DataType.NUMERIC, new BigDecimal("1.5"), fine, null);
        assertThat(finishSum(measure, DataType.NUMERIC)).isEqualTo(new BigDecimal("1.500"));
        long retracted = Measures.add(measure, Measures.negate(sumValues(DataType.NUMERIC, fine), pool), pool);
        assertThat(finishSum(retracted, DataType.NUMERIC)).isEqualTo(new BigDecimal("1.5"));
    }

    @Test
    void intervalsAddFieldByField() {
        long measure = sumValues(DataType.INTERVAL, new Interval(1, 2, 3), new Interval(0, 0, 4));
        assertThat(finishSum(measure, DataType.INTERVAL)).isEqualTo(new Interval(1, 2, 7));
    }

    private long sumValues(DataType type, Object... values) {
        long measure = Measures.ZERO;
        for (Object value : values) {
            measure = Measures.add(measure, Measures.fromValue(Values.toWord(value, type, pool), type, pool), pool);
        }
        return measure;
    }

    private Object finishSum(long measure, DataType type) {
        return Values.toObject(Measures.finishSum(measure, type, pool), type, pool);
    }
}
