package dev.lockstep.expression.pattern;

import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * One pass of an {@link Automaton} over a text. It follows all paths at once, so each code point costs at most one step
 * per state. Where paths meet, the one that started first survives.
 */
final class Scan {
    static final int NO_MATCH = -1;

    private final Automaton automaton;
    private final Subject subject;

    /** For each state, one more than the text index at which it was last visited. */
    private final int[] visits;

    private final int[] stack;

    /** Pairs of a state that awaits a code point and the index at which its path started, in the order of starting. */
    private int[] paths;

    private int[] previousPaths;
    private int pathsLength;
    private int index;
    private int matchOrigin = NO_MATCH;

    Scan(Automaton automaton, Subject subject, int index) {
        this.automaton = automaton;
        this.subject = subject;
        this.index = index;
        int stateCount = automaton.getStateCount();
        subject.getSteps().addSteps(stateCount);
        visits = new int[stateCount];
        stack = new int[stateCount + 1];
        paths = new int[2 * stateCount];
        previousPaths = new int[2 * stateCount];
    }

    int getIndex() {
        return index;
    }

    /** Returns where the earliest match that ends at the current index started, or {@link #NO_MATCH}. */
    int getMatchOrigin() {
        return matchOrigin;
    }

    /** Returns whether a path that started at or before {@code origin} can still lead to a match. */
    boolean hasPathFrom(int origin) {
        return pathsLength > 0 && paths[1] <= origin;
    }

    /** Moves forward past {@code characters}, unless a path is active or a match has just ended. */
    void skipIfIdle(BitSet characters) {
        String text = subject.getText();
        while (pathsLength == 0
                && matchOrigin == NO_MATCH
                && index > 0
                && index < text.length()
                && characters.get(text.charAt(index))) {
            index++;
        }
    }

    /** Starts a path at the current index. */
    void startPath() {
        follow(automaton.getStartState(), index);
    }

    /** Reads one code point. */
    void advance() {
        String text = subject.getText();
        int codePoint = automaton.isBackward() ? text.codePointBefore(index) : text.codePointAt(index);
        index += automaton.isBackward() ? -Character.charCount(codePoint) : Character.charCount(codePoint);
        int[] waiting = paths;
        int waitingLength = pathsLength;
        paths = previousPaths;
        previousPaths = waiting;
        pathsLength = 0;
        matchOrigin = NO_MATCH;
        for (int offset = 0; offset < waitingLength; offset += 2) {
            Automaton.State state = automaton.getState(waiting[offset]);
            if (state.condition() instanceof Term.CodePoint(IntPredicate isMember) && isMember.test(codePoint)) {
                follow(state.next(), waiting[offset + 1]);
            }
        }
    }

    /** Visits the states that {@code firstState} reaches without reading a code point. */
    private void follow(int firstState, int origin) {
        int depth = 0;
        int stepCount = 0;
        for (stack[depth++] = firstState; depth > 0; stepCount++) {
            int stateIndex = stack[--depth];
            if (visits[stateIndex] == index + 1) {
                continue;
            }
            visits[stateIndex] = index + 1;
            Automaton.State state = automaton.getState(stateIndex);
            Term condition = state.condition();
            if (condition instanceof Term.CodePoint) {
                paths[pathsLength++] = stateIndex;
                paths[pathsLength++] = origin;
            } else if (stateIndex == Automaton.ACCEPTING_STATE) {
                matchOrigin = origin;
            } else if (condition == null) {
                stack[depth++] = state.alternative();
                stack[depth++] = state.next();
            } else if (subject.satisfies(condition, index)) {
                stack[depth++] = state.next();
            }
        }
        subject.getSteps().addSteps(stepCount);
    }
}
