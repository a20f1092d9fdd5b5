package dev.lockstep.conformance.suites;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads one file of the sqllogictest suite. Its recorded results are ignored: PostgreSQL is the reference. */
final class LogicTestFile {
    private static final Pattern CONDITION = Pattern.compile("^(onlyif|skipif) (\\w+)");

    /** A statement that must succeed, or a query. */
    record Entry(boolean isQuery, String sql) {}

    private LogicTestFile() {}

    /** Returns the entries that apply to PostgreSQL, in order. */
    static List<Entry> readEntries(Path file) {
        try {
            return Splitter.on("\n\n")
                    .splitToStream(Files.readString(file).replace("\r", ""))
                    .flatMap(record -> parseRecord(record).stream())
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Optional<Entry> parseRecord(String record) {
        List<String> lines = record.lines()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .takeWhile(line -> !line.equals("----"))
                .toList();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            Matcher condition = CONDITION.matcher(line);
            if (condition.find()
                    && condition.group(1).equals("onlyif") != condition.group(2).equals("postgresql")) {
                break;
            } else if (line.startsWith("query") || line.startsWith("statement ok")) {
                return Optional.of(
                        new Entry(line.startsWith("query"), String.join(" ", lines.subList(index + 1, lines.size()))));
            }
        }
        return Optional.empty();
    }
}
