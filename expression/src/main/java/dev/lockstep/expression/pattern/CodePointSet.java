package dev.lockstep.expression.pattern;

import com.google.common.base.Ascii;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.BitSet;
import java.util.Map;

/** Collects the members of a bracket expression or class. As in the C collation, classes and case concern only ASCII. */
final class CodePointSet {
    /** Each class as the first and last characters of its ranges. */
    private static final Map<String, String> CLASS_RANGES = Map.ofEntries(
            Map.entry("alnum", "09AZaz"),
            Map.entry("alpha", "AZaz"),
            Map.entry("ascii", "\0\177"),
            Map.entry("blank", "\t\t  "),
            Map.entry("cntrl", "\0\37\177\237"),
            Map.entry("digit", "09"),
            Map.entry("graph", "!~"),
            Map.entry("lower", "az"),
            Map.entry("print", " ~"),
            Map.entry("punct", "!/:@[`{~"),
            Map.entry("space", "\t\r  "),
            Map.entry("upper", "AZ"),
            Map.entry("word", "09AZ__az"),
            Map.entry("xdigit", "09AFaf"));

    private final BitSet asciiMembers = new BitSet();
    private final RangeSet<Integer> otherMembers = TreeRangeSet.create();

    void addRange(int first, int last) {
        if (first > last) {
            throw PatternReader.createError("invalid character range");
        }
        if (first <= Ascii.MAX) {
            asciiMembers.set(first, Math.min(last, Ascii.MAX) + 1);
        }
        if (last > Ascii.MAX) {
            otherMembers.add(Range.closed(first, last));
        }
    }

    /** Adds the members of a class such as {@code digit}, or all other code points. */
    void addClass(String name, boolean isComplement) {
        String ranges = CLASS_RANGES.get(name);
        if (ranges == null) {
            throw PatternReader.createError("invalid character class");
        }
        int gapStart = 0;
        for (int index = 0; index < ranges.length(); index += 2) {
            addRange(
                    isComplement ? gapStart : ranges.charAt(index),
                    isComplement ? ranges.charAt(index) - 1 : ranges.charAt(index + 1));
            gapStart = ranges.charAt(index + 1) + 1;
        }
        if (isComplement) {
            addRange(gapStart, Character.MAX_CODE_POINT);
        }
    }

    /** Returns the term that matches a member, or any other code point. The set must not change afterward. */
    Term toTerm(boolean ignoresCase, boolean isNegated) {
        for (char letter = 'a'; ignoresCase && letter <= 'z'; letter++) {
            if (asciiMembers.get(letter) || asciiMembers.get(Ascii.toUpperCase(letter))) {
                asciiMembers.set(letter);
                asciiMembers.set(Ascii.toUpperCase(letter));
            }
        }
        return new Term.CodePoint(codePoint ->
                (codePoint <= Ascii.MAX ? asciiMembers.get(codePoint) : otherMembers.contains(codePoint)) != isNegated);
    }
}
