package dev.lockstep.expression.pattern;

import java.util.List;
import java.util.function.IntPredicate;

/** The set of strings that a part of a regular expression matches, without its groups and preferences. */
sealed interface Term {
    /** Tests a position in a text. */
    @FunctionalInterface
    interface PositionTest {
        boolean holdsAt(String text, int index);
    }

    /** One code point of a set. */
    record CodePoint(IntPredicate isMember) implements Term {}

    /** The empty string, where a test such as {@code ^} holds. */
    record Constraint(PositionTest test) implements Term {
        static final PositionTest TEXT_START = (_, index) -> index == 0;
    }

    /**
     * The empty string, where a match of {@code automaton} ends, or where none does. The automaton of a lookahead runs
     * backward.
     */
    record Lookaround(Automaton automaton, boolean isNegated) implements Term {}

    record Sequence(List<Term> terms) implements Term {}

    record Alternation(List<Term> terms) implements Term {}

    record Repetition(Term term, int minCount, int maxCount) implements Term {
        static final int UNBOUNDED = Integer.MAX_VALUE;
    }
}
