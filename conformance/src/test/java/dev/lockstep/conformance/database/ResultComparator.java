package dev.lockstep.conformance.database;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.lockstep.conformance.database.QueryResult.Failed;
import dev.lockstep.conformance.database.QueryResult.Succeeded;
import dev.lockstep.core.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Compares Lockstep's result with PostgreSQL's. Column types and values must be equal, except that a numeric's trailing
 * zeros may be ignored and doubles may differ by the rounding of a sum in another order.
 */
public final class ResultComparator {
    private static final double DOUBLE_TOLERANCE = 1e-12;
    private static final int REPORTED_ROW_COUNT = 5;

    private ResultComparator() {}

    /** Describes the difference, if there is one. Any two runtime errors match, since either may be met first. */
    public static Optional<String> findDifference(QueryResult expected, QueryResult actual, boolean comparesScales) {
        if (expected instanceof Succeeded expectedRows && actual instanceof Succeeded actualRows) {
            return findRowDifference(expectedRows, actualRows, comparesScales);
        } else if (expected instanceof Failed expectedError
                && actual instanceof Failed actualError
                && expectedError.isRuntimeError() == actualError.isRuntimeError()) {
            return Optional.empty();
        }
        return Optional.of(
                Ascii.truncate("expected " + expected, 400, "...") + Ascii.truncate(", actual " + actual, 400, "..."));
    }

    private static Optional<String> findRowDifference(Succeeded expected, Succeeded actual, boolean comparesScales) {
        if (!mergeTextKinds(expected.kinds()).equals(mergeTextKinds(actual.kinds()))) {
            return Optional.of("expected types %s, actual %s".formatted(expected.kinds(), actual.kinds()));
        }
        Multiset<List<String>> expectedRows =
                HashMultiset.create(comparesScales ? expected.rows() : normalizeRows(expected));
        Multiset<List<String>> actualRows = HashMultiset.create(comparesScales ? actual.rows() : normalizeRows(actual));
        List<List<String>> missing = new ArrayList<>(Multisets.difference(expectedRows, actualRows));
        List<List<String>> extra = new ArrayList<>(Multisets.difference(actualRows, expectedRows));
        if (expected.kinds().contains(TypeKind.DOUBLE)) {
            missing.removeIf(row -> extra.stream()
                    .filter(other -> areClose(row, other, expected.kinds()))
                    .findFirst()
                    .map(extra::remove)
                    .orElse(false));
        }
        if (missing.isEmpty() && extra.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("of %d expected rows, %d are missing %s and %d are extra %s"
                .formatted(
                        expectedRows.size(),
                        missing.size(),
                        Iterables.limit(missing, REPORTED_ROW_COUNT),
                        extra.size(),
                        Iterables.limit(extra, REPORTED_ROW_COUNT)));
    }

    private static List<TypeKind> mergeTextKinds(List<TypeKind> kinds) {
        return kinds.stream()
                .map(kind -> kind == TypeKind.VARCHAR ? TypeKind.TEXT : kind)
                .toList();
    }

    static List<List<String>> normalizeRows(Succeeded result) {
        List<List<String>> rows = new ArrayList<>();
        for (List<String> row : result.rows()) {
            rows.add(IntStream.range(0, row.size())
                    .mapToObj(column ->
                            normalizeValue(row.get(column), result.kinds().get(column)))
                    .toList());
        }
        return rows;
    }

    private static String normalizeValue(String text, TypeKind kind) {
        return text != null && kind == TypeKind.NUMERIC
                ? new BigDecimal(text).stripTrailingZeros().toPlainString()
                : text;
    }

    private static boolean areClose(List<String> left, List<String> right, List<TypeKind> kinds) {
        return IntStream.range(0, kinds.size())
                .allMatch(column -> Objects.equals(left.get(column), right.get(column))
                        || (kinds.get(column) == TypeKind.DOUBLE
                                && left.get(column) != null
                                && right.get(column) != null
                                && areClose(
                                        Double.parseDouble(left.get(column)), Double.parseDouble(right.get(column)))));
    }

    private static boolean areClose(double left, double right) {
        return Math.abs(left - right) <= DOUBLE_TOLERANCE * Math.abs(left);
    }
}
