package dev.lockstep.sql.parser;

import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.parser.Token.Kind;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.ArrayConstructor;
import dev.lockstep.sql.syntax.ExpressionSyntax.BooleanTest;
import dev.lockstep.sql.syntax.ExpressionSyntax.ColumnName;
import dev.lockstep.sql.syntax.ExpressionSyntax.Conjunction;
import dev.lockstep.sql.syntax.ExpressionSyntax.Disjunction;
import dev.lockstep.sql.syntax.ExpressionSyntax.DistinctTest;
import dev.lockstep.sql.syntax.ExpressionSyntax.FunctionCall;
import dev.lockstep.sql.syntax.ExpressionSyntax.Negation;
import dev.lockstep.sql.syntax.ExpressionSyntax.NullTest;
import dev.lockstep.sql.syntax.ExpressionSyntax.NumberConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.OperatorCall;
import dev.lockstep.sql.syntax.ExpressionSyntax.QuantifiedArray;
import dev.lockstep.sql.syntax.ExpressionSyntax.QuantifiedList;
import dev.lockstep.sql.syntax.ExpressionSyntax.QuantifiedSubquery;
import dev.lockstep.sql.syntax.ExpressionSyntax.RangeTest;
import dev.lockstep.sql.syntax.ExpressionSyntax.SortItem;
import dev.lockstep.sql.syntax.ExpressionSyntax.Subscript;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeCast;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses operators by precedence climbing, with the precedence levels of PostgreSQL 15. */
final class ExpressionParser {
    private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");
    private static final Set<String> PREDICATE_KEYWORDS = Set.of("between", "in", "like", "ilike", "similar");

    /** Precedence levels, from the loosest to the tightest. */
    private enum Precedence {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        PREDICATE,
        OTHER_OPERATOR,
        ADDITION,
        MULTIPLICATION,
        EXPONENTIATION,
        TIME_ZONE,
        COLLATE,
        SIGN,
        CAST
    }

    private final TokenStream tokens;
    private final QueryParser queries;
    private final PrimaryParser primaries;

    ExpressionParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        this.primaries = new PrimaryParser(tokens, this, queries);
    }

    ExpressionSyntax parseExpression() {
        return parseAbove(Precedence.NONE);
    }

    /** Parses an expression without comparisons, predicates and boolean operators at its top level. */
    ExpressionSyntax parseArithmetic() {
        return parseAbove(Precedence.PREDICATE);
    }

    List<ExpressionSyntax> parseExpressions() {
        return tokens.parseList(this::parseExpression);
    }

    /** Parses {@code keyword expression} if the keyword follows. */
    @Nullable
    ExpressionSyntax parseClause(String keyword) {
        return tokens.accept(keyword) ? parseExpression() : null;
    }

    /** Parses ORDER BY if it follows. */
    List<SortItem> parseOrdering() {
        return tokens.accept("order", "by") ? tokens.parseList(this::parseSortItem) : List.of();
    }

    private SortItem parseSortItem() {
        ExpressionSyntax expression = parseExpression();
        tokens.refuse("ORDER BY with USING", "using");
        boolean descending = !tokens.accept("asc") && tokens.accept("desc");
        boolean nullsFirst = tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
        return new SortItem(expression, descending, nullsFirst);
    }

    /** Parses an expression whose top-level infix operators all bind tighter than {@code bound}. */
    private ExpressionSyntax parseAbove(Precedence bound) {
        return tokens.parseNested(() -> {
            ExpressionSyntax left = parsePrefix();
            for (Precedence next = peekPrecedence(); next.compareTo(bound) > 0; next = peekPrecedence()) {
                left = parseInfix(left, next);
            }
            return left;
        });
    }

    private ExpressionSyntax parsePrefix() {
        if (tokens.accept("not")) {
            return new Negation(parseAbove(Precedence.NOT));
        }
        boolean isSign = tokens.isAt("-") || tokens.isAt("+");
        if (!isSign && !(tokens.isAt(Kind.OPERATOR) && peekPrecedence() == Precedence.OTHER_OPERATOR)) {
            return primaries.parsePrimary();
        }
        String symbol = tokens.advance().text();
        ExpressionSyntax operand = parseAbove(isSign ? Precedence.SIGN : Precedence.OTHER_OPERATOR);
        if (symbol.equals("-") && operand instanceof NumberConstant(String text)) {
            return new NumberConstant(text.startsWith("-") ? text.substring(1) : "-" + text);
        }
        return new OperatorCall(symbol, List.of(operand));
    }

    private Precedence peekPrecedence() {
        Token token = tokens.peek();
        if (token.kind() == Kind.OPERATOR) {
            return switch (token.text()) {
                case "+", "-" -> Precedence.ADDITION;
                case "*", "/", "%" -> Precedence.MULTIPLICATION;
                case "^" -> Precedence.EXPONENTIATION;
                default -> token.matchesAny(COMPARISONS) ? Precedence.COMPARISON : Precedence.OTHER_OPERATOR;
            };
        }
        if (token.kind() != Kind.WORD) {
            return token.matches("::") || token.matches("[") ? Precedence.CAST : Precedence.NONE;
        }
        return switch (token.text()) {
            case "or" -> Precedence.OR;
            case "and" -> Precedence.AND;
            case "is", "isnull", "notnull" -> Precedence.IS;
            case "not" -> tokens.peek(1).matchesAny(PREDICATE_KEYWORDS) ? Precedence.PREDICATE : Precedence.NONE;
            case "operator" -> tokens.peek(1).matches("(") ? Precedence.OTHER_OPERATOR : Precedence.NONE;
            case "at" -> tokens.peek(1).matches("time") ? Precedence.TIME_ZONE : Precedence.NONE;
            case "collate" -> Precedence.COLLATE;
            case "similar" -> tokens.peek(1).matches("to") ? Precedence.PREDICATE : Precedence.NONE;
            case "overlaps" -> throw SqlErrors.createUnsupported("OVERLAPS");
            default -> token.matchesAny(PREDICATE_KEYWORDS) ? Precedence.PREDICATE : Precedence.NONE;
        };
    }

    private ExpressionSyntax parseInfix(ExpressionSyntax left, Precedence precedence) {
        return switch (precedence) {
            case OR -> new Disjunction(parseChain(left, "or", precedence));
            case AND -> new Conjunction(parseChain(left, "and", precedence));
            case IS -> parseIsTest(left);
            case PREDICATE -> {
                boolean negated = tokens.accept("not");
                yield tokens.isAt("like") || tokens.isAt("ilike")
                        ? parseLike(left, negated)
                        : negateIf(negated, parsePredicate(left));
            }
            case TIME_ZONE -> {
                tokens.expect("at", "time", "zone");
                yield FunctionCall.of("timezone", List.of(parseAbove(precedence), left));
            }
            case COLLATE -> parseCollation(left);
            case CAST ->
                tokens.accept("::") ? new TypeCast(left, TypeNameParser.parseTypeName(tokens)) : parseSubscript(left);
            default -> parseRightOperand(left, parseOperatorSymbol(), precedence);
        };
    }

    private List<ExpressionSyntax> parseChain(ExpressionSyntax first, String keyword, Precedence precedence) {
        List<ExpressionSyntax> operands = new ArrayList<>(List.of(first));
        while (tokens.accept(keyword)) {
            operands.add(parseAbove(precedence));
        }
        return operands;
    }

    private String parseOperatorSymbol() {
        if (!tokens.accept("operator")) {
            return tokens.advance().text();
        }
        return tokens.parseParenthesized(() -> {
            tokens.accept("pg_catalog", ".");
            return tokens.advance().text();
        });
    }

    private ExpressionSyntax parseRightOperand(ExpressionSyntax left, String symbol, Precedence precedence) {
        boolean isAll = tokens.accept("all");
        if (isAll || tokens.acceptAny("any", "some")) {
            return parseQuantified(left, symbol, isAll);
        }
        ExpressionSyntax right = parseAbove(precedence);
        if (precedence == Precedence.COMPARISON && peekPrecedence() == precedence) {
            throw tokens.createSyntaxError("comparisons do not associate");
        }
        return new OperatorCall(symbol, List.of(left, right));
    }

    private ExpressionSyntax parseQuantified(ExpressionSyntax left, String symbol, boolean isAll) {
        if (tokens.isAtParenthesizedQuery()) {
            return new QuantifiedSubquery(symbol, isAll, left, queries.parseParenthesizedQuery());
        }
        ExpressionSyntax array = tokens.parseParenthesized(this::parseExpression);
        if (array instanceof TypeCast(ArrayConstructor(List<ExpressionSyntax> elements), TypeName type)
                && !elements.isEmpty()
                && type.name().endsWith(TypeName.ARRAY_SUFFIX)) {
            TypeName elementType = new TypeName(type.getElementName(), type.modifiers());
            array = new ArrayConstructor(elements.stream()
                    .<ExpressionSyntax>map(element -> new TypeCast(element, elementType))
                    .toList());
        }
        return array instanceof ArrayConstructor constructor
                        && !constructor.elements().isEmpty()
                ? new QuantifiedList(symbol, isAll, left, constructor.elements(), true)
                : new QuantifiedArray(symbol, isAll, left, array);
    }

    private ExpressionSyntax parseSubscript(ExpressionSyntax array) {
        tokens.expect("[");
        ExpressionSyntax index = parseExpression();
        tokens.refuse("an array slice", ":");
        tokens.expect("]");
        return new Subscript(array, index);
    }

    private ExpressionSyntax parseIsTest(ExpressionSyntax left) {
        if (!tokens.accept("is")) {
            return new NullTest(left, tokens.advance().matches("notnull"));
        }
        boolean negated = tokens.accept("not");
        if (tokens.accept("null")) {
            return new NullTest(left, negated);
        } else if (tokens.isAt("true") || tokens.isAt("false")) {
            return negateIf(negated, new BooleanTest(left, tokens.advance().matches("true")));
        } else if (tokens.accept("unknown")) {
            return negateIf(negated, new BooleanTest(left, null));
        }
        tokens.expect("distinct", "from");
        return negateIf(negated, new DistinctTest(left, parseAbove(Precedence.IS)));
    }

    private ExpressionSyntax parsePredicate(ExpressionSyntax left) {

        if (tokens.accept("between")) {
            boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
            ExpressionSyntax lower = parseAbove(Precedence.IS);
            tokens.expect("and");
            return new RangeTest(left, lower, parseArithmetic(), symmetric);
        }
        if (tokens.accept("in")) {
            return tokens.isAtParenthesizedQuery()
                    ? new QuantifiedSubquery("=", false, left, queries.parseParenthesizedQuery())
                    : new QuantifiedList("=", false, left, tokens.parseParenthesized(this::parseExpressions), false);
        }
        tokens.expect("similar", "to");
        ExpressionSyntax pattern = parseArithmetic();
        List<ExpressionSyntax> arguments =
                tokens.accept("escape") ? List.of(pattern, parseArithmetic()) : List.of(pattern);
        return new OperatorCall("~", List.of(left, FunctionCall.of("similar_to_escape", arguments)));
    }

    /** The negation is part of the operator, so that ANY and ALL apply it to each element. */
    private ExpressionSyntax parseLike(ExpressionSyntax left, boolean negated) {
        String symbol = (negated ? "!" : "") + (tokens.advance().matches("like") ? "~~" : "~~*");
        ExpressionSyntax match = parseRightOperand(left, symbol, Precedence.PREDICATE);
        if (match instanceof OperatorCall call && tokens.accept("escape")) {
            return new OperatorCall(symbol, List.of(left, call.operands().getLast(), parseArithmetic()));
        }
        return match;
    }

    /** All text has the C collation, so naming that collation changes no value. */
    private ExpressionSyntax parseCollation(ExpressionSyntax operand) {
        tokens.expect("collate");
        tokens.accept("pg_catalog", ".");
        String name = tokens.expectLabel();
        if (!Set.of("C", "POSIX", "default", "ucs_basic").contains(name)) {
            throw SqlErrors.createUnsupported("COLLATE \"" + name + "\"");
        }
        return operand instanceof ColumnName column ? new ColumnName(column.qualifier(), column.name(), true) : operand;
    }

    private static ExpressionSyntax negateIf(boolean negated, ExpressionSyntax operand) {
        return negated
                ? new Negation(operand, !(operand instanceof QuantifiedSubquery || operand instanceof DistinctTest))
                : operand;
    }
}
