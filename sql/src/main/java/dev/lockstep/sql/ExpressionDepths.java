package dev.lockstep.sql;

import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.LenientBinding;

/**
 * Bounds the depth of expressions by a fixed limit. Without one, the outcome would depend on the JIT compiler: a session's stack holds
 * between 500 and 750 levels of interpreted {@code equals} and {@code hashCode}, and more once they are compiled.
 */
final class ExpressionDepths {

    private ExpressionDepths() {}

    /** Throws LIMIT_EXCEEDED if {@code depth} is too large. A stored view is exempt, because earlier releases accepted more. */
    static void checkDepth(int depth) {
        if (depth > Expressions.MAX_DEPTH && !LenientBinding.isEnabled()) {
            SqlLimits.checkLimit("expression depth", depth, Expressions.MAX_DEPTH);
        }
    }
}
