package dev.lockstep.expression.pattern;

import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.pattern.Subexpression.GroupLocator;
import dev.lockstep.expression.pattern.Subexpression.Preference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Combines the parts of one regular expression by "Regular Expression Matching Rules" in PostgreSQL's manual: the whole
 * match is fixed first, and then earlier parts take the longest or the shortest share that lets the later ones match.
 */
final class SubexpressionBuilder {
    private static final int MAX_TERM_COUNT = 100_000;

    private int termCount;

    /** Returns the size of all automata so far. */
    int getTermCount() {
        return termCount;
    }

    Automaton compile(Term term, boolean isBackward) {
        return new Automaton(term, isBackward, this::countTerm);
    }

    /** Counts one term against the size limit of the regular expression. */
    void countTerm() {
        WorkBudget.chargeCurrent(WorkBudget.UNITS_PER_ROW);
        if (++termCount > MAX_TERM_COUNT) {
            throw PatternReader.createError("it expands to more than " + MAX_TERM_COUNT + " terms");
        }
    }

    static Subexpression capture(Subexpression part, int group) {
        return new Subexpression(part.term(), part.preference(), part.isMixed(), (subject, start, end, bounds) -> {
            if (2 * group < bounds.length) {
                bounds[2 * group] = start;
                bounds[2 * group + 1] = end;
                part.locateGroups(subject, start, end, bounds);
            }
        });
    }

    /** The first branch that matches the whole range has the groups. */
    Subexpression alternate(List<Subexpression> branches) {
        if (branches.size() == 1) {
            return branches.getFirst();
        }
        List<Term> terms = branches.stream().map(Subexpression::term).toList();
        GroupLocator locator = null;
        if (branches.stream().anyMatch(Subexpression::hasGroups)) {
            List<Automaton> automata =
                    terms.stream().map(term -> compile(term, false)).toList();
            locator = (subject, start, end, bounds) -> {
                int index = 0;
                while (!subject.findMatchLengths(automata.get(index), start, end)
                        .get(end - start)) {
                    index++;
                }
                branches.get(index).locateGroups(subject, start, end, bounds);
            };
        }
        boolean isMixed =
                branches.stream().anyMatch(branch -> branch.isMixed() || branch.preference() == Preference.SHORTEST);
        return new Subexpression(new Term.Alternation(terms), Preference.LONGEST, isMixed, locator);
    }

    /** A run of parts without groups and with one preference takes its share as a unit. */
    Subexpression concatenate(List<Subexpression> parts) {
        List<Subexpression> units = new ArrayList<>();
        List<Term> run = new ArrayList<>();
        Preference runPreference = Preference.NONE;
        for (Subexpression part : parts) {
            if (part.hasGroups() || part.isMixed() || part.preference().conflictsWith(runPreference)) {
                addRun(units, run, runPreference);
                units.add(part);
                runPreference = Preference.NONE;
            } else {
                run.add(part.term());
                runPreference = runPreference.orElse(part.preference());
            }
        }
        addRun(units, run, runPreference);
        return units.size() == 1 ? units.getFirst() : joinUnits(units);
    }

    /** A repeated group holds its last repetition. {@code quantifierPreference} is NONE for an exact count. */
    Subexpression repeat(Subexpression part, int minCount, int maxCount, Preference quantifierPreference) {
        Term term = new Term.Repetition(part.term(), minCount, maxCount);
        if (maxCount == 0) {
            return new Subexpression(term);
        }
        Preference preference = quantifierPreference.orElse(part.preference());
        GroupLocator locator = null;
        if (part.hasGroups() && minCount > 0) {
            Term leading = new Term.Repetition(
                    part.term(), minCount - 1, maxCount == Term.Repetition.UNBOUNDED ? maxCount : maxCount - 1);
            locator = joinUnits(List.of(new Subexpression(leading, preference, false, null), part))
                    .groupLocator();
        } else if (part.hasGroups()) {
            locator = createOptionalRepetitionLocator(part, maxCount);
        }
        return new Subexpression(
                term, preference, part.isMixed() || preference.conflictsWith(part.preference()), locator);
    }

    private GroupLocator createOptionalRepetitionLocator(Subexpression part, int maxCount) {
        Automaton single = compile(part.term(), false);
        Automaton all = compile(new Term.Repetition(part.term(), 0, maxCount), true);
        return (subject, start, end, bounds) -> {
            if (start == end
                    && (part.preference() == Preference.SHORTEST
                            || subject.findMatchLengths(single, start, end).isEmpty())) {
                return;
            }
            int lastStart = start;
            BitSet suffixLengths = subject.findMatchLengths(all, end, start);
            for (int index = start, count = 1; index < end; count++) {
                if (maxCount != Term.Repetition.UNBOUNDED) {
                    Automaton remaining = new Automaton(
                            new Term.Repetition(part.term(), 0, maxCount - count),
                            true,
                            () -> subject.getSteps().addSteps(1));
                    suffixLengths = subject.findMatchLengths(remaining, end, index);
                }
                lastStart = index;
                BitSet lengths = subject.findMatchLengths(single, index, end);
                lengths.clear(0);
                index += selectLength(lengths, suffixLengths, end - index, part.preference());
            }
            part.locateGroups(subject, lastStart, end, bounds);
        };
    }

    private Subexpression joinUnits(List<Subexpression> units) {
        List<Term> terms = units.stream().map(Subexpression::term).toList();
        Preference preference =
                units.stream().map(Subexpression::preference).reduce(Preference.NONE, Preference::orElse);
        boolean isMixed = units.stream()
                .anyMatch(unit -> unit.isMixed() || unit.preference().conflictsWith(preference));
        List<Automaton> heads = new ArrayList<>();
        List<Automaton> tails = new ArrayList<>();
        for (int index = 0; units.subList(index, units.size()).stream().anyMatch(Subexpression::hasGroups); index++) {
            heads.add(compile(terms.get(index), false));
            tails.add(compile(new Term.Sequence(terms.subList(index + 1, terms.size())), true));
        }
        GroupLocator locator = (subject, start, end, bounds) -> {
            for (int index = 0, unitStart = start; index < heads.size(); index++) {
                int unitEnd = unitStart
                        + selectLength(
                                subject.findMatchLengths(heads.get(index), unitStart, end),
                                subject.findMatchLengths(tails.get(index), end, unitStart),
                                end - unitStart,
                                units.get(index).preference());
                units.get(index).locateGroups(subject, unitStart, unitEnd, bounds);
                unitStart = unitEnd;
            }
        };
        return new Subexpression(new Term.Sequence(terms), preference, isMixed, heads.isEmpty() ? null : locator);
    }

    private static void addRun(List<Subexpression> units, List<Term> run, Preference preference) {
        if (!run.isEmpty()) {
            units.add(new Subexpression(new Term.Sequence(List.copyOf(run)), preference, false, null));
            run.clear();
        }
    }

    /** Returns the preferred length of a prefix that leaves a matching suffix of a range. */
    private static int selectLength(
            BitSet prefixLengths, BitSet suffixLengths, int rangeLength, Preference preference) {
        IntStream lengths = prefixLengths.stream().filter(length -> suffixLengths.get(rangeLength - length));
        return (preference == Preference.SHORTEST ? lengths.findFirst() : lengths.max()).orElseThrow();
    }
}
