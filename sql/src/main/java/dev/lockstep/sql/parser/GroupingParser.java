package dev.lockstep.sql.parser;

import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.RowConstructor;
import dev.lockstep.sql.syntax.QuerySyntax.GroupingSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Parses one GROUP BY clause and expands ROLLUP, CUBE and GROUPING SETS into a flat list of grouping sets. */
final class GroupingParser {
    private static final List<List<Integer>> EMPTY_SET_ONLY = List.of(List.of());

    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final List<ExpressionSyntax> keys = new ArrayList<>();

    GroupingParser(TokenStream tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
    }

    /** Parses what follows GROUP BY. */
    GroupingSyntax parseGrouping() {
        boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
        List<List<Integer>> sets = EMPTY_SET_ONLY;
        do {
            sets = multiplySets(sets, parseElement());
        } while (tokens.accept(","));
        return new GroupingSyntax(keys, sets, distinct);
    }

    private List<List<Integer>> parseElement() {
        if (tokens.accept("(", ")")) {
            return EMPTY_SET_ONLY;
        }
        List<List<Integer>> sets = new ArrayList<>();
        if (tokens.accept("grouping", "sets", "(")) {
            do {
                sets.addAll(parseElement());
                SqlLimits.checkGroupingSetCount(sets.size());
            } while (tokens.accept(","));
        } else if (tokens.accept("rollup", "(")) {
            sets.add(List.of());
            tokens.parseList(this::parseKeys).forEach(unit -> sets.add(concatenate(sets.getLast(), unit)));
        } else if (tokens.accept("cube", "(")) {
            sets.addAll(tokens.parseList(this::parseKeys).stream()
                    .map(unit -> List.of(unit, List.<Integer>of()))
                    .reduce(EMPTY_SET_ONLY, GroupingParser::multiplySets));
        } else {
            return List.of(parseKeys());
        }
        tokens.expect(")");
        return sets;
    }

    /** Parses one key or a parenthesized list of keys, and returns their indexes. */
    private List<Integer> parseKeys() {
        int firstIndex = keys.size();
        ExpressionSyntax key = expressions.parseExpression();
        keys.addAll(key instanceof RowConstructor row ? row.fields() : List.of(key));
        SqlLimits.checkColumnCount(keys.size());
        return IntStream.range(firstIndex, keys.size()).boxed().toList();
    }

    private static List<List<Integer>> multiplySets(List<List<Integer>> left, List<List<Integer>> right) {
        SqlLimits.checkGroupingSetCount(left.size() * right.size());
        return left.stream()
                .flatMap(first -> right.stream().map(second -> concatenate(first, second)))
                .toList();
    }

    private static List<Integer> concatenate(List<Integer> first, List<Integer> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
