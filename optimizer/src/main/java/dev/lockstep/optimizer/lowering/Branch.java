package dev.lockstep.optimizer.lowering;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.relation.ErrorChecks;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.physical.Operator;
import java.util.List;
import java.util.Set;

/** Requests that read one stream, in which the sources up to {@code level} are joined. */
record Branch(RowStream stream, int level, List<ChainRequest> requests) {
    /**
     * Filters the stream as far as all requests allow. A predicate is enforced only if its error would be every request's
     * error and no later join could drop the row; otherwise a prefilter drops the rows that no request needs, and the
     * predicate stays open.
     */
    Branch applyPredicates() {
        List<Expression> matchTests = findCommonPredicates().stream()
                .filter(stream::canBind)
                .filter(predicate -> requests.stream()
                        .allMatch(request -> request.getChain().matchTests().contains(predicate)))
                .toList();
        List<Expression> enforced = findEnforceablePredicates().stream()
                .filter(predicate -> !matchTests.contains(predicate))
                .toList();
        List<ChainRequest> remaining = Scalars.mapAll(
                requests, request -> request.markFiltered(Scalars.concatenate(matchTests, enforced), List.of()));
        RowStream filtered = stream.prefilter(matchTests).filter(enforced);
        List<List<Expression>> alternatives = remaining.stream()
                .map(request -> request.findUnappliedPredicates(stream))
                .distinct()
                .toList();
        if (alternatives.contains(List.<Expression>of())) {
            return new Branch(filtered, level, remaining);
        }
        List<Expression> common = alternatives.size() == 1 ? alternatives.getFirst() : List.of();
        return new Branch(
                filtered.prefilter(List.of(Expressions.or(Scalars.mapAll(alternatives, Expressions::and)))),
                level,
                Scalars.mapAll(remaining, request -> request.markFiltered(List.of(), common)));
    }

    /** Returns the open predicates that all requests have. */
    List<Expression> findCommonPredicates() {
        return requests.getFirst().openPredicates().stream()
                .filter(predicate -> requests.stream()
                        .allMatch(request -> request.openPredicates().contains(predicate)))
                .toList();
    }

    private List<Expression> findEnforceablePredicates() {
        List<Expression> available = getAvailablePredicates(requests.getFirst());
        boolean isUnanimous = requests.stream()
                .allMatch(request -> !request.getChain().defersErrors()
                        && getAvailablePredicates(request).equals(available));
        if (!isUnanimous) {
            return List.of();
        }
        boolean isLastFilter = requests.stream()
                .allMatch(request -> request.isJoinedAt(level)
                        && request.openTemporalFilters().isEmpty());
        return available.stream()
                .filter(predicate ->
                        isLastFilter || !requests.getFirst().getChain().mayBeError(predicate))
                .toList();
    }

    private List<Expression> getAvailablePredicates(ChainRequest request) {
        return request.openPredicates().stream()
                .filter(predicate -> Scalars.isAvailable(predicate, level))
                .toList();
    }

    /** Applies the temporal filters whose sources are joined. A request with temporal filters is alone in its branch. */
    Branch applyTemporalFilters() {
        ChainRequest request = requests.getFirst();
        for (Operator.TemporalFilter filter : request.openTemporalFilters()) {
            if (Scalars.isAvailable(filter.bound(), level)) {
                Branch narrowed = applyPredicates().narrow(List.of(), false);
                RowStream filtered = narrowed.stream.apply(
                        new Operator.TemporalFilter(filter.comparison(), narrowed.stream.bind(filter.bound())));
                return new Branch(
                                filtered,
                                level,
                                List.of(narrowed.requests.getFirst().markApplied(filter)))
                        .applyTemporalFilters();
            }
        }
        return this;
    }

    /** Returns {@code requiredKeys} and the fewest other columns that serve the requests. */
    ChainRequest.Needs collectNeeds(List<Expression> requiredKeys, boolean sumsEarly) {
        ChainRequest.Needs needs = new ChainRequest.Needs();
        needs.keys().addAll(requiredKeys);
        requests.forEach(request -> request.collectNeeds(level, sumsEarly, needs));
        Set<Expression> columns =
                needs.keys().stream().filter(ColumnReference.class::isInstance).collect(toImmutableSet());
        needs.keys()
                .removeIf(key -> !columns.contains(key)
                        && !requiredKeys.contains(key)
                        && Scalars.isComputable(key, columns::contains));
        Set<Expression> keys = Set.copyOf(needs.keys());
        needs.keys()
                .removeIf(key -> ErrorChecks.isCheck(key)
                        && !requiredKeys.contains(key)
                        && keys.contains(key.getChildren().getFirst()));
        needs.measures()
                .removeIf(measure -> measure.getExpressions().stream()
                        .allMatch(part -> Scalars.isComputable(part, needs.keys()::contains)));
        return needs;
    }

    /** Drops the columns that no request needs, and sums the rows that then become equal. */
    Branch narrow(List<Expression> requiredKeys, boolean sumsEarly) {
        List<ChainRequest> merged =
                requests.size() == 1 ? List.of(requests.getFirst().mergeCheckedPredicates(stream)) : requests;
        ChainRequest.Needs needs = withRequests(merged).collectNeeds(requiredKeys, sumsEarly);
        boolean hashed = requests.stream().allMatch(ChainRequest::isAggregation)
                && !requiredKeys.isEmpty()
                && !stream.isColocated(requiredKeys);
        return new Branch(
                stream.combine(List.copyOf(needs.keys()), List.copyOf(needs.measures()), hashed), level, merged);
    }

    /** Returns whether a filter could drop rows that none of the requests needs. */
    boolean isFilterable() {
        return requests.stream()
                .noneMatch(request -> request.findUnappliedPredicates(stream).isEmpty());
    }

    Branch withRequests(List<ChainRequest> otherRequests) {
        return new Branch(stream, level, otherRequests);
    }

    Branch withStream(RowStream otherStream) {
        return new Branch(otherStream, level, requests);
    }
}
