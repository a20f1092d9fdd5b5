package dev.lockstep.expression.pattern;

import org.jspecify.annotations.Nullable;

/**
 * A part of a regular expression, with what decides how a match divides among its groups.
 *
 * @param isMixed whether it contains parts of both preferences
 * @param groupLocator null if it contains no capturing group
 */
record Subexpression(
        Term term,
        Preference preference,
        boolean isMixed,
        @Nullable GroupLocator groupLocator) {
    /** Which of several possible matches a part takes. */
    enum Preference {
        NONE,
        LONGEST,
        SHORTEST;

        Preference orElse(Preference other) {
            return this == NONE ? other : this;
        }

        boolean conflictsWith(Preference other) {
            return this != NONE && other != NONE && this != other;
        }
    }

    /** Finds the groups within a range that the part is known to match. */
    @FunctionalInterface
    interface GroupLocator {
        /** Stores the start and end of group {@code n} at {@code 2 * n} and {@code 2 * n + 1} of {@code bounds}. */
        void locateGroups(Subject subject, int start, int end, int[] bounds);
    }

    Subexpression(Term term) {
        this(term, Preference.NONE, false, null);
    }

    boolean hasGroups() {
        return groupLocator != null;
    }

    void locateGroups(Subject subject, int start, int end, int[] bounds) {
        if (groupLocator != null) {
            groupLocator.locateGroups(subject, start, end, bounds);
        }
    }
}
