package dev.lockstep.state;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The net effect, by row, of the undo entries after a timestamp. A row has a chain with at most one link for each updated
 * column and one for its first insertion or removal, so restoring it costs the same however often it has changed.
 */
final class UndoIndex {
    private static final int NO_LINK = -1;

    private final Int2IntMap firstLinkByRow = new Int2IntOpenHashMap();

    /** Two words for each link: its code and the next link, and then a difference or the address of a removal. */
    private final LongArrayList links = new LongArrayList();

    UndoIndex() {
        firstLinkByRow.defaultReturnValue(NO_LINK);
    }

    int getLinkCount() {
        return links.size() / 2;
    }

    boolean hasChanged(int row) {
        return firstLinkByRow.containsKey(row);
    }

    /** Adds the next entry. Those after a row's first insertion or removal concern another row with the same id. */
    void addEntry(long entry) {
        int row = UndoLog.getRow(entry);
        int code = UndoLog.getCode(entry);
        int firstLink = firstLinkByRow.get(row);
        if (firstLink != NO_LINK && !isUpdate(getCode(firstLink))) {
            return;
        }
        for (int link = firstLink; link != NO_LINK; link = getNextLink(link)) {
            if (getCode(link) == code) {
                links.set(link + 1, links.getLong(link + 1) + UndoLog.getDifference(entry));
                return;
            }
        }
        firstLinkByRow.put(row, links.size());
        links.add((long) firstLink << Integer.SIZE | code);
        links.add(isUpdate(code) ? UndoLog.getDifference(entry) : entry);
    }

    /** Turns the current {@code words} of a row into those at the timestamp, and returns whether it existed then. */
    boolean restoreRow(int row, long[] words) {
        for (int link = firstLinkByRow.get(row); link != NO_LINK; link = getNextLink(link)) {
            int code = getCode(link);
            if (code == UndoLog.INSERTED) {
                return false;
            } else if (code == UndoLog.REMOVED) {
                UndoLog.readRemovedWords(links.getLong(link + 1), words);
            } else {
                words[code] += links.getLong(link + 1);
            }
        }
        return true;
    }

    private int getCode(int link) {
        return (int) links.getLong(link);
    }

    private int getNextLink(int link) {
        return (int) (links.getLong(link) >> Integer.SIZE);
    }

    private static boolean isUpdate(int code) {
        return code < UndoLog.MAX_WIDTH;
    }
}
