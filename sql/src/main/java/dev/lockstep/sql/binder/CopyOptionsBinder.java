package dev.lockstep.sql.binder;

import com.google.common.base.Ascii;
import dev.lockstep.sql.statement.CopyOptions;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Validates the options of COPY and fills in PostgreSQL's defaults. */
final class CopyOptionsBinder {
    private CopyOptionsBinder() {}

    static CopyOptions bind(Map<String, String> values) {
        Options options = new Options(values);
        CopyOptions.Format format =
                switch (Ascii.toLowerCase(Objects.requireNonNullElse(options.takeText("format"), "text"))) {
                    case "text" -> CopyOptions.Format.TEXT;
                    case "csv" -> CopyOptions.Format.CSV;
                    case "binary" -> CopyOptions.Format.BINARY;
                    default -> throw Options.createInvalidValue("format", "must be text, csv or binary");
                };
        boolean isCsv = format == CopyOptions.Format.CSV;
        char delimiter = options.takeCharacter("delimiter", isCsv ? ',' : '\t');
        String nullText = Objects.requireNonNullElse(options.takeText("null"), isCsv ? "" : "\\N");
        boolean header = options.takeBoolean("header");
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
        options.checkAllTaken();
        return new CopyOptions(format, delimiter, nullText, header, quote, escape);
    }
}
