package dev.lockstep.state;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of a {@link RowTable}. A row's columns are the key words, then the value words, then the scratch words.
 *
 * @param scratchWidth the number of raw words that are neither checkpointed, versioned nor checked for handles
 * @param groupWidth the length of the key prefix that has its own index, or {@link #NO_GROUPS}
 * @param isVersioned whether the table keeps an undo log, so that it can be read at earlier timestamps
 */
public record TableLayout(
        int keyWidth,
        int valueWidth,
        int scratchWidth,
        int groupWidth,
        Partitioning partitioning,
        boolean isVersioned) {
    public static final int NO_GROUPS = -1;

    public TableLayout {
        checkArgument(
                keyWidth >= 0 && valueWidth >= 0 && keyWidth + valueWidth <= UndoLog.MAX_WIDTH,
                "keyWidth=%s and valueWidth=%s are out of range",
                keyWidth,
                valueWidth);
        checkArgument(groupWidth <= keyWidth, "groupWidth=%s exceeds keyWidth=%s", groupWidth, keyWidth);
        checkArgument(
                partitioning.columns().stream().allMatch(column -> column < keyWidth),
                "partitioning=%s names a column beyond keyWidth=%s",
                partitioning,
                keyWidth);
    }

    /** Returns the layout of an unversioned table without groups that is partitioned by its whole key. */
    public static TableLayout of(int keyWidth, int valueWidth) {
        Partitioning partitioning =
                Partitioning.byColumns(IntStream.range(0, keyWidth).toArray());
        return new TableLayout(keyWidth, valueWidth, 0, NO_GROUPS, partitioning, false);
    }

    TableLayout withValueWidth(int width) {
        return new TableLayout(keyWidth, width, scratchWidth, groupWidth, partitioning, isVersioned);
    }

    public TableLayout withScratchWidth(int width) {
        return new TableLayout(keyWidth, valueWidth, width, groupWidth, partitioning, isVersioned);
    }

    /** Makes the table a multimap from its first {@code width} key columns, possibly none, to rows. */
    public TableLayout withGroupWidth(int width) {
        return new TableLayout(keyWidth, valueWidth, scratchWidth, width, partitioning, isVersioned);
    }

    public TableLayout withPartitioning(Partitioning newPartitioning) {
        return new TableLayout(keyWidth, valueWidth, scratchWidth, groupWidth, newPartitioning, isVersioned);
    }

    public TableLayout withVersioning(boolean isEnabled) {
        return new TableLayout(keyWidth, valueWidth, scratchWidth, groupWidth, partitioning, isEnabled);
    }

    /** Returns the number of key and value columns. */
    public int getWidth() {
        return keyWidth + valueWidth;
    }

    public boolean hasGroups() {
        return groupWidth != NO_GROUPS;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeIntList(List.of(keyWidth, valueWidth, scratchWidth, groupWidth));
        writer.writeEnum(partitioning.kind()).writeIntList(partitioning.columns());
        writer.writeBoolean(isVersioned);
    }

    public static TableLayout readFrom(ByteReader reader) {
        List<Integer> widths = reader.readIntList();
        Partitioning partitioning = new Partitioning(reader.readEnum(Partitioning.Kind.class), reader.readIntList());
        return new TableLayout(
                widths.get(0), widths.get(1), widths.get(2), widths.get(3), partitioning, reader.readBoolean());
    }
}
