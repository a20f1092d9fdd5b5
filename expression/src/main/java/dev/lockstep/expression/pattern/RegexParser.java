package dev.lockstep.expression.pattern;

import com.google.common.base.Ascii;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.pattern.Subexpression.Preference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL's advanced regular expressions, except back references and collating elements. */
final class RegexParser {
    private static final int MAX_SOURCE_LENGTH = 100_000;
    private static final int MAX_NESTING_DEPTH = 100;
    private static final int MAX_REPETITION_COUNT = 255;

    private final PatternReader reader;
    private final SubexpressionBuilder builder = new SubexpressionBuilder();
    private boolean ignoresCase;
    private boolean dotExcludesNewline;
    private boolean anchorsMatchLines;
    private boolean ignoresWhitespace;
    private boolean isLiteral;
    private int groupCount;
    private int nestingDepth;
    private int lookaroundDepth;

    private RegexParser(String source) {
        reader = new PatternReader(source);
    }

    /** {@code flags} holds the letters of PostgreSQL's embedded options; a g is ignored. */
    static Regex parse(String source, String flags) {
        checkLength(source.length() + flags.length());
        RegexParser parser = new RegexParser(source);
        flags.chars()
                .filter(flag -> flag != 'g')
                .forEach(flag -> parser.applyOption(flag, ErrorCode.INVALID_PARAMETER_VALUE));
        parser.parseEmbeddedOptions();
        Subexpression root = parser.parseAlternation();
        if (parser.reader.hasRemaining()) {
            throw PatternReader.createError("parentheses () not balanced");
        }
        Automaton automaton = parser.builder.compile(root.term(), false);
        return new Regex(
                root,
                automaton,
                automaton.findSkippableCharacters(),
                parser.groupCount,
                parser.builder.getTermCount() + source.length() + flags.length());
    }

    static void checkLength(int length) {
        if (length > MAX_SOURCE_LENGTH) {
            throw PatternReader.createError("length=" + length + " exceeds " + MAX_SOURCE_LENGTH);
        }
    }

    private void parseEmbeddedOptions() {
        if (isLiteral && (ignoresWhitespace || dotExcludesNewline || anchorsMatchLines)) {
            throw PatternReader.createError("the flag q excludes the flags m, n, p, w and x");
        }
        isLiteral = isLiteral || (!reader.accept("***:") && reader.accept("***="));
        if (!isLiteral && Character.isLetter(reader.peek(2)) && reader.accept("(?")) {
            while (!reader.accept(")")) {
                applyOption(reader.readCodePoint(), ErrorCode.INVALID_REGULAR_EXPRESSION);
            }
        }
    }

    private void applyOption(int letter, ErrorCode invalidOptionCode) {
        switch (letter) {
            case 'c', 'i' -> ignoresCase = letter == 'i';
            case 't', 'x' -> ignoresWhitespace = letter == 'x';
            case 'q' -> isLiteral = true;
            case 'm', 'n', 'p', 's', 'w' -> {
                dotExcludesNewline = letter != 's' && letter != 'w';
                anchorsMatchLines = letter != 's' && letter != 'p';
            }
            case 'b', 'e' -> throw PatternReader.createUnsupportedError("the option " + Character.toString(letter));
            default ->
                throw LockstepException.format(invalidOptionCode, "invalid regular expression option: \"%c\"", letter);
        }
    }

    private Subexpression parseAlternation() {
        List<Subexpression> branches = new ArrayList<>();
        do {
            List<Subexpression> parts = new ArrayList<>();
            for (skipComments();
                    reader.hasRemaining() && (isLiteral || "|)".indexOf(reader.peek(0)) < 0);
                    skipComments()) {
                builder.countTerm();
                parts.add(isLiteral ? matchCharacter(reader.readCodePoint()) : parsePart());
            }
            branches.add(builder.concatenate(parts));
        } while (reader.accept("|"));
        return builder.alternate(branches);
    }

    private Subexpression parsePart() {
        for (String opening : List.of("(?=", "(?!", "(?<=", "(?<!")) {
            if (reader.accept(opening)) {
                lookaroundDepth++;
                Automaton automaton = builder.compile(parseGroupBody().term(), !opening.contains("<"));
                lookaroundDepth--;
                return new Subexpression(new Term.Lookaround(automaton, opening.endsWith("!")));
            }
        }
        Term.PositionTest constraint = parseConstraint();
        return constraint == null ? parseQuantifier(parseAtom()) : new Subexpression(new Term.Constraint(constraint));
    }

