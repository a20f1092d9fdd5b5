package dev.lockstep.optimizer.relation;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Joins {@code relation} to the sources that precede it in a {@link JoinChain}.
 *
 * @param residual the rest of the ON condition of a LEFT, SEMI or ANTI join, over the chain's columns
 */
public record JoinStep(
        Relation relation, JoinKind kind, List<Key> keys, List<Expression> residual, Operator.RightAccess access) {
    /**
     * One equality between an expression over the preceding sources and one over the columns of the step's relation.
     *
     * @param nullsMatch whether NULL equals NULL
     */
    public record Key(Expression left, Expression right, boolean nullsMatch) {}

    public List<Expression> getLeftKeys() {
        return Scalars.mapAll(keys, Key::left);
    }

    public List<Expression> getRightKeys() {
        return Scalars.mapAll(keys, Key::right);
    }

    /** Returns the step's expressions over the chain's columns. */
    public List<Expression> getChainExpressions() {
        return Scalars.concatenate(getLeftKeys(), residual);
    }

    /** Returns whether each left row yields at most one row. */
    public boolean preservesUniqueness() {
        return access != Operator.RightAccess.MULTIMAP || !kind.hasRightColumns();
    }

    /** Returns whether the join evaluates no expression, so that rows that only other views need cannot make it fail. */
    public boolean isPlainEquijoin() {
        return residual.isEmpty()
                && !keys.isEmpty()
                && keys.stream().allMatch(key -> key.left() instanceof ColumnReference);
    }

    /** Replaces each expression over the chain's columns. */
    public JoinStep mapExpressions(UnaryOperator<Expression> mapper) {
        return new JoinStep(
                relation,
                kind,
                Scalars.mapAll(keys, key -> new Key(mapper.apply(key.left()), key.right(), key.nullsMatch())),
                Scalars.mapAll(residual, mapper),
                access);
    }
}
