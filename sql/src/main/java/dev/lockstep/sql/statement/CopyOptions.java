package dev.lockstep.sql.statement;

/** The data format of a COPY, with PostgreSQL's defaults filled in. {@code quote} and {@code escape} apply to CSV. */
public record CopyOptions(Format format, char delimiter, String nullText, boolean header, char quote, char escape) {
    public enum Format {
        TEXT,
        CSV,
        BINARY
    }
}
