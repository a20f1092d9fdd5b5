package dev.lockstep.sql.parser;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.parser.Token.Kind;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.AllColumns;
import dev.lockstep.sql.syntax.ExpressionSyntax.FunctionCall;
import dev.lockstep.sql.syntax.ExpressionSyntax.NumberConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.SortItem;
import dev.lockstep.sql.syntax.ExpressionSyntax.StringConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeCast;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import dev.lockstep.sql.syntax.ExpressionSyntax.WindowSyntax;
import java.util.ArrayList;
import java.util.List;

/** Parses the argument list and clauses of a function call, including the keyword forms of the SQL standard. */
final class CallParser {
    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final WindowParser windows;

    CallParser(TokenStream tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.windows = new WindowParser(tokens, expressions);
    }

    /** Parses what follows the function name, starting at the opening parenthesis. */
    FunctionCall parseCall(String name) {
        return switch (name) {
            case "extract" -> tokens.parseParenthesized(this::parseExtract);
            case "position" -> tokens.parseParenthesized(this::parsePosition);
            case "substring" -> tokens.parseParenthesized(this::parseSubstring);
            case "overlay" -> tokens.parseParenthesized(this::parseOverlay);
            case "trim" -> tokens.parseParenthesized(this::parseTrim);
            default -> parseGeneralCall(name);
        };
    }

    /** Like {@link #parseCall}, but without the keyword forms. */
    FunctionCall parseGeneralCall(String name) {
        tokens.expect("(");
        boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
        tokens.refuse("VARIADIC", "variadic");
        List<ExpressionSyntax> arguments = List.of();
        if (tokens.accept("*")) {
            arguments = List.of(new AllColumns(null));
        } else if (!tokens.isAt(")")) {
            arguments = expressions.parseExpressions();
        }
        List<SortItem> ordering = expressions.parseOrdering();
        tokens.expect(")");
        if (FunctionCall.ORDERED_SET_NAMES.contains(name)) {
            ordering = parseWithinGroup(name, distinct || !ordering.isEmpty());
        }
        tokens.refuse("WITHIN GROUP (" + name + ")", "within", "group");
        ExpressionSyntax filter = null;
        if (tokens.accept("filter", "(", "where")) {
            filter = expressions.parseExpression();
            tokens.expect(")");
        }
        WindowSyntax window = tokens.accept("over") ? windows.parseWindowReference() : null;
        return new FunctionCall(name, arguments, distinct, ordering, filter, window);
    }

    private List<SortItem> parseWithinGroup(String name, boolean hasDistinctOrOrdering) {
        if (!tokens.accept("within", "group")) {
            throw LockstepException.format(
                    ErrorCode.WRONG_OBJECT_TYPE, "WITHIN GROUP is required for ordered-set aggregate %s", name);
        }
        List<SortItem> ordering = tokens.parseParenthesized(expressions::parseOrdering);
        if (hasDistinctOrOrdering || ordering.isEmpty()) {
            throw LockstepException.format(
                    ErrorCode.SYNTAX_ERROR,
                    "%s needs ORDER BY in WITHIN GROUP, and takes no other ORDER BY and no DISTINCT",
                    name);
        }
        return ordering;
    }

    private FunctionCall parseExtract() {
        String field = tokens.isAt(Kind.STRING) ? tokens.expectString() : tokens.expectLabel();
        tokens.expect("from");
        return FunctionCall.of("extract", List.of(new StringConstant(field), expressions.parseExpression()));
    }

    private FunctionCall parsePosition() {
        ExpressionSyntax substring = expressions.parseArithmetic();
        tokens.expect("in");
        return FunctionCall.of("position", List.of(expressions.parseArithmetic(), substring));
    }

    private FunctionCall parseSubstring() {
        List<ExpressionSyntax> arguments = new ArrayList<>(expressions.parseExpressions());
        if (tokens.accept("similar")) {
            arguments.add(expressions.parseExpression());
            tokens.expect("escape");
            arguments.add(expressions.parseExpression());
        }
        ExpressionSyntax length = expressions.parseClause("for");
        ExpressionSyntax start = expressions.parseClause("from");
        if (length == null) {
            length = expressions.parseClause("for");
        }
        if (start != null || length != null) {
            arguments.add(start == null ? new NumberConstant("1") : start);
        }
        if (length != null) {
            arguments.add(start == null ? new TypeCast(length, new TypeName("int4", List.of())) : length);
        }
        return FunctionCall.of("substring", arguments);
    }

    private FunctionCall parseOverlay() {
        List<ExpressionSyntax> arguments = new ArrayList<>(expressions.parseExpressions());
        for (String keyword : List.of("placing", "from", "for")) {
            if (tokens.accept(keyword)) {
                arguments.add(expressions.parseExpression());
            }
        }
        return FunctionCall.of("overlay", arguments);
    }

    private FunctionCall parseTrim() {
        String name = tokens.isAt("leading") ? "ltrim" : tokens.isAt("trailing") ? "rtrim" : "btrim";
        tokens.acceptAny("leading", "trailing", "both");
        List<ExpressionSyntax> arguments = new ArrayList<>();
        if (!tokens.isAt("from")) {
            arguments.addAll(expressions.parseExpressions());
        }
        if (tokens.accept("from")) {
            arguments.addAll(0, expressions.parseExpressions());
        }
        return FunctionCall.of(name, arguments);
    }
}
