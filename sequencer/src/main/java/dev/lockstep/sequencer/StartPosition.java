package dev.lockstep.sequencer;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An uptime that the cluster reached after the start of the sequencers with {@code startId}. A log node stores it as the name of an empty file. */
public record StartPosition(long startId, long uptimeMillis) {
    static final StartPosition NONE = new StartPosition(0, 0);
    static final String FILE_PREFIX = "start-";

    private static final Pattern FILE_NAME = Pattern.compile(FILE_PREFIX + "([0-9a-f]{16})-([0-9a-f]{16})");

    static Optional<StartPosition> parseFileName(String name) {
        return Optional.of(FILE_NAME.matcher(name))
                .filter(Matcher::matches)
                .map(fields -> new StartPosition(
                        HexFormat.fromHexDigitsToLong(fields.group(1)),
                        HexFormat.fromHexDigitsToLong(fields.group(2))));
    }

    String formatFileName() {
        return FILE_PREFIX + "%016x-%016x".formatted(startId, uptimeMillis);
    }
}
