package dev.lockstep.sql.parser;

import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.parser.Token.Kind;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import java.util.List;
import java.util.Set;

/** Parses type names and maps the spellings of the SQL standard to the names in PostgreSQL's catalog. */
final class TypeNameParser {
    static final Set<String> INTERVAL_FIELDS = Set.of("year", "month", "day", "hour", "minute", "second");
    private static final int MAX_SINGLE_PRECISION_BITS = 24;

    private TypeNameParser() {}

    static TypeName parseTypeName(TokenStream tokens) {
        TypeName type = parseScalarType(tokens);
        tokens.refuse("an array type", "array");
        return tokens.accept("[", "]") ? new TypeName(type.name() + TypeName.ARRAY_SUFFIX, type.modifiers()) : type;
    }

    private static TypeName parseScalarType(TokenStream tokens) {
        tokens.accept("pg_catalog", ".");
        String name = parseBaseName(tokens);
        List<Integer> modifiers = tokens.isAt("(") ? tokens.parseParenthesizedList(tokens::expectInteger) : List.of();
        if (name.equals("timestamp") || name.equals("time")) {
            if (!tokens.accept("without", "time", "zone") && tokens.accept("with", "time", "zone")) {
                name += "tz";
            }
        }
        if (name.equals("interval") && tokens.peek().matchesAny(INTERVAL_FIELDS)) {
            throw SqlErrors.createUnsupported("an interval type with a field qualifier");
        }
        if (name.equals("float")) {
            boolean isSingle = !modifiers.isEmpty() && modifiers.getFirst() <= MAX_SINGLE_PRECISION_BITS;
            return new TypeName(isSingle ? "float4" : "float8", List.of());
        }
        return new TypeName(name, modifiers);
    }

    /** Returns whether a constant of the form {@code type 'text'} follows. */
    static boolean isAtTypedConstant(TokenStream tokens) {
        return tokens.peek().isIdentifier()
                && (tokens.peek(1).kind() == Kind.STRING
                        || tokens.isAt("double", "precision")
                        || tokens.isAt("character", "varying")
                        || tokens.isAt("timestamp", "with", "time")
                        || tokens.isAt("timestamp", "without", "time"));
    }

    private static String parseBaseName(TokenStream tokens) {
        if (tokens.accept("double", "precision")) {
            return "float8";
        } else if (tokens.accept("character", "varying") || tokens.accept("char", "varying")) {
            return "varchar";
        }
        boolean isQuoted = tokens.isAt(Kind.QUOTED_IDENTIFIER);
        String name = tokens.expectIdentifier();
        if (isQuoted && name.equals("char")) {
            return name;
        }
        return switch (name) {
            case "boolean" -> "bool";
            case "smallint" -> "int2";
            case "int", "integer" -> "int4";
            case "bigint" -> "int8";
            case "real" -> "float4";
            case "decimal", "dec" -> "numeric";
            case "character", "char" -> "bpchar";
            default -> name;
        };
    }
}
