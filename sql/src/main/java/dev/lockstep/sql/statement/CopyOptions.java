package dev.lockstep.sql.statement;

import java.util.Set;

/**
 * The data format of a COPY, with PostgreSQL's defaults filled in. {@code quote} and {@code escape} apply to CSV.
 *
 * @param matchesHeader whether the first line must have exactly the column names
 */
public record CopyOptions(
        Format format,
        char delimiter,
        String nullText,
        boolean header,
        char quote,
        char escape,
        boolean matchesHeader,
        ForcedColumns forced) {
    /** The positions in a row of the columns that FORCE_QUOTE, FORCE_NULL and FORCE_NOT_NULL name. */
    public record ForcedColumns(Set<Integer> quoted, Set<Integer> nullable, Set<Integer> notNull) {}

    public CopyOptions(Format format, char delimiter, String nullText, boolean header, char quote, char escape) {
        this(
                format,
                delimiter,
                nullText,
                header,
                quote,
                escape,
                false,
                new ForcedColumns(Set.of(), Set.of(), Set.of()));
    }

    public boolean isBinary() {
        return format == Format.BINARY;
    }

    public enum Format {
        TEXT,
        CSV,
        BINARY
    }
}
