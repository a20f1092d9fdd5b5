package dev.lockstep.expression.pattern;

import org.jspecify.annotations.Nullable;

/** Finds a substring in linear time. */
public final class SubstringSearch {
    /** {@link String#indexOf} is fastest on ordinary text, but its worst case is the product of the two lengths. */
    private static final int MAX_NAIVE_LENGTH = 32;

    private final String substring;

    /** The failure function of Knuth, Morris and Pratt; null for a short substring. */
    private final int @Nullable [] borderLengths;

    public SubstringSearch(String substring) {
        this.substring = substring;
        int[] borders = substring.length() > MAX_NAIVE_LENGTH ? new int[substring.length()] : null;
        for (int index = 1; borders != null && index < borders.length; index++) {
            borders[index] = extendMatch(borders[index - 1], substring.charAt(index), borders);
        }
        borderLengths = borders;
    }

    /** Returns the index of the first occurrence at or after {@code fromIndex}, or -1. */
    public int findIndex(String text, int fromIndex) {
        if (borderLengths == null) {
            return text.indexOf(substring, fromIndex);
        }
        for (int index = fromIndex, matchLength = 0; index < text.length(); index++) {
            matchLength = extendMatch(matchLength, text.charAt(index), borderLengths);
            if (matchLength == substring.length()) {
                return index + 1 - matchLength;
            }
        }
        return -1;
    }

    /** Returns the number of occurrences of a non-empty substring that do not overlap. */
    public int countOccurrences(String text) {
        int count = 0;
        for (int index = findIndex(text, 0); index >= 0; index = findIndex(text, index + substring.length())) {
            count++;
        }
        return count;
    }

    private int extendMatch(int matchLength, char character, int[] borders) {
        int length = matchLength;
        while (length > 0 && substring.charAt(length) != character) {
            length = borders[length - 1];
        }
        return substring.charAt(length) == character ? length + 1 : 0;
    }
}
