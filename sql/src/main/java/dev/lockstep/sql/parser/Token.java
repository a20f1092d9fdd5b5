package dev.lockstep.sql.parser;

import java.util.Set;

/**
 * One lexical unit.
 *
 * @param text the value: words in lower case, strings and quoted identifiers without quotes and escapes
 * @param start the offset of the first character in the statement text
 * @param end the offset after the last character
 */
record Token(Kind kind, String text, int start, int end) {
    enum Kind {
        /** A keyword or an unquoted identifier. */
        WORD,
        QUOTED_IDENTIFIER,
        STRING,
        NUMBER,
        PARAMETER,
        OPERATOR,
        PUNCTUATION,
        END
    }

    /** Returns whether this token is the keyword, operator or punctuation {@code expected}. */
    boolean matches(String expected) {
        return isSyntax() && text.equals(expected);
    }

    /** Returns whether this token is one of the keywords, operators or punctuation in {@code expected}. */
    boolean matchesAny(Set<String> expected) {
        return isSyntax() && expected.contains(text);
    }

    /** Returns whether this token can name a table or column without AS. */
    boolean isIdentifier() {
        return kind == Kind.QUOTED_IDENTIFIER || (kind == Kind.WORD && !Keywords.isReserved(text));
    }

    /** Returns whether this token is any word or quoted identifier. */
    boolean isLabel() {
        return kind == Kind.QUOTED_IDENTIFIER || kind == Kind.WORD;
    }

    private boolean isSyntax() {
        return kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION;
    }
}
