package dev.lockstep.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.relation.ConstantEquality;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Views that are computed together. A member's rows are those of {@code relation} that have its values in
 * {@code routeColumns} and satisfy {@code checks}, restricted to the columns of {@code example}.
 *
 * @param example the definition of one member
 */
public record ViewFamily(
        Relation relation,
        List<Integer> routeColumns,
        List<Expression> checks,
        List<Operator.Route> members,
        Relation example) {
    /**
     * A smaller family keeps a filter on its members' constants. A larger one is assumed to cover most values of the
     * column; without the filter, a further member reuses its state.
     */
    private static final int MIN_UNFILTERED_SIZE = 5;

    /** Returns the family of one view. */
    public static ViewFamily of(int viewId, Relation definition) {
        return new ViewFamily(
                definition, List.of(), List.of(), List.of(new Operator.Route(viewId, List.of())), definition);
    }

    /** Returns whether a row that fails a check can make the other rows of its member wrong. */
    public boolean hasTopK() {
        return !routeColumns.isEmpty() && ConstantLifter.mayLiftTopK(example);
    }

    /** Groups the views whose definitions are equal apart from the constants of equalities. */
    public static List<ViewFamily> group(Map<Integer, Relation> definitions, Relations relations) {
        Map<ConstantLifter.Lifted, Map<List<Expression>, Integer>> viewsByTemplate = new LinkedHashMap<>();
        List<ViewFamily> duplicates = new ArrayList<>();
        definitions.forEach((viewId, definition) -> {
            List<Expression> constants = new ArrayList<>();
            ConstantLifter.Lifted template = new ConstantLifter(relations, equality -> {
                        constants.add(equality.value());
                        return List.of();
                    })
                    .lift(definition);
            if (viewsByTemplate
                            .computeIfAbsent(template, _ -> new LinkedHashMap<>())
                            .putIfAbsent(constants, viewId)
                    != null) {
                duplicates.add(of(viewId, definition));
            }
        });
        return Scalars.concatenate(
                Scalars.mapAll(
                        viewsByTemplate.values(),
                        views -> merge(
                                views,
                                requireNonNull(definitions.get(
                                        views.values().iterator().next())),
                                relations)),
                duplicates);
    }

    /** Lifts the equalities in which the views, given by their constants, differ. */
    private static ViewFamily merge(Map<List<Expression>, Integer> views, Relation example, Relations relations) {
        List<List<Expression>> domains = Scalars.mapAll(
                Scalars.listIndexes(views.keySet().iterator().next().size()),
                position -> views.keySet().stream()
                        .map(constants -> constants.get(position))
                        .distinct()
                        .toList());
        Iterator<List<Expression>> remainingDomains = domains.iterator();
        ConstantLifter.Lifted lifted = new ConstantLifter(
                        relations, equality -> restrictToDomain(equality, remainingDomains.next()))
                .lift(example);
        List<Integer> positions = Scalars.listIndexes(domains.size()).stream()
                .filter(position -> domains.get(position).size() > 1)
                .toList();
        List<Operator.Route> members = Scalars.mapAll(
                views.entrySet(),
                view -> new Operator.Route(view.getValue(), Scalars.mapAll(positions, view.getKey()::get)));
        return new ViewFamily(lifted.relation(), lifted.routeColumns(), lifted.checks(), members, example);
    }

    private static @Nullable List<Expression> restrictToDomain(ConstantEquality equality, List<Expression> domain) {
        if (domain.size() == 1) {
            return null;
        }
        return domain.size() >= MIN_UNFILTERED_SIZE
                ? List.of()
                : List.of(Expressions.or(Scalars.mapAll(
                        domain, value -> Scalars.createPredicate(ScalarFunction.EQUAL, equality.column(), value))));
    }
}
