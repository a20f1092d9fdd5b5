package dev.lockstep.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.parser.Token.Kind;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A cursor over the tokens of one SQL text, with the primitives that all grammar classes share. */
final class TokenStream {
    private static final Set<String> QUERY_STARTS = Set.of("select", "with", "values", "table");
    private static final Set<String> QUERY_CONTINUATIONS =
            Set.of("union", "intersect", "except", "order", "limit", "offset", "fetch", ")");

    private final String text;
    private final List<Token> tokens;
    /** For each opening parenthesis, the index of the token after its match. */
    private final int[] indexAfterMatch;

    /** If not null, gets each column name and {@code *} that is parsed. */
    private @Nullable List<QueryText.ColumnSpan> columnSpans;

    private int index;
    private int nestingDepth;
    private int parameterCount;

    TokenStream(String text) {
        this.text = text;
        this.tokens = Lexer.tokenize(text);
        this.indexAfterMatch = new int[tokens.size()];
        Deque<Integer> openIndexes = new ArrayDeque<>();
        for (int current = 0; current < tokens.size(); current++) {
            if (tokens.get(current).matches("(")) {
                openIndexes.push(current);
                SqlLimits.checkNestingDepth(openIndexes.size());
            } else if (tokens.get(current).matches(")") && !openIndexes.isEmpty()) {
                indexAfterMatch[openIndexes.pop()] = current + 1;
            }
        }
    }

    List<QueryText.ColumnSpan> collectColumnSpans() {
        columnSpans = new ArrayList<>();
        return columnSpans;
    }

    /** Returns {@code column}, which was parsed from the tokens since {@code first}. */
    ExpressionSyntax recordColumn(ExpressionSyntax column, Token first) {
        if (columnSpans != null) {
            columnSpans.add(new QueryText.ColumnSpan(
                    column, first.start(), tokens.get(index - 1).end()));
        }
        return column;
    }

    List<Token> listTokens(Kind kind) {
        return tokens.stream().filter(token -> token.kind() == kind).toList();
    }

    Token peek() {
        return peek(0);
    }

    Token peek(int distance) {
        return tokens.get(Math.min(index + distance, tokens.size() - 1));
    }

    Token advance() {
        Token token = peek();
        index = Math.min(index + 1, tokens.size() - 1);
        return token;
    }

    /** Returns whether the next tokens are the given keywords or symbols. */
    boolean isAt(String... sequence) {
        for (int distance = 0; distance < sequence.length; distance++) {
            if (!peek(distance).matches(sequence[distance])) {
                return false;
            }
        }
        return true;
    }

    boolean isAt(Kind kind) {
        return peek().kind() == kind;
    }

    boolean isAtStatementEnd() {
        return isAt(Kind.END) || isAt(";");
    }

    /** Returns whether the next tokens are AS OF and a timestamp, as opposed to the alias {@code of}. */
    boolean isAtAsOf() {
        Kind kind = peek(2).kind();
        return isAt("as", "of") && (kind == Kind.NUMBER || kind == Kind.PARAMETER || kind == Kind.STRING);
    }

    /** Returns whether a parenthesized query follows, as opposed to an expression or join that starts with one. */
    boolean isAtParenthesizedQuery() {
        int current = index;
        if (!isAt("(")) {
            return false;
        }
        while (tokens.get(++current).matches("(")) {
            if (!tokens.get(indexAfterMatch[current]).matchesAny(QUERY_CONTINUATIONS)) {
                return false;
            }
        }
        return tokens.get(current).matchesAny(QUERY_STARTS);
    }

    boolean isAtQuery() {
        return peek().matchesAny(QUERY_STARTS) || isAt("(");
    }

    /** Consumes the given keywords or symbols if all of them follow. */
    boolean accept(String... sequence) {
        boolean isPresent = isAt(sequence);
        if (isPresent) {
            index += sequence.length;
        }
        return isPresent;
    }

    /** Consumes one of the given keywords if it follows. */
    boolean acceptAny(String... alternatives) {
        for (String alternative : alternatives) {
            if (accept(alternative)) {
                return true;
            }
        }
        return false;
    }

