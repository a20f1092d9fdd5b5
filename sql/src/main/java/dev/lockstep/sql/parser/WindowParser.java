package dev.lockstep.sql.parser;

import com.google.common.base.Ascii;
import dev.lockstep.plan.logical.WindowFrame;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.FrameBound;
import dev.lockstep.sql.syntax.ExpressionSyntax.FrameBoundKind;
import dev.lockstep.sql.syntax.ExpressionSyntax.FrameSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.SortItem;
import dev.lockstep.sql.syntax.ExpressionSyntax.WindowSyntax;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Parses window specifications and their frames. */
final class WindowParser {
    private static final Set<String> FRAME_UNITS = Set.of("rows", "range", "groups");

    private final TokenStream tokens;
    private final ExpressionParser expressions;

    WindowParser(TokenStream tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
    }

    /** Parses what follows OVER: a window name or a specification. */
    WindowSyntax parseWindowReference() {
        return tokens.isAt("(")
                ? parseSpecification()
                : new WindowSyntax(tokens.expectIdentifier(), List.of(), List.of(), null);
    }

    /** Parses the WINDOW clause if it follows. The map keeps the order of definition. */
    Map<String, WindowSyntax> parseWindowClause() {
        Map<String, WindowSyntax> windows = new LinkedHashMap<>();
        if (tokens.accept("window")) {
            do {
                String name = tokens.expectIdentifier();
                tokens.expect("as");
                if (windows.put(name, parseSpecification()) != null) {
                    throw tokens.createSyntaxError("window \"%s\" is already defined".formatted(name));
                }
            } while (tokens.accept(","));
        }
        return windows;
    }

    private WindowSyntax parseSpecification() {
        tokens.expect("(");
        boolean hasBaseName = tokens.peek().isIdentifier()
                && !tokens.isAt("partition")
                && !tokens.peek().matchesAny(FRAME_UNITS);
        String baseName = hasBaseName ? tokens.expectIdentifier() : null;
        List<ExpressionSyntax> partitionKeys =
                tokens.accept("partition", "by") ? expressions.parseExpressions() : List.of();
        List<SortItem> ordering = expressions.parseOrdering();
        FrameSyntax frame = tokens.peek().matchesAny(FRAME_UNITS) ? parseFrame() : null;
        tokens.expect(")");
        return new WindowSyntax(baseName, partitionKeys, ordering, frame);
    }

    private FrameSyntax parseFrame() {
        WindowFrame.Unit unit =
                WindowFrame.Unit.valueOf(Ascii.toUpperCase(tokens.advance().text()));
        boolean hasEnd = tokens.accept("between");
        FrameBound start = parseBound();
        FrameBound end = new FrameBound(FrameBoundKind.CURRENT_ROW, null);
        if (hasEnd) {
            tokens.expect("and");
            end = parseBound();
        }
        if (start.kind() == FrameBoundKind.UNBOUNDED_FOLLOWING
                || end.kind() == FrameBoundKind.UNBOUNDED_PRECEDING
                || start.kind().compareTo(end.kind()) > 0) {
            throw tokens.createSyntaxError(
                    "a frame cannot start at %s and end at %s".formatted(start.kind(), end.kind()));
        }
        if (!tokens.accept("exclude", "no", "others")) {
            tokens.refuse("EXCLUDE in a window frame", "exclude");
        }
        return new FrameSyntax(unit, start, end);
    }

    private FrameBound parseBound() {
        if (tokens.accept("unbounded", "preceding")) {
            return new FrameBound(FrameBoundKind.UNBOUNDED_PRECEDING, null);
        } else if (tokens.accept("unbounded", "following")) {
            return new FrameBound(FrameBoundKind.UNBOUNDED_FOLLOWING, null);
        } else if (tokens.accept("current", "row")) {
            return new FrameBound(FrameBoundKind.CURRENT_ROW, null);
        }
        ExpressionSyntax offset = expressions.parseExpression();
        if (tokens.accept("preceding")) {
            return new FrameBound(FrameBoundKind.PRECEDING, offset);
        }
        tokens.expect("following");
        return new FrameBound(FrameBoundKind.FOLLOWING, offset);
    }
}
