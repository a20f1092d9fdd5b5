package dev.lockstep.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.DataType;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeepExpressionTest {
    private static final int DEPTH = 100;

    /** A session's thread has the default stack, which holds about 10 interpreted frames for each of 1,000 levels. */
    @Test
    void searchesWithFewFramesForEachLevel() {
        Expression expression = new Expression.ColumnReference(0, DataType.TEXT);
        for (int level = 0; level < DEPTH; level++) {
            expression = new Expression.Call(ScalarFunction.LOWER, List.of(expression), DataType.TEXT);
        }
        long maxFrameCount = countFrames() + 4 * DEPTH;

        assertThat(Expressions.containsNode(expression, _ -> countFrames() > maxFrameCount))
                .isFalse();
    }

    private static long countFrames() {
        return StackWalker.getInstance().walk(frames -> frames.count());
    }
}