    void expect(String... sequence) {
        for (String expected : sequence) {
            if (!accept(expected)) {
                throw createSyntaxError("expected " + Ascii.toUpperCase(expected));
            }
        }
    }

    /** Refuses {@code construct} as unsupported if the given keywords or symbols follow. */
    void refuse(String construct, String... sequence) {
        if (isAt(sequence)) {
            throw SqlErrors.createUnsupported(construct);
        }
    }

    String expectIdentifier() {
        return expectName(peek().isIdentifier());
    }

    /** Consumes a name in a position where reserved words are allowed. */
    String expectLabel() {
        return expectName(peek().isLabel());
    }

    private String expectName(boolean isPresent) {
        if (!isPresent) {
            throw createSyntaxError("expected a name");
        }
        return SqlLimits.checkIdentifier(advance().text());
    }

    /** Consumes a relation name. The schema {@code public} is dropped; another one stays in the name. */
    String expectRelationName() {
        String first = expectIdentifier();
        if (!accept(".")) {
            return first;
        }
        return first.equals("public") ? expectLabel() : first + "." + expectLabel();
    }

    String expectString() {
        if (!isAt(Kind.STRING)) {
            throw createSyntaxError("expected a quoted string");
        }
        return advance().text();
    }

    /** Consumes an integer constant with an optional minus sign. */
    int expectInteger() {
        int sign = accept("-") ? -1 : 1;
        Integer value = isAt(Kind.NUMBER) ? Ints.tryParse(peek().text()) : null;
        if (value == null) {
            throw createSyntaxError("expected a 32-bit integer");
        }
        advance();
        return sign * value;
    }

    /** Consumes a parameter marker and returns its zero-based index. */
    int expectParameter() {
        Integer number = Ints.tryParse(peek().text());
        if (number == null || number < 1 || number > SqlLimits.MAX_PARAMETER_COUNT) {
            throw createSyntaxError("parameters are numbered from 1 to " + SqlLimits.MAX_PARAMETER_COUNT);
        }
        advance();
        parameterCount = Math.max(parameterCount, number);
        return number - 1;
    }

    /** Returns the highest parameter number since the previous call. */
    int takeParameterCount() {
        int count = parameterCount;
        parameterCount = 0;
        return count;
    }

    <T> List<T> parseList(Supplier<T> elementParser) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(elementParser.get());
        } while (accept(","));
        return elements;
    }

    <T> T parseParenthesized(Supplier<T> parser) {
        expect("(");
        T result = parser.get();
        expect(")");
        return result;
    }

    <T> List<T> parseParenthesizedList(Supplier<T> elementParser) {
        return parseParenthesized(() -> parseList(elementParser));
    }

    /** Parses a parenthesized list of identifiers if one follows. */
    List<String> parseOptionalIdentifiers() {
        return isAt("(") && !isAtParenthesizedQuery() ? parseParenthesizedList(this::expectIdentifier) : List.of();
    }

    /** Runs a recursive production, bounding the depth of the recursion. */
    <T> T parseNested(Supplier<T> parser) {
        SqlLimits.checkNestingDepth(++nestingDepth);
        T result = parser.get();
        nestingDepth--;
        return result;
    }

    /** Returns the source text from {@code first} through the last consumed token. */
    String getTextSince(Token first) {
        return text.substring(first.start(), tokens.get(index - 1).end());
    }

    /** Returns a syntax error at the next token. */
    LockstepException createSyntaxError(String expectation) {
        return createSyntaxError(peek(), expectation);
    }

    /** Returns a syntax error at {@code token}. String constants are not repeated, since they may be secrets. */
    LockstepException createSyntaxError(Token token, String expectation) {
        String location = switch (token.kind()) {
            case END -> "at end of input";
            case STRING -> "at a string constant";
            default ->
                "at or near \"%s\""
                        .formatted(Ascii.truncate(
                                text.substring(token.start(), token.end()), SqlLimits.MAX_IDENTIFIER_LENGTH, "..."));
        };
        return SqlErrors.createSyntaxError("syntax error %s: %s".formatted(location, expectation), text, token.start());
    }
}