    private Term.@Nullable PositionTest parseConstraint() {
        boolean matchesLines = anchorsMatchLines && reader.peek(0) != '\\';
        if (reader.accept("^") || reader.accept("\\A")) {
            return matchesLines
                    ? (text, index) -> index == 0 || text.charAt(index - 1) == '\n'
                    : Term.Constraint.TEXT_START;
        } else if (reader.accept("$") || reader.accept("\\Z")) {
            return (text, index) -> index == text.length() || (matchesLines && text.charAt(index) == '\n');
        } else if (reader.accept("\\m") || reader.accept("[[:<:]]")) {
            return (text, index) -> !isWordCharacter(text, index - 1) && isWordCharacter(text, index);
        } else if (reader.accept("\\M") || reader.accept("[[:>:]]")) {
            return (text, index) -> isWordCharacter(text, index - 1) && !isWordCharacter(text, index);
        } else if (reader.accept("\\y")) {
            return (text, index) -> isWordCharacter(text, index - 1) != isWordCharacter(text, index);
        }
        return reader.accept("\\Y")
                ? (text, index) -> isWordCharacter(text, index - 1) == isWordCharacter(text, index)
                : null;
    }

    private Subexpression parseAtom() {
        if (reader.accept("(?:") || (lookaroundDepth > 0 && reader.accept("("))) {
            return parseGroupBody();
        } else if (reader.accept("(")) {
            int group = ++groupCount;
            return SubexpressionBuilder.capture(parseGroupBody(), group);
        } else if (isAtQuantifier()) {
            throw PatternReader.createError("quantifier operand invalid");
        }
        CodePointSet members = new CodePointSet();
        boolean isDot = reader.accept(".");
        boolean isNegated = isDot || reader.accept("[^");
        if (!isDot && (isNegated || reader.accept("["))) {
            reader.readBracketItems(members);
        } else if (!isDot && !reader.acceptClassEscape(members)) {
            return matchCharacter(reader.readCharacter());
        }
        if (isNegated && dotExcludesNewline) {
            members.addRange('\n', '\n');
        }
        return new Subexpression(members.toTerm(ignoresCase, isNegated));
    }

    private Subexpression matchCharacter(int codePoint) {
        CodePointSet members = new CodePointSet();
        members.addRange(codePoint, codePoint);
        return new Subexpression(members.toTerm(ignoresCase, false));
    }

    private Subexpression parseGroupBody() {
        if (++nestingDepth > MAX_NESTING_DEPTH) {
            throw PatternReader.createError("parentheses are nested more than " + MAX_NESTING_DEPTH + " deep");
        }
        Subexpression body = parseAlternation();
        if (!reader.accept(")")) {
            throw PatternReader.createError("parentheses () not balanced");
        }
        nestingDepth--;
        return body;
    }

    private boolean isAtQuantifier() {
        int digitDistance = 1;
        while (ignoresWhitespace && reader.peek(0) == '{' && isSpace(reader.peek(digitDistance))) {
            digitDistance++;
        }
        return "*+?".indexOf(reader.peek(0)) >= 0 || (reader.peek(0) == '{' && reader.isAtDigit(digitDistance, 10));
    }

    private Subexpression parseQuantifier(Subexpression atom) {
        skipComments();
        if (!isAtQuantifier()) {
            return atom;
        }
        int symbol = reader.readCodePoint();
        int minCount = symbol == '+' ? 1 : 0;
        int maxCount = symbol == '?' ? 1 : Term.Repetition.UNBOUNDED;
        boolean isExact = false;
        if (symbol == '{') {
            minCount = parseCount();
            isExact = !reader.accept(",");
            maxCount = isExact ? minCount : parseCount();
            if (minCount > maxCount || !reader.accept("}")) {
                throw PatternReader.createError("invalid repetition count(s)");
            }
        }
        Preference preference = reader.accept("?") ? Preference.SHORTEST : Preference.LONGEST;
        return builder.repeat(atom, minCount, maxCount, isExact ? Preference.NONE : preference);
    }

    /** Parses a count between braces; an absent one is unbounded. */
    private int parseCount() {
        skipComments();
        if (!reader.isAtDigit(0, 10)) {
            return Term.Repetition.UNBOUNDED;
        }
        int count = reader.readNumber(10, 1, Integer.MAX_VALUE);
        if (count > MAX_REPETITION_COUNT) {
            throw PatternReader.createError("repetition count=" + count + " exceeds " + MAX_REPETITION_COUNT);
        }
        skipComments();
        return count;
    }

    private void skipComments() {
        while (!isLiteral) {
            if (reader.accept("(?#")) {
                reader.skipPast(')');
            } else if (ignoresWhitespace && reader.accept("#")) {
                reader.skipPast('\n');
            } else if (ignoresWhitespace && isSpace(reader.peek(0))) {
                reader.skipPast(reader.peek(0));
            } else {
                return;
            }
        }
    }

    private static boolean isSpace(char character) {
        return character == ' ' || (character >= '\t' && character <= '\r');
    }

    private static boolean isWordCharacter(String text, int index) {
        char character = index >= 0 && index < text.length() ? text.charAt(index) : ' ';
        return character == '_' || (character <= Ascii.MAX && Character.isLetterOrDigit(character));
    }
}
