package dev.lockstep.verifier.protocol;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.Column;
import dev.lockstep.verifier.model.Row;
import dev.lockstep.verifier.model.ZSet;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Conversions between the model and the text of SQL statements, results and COPY. */
public final class SqlText {
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

    private SqlText() {}

    public static ZSet readRows(ResultSet result, List<Column> columns) throws SQLException {
        ZSet rows = new ZSet();
        while (result.next()) {
            rows.add(Row.parse(columns, readFields(result)::get), 1);
        }
        return rows;
    }

    public static String formatCopyLine(List<String> values) {
        return values.stream()
                .map(value -> value.equals(Column.NULL)
                        ? "\\N"
                        : value.replace("\\", "\\\\")
                                .replace("\t", "\\t")
                                .replace("\n", "\\n")
                                .replace("\r", "\\r"))
                .collect(Collectors.joining("\t", "", "\n"));
    }

    static List<String> parseCopyLine(String line) {
        return Splitter.on('\t')
                .splitToStream(line.substring(0, line.length() - 1))
                .map(field -> field.equals("\\N")
                        ? Column.NULL
                        : ESCAPE.matcher(field)
                                .replaceAll(match -> Matcher.quoteReplacement(unescapeCharacter(match.group(1)))))
                .toList();
    }

    static List<String> readFields(ResultSet result) throws SQLException {
        List<String> fields = new ArrayList<>();
        for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
            fields.add(Objects.requireNonNullElse(result.getString(index), Column.NULL));
        }
        return fields;
    }

    static String formatChange(Change change) {
        String condition = String.join(" AND ", formatPairs(change.key(), "%s = %s"));
        return switch (change.operation()) {
            case INSERT -> formatInsert(change);
            case UPSERT ->
                "%s ON CONFLICT (%s) DO UPDATE SET %s"
                        .formatted(
                                formatInsert(change),
                                String.join(", ", change.key().keySet()),
                                String.join(
                                        ", ",
                                        formatPairs(
                                                Maps.difference(change.values(), change.key())
                                                        .entriesOnlyOnLeft(),
                                                "%1$s = excluded.%1$s")));
            case UPDATE ->
                "UPDATE %s SET %s WHERE %s"
                        .formatted(
                                change.table(),
                                String.join(
                                        ", ",
                                        Iterables.concat(
                                                formatPairs(change.values(), "%s = %s"),
                                                formatPairs(change.increments(), "%1$s = %1$s + %2$s"))),
                                condition);
            case DELETE -> "DELETE FROM %s WHERE %s".formatted(change.table(), condition);
        };
    }

    static String formatLiteral(String value) {
        return value.equals(Column.NULL) ? "NULL" : "'" + value.replace("'", "''") + "'";
    }

    private static String formatInsert(Change change) {
        return "INSERT INTO %s (%s) VALUES (%s)"
                .formatted(
                        change.table(),
                        String.join(", ", change.values().keySet()),
                        String.join(", ", formatPairs(change.values(), "%2$s")));
    }

    private static List<String> formatPairs(Map<String, String> values, String template) {
        return values.entrySet().stream()
                .map(entry -> template.formatted(entry.getKey(), formatLiteral(entry.getValue())))
                .toList();
    }

    private static String unescapeCharacter(String character) {
        return character.equals("v") ? "\013" : ("\\" + character).translateEscapes();
    }
}
