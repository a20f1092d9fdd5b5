package dev.lockstep.sql.query;

import dev.lockstep.expression.Expression;
import dev.lockstep.sql.statement.Statement;
import java.util.List;

/** Evaluates, while a statement is bound, a query that reads only constant rows. */
@FunctionalInterface
public interface PlanEvaluator {
    /** The evaluator of the session whose statement is being bound. */
    ScopedValue<PlanEvaluator> CURRENT = ScopedValue.newInstance();

    List<List<Expression>> evaluateRows(Statement.Select query);
}
