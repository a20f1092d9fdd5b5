package dev.lockstep.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.syntax.Alteration;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import java.util.ArrayList;
import java.util.List;

/** Parses the actions of ALTER TABLE and of ALTER VIEW that change names, columns and keys. */
record AlterationParser(TokenStream tokens, SchemaParser definitions, ExpressionParser expressions) {
    static final ImmutableSet<String> FIRST_KEYWORDS = ImmutableSet.of("add", "alter", "drop", "rename");

    List<Alteration> parseAlterations() {
        if (tokens.accept("rename", "to")) {
            return List.of(new Alteration.RenameRelation(tokens.expectIdentifier()));
        } else if (tokens.accept("rename")) {
            tokens.refuse("RENAME CONSTRAINT", "constraint");
            tokens.accept("column");
            String name = tokens.expectIdentifier();
            tokens.expect("to");
            return List.of(new Alteration.RenameColumn(name, tokens.expectIdentifier()));
        }
        return tokens.parseList(this::parseAction).stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<Alteration> parseAction() {
        if (tokens.accept("add")) {
            return parseAddition();
        } else if (tokens.accept("drop")) {
            tokens.refuse("DROP CONSTRAINT", "constraint");
            tokens.accept("column");
            boolean ifExists = tokens.accept("if", "exists");
            return List.of(new Alteration.DropColumn(
                    tokens.expectIdentifier(), ifExists, !tokens.accept("restrict") && tokens.accept("cascade")));
        }
        tokens.expect("alter");
        tokens.accept("column");
        return List.of(parseColumnChange(tokens.expectIdentifier()));
    }

    private List<Alteration> parseAddition() {
        definitions.skipConstraintName();
        if (tokens.accept("primary", "key")) {
            return List.of(new Alteration.AddPrimaryKey(tokens.parseParenthesizedList(tokens::expectIdentifier)));
        }
        tokens.accept("column");
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        List<String> primaryKey = new ArrayList<>();
        Alteration addition = new Alteration.AddColumn(definitions.parseColumn(primaryKey), ifNotExists);
        return primaryKey.isEmpty() ? List.of(addition) : List.of(addition, new Alteration.AddPrimaryKey(primaryKey));
    }

    private Alteration parseColumnChange(String name) {
        if (tokens.accept("set", "default")) {
            return new Alteration.SetDefault(name, expressions.parseExpression());
        } else if (tokens.accept("drop", "default")) {
            return new Alteration.SetDefault(name, null);
        } else if (tokens.accept("set", "not", "null")) {
            return new Alteration.SetNullable(name, false);
        } else if (tokens.accept("drop", "not", "null")) {
            return new Alteration.SetNullable(name, true);
        } else if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
            TypeName type = TypeNameParser.parseTypeName(tokens);
            tokens.refuse("COLLATE on a column", "collate");
            return new Alteration.SetType(name, type, tokens.accept("using") ? expressions.parseExpression() : null);
        }
        throw SqlErrors.createUnsupported(Ascii.toUpperCase("ALTER COLUMN ... %s %s"
                .formatted(tokens.expectLabel(), tokens.peek().text())));
    }
}
