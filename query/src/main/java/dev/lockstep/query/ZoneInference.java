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
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.SessionZones;
import dev.lockstep.expression.binding.ZonelessBinding;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recovers the zone of a view of binding revision 2, which did not store it. Outside UTC, the plan names the zone in each call that
 * needs it. Constants that were read in the zone show only whether a candidate is right.
 */
final class ZoneInference {
    private static final Set<TypeKind> TIME_KINDS = Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);
    private static final int OFFSET_STEP_SECONDS = 15 * 60;
    private static final List<SqlTimeZone> ALL_ZONES = listDistinctZones();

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
            return Multisets.filter(constants, Traces::isTime);
        }

        Traces omit(Predicate<Expression> isOmitted) {
            return new Traces(
                    ImmutableMultiset.copyOf(Multisets.filter(constants, constant -> !isOmitted.test(constant))),
                    hasUnzonedNode);
        }

        static boolean isTime(Expression constant) {
            return TIME_KINDS.contains(constant.type().kind());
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

    private final LogicalPlan storedPlan;
    private final Function<SqlTimeZone, CatalogView> binder;
    private final Set<SqlTimeZone> namedZones = new LinkedHashSet<>(List.of(SqlTimeZone.UTC));
    private final Set<SqlTimeZone> zones = new LinkedHashSet<>();

    /** The stored constants, other than dates and times, that no binding has had so far. */
    private final Set<Expression> missingConstants = new HashSet<>();

    /** @param likelyZones are tried early, such as those of the views that are upgraded already */
    ZoneInference(LogicalPlan storedPlan, List<SqlTimeZone> likelyZones, Function<SqlTimeZone, CatalogView> binder) {
        this.storedPlan = storedPlan;
        this.binder = binder;
        streamNamedZones(storedPlan).filter(zone -> !zone.isUtc()).forEach(namedZones::add);
        zones.addAll(namedZones);
        zones.addAll(likelyZones);
        zones.addAll(ALL_ZONES);
    }

    /**
     * Returns whether every constant that a zone decides is a date or time. The zone then folds no condition, so all of its effects are
     * traces.
     *
     * @param plainViewBinder binds the view's text as a plain view
     */
    static boolean dependsOnlyOnTimes(Supplier<CatalogView> plainViewBinder) {
        CatalogView plainView;
        try {
            plainView = ZonelessBinding.callWithoutZone(plainViewBinder);
        } catch (LockstepException _) {
            // The text needs its zone for a value that cannot be deferred, such as a LIMIT.
            return false;
        }
        return plainView.zone() == null
                && streamNodes(plainView.plan())
                        .allMatch(node -> Traces.isTime(node)
                                || Expressions.containsNode(node, ColumnReference.class::isInstance)
                                || !Expressions.containsNode(node, SessionZones::needsZone));
    }

    /**
     * Returns the binding that agrees with the stored plan. Throws VIEW_ZONE_UNKNOWN if there is none, or several differ.
     *
     * @param hasAllTraces see {@link #dependsOnlyOnTimes}
     */
    CatalogView findBinding(boolean hasAllTraces) {
        Traces all = Traces.of(storedPlan);
        // A text may be a zone's name.
        Traces stored = all.omit(constant ->
                hasAllTraces && !Traces.isTime(constant) && !constant.type().isText());
        missingConstants.addAll(stored.constants().elementSet());
        missingConstants.removeIf(Traces::isTime);
        return searchZones(stored, hasAllTraces)
                // A constant that no zone yields has been replaced by a correction, and says nothing about the zone.
                .or(() -> missingConstants.isEmpty()
                        ? Optional.empty()
                        : searchZones(stored.omit(missingConstants::contains), hasAllTraces))
                .orElseThrow(
                        () -> new LockstepException(ErrorCode.VIEW_ZONE_UNKNOWN, "the view's time zone is unknown"));
    }

    /**
     * Returns the first binding that equals the stored plan, or else the only one that keeps its traces. The outcome of a folded
     * condition leaves no trace, so the latter needs every zone unless {@code hasAllTraces}.
     */
    private Optional<CatalogView> searchZones(Traces stored, boolean hasAllTraces) {
        // A binding can hold megabytes of constant rows, so only the distinct ones that can be selected are retained.
        List<CatalogView> candidates = new ArrayList<>();
        int checkedCount = 0;
        for (SqlTimeZone zone : zones) {
            if (hasAllTraces && !namedZones.contains(zone) && candidates.size() > checkedCount) {
                checkedCount = candidates.size();
                Optional<CatalogView> match = findByTraces(candidates, stored::isKeptWithSameTimesIn);
                if (match.isPresent()) {
                    return match;
                }
            }
            CatalogView bound = tryBind(zone);
            if (bound == null
                    || candidates.stream().anyMatch(other -> LogicalPlans.areEqual(other.plan(), bound.plan()))) {
                continue;
            }
            if (LogicalPlans.areEqual(bound.plan(), storedPlan)) {
                return Optional.of(bound);
            }
            Traces traces = Traces.of(bound.plan());
            missingConstants.removeIf(traces.constants()::contains);
            if (stored.isKeptIn(traces)) {
                candidates.add(bound);
            }
        }
        return findByTraces(candidates, stored::isKeptWithSameTimesIn)
                .or(() -> findByTraces(candidates, stored::isKeptIn));
    }

    /** Returns null if the view cannot have been created in {@code zone}. */
    private @Nullable CatalogView tryBind(SqlTimeZone zone) {
        try {
            CatalogView bound = binder.apply(zone);
            return namedZones.contains(zone) || streamNamedZones(bound.plan()).noneMatch(zone::equals) ? bound : null;
        } catch (LockstepException _) {
            return null;
        }
    }

    private Optional<CatalogView> findByTraces(List<CatalogView> candidates, Predicate<Traces> isMatch) {
        List<CatalogView> matches = candidates.stream()
                .filter(bound -> isMatch.test(Traces.of(bound.plan())))
                .toList();
        Set<List<Object>> storedUses = collectZoneUses(storedPlan);
        return findOnlyPlan(matches, _ -> true)
                // The text names zones too, which only their uses tell from the session's.
                .or(() -> findOnlyPlan(matches, plan -> collectZoneUses(plan).equals(storedUses)))
                .or(() -> findOnlyPlan(matches, plan -> collectZoneUses(plan).containsAll(storedUses)));
    }

    private static Optional<CatalogView> findOnlyPlan(List<CatalogView> candidates, Predicate<LogicalPlan> isMatch) {
        List<CatalogView> matches =
                candidates.stream().filter(bound -> isMatch.test(bound.plan())).toList();
        return matches.size() == 1 ? Optional.of(matches.getFirst()) : Optional.empty();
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
    private static List<SqlTimeZone> listDistinctZones() {
        Stream<SqlTimeZone> fixedZones = IntStream.rangeClosed(
                        -12 * 3_600 / OFFSET_STEP_SECONDS, 14 * 3_600 / OFFSET_STEP_SECONDS)
                .mapToObj(stepCount -> stepCount * OFFSET_STEP_SECONDS)
                .sorted(Comparator.comparing((Integer offsetSeconds) -> offsetSeconds % 3_600 != 0)
                        .thenComparingInt(Math::abs))
                .map(TimeZoneNames::getFixedZone);
        Set<ZoneRules> distinctRules = new HashSet<>();
        return Stream.concat(
                        fixedZones,
                        ZoneId.getAvailableZoneIds().stream().sorted().flatMap(ZoneInference::parseZone))
                .filter(zone -> distinctRules.add(zone.rules()))
                .toList();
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
