package dev.lockstep.connectors.postgres.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.lockstep.connectors.postgres.source.SourceTable.EnumColumn;
import dev.lockstep.connectors.postgres.source.SourceTable.Label;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks one table's streamed enum values. The stream prints the name that a label had at the time, and the catalog does not
 * show whether a label that is new to the source has been renamed since.
 */
final class LabelVerifier {
    private static final Pattern ARRAY_ELEMENT =
            Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\"|[^{},\"]+", Pattern.DOTALL);
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    private final List<EnumColumn> columns;
    private final int[] columnIndexes;

    /** The oldest transaction that has used a label since the last verification, by the enum's OID and the label's name. */
    private final Table<Long, String, Integer> xids = HashBasedTable.create();

    LabelVerifier(TableMapping mapping) {
        columns = mapping.source().enumColumns();
        columnIndexes = columns.stream()
                .map(EnumColumn::name)
                .mapToInt(TableMapping.listColumnNames(mapping.table())::indexOf)
                .toArray();
    }

    void recordRow(Tuple row, int xid) {
        for (int index = 0; index < columnIndexes.length; index++) {
            if (row.values()[columnIndexes[index]] instanceof byte[] text
                    && text.length <= TableWriter.MAX_VALUE_BYTES) {
                recordValue(columns.get(index), new String(text, UTF_8), xid);
            }
        }
    }

    /** Returns whether each recorded name is that of a label which has had it since before its use. probe sees source. */
    boolean hasOnlyCurrentLabels(SourceTable source, Probe probe) {
        int currentCount = 0;
        for (Label label : source.labels()) {
            Integer xid = xids.get(label.enumOid(), label.name());
            if (xid != null && !probe.isWrittenSince(label.xid(), xid)) {
                currentCount++;
            }
        }
        return currentCount == xids.size();
    }

    void clearLabels() {
        xids.clear();
    }

    private void recordValue(EnumColumn column, String text, int xid) {
        if (!column.isArray()) {
            recordLabel(column, text, xid);
            return;
        }
        // The array's bounds may precede its first brace.
        Matcher element = ARRAY_ELEMENT.matcher(text).region(Math.max(0, text.indexOf('{')), text.length());
        while (element.find()) {
            if (element.group(1) != null) {
                recordLabel(column, ESCAPE.matcher(element.group(1)).replaceAll("$1"), xid);
            } else if (!element.group().equals("NULL")) {
                recordLabel(column, element.group(), xid);
            }
        }
    }

    private void recordLabel(EnumColumn column, String name, int xid) {
        xids.row(column.enumOid()).merge(name, xid, Probe::getOlderXid);
    }
}
