package dev.lockstep.sql.parser;

import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.parser.Token.Kind;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.AllColumns;
import dev.lockstep.sql.syntax.ExpressionSyntax.ArrayConstructor;
import dev.lockstep.sql.syntax.ExpressionSyntax.ArraySubquery;
import dev.lockstep.sql.syntax.ExpressionSyntax.BooleanConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.CaseBranch;
import dev.lockstep.sql.syntax.ExpressionSyntax.CaseSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.ColumnName;
import dev.lockstep.sql.syntax.ExpressionSyntax.DefaultMarker;
import dev.lockstep.sql.syntax.ExpressionSyntax.ExistsTest;
import dev.lockstep.sql.syntax.ExpressionSyntax.FunctionCall;
import dev.lockstep.sql.syntax.ExpressionSyntax.NullConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.NumberConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.ParameterMarker;
import dev.lockstep.sql.syntax.ExpressionSyntax.RowConstructor;
import dev.lockstep.sql.syntax.ExpressionSyntax.ScalarSubquery;
import dev.lockstep.sql.syntax.ExpressionSyntax.StringConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeCast;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Parses the operands of operators: constants, names, calls, CASE, CAST and parenthesized forms. */
final class PrimaryParser {
    private static final Set<String> NILADIC_FUNCTIONS = Keywords.splitWords("""
            current_timestamp current_date localtimestamp current_time localtime current_user current_role session_user
            user current_catalog current_schema""");
    private static final Set<String> SCHEMA_NAMES = Set.of("public", "pg_catalog", "information_schema", "lockstep");
    private static final Pattern INTEGER = Pattern.compile("\\s*[-+]?\\d+\\s*");

    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final QueryParser queries;
    private final CallParser calls;

    PrimaryParser(TokenStream tokens, ExpressionParser expressions, QueryParser queries) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.queries = queries;
        this.calls = new CallParser(tokens, expressions);
    }

    ExpressionSyntax parsePrimary() {
        return switch (tokens.peek().kind()) {
            case NUMBER -> new NumberConstant(tokens.advance().text());
            case STRING -> new StringConstant(tokens.advance().text());
            case PARAMETER -> new ParameterMarker(tokens.expectParameter());
            case WORD -> parseWord();
            case QUOTED_IDENTIFIER -> parseNameOrCall();
            default -> parseParenthesized();
        };
    }

    private ExpressionSyntax parseParenthesized() {
        if (!tokens.isAt("(")) {
            throw tokens.createSyntaxError("expected an expression");
        }
        if (tokens.isAtParenthesizedQuery()) {
            return new ScalarSubquery(queries.parseParenthesizedQuery());
        }
        List<ExpressionSyntax> fields = tokens.parseParenthesized(expressions::parseExpressions);
        if (fields.size() == 1 && tokens.peek(1).isIdentifier() && tokens.accept(".")) {
            // As in PostgreSQL, a field's name is also a function of its record.
            return FunctionCall.of(tokens.expectIdentifier(), fields);
        }
        tokens.refuse("field selection from a composite value", ".");
        return fields.size() == 1 ? fields.getFirst() : new RowConstructor(fields);
    }

    private ExpressionSyntax parseArray() {
        if (!tokens.accept("[")) {
            return new ArraySubquery(queries.parseParenthesizedQuery());
        }
        tokens.refuse("a multidimensional array", "[");
        List<ExpressionSyntax> elements = tokens.isAt("]") ? List.of() : expressions.parseExpressions();
        tokens.expect("]");
        return new ArrayConstructor(elements);
    }

    private ExpressionSyntax parseWord() {
        if (tokens.accept("array")) {
            return parseArray();
        } else if (tokens.accept("null")) {
            return new NullConstant();
        } else if (tokens.isAt("true") || tokens.isAt("false")) {
            return new BooleanConstant(tokens.advance().matches("true"));
        } else if (tokens.accept("default")) {
            return new DefaultMarker();
        } else if (tokens.accept("case")) {
            return parseCase();
        } else if (tokens.accept("cast")) {
            return tokens.parseParenthesized(this::parseCastOperands);
        } else if (tokens.isAt("exists", "(")) {
            tokens.advance();
            return new ExistsTest(queries.parseParenthesizedQuery());
        } else if (tokens.isAt("row", "(")) {
            tokens.advance();
            return new RowConstructor(tokens.parseParenthesized(expressions::parseExpressions));
        } else if (tokens.peek().matchesAny(NILADIC_FUNCTIONS)
                && !tokens.peek(1).matches("(")) {
            return FunctionCall.of(tokens.advance().text(), List.of());
        }
        return TypeNameParser.isAtTypedConstant(tokens) ? parseTypedConstant() : parseNameOrCall();
    }

    private ExpressionSyntax parseCastOperands() {
        ExpressionSyntax operand = expressions.parseExpression();
        tokens.expect("as");
        return new TypeCast(operand, TypeNameParser.parseTypeName(tokens));
    }

    private ExpressionSyntax parseCase() {
        ExpressionSyntax operand = tokens.isAt("when") ? null : expressions.parseExpression();
        List<CaseBranch> branches = new ArrayList<>();
        do {
            tokens.expect("when");
            ExpressionSyntax condition = expressions.parseExpression();
            tokens.expect("then");
            branches.add(new CaseBranch(condition, expressions.parseExpression()));
        } while (tokens.isAt("when"));
        ExpressionSyntax otherwise = tokens.accept("else") ? expressions.parseExpression() : new NullConstant();
        tokens.expect("end");
        return new CaseSyntax(operand, branches, otherwise);
    }

    private ExpressionSyntax parseTypedConstant() {
        TypeName type = TypeNameParser.parseTypeName(tokens);
        String value = tokens.expectString();
        if (type.name().equals("interval") && tokens.peek().matchesAny(TypeNameParser.INTERVAL_FIELDS)) {
            String field = tokens.advance().text();
            if (!INTEGER.matcher(value).matches() || tokens.isAt("to") || tokens.isAt("(")) {
                throw SqlErrors.createUnsupported("an interval field qualifier on anything but an integer");
            }
            value = value + " " + field;
        }
        return new TypeCast(new StringConstant(value), type);
    }

    private ExpressionSyntax parseNameOrCall() {
        boolean namesFunction = tokens.peek().matchesAny(NILADIC_FUNCTIONS)
                || (tokens.isAt(Kind.WORD)
                        && Keywords.isFunctionNameOnly(tokens.peek().text()));
        if (namesFunction && tokens.peek(1).matches("(")) {
            return calls.parseCall(tokens.advance().text());
        }
        if (!tokens.peek().isIdentifier()) {
            throw tokens.createSyntaxError("expected an expression");
        }
        Token first = tokens.peek();
        boolean isQuoted = tokens.isAt(Kind.QUOTED_IDENTIFIER);
        String name = tokens.expectIdentifier();
        String qualifier = null;
        while (tokens.accept(".")) {
            qualifier = qualifier == null || SCHEMA_NAMES.contains(qualifier) ? name : qualifier + "." + name;
            if (tokens.accept("*")) {
                return tokens.recordColumn(new AllColumns(qualifier), first);
            }
            name = tokens.expectLabel();
            SqlLimits.checkIdentifier(qualifier);
        }
        if (!tokens.isAt("(")) {
            return tokens.recordColumn(new ColumnName(qualifier, name), first);
        }
        if (isQuoted && qualifier == null) {
            return calls.parseGeneralCall(name);
        }
        return calls.parseCall(qualifier == null || qualifier.equals("pg_catalog") ? name : qualifier + "." + name);
    }
}
