package dev.lockstep.sql.binder;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.statement.CopyOptions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Validates the options of COPY and fills in PostgreSQL's defaults. */
final class CopyOptionsBinder {
    private CopyOptionsBinder() {}

    static CopyOptions bind(Map<String, String> values, List<Column> columns, boolean isInput) {
        Options options = new Options(values);
        CopyOptions.Format format =
                switch (Ascii.toLowerCase(Objects.requireNonNullElse(options.takeText("format"), "text"))) {
                    case "text" -> CopyOptions.Format.TEXT;
                    case "csv" -> CopyOptions.Format.CSV;
                    case "binary" -> CopyOptions.Format.BINARY;
                    default -> throw Options.createInvalidValue("format", "must be text, csv or binary");
                };
        if (format == CopyOptions.Format.BINARY) {
            options.takeBoolean("freeze");
            options.checkAllTaken();
        }
        boolean isCsv = format == CopyOptions.Format.CSV;
        char delimiter = options.takeCharacter("delimiter", isCsv ? ',' : '\t');
        String nullText = Objects.requireNonNullElse(options.takeText("null"), isCsv ? "" : "\\N");
        boolean matchesHeader = isInput && Ascii.equalsIgnoreCase("match", values.getOrDefault("header", ""));
        boolean header = matchesHeader ? options.takeText("header") != null : options.takeBoolean("header");
        char quote = isCsv ? options.takeCharacter("quote", '"') : '"';
        char escape = isCsv ? options.takeCharacter("escape", quote) : quote;
        if (delimiter == (isCsv ? quote : '\\') || nullText.indexOf(delimiter) >= 0) {
            throw Options.createInvalidValue(
                    "delimiter", "must not be the quoting character or occur in the NULL text");
        }
        String encoding = options.takeText("encoding");
        if (encoding != null && !Set.of("utf8", "utf-8").contains(Ascii.toLowerCase(encoding))) {
            throw Options.createInvalidValue("encoding", "must be UTF8");
        }
        // FREEZE is a storage hint with no effect on the result.
        options.takeBoolean("freeze");
        CopyOptions.ForcedColumns forced = new CopyOptions.ForcedColumns(
                takeColumns(options, "force_quote", isCsv && !isInput, columns),
                takeColumns(options, "force_null", isCsv && isInput, columns),
                takeColumns(options, "force_not_null", isCsv && isInput, columns));
        options.checkAllTaken();
        return new CopyOptions(format, delimiter, nullText, header, quote, escape, matchesHeader, forced);
    }

    private static Set<Integer> takeColumns(
            Options options, String optionName, boolean isAllowed, List<Column> columns) {
        String text = options.takeText(optionName);
        if (text == null) {
            return Set.of();
        } else if (!isAllowed || columns.isEmpty()) {
            throw SqlErrors.createUnsupported(Ascii.toUpperCase(optionName) + " with this format, direction or source");
        }
        List<String> names = columns.stream().map(Column::name).toList();
        if (text.isEmpty()) {
            return IntStream.range(0, names.size()).boxed().collect(Collectors.toSet());
        }
        Set<Integer> indexes = new HashSet<>();
        for (String name : Splitter.on('\0').split(text)) {
            if (!names.contains(name)) {
                throw LockstepException.format(
                        ErrorCode.UNDEFINED_COLUMN, "%s names column \"%s\", which is not copied", optionName, name);
            }
            indexes.add(names.indexOf(name));
        }
        return indexes;
    }
}
