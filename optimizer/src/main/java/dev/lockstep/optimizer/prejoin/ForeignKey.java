package dev.lockstep.optimizer.prejoin;

import dev.lockstep.expression.Cardinality;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.JoinStep;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.physical.Operator;
import org.jspecify.annotations.Nullable;

/** A high-cardinality column of a table by which a join looks up the primary key of a dimension table. */
record ForeignKey(Relation table, int column) {
    /** Returns the key of the step that adds {@code source}, or null if that step is not such a lookup. */
    static @Nullable ForeignKey match(JoinChain chain, int source) {
        JoinStep step = chain.steps().get(source - 1);
        if (!isTableLookup(step)
                || step.keys().size() != 1
                || !Cardinality.isHigh(step.getLeftKeys().getFirst())) {
            return null;
        }
        int owner = getOwner(step);
        boolean isOwnerTable = owner == 0
                ? chain.root().getNode() instanceof RelationNode.Table
                : isTableLookup(chain.steps().get(owner - 1));
        return isOwnerTable
                ? new ForeignKey(chain.getSources().get(owner), Scalars.getColumn((ColumnReference)
                        step.getLeftKeys().getFirst()))
                : null;
    }

    static boolean isTableLookup(JoinStep step) {
        return step.access() == Operator.RightAccess.TABLE && step.isPlainEquijoin();
    }

    /** Returns the source that holds the foreign key of a matching step. */
    static int getOwner(JoinStep step) {
        return Scalars.getSource((ColumnReference) step.getLeftKeys().getFirst());
    }
}
