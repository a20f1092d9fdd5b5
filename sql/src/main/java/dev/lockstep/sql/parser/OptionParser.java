package dev.lockstep.sql.parser;

import dev.lockstep.sql.parser.Token.Kind;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;

/** Parses option lists of the form {@code (name [=] [value], ...)}. */
final class OptionParser {
    private OptionParser() {}

    /** Parses {@code WITH (options)} if it follows. */
    static Map<String, String> parseWithOptions(TokenStream tokens) {
        if (!tokens.isAt("with", "(")) {
            return Map.of();
        }
        tokens.advance();
        return parseOptions(tokens);
    }

    /** Parses a parenthesized option list. An option without a value is {@code true}. */
    static Map<String, String> parseOptions(TokenStream tokens) {
        return parseOptions(tokens, Set.of());
    }

    /** The options {@code columnListNames} take {@code *}, which becomes the empty string, or names, which NUL separates. */
    static Map<String, String> parseOptions(TokenStream tokens, Set<String> columnListNames) {
        Map<String, String> options = new LinkedHashMap<>();
        tokens.expect("(");
        do {
            String name = parseName(tokens);
            tokens.accept("=");
            String value;
            if (columnListNames.contains(name)) {
                value = tokens.accept("*")
                        ? ""
                        : String.join("\0", tokens.parseParenthesizedList(tokens::expectIdentifier));
            } else {
                tokens.refuse("a column list in the option " + name, "(");
                value = tokens.isAt(",") || tokens.isAt(")") ? "true" : parseValue(tokens);
            }
            if (options.put(name, value) != null) {
                throw tokens.createSyntaxError("option \"%s\" is given twice".formatted(name));
            }
        } while (tokens.accept(","));
        tokens.expect(")");
        return options;
    }

    /** Parses a name whose parts are separated by dots. */
    static String parseName(TokenStream tokens) {
        StringJoiner name = new StringJoiner(".");
        do {
            name.add(tokens.expectLabel());
        } while (tokens.accept("."));
        return name.toString();
    }

    /** Parses a string, a word or a signed number. */
    static String parseValue(TokenStream tokens) {
        String sign = tokens.accept("-") ? "-" : "";
        return sign
                + (tokens.isAt(Kind.STRING) || tokens.isAt(Kind.NUMBER)
                        ? tokens.advance().text()
                        : tokens.expectLabel());
    }
}
