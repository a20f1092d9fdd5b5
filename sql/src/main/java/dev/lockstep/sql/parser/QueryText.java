package dev.lockstep.sql.parser;

import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Edits the names in the text of a query, and keeps the rest of it as written. */
public final class QueryText {
    private QueryText() {}

    /**
     * The name of a table or view, from the offset {@code start} up to {@code end}.
     *
     * @param tableKeyword the TABLE before it, if it is no item of a FROM clause
     */
    record Reference(
            NamedTable table,
            int start,
            int end,
            boolean hasAlias,
            @Nullable Token tableKeyword) {}

    private record Edit(int start, int end, String replacement) {}

    /** Returns {@code queryText} with the schema {@code public} before each relation name that has none. */
    public static String qualifyRelationNames(String queryText) {
        return applyEdits(
                queryText,
                listReferences(queryText)
                        .filter(reference -> !reference.table.isQualified())
                        .map(reference -> new Edit(reference.start, reference.start, "public.")));
    }

    /** Returns {@code queryText} with {@code fromItem} in place of the relation {@code name}, under the alias that it had. */
    public static String replaceRelation(String queryText, String name, String fromItem) {
        String aliased = fromItem + " AS " + formatIdentifier(name.substring(name.indexOf('.') + 1));
        return applyEdits(
                queryText,
                listReferences(queryText)
                        .filter(reference -> reference.table.name().equals(name))
                        .map(reference -> reference.tableKeyword == null
                                ? new Edit(
                                        reference.start,
                                        reference.end,
                                        reference.hasAlias ? fromItem + " " : aliased + " ")
                                : new Edit(
                                        reference.tableKeyword.start(),
                                        reference.end,
                                        "SELECT * FROM " + aliased + " ")));
    }

    /** Returns {@code queryText} with {@code newName} in place of each identifier {@code name}, whatever it denotes. */
    public static String replaceIdentifier(String queryText, String name, String newName) {
        return applyEdits(
                queryText,
                Lexer.tokenize(queryText).stream()
                        .filter(token -> token.isLabel() && token.text().equals(name))
                        .map(token -> new Edit(token.start(), token.end(), formatIdentifier(newName))));
    }

    /** Returns {@code name} with quotes if it needs them. */
    public static String formatIdentifier(String name) {
        return name.matches("[a-z_][a-z0-9_]*") && !Keywords.isReserved(name)
                ? name
                : '"' + name.replace("\"", "\"\"") + '"';
    }

    private static Stream<Reference> listReferences(String queryText) {
        QueryParser parser = new QueryParser(new TokenStream(queryText));
        parser.parseQuery();
        return parser.getReferences().stream();
    }

    private static String applyEdits(String text, Stream<Edit> edits) {
        StringBuilder edited = new StringBuilder();
        int start = 0;
        for (Edit edit : edits.toList()) {
            boolean isSeparated = edit.end == text.length() || Character.isWhitespace(text.charAt(edit.end));
            edited.append(text, start, edit.start)
                    .append(isSeparated ? edit.replacement.stripTrailing() : edit.replacement);
            start = edit.end;
        }
        return edited.append(text, start, text.length()).toString();
    }
}
