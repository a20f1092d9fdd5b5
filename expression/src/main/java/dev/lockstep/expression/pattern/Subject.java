package dev.lockstep.expression.pattern;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A text that a regular expression is applied to, with the state that all scans of it share. */
final class Subject {
    private final String text;
    private final StepCounter steps = new StepCounter();
    private final Map<Automaton, BitSet> lookaroundMatches = new HashMap<>();

    Subject(String text) {
        this.text = text;
    }

    String getText() {
        return text;
    }

    StepCounter getSteps() {
        return steps;
    }

    /** Returns whether a constraint or lookaround holds at {@code index}. */
    boolean satisfies(Term condition, int index) {
        if (!(condition instanceof Term.Lookaround(Automaton automaton, boolean isNegated))) {
            return ((Term.Constraint) condition).test().holdsAt(text, index);
        }
        BitSet matchEnds = lookaroundMatches.get(automaton);
        if (matchEnds == null) {
            matchEnds = findAllMatchEnds(automaton);
            lookaroundMatches.put(automaton, matchEnds);
        }
        return matchEnds.get(index) != isNegated;
    }

    /** Returns the lengths of the matches that start at {@code origin} and do not pass {@code limit}. */
    BitSet findMatchLengths(Automaton automaton, int origin, int limit) {
        BitSet lengths = new BitSet();
        Scan scan = new Scan(automaton, this, origin);
        for (scan.startPath(); ; scan.advance()) {
            lengths.set(Math.abs(scan.getIndex() - origin), scan.getMatchOrigin() == origin);
            if (scan.getIndex() == limit || !scan.hasPathFrom(origin)) {
                return lengths;
            }
        }
    }

    private BitSet findAllMatchEnds(Automaton automaton) {
        BitSet ends = new BitSet();
        int origin = automaton.isBackward() ? text.length() : 0;
        for (Scan scan = new Scan(automaton, this, origin); ; scan.advance()) {
            scan.startPath();
            ends.set(scan.getIndex(), scan.getMatchOrigin() != Scan.NO_MATCH);
            if (scan.getIndex() == text.length() - origin) {
                return ends;
            }
        }
    }
}
