package dev.lockstep.optimizer.lowering;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ImmutableSet;
import dev.lockstep.expression.Expression;
import dev.lockstep.optimizer.relation.Scalars;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The sum of {@code term} over the rows of a chain that satisfy {@code conditions}; without a term, their count. */
record MeasureDefinition(
        ImmutableSet<Expression> conditions, @Nullable Expression term) {
    /** Returns whether this is the weight, which needs no measure column. */
    boolean isWeight() {
        return conditions.isEmpty() && term == null;
    }

    List<Expression> getExpressions() {
        return term == null ? conditions.asList() : Scalars.concatenate(conditions, List.of(term));
    }

    MeasureDefinition retainConditions(Predicate<Expression> isRetained) {
        return new MeasureDefinition(conditions.stream().filter(isRetained).collect(toImmutableSet()), term);
    }
}
