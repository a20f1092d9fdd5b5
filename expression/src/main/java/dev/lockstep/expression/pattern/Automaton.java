package dev.lockstep.expression.pattern;

import com.google.common.base.Ascii;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The immutable Thompson NFA of a {@link Term}, which reads a text forward or backward. */
final class Automaton {
    static final int ACCEPTING_STATE = 0;

    private final List<State> states = new ArrayList<>();
    private final boolean isBackward;
    private final int startState;

    /** Moves to {@code next} if {@code condition} matches. Without a condition it moves to both targets at once. */
    record State(@Nullable Term condition, int next, int alternative) {}

    /** {@code sizeCheck} runs for each expanded term, and throws to bound the automaton. */
    Automaton(Term term, boolean isBackward, Runnable sizeCheck) {
        this.isBackward = isBackward;
        addState(null, ACCEPTING_STATE, ACCEPTING_STATE);
        startState = addTerm(term, ACCEPTING_STATE, sizeCheck);
    }

    boolean isBackward() {
        return isBackward;
    }

    int getStartState() {
        return startState;
    }

    int getStateCount() {
        return states.size();
    }

    State getState(int index) {
        return states.get(index);
    }

    /** Returns the ASCII characters at which no match can start, unless they are the first of the text. */
    BitSet findSkippableCharacters() {
        BitSet skippable = new BitSet();
        skippable.set(0, Ascii.MAX + 1);
        BitSet visited = new BitSet();
        Deque<Integer> pending = new ArrayDeque<>(List.of(startState));
        while (!pending.isEmpty()) {
            int index = pending.pop();
            State state = states.get(index);
            if (visited.get(index) || new Term.Constraint(Term.Constraint.TEXT_START).equals(state.condition())) {
                continue;
            }
            visited.set(index);
            if (state.condition() instanceof Term.CodePoint(IntPredicate isMember)) {
                IntStream.rangeClosed(0, Ascii.MAX).filter(isMember).forEach(skippable::clear);
            } else {
                pending.push(state.next());
                pending.push(state.alternative());
            }
        }
        return visited.get(ACCEPTING_STATE) ? new BitSet() : skippable;
    }

    /** Adds the states that match {@code term} and then continue at {@code next}, and returns the first. */
    private int addTerm(Term term, int next, Runnable sizeCheck) {
        sizeCheck.run();
        int first = next;
        switch (term) {
            case Term.Sequence(List<Term> terms) -> {
                for (Term part : isBackward ? terms : terms.reversed()) {
                    first = addTerm(part, first, sizeCheck);
                }
            }
            case Term.Alternation(List<Term> terms) -> {
                first = addTerm(terms.getFirst(), next, sizeCheck);
                for (Term branch : terms.subList(1, terms.size())) {
                    first = addState(null, first, addTerm(branch, next, sizeCheck));
                }
            }
            case Term.Repetition(Term repeated, int minCount, int maxCount) -> {
                int copyCount = minCount;
                if (maxCount == Term.Repetition.UNBOUNDED) {
                    int loop = addState(null, next, next);
                    int body = addTerm(repeated, loop, sizeCheck);
                    states.set(loop, new State(null, body, next));
                    first = copyCount-- > 0 ? body : loop;
                } else {
                    for (int count = minCount; count < maxCount; count++) {
                        first = addState(null, addTerm(repeated, first, sizeCheck), next);
                    }
                }
                for (int count = 0; count < copyCount; count++) {
                    first = addTerm(repeated, first, sizeCheck);
                }
            }
            case Term.CodePoint _, Term.Constraint _, Term.Lookaround _ -> first = addState(term, next, next);
        }
        return first;
    }

    private int addState(@Nullable Term condition, int next, int alternative) {
        states.add(new State(condition, next, alternative));
        return states.size() - 1;
    }
}
