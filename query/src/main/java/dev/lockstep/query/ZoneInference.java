package dev.lockstep.query;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.binding.SessionZones;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recovers the zone of a view of binding revision 2, which did not store it. Outside UTC, the plan names the zone in each call that
 * needs it. Constants that were read in the zone show only whether a candidate is right.
 */
final class ZoneInference {
    private static final Set<TypeKind> TIME_KINDS = Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);
    private static final int OFFSET_STEP_SECONDS = 15 * 60;

    /**
     * What a zone leaves in a plan, and what the corrections of the binder leave unchanged.
     *
     * @param hasUnzonedNode whether a cast or call needs a zone and names none
     */
    private record Traces(Multiset<Expression> constants, boolean hasUnzonedNode) {
        /** Returns whether {@code other} has these traces, and perhaps more that a correction has added. */
        boolean isKeptIn(Traces other) {
            return other.constants.containsAll(constants) && (other.hasUnzonedNode || !hasUnzonedNode);
        }

        /**
         * Also compares how often each date or time occurs, and allows no new one. A wrong zone can keep all constants, if the text
         * writes an instant both with and without an offset.
         */
        boolean isKeptWithSameTimesIn(Traces other) {
            Multiset<Expression> times = getTimes();
            Multiset<Expression> otherTimes = other.getTimes();
            return isKeptIn(other) && Multisets.containsOccurrences(otherTimes, times) && times.containsAll(otherTimes);
        }

        private Multiset<Expression> getTimes() {
            return Multisets.filter(
                    constants, constant -> TIME_KINDS.contains(constant.type().kind()));
        }

        static Traces of(LogicalPlan plan) {
            return new Traces(
                    streamNodes(plan)
                            .filter(node -> node instanceof Literal(Object value, DataType _)
                                    && value != null
                                    && !(value instanceof Boolean))
                            .collect(ImmutableMultiset.toImmutableMultiset()),
                    streamNodes(plan).anyMatch(SessionZones::needsZone));
        }
    }

    private ZoneInference() {}

    /** Returns the binding that agrees with {@code storedPlan}. Throws FEATURE_NOT_SUPPORTED if there is none, or several differ. */
    static CatalogView findBinding(LogicalPlan storedPlan, Function<SqlTimeZone, CatalogView> binder) {
        List<CatalogView> named = Stream.concat(
                        Stream.of(SqlTimeZone.UTC), streamNamedZones(storedPlan).filter(zone -> !zone.isUtc()))
                .distinct()
                .map(binder)
                .toList();
        return findEqualPlan(storedPlan, named)
                .orElseGet(() -> selectBinding(
                        storedPlan,
                        Stream.concat(named.stream(), bindInFixedZones(binder)).toList(),
                        binder));
    }

    /**
     * Returns a binding for each distinct plan in which the zone has left only constants and the outcomes of folded conditions. The
     * latter leave no trace, so another zone's plan must be ruled out before UTC's is accepted.
     */
    private static Stream<CatalogView> bindInFixedZones(Function<SqlTimeZone, CatalogView> binder) {
        List<CatalogView> bindings = new ArrayList<>();
        for (long offsetSeconds = -12 * 3_600; offsetSeconds <= 14 * 3_600; offsetSeconds += OFFSET_STEP_SECONDS) {
            CatalogView bound;
            try {
                bound = binder.apply(TimeZoneNames.getFixedZone(offsetSeconds));
            } catch (LockstepException _) {
                // The view cannot have been created in this zone.
                continue;
            }
            if (!namesOwnZone(bound) && findEqualPlan(bound.plan(), bindings).isEmpty()) {
                bindings.add(bound);
            }
        }
        return bindings.stream();
    }

    private static boolean namesOwnZone(CatalogView bound) {
        return streamNamedZones(bound.plan()).anyMatch(zone -> zone.equals(bound.zone()));
    }

    private static Optional<CatalogView> findEqualPlan(LogicalPlan plan, List<CatalogView> candidates) {
        return candidates.stream()
                .filter(bound -> LogicalPlans.areEqual(bound.plan(), plan))
                .findFirst();
    }

    private static CatalogView selectBinding(
            LogicalPlan storedPlan, List<CatalogView> candidates, Function<SqlTimeZone, CatalogView> binder) {
        Traces stored = Traces.of(storedPlan);
        return findEqualPlan(storedPlan, candidates)
                .or(() -> findByTraces(storedPlan, candidates, stored::isKeptWithSameTimesIn, binder))
                .or(() -> findByTraces(storedPlan, candidates, stored::isKeptIn, binder))
                .orElseThrow(() ->
                        new LockstepException(ErrorCode.FEATURE_NOT_SUPPORTED, "the view's time zone is unknown"));
    }

    private static Optional<CatalogView> findByTraces(
            LogicalPlan storedPlan,
            List<CatalogView> candidates,
            Predicate<Traces> isMatch,
            Function<SqlTimeZone, CatalogView> binder) {
        List<CatalogView> matches = candidates.stream()
                .filter(bound -> isMatch.test(Traces.of(bound.plan())))
                .toList();
        Set<List<Object>> storedUses = collectZoneUses(storedPlan);
        return findOnlyPlan(matches, _ -> true)
                // The text names zones too, which only their uses tell from the session's.
                .or(() -> findOnlyPlan(matches, plan -> collectZoneUses(plan).equals(storedUses)))
                .or(() -> findOnlyPlan(matches, plan -> collectZoneUses(plan).containsAll(storedUses)))
                .or(() -> matches.isEmpty() ? findByConstants(isMatch, binder) : Optional.empty());
    }

    private static Optional<CatalogView> findOnlyPlan(List<CatalogView> candidates, Predicate<LogicalPlan> isMatch) {
        List<CatalogView> matches =
                candidates.stream().filter(bound -> isMatch.test(bound.plan())).toList();
        return matches.stream()
                .findFirst()
                .filter(first ->
                        matches.stream().skip(1).allMatch(bound -> LogicalPlans.areEqual(bound.plan(), first.plan())));
    }

    /** If the zone shows only in constants, every zone that yields them gives the same plan. */
    private static Optional<CatalogView> findByConstants(
            Predicate<Traces> isMatch, Function<SqlTimeZone, CatalogView> binder) {
        return streamAllZones()
                .map(binder)
                .filter(bound -> isMatch.test(Traces.of(bound.plan())) && !namesOwnZone(bound))
                .findFirst();
    }

    /** Describes each node that names a zone or needs one, and each parent of such a node. Corrections move columns, so those are left out. */
    private static Set<List<Object>> collectZoneUses(LogicalPlan plan) {
        return streamNodes(plan)
                .filter(node -> usesZone(node) || node.getChildren().stream().anyMatch(ZoneInference::usesZone))
                .map(ZoneInference::describeUse)
                .collect(Collectors.toSet());
    }

    private static boolean usesZone(Expression node) {
        return SessionZones.needsZone(node)
                || streamZoneArguments(node).findAny().isPresent();
    }

    private static List<Object> describeUse(Expression node) {
        return List.of(
                node instanceof Call call ? call.function() : node.getClass(),
                node.type().kind(),
                streamZoneArguments(node).toList(),
                node.getChildren().stream()
                        .filter(ZoneInference::usesZone)
                        .map(ZoneInference::describeUse)
                        .toList());
    }

    /** Starts with the whole hours, which serve unless the constants lie on both sides of a transition. */
    private static Stream<SqlTimeZone> streamAllZones() {
        return Stream.concat(
                IntStream.rangeClosed(-12, 14).mapToObj(hours -> TimeZoneNames.getFixedZone(hours * 3_600L)),
                ZoneId.getAvailableZoneIds().stream().sorted().flatMap(ZoneInference::parseZone));
    }

    private static Stream<SqlTimeZone> streamNamedZones(LogicalPlan plan) {
        return streamNodes(plan).flatMap(ZoneInference::streamZoneArguments);
    }

    private static Stream<SqlTimeZone> streamZoneArguments(Expression node) {
        boolean hasInstant =
                SessionZones.isInstant(node) || node.getChildren().stream().anyMatch(SessionZones::isInstant);
        return (node instanceof Call && hasInstant ? node.getChildren().stream() : Stream.<Expression>empty())
                .flatMap(argument ->
                        argument instanceof Literal(String text, DataType _) ? parseZone(text) : Stream.empty());
    }

    private static Stream<SqlTimeZone> parseZone(String text) {
        try {
            return Stream.of(TimeZoneNames.getZone(text));
        } catch (LockstepException _) {
            return Stream.empty();
        }
    }

    private static Stream<Expression> streamNodes(LogicalPlan plan) {
        return LogicalPlans.listNodes(plan).stream()
                .flatMap(node -> node instanceof LogicalPlan.ConstantRows constant
                        ? constant.rows().stream().flatMap(List::stream)
                        : LogicalPlans.getExpressions(node).stream())
                .flatMap(ZoneInference::streamNodes);
    }

    private static Stream<Expression> streamNodes(Expression expression) {
        return Stream.concat(
                Stream.of(expression), expression.getChildren().stream().flatMap(ZoneInference::streamNodes));
    }
}
