package dev.lockstep.expression.pattern;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.Iterator;
import java.util.List;

/** Translates the patterns of SIMILAR TO. */
public final class SimilarPatterns {
    /** What the first and the second escaped double quote become: the part between them is group 1. */
    private static final List<String> SEPARATORS = List.of("){1,1}?(", "){1,1}(?:");

    private SimilarPatterns() {}

    /** Returns the equivalent regular expression; {@code escape} is a code point, or negative for none. */
    public static String toRegex(String pattern, int escape) {
        RegexParser.checkLength(pattern.length());
        StringBuilder regex = new StringBuilder("^(?:");
        Iterator<String> separators = SEPARATORS.iterator();
        boolean isEscaped = false;
        int bracketDepth = 0;
        int firstItemIndex = 0;
        for (int symbol : pattern.codePoints().toArray()) {
            String text = Character.toString(symbol);
            if (isEscaped && symbol == '"' && bracketDepth == 0) {
                if (!separators.hasNext()) {
                    throw new LockstepException(
                            ErrorCode.INVALID_ESCAPE_SEQUENCE,
                            "a SIMILAR pattern has more than two escaped double quotes");
                }
                regex.append(separators.next());
            } else if (isEscaped) {
                regex.append('\\').append(text);
            } else if (symbol != escape && bracketDepth > 0) {
                if (symbol == '^' && regex.length() == firstItemIndex && regex.charAt(firstItemIndex - 1) == '[') {
                    firstItemIndex++;
                } else if (symbol == '[' || (symbol == ']' && regex.length() > firstItemIndex)) {
                    bracketDepth += symbol == '[' ? 1 : -1;
                }
                regex.append(symbol == '\\' ? "\\\\" : text);
            } else if (symbol != escape) {
                regex.append(
                        switch (symbol) {
                            case '%' -> ".*";
                            case '_' -> ".";
                            case '(' -> "(?:";
                            case '\\', '.', '^', '$' -> "\\" + text;
                            default -> text;
                        });
                bracketDepth = symbol == '[' ? 1 : 0;
                firstItemIndex = regex.length();
            }
            isEscaped = !isEscaped && symbol == escape;
        }
        return regex.append(")$").toString();
    }
}
