package dev.lockstep.sql.parser;

import com.google.common.base.Ascii;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;

/** Splits SQL text into tokens by PostgreSQL's lexical rules, with {@code standard_conforming_strings} on. */
final class Lexer {
    private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
    /** An operator may end in a plus or minus only if it contains one of these. */
    private static final String NON_STANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";

    private static final String PUNCTUATION_CHARACTERS = "(),;.[]:";
    private static final char BYTE_ORDER_MARK = '\uFEFF';

    /** A token, and its share of the syntax tree and of the bound statement. */
    private static final int BYTES_PER_TOKEN = 128;

    private final String text;
    private int position;

    private Lexer(String text) {
        this.text = text;
    }

    /** Returns the tokens of {@code text}, ending with one of kind END. */
    static List<Token> tokenize(String text) {
        Lexer lexer = new Lexer(text);
        List<Token> tokens = new ArrayList<>();
        for (lexer.skipBlanks(); lexer.position < text.length(); lexer.skipBlanks()) {
            Token token = lexer.readToken();
            WorkBudget.chargeRetainedBytes(BYTES_PER_TOKEN + 2L * token.text().length());
            tokens.add(token);
        }
        tokens.add(new Token(Kind.END, "", text.length(), text.length()));
        return tokens;
    }

    private Token readToken() {
        int start = position;
        char first = peek(0);
        if (first == '\'') {
            return createToken(Kind.STRING, readString(false), start);
        } else if (first == '"') {
            return readQuotedIdentifier();
        } else if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
            return readNumber();
        } else if (first == '$') {
            return isDigit(peek(1)) ? readParameter() : readDollarQuotedString();
        } else if (isWordStart(first)) {
            return readWord();
        } else if (OPERATOR_CHARACTERS.indexOf(first) >= 0) {
            return readOperator();
        } else if (PUNCTUATION_CHARACTERS.indexOf(first) >= 0) {
            position += text.startsWith("::", start) ? 2 : 1;
            return createToken(Kind.PUNCTUATION, text.substring(start, position), start);
        }
        throw createError("unexpected character U+%04X".formatted((int) first), start);
    }

    private Token readWord() {
        int start = position;
        while (isWordStart(peek(0)) || isDigit(peek(0)) || peek(0) == '$') {
            position++;
        }
        String word = Ascii.toLowerCase(text.substring(start, position));
        if (peek(0) == '\'' && word.equals("e")) {
            return createToken(Kind.STRING, readString(true), start);
        }
        if (peek(0) == '\'' && word.equals("n")) {
            // Its type is char(n), which makes a comparison ignore the trailing spaces of the other operand too.
            throw SqlErrors.createUnsupported("an N'...' constant");
        }
        if (peek(0) == '\'' && (word.equals("b") || word.equals("x"))) {
            throw SqlErrors.createUnsupported("a bit string constant");
        }
        if (word.equals("u") && peek(0) == '&' && (peek(1) == '\'' || peek(1) == '"')) {
            throw SqlErrors.createUnsupported("a U& constant");
        }
        return createToken(Kind.WORD, word, start);
    }

    private Token readQuotedIdentifier() {
        int start = position;
        String name = readQuoted('"', false);
        if (name.isEmpty()) {
            throw createError("zero-length delimited identifier", start);
        }
        return createToken(Kind.QUOTED_IDENTIFIER, name, start);
    }

    /** Reads a string and its continuations: strings that only whitespace with a line break separates from it. */
    private String readString(boolean hasEscapes) {
        StringBuilder value = new StringBuilder(readQuoted('\'', hasEscapes));
        while (true) {
            int length = 0;
            boolean hasLineBreak = false;
            for (; isWhitespace(peek(length)); length++) {
                hasLineBreak |= peek(length) == '\n';
            }
            if (!hasLineBreak || peek(length) != '\'') {
                return hasEscapes ? StringEscapes.decode(value.toString()) : value.toString();
            }
            position += length;
            value.append(readQuoted('\'', hasEscapes));
        }
    }

    private String readQuoted(char quote, boolean hasEscapes) {
        int start = position++;
        StringBuilder value = new StringBuilder();
        while (position < text.length()) {
            char character = text.charAt(position++);
            if (character == quote && peek(0) != quote) {
                return value.toString();
            }
            value.append(character);
            if (character == quote) {
                position++;
            } else if (character == '\\' && hasEscapes && position < text.length()) {
                value.append(text.charAt(position++));
            }
        }
        throw createError(quote == '"' ? "unterminated quoted identifier" : "unterminated quoted string", start);
    }

    private Token readDollarQuotedString() {
        int start = position++;
        while (isWordStart(peek(0)) || isDigit(peek(0))) {
            position++;
        }
        if (peek(0) != '$') {
            throw createError("syntax error at or near \"$\"", start);
        }
        String delimiter = text.substring(start, ++position);
        int end = text.indexOf(delimiter, position);
        if (end < 0) {
            throw createError("unterminated dollar-quoted string", start);
        }
        String value = text.substring(position, end);
        position = end + delimiter.length();
        return createToken(Kind.STRING, value, start);
    }

    private Token readNumber() {
        int start = position;
        skipDigits();
        if (peek(0) == '.') {
            position++;
            skipDigits();
        }
        int exponentPrefixLength = peek(1) == '+' || peek(1) == '-' ? 2 : 1;
        if ((peek(0) == 'e' || peek(0) == 'E') && isDigit(peek(exponentPrefixLength))) {
            position += exponentPrefixLength;
            skipDigits();
        }
        if (isWordStart(peek(0))) {
            throw createError("trailing junk after numeric literal", start);
        }
        return createToken(Kind.NUMBER, text.substring(start, position), start);
    }

    private Token readParameter() {
        int start = position++;
        skipDigits();
        return createToken(Kind.PARAMETER, text.substring(start + 1, position), start);
    }

    private Token readOperator() {
        int start = position;
        boolean mayEndInSign = false;
        while (OPERATOR_CHARACTERS.indexOf(peek(0)) >= 0 && !isCommentStart()) {
            mayEndInSign |= NON_STANDARD_OPERATOR_CHARACTERS.indexOf(peek(0)) >= 0;
            if (++position - start > SqlLimits.MAX_IDENTIFIER_LENGTH) {
                throw createError("operator too long", start);
            }
        }
        while (!mayEndInSign && position - start > 1 && (peek(-1) == '+' || peek(-1) == '-')) {
            position--;
        }
        String symbol = text.substring(start, position);
        return createToken(Kind.OPERATOR, symbol.equals("!=") ? "<>" : symbol, start);
    }

    private void skipBlanks() {
        while (true) {
            if (isWhitespace(peek(0)) || peek(0) == BYTE_ORDER_MARK) {
                position++;
            } else if (!isCommentStart()) {
                return;
            } else if (peek(0) == '-') {
                while (position < text.length() && peek(0) != '\n' && peek(0) != '\r') {
                    position++;
                }
            } else {
                skipBlockComment();
            }
        }
    }

    private void skipBlockComment() {
        int start = position;
        int depth = 0;
        do {
            if (position >= text.length()) {
                throw createError("unterminated /* comment", start);
            }
            int depthChange = text.startsWith("/*", position) ? 1 : text.startsWith("*/", position) ? -1 : 0;
            depth += depthChange;
            position += depthChange == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private void skipDigits() {
        while (isDigit(peek(0))) {
            position++;
        }
    }

    private boolean isCommentStart() {
        return (peek(0) == '-' && peek(1) == '-') || (peek(0) == '/' && peek(1) == '*');
    }

    private char peek(int distance) {
        return position + distance < text.length() ? text.charAt(position + distance) : '\0';
    }

    private Token createToken(Kind kind, String value, int start) {
        return new Token(kind, value, start, position);
    }

    private LockstepException createError(String message, int offset) {
        return SqlErrors.createSyntaxError(message, text, offset);
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isWhitespace(char character) {
        return character == ' ' || character == '\n' || character == '\t' || character == '\r' || character == '\f';
    }

    private static boolean isWordStart(char character) {
        return Ascii.isLowerCase(character)
                || Ascii.isUpperCase(character)
                || character == '_'
                || character > Ascii.MAX;
    }
}
