package dev.lockstep.sql.parser;

import com.google.common.collect.Lists;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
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

    /** A column name or a {@code *}, from the offset {@code start} up to {@code end}. */
    record ColumnSpan(ExpressionSyntax syntax, int start, int end) {}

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

    /** Returns {@code queryText} with the texts that {@code editor} gives, by identity, for column names and asterisks of its syntax. */
    public static String replaceColumns(
            String queryText, Function<QuerySyntax, IdentityHashMap<ExpressionSyntax, String>> editor) {
        TokenStream tokens = new TokenStream(queryText);
        List<ColumnSpan> spans = tokens.collectColumnSpans();
        IdentityHashMap<ExpressionSyntax, String> replacements = editor.apply(new QueryParser(tokens).parseQuery());
        return applyEdits(
                queryText,
                spans.stream()
                        .flatMap(span -> Stream.ofNullable(replacements.get(span.syntax))
                                .map(text -> new Edit(
                                        span.start,
                                        span.end,
                                        span.syntax instanceof ExpressionSyntax.AllColumns
                                                ? separateText(queryText, span, text)
                                                : text))));
    }

    /** An asterisk needs no space beside a keyword, but a name does. */
    private static String separateText(String queryText, ColumnSpan span, String text) {
        return (Character.isWhitespace(queryText.charAt(span.start - 1)) ? "" : " ") + text + " ";
    }

    /**
     * Returns {@code queryText} with other values for its quoted constants. {@code editor} gets the query and the very strings that its syntax
     * has for them, and returns one value for each.
     */
    public static String replaceStrings(String queryText, BiFunction<QuerySyntax, List<String>, List<String>> editor) {
        TokenStream tokens = new TokenStream(queryText);
        List<Token> strings = tokens.listTokens(Token.Kind.STRING);
        List<String> values = editor.apply(new QueryParser(tokens).parseQuery(), Lists.transform(strings, Token::text));
        return applyEdits(
                queryText,
                IntStream.range(0, strings.size())
                        .filter(index ->
                                !values.get(index).equals(strings.get(index).text()))
                        .mapToObj(index -> new Edit(
                                strings.get(index).start(),
                                strings.get(index).end(),
                                "'" + values.get(index).replace("'", "''") + "'")));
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
