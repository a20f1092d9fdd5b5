package dev.lockstep.core;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A timestamp together with the history that it belongs to. Its text is {@code TIMESTAMP-LINEAGE}, with a leading zero unless it
 * is resumable, {@code .ID} for each suspended view, and {@code _ID_LAG} for each entry of {@code lagMillisByViewId}.
 *
 * @param lineageId identifies an epoch of the log that includes the timestamp. A value above {@link #MAX_LINEAGE_ID} is a
 *     fingerprint of build 2bbc5462 instead.
 * @param isResumable false while a view has been in error ever since the feed's snapshot. The subscriber then lacks that view's
 *     rows, so no delta can continue its feed. The same holds after a script that has returned rows of another timestamp.
 * @param suspendedViewIds the feed's views that were suspended at the timestamp. A suspension is not part of the log at first, so
 *     another cluster of the same history may have published deltas that the subscriber lacks.
 * @param lagMillisByViewId for a view in error, the distance to the timestamp through which the subscriber has its changes, or 0 if
 *     the later ones are lost. Without an entry, that is the last good timestamp of the view's pool.
 */
public record Cursor(
        long timestamp,
        long lineageId,
        boolean isResumable,
        List<Integer> suspendedViewIds,
        Map<Integer, Long> lagMillisByViewId) {
    public static final long MAX_LINEAGE_ID = (1L << 62) - 1;

    public static final Pattern CURSOR_PATTERN =
            Pattern.compile("(0?)([1-9][0-9]{0,17}|0)-([0-9]{1,19})((?:\\.[0-9]{1,9}+){0,1024}+)"
                    + "((?:_[0-9]{1,9}+_[0-9]{1,18}+){0,1024}+)");
    private static final Pattern TIMESTAMP_PATTERN = Pattern.compile("-?[0-9]+");

    public Cursor(long timestamp, long lineageId) {
        this(timestamp, lineageId, true);
    }

    public Cursor(long timestamp, long lineageId, boolean isResumable) {
        this(timestamp, lineageId, isResumable, List.of(), Map.of());
    }

    /** Parses the value of parameterName. Throws CURSOR_REQUIRED for a bare timestamp, and INVALID_REQUEST for other text. */
    public static Cursor parseText(String parameterName, String text) {
        if (TIMESTAMP_PATTERN.matcher(text).matches()) {
            throw LockstepException.format(
                    ErrorCode.CURSOR_REQUIRED,
                    "%s=%.64s is a bare timestamp, which does not identify its history; pass the whole cursor of an event or"
                            + " a query, in SQL as a quoted string, or subscribe without a cursor for a snapshot",
                    parameterName,
                    text);
        }
        Matcher matcher = CURSOR_PATTERN.matcher(text);
        long lineageId = matcher.matches() ? Long.parseUnsignedLong(matcher.group(3)) : -1;
        if (lineageId < 0) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "%s=\"%.64s\" is not a cursor; pass the cursor of an event or a query unchanged",
                    parameterName,
                    text);
        }
        Map<Integer, Long> lagMillisByViewId = new TreeMap<>();
        String[] lagFields = matcher.group(5).split("_");
        for (int index = 1; index < lagFields.length; index += 2) {
            lagMillisByViewId.put(Integer.valueOf(lagFields[index]), Long.valueOf(lagFields[index + 1]));
        }
        return new Cursor(
                Long.parseLong(matcher.group(2)),
                lineageId,
                matcher.group(1).isEmpty(),
                Arrays.stream(matcher.group(4).split("\\."))
                        .skip(1)
                        .map(Integer::valueOf)
                        .toList(),
                lagMillisByViewId);
    }

    public static Cursor readFrom(ByteReader reader) {
        return new Cursor(
                reader.readLong(), reader.readLong(), reader.readBoolean(), reader.readIntList(), readLags(reader));
    }

    private static Map<Integer, Long> readLags(ByteReader reader) {
        Map<Integer, Long> lagMillisByViewId = new TreeMap<>();
        reader.readList(_ -> Map.entry(reader.readVarintAsInt(), reader.readVarint()))
                .forEach(entry -> lagMillisByViewId.put(entry.getKey(), entry.getValue()));
        return lagMillisByViewId;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeLong(timestamp)
                .writeLong(lineageId)
                .writeBoolean(isResumable)
                .writeIntList(suspendedViewIds)
                .writeList(
                        List.copyOf(lagMillisByViewId.entrySet()),
                        (entry, _) -> writer.writeVarint(entry.getKey()).writeVarint(entry.getValue()));
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(isResumable ? "" : "0")
                .append(timestamp)
                .append('-')
                .append(lineageId);
        suspendedViewIds.forEach(viewId -> text.append('.').append(viewId));
        lagMillisByViewId.forEach((viewId, lagMillis) ->
                text.append('_').append(viewId).append('_').append(lagMillis));
        return text.toString();
    }
}
