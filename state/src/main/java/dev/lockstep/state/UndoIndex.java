package dev.lockstep.state;

import dev.lockstep.core.WordArray;
import dev.lockstep.state.index.HashIndex;
import dev.lockstep.state.memory.Allocator;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * The net effect, by row, of the undo entries after a timestamp. A row has a chain with at most one link for each updated
 * column and one for its first insertion or removal, so restoring it costs the same however often it has changed.
 * It is in native memory under the budget, until {@link #free}.
 */
final class UndoIndex {
    private static final int NO_LINK = -1;

    private final Allocator allocator;

    /** Two words for each link: its code and the next link, and then a difference or the address of a removal. */
    private final WordArray links;

    /** Each row's first link, under {@link #hashRow}. It is null until the first entry, which most lookups never meet. */
    private @Nullable HashIndex firstLinks;

    private int linkCount;

    UndoIndex(StateStore store) {
        allocator = store.getAllocator();
        links = store.createWordArray();
    }

    int getLinkCount() {
        return linkCount;
    }

    boolean hasChanged(int row) {
        return findFirstLink(row) != NO_LINK;
    }

    /**
     * Adds the next entry, and returns whether it is the removal of a row that existed at the timestamp. The entries after a row's
     * first insertion or removal concern another row with the same id.
     */
    boolean addEntry(long entry) {
        int row = UndoLog.getRow(entry);
        int code = UndoLog.getCode(entry);
        int firstLink = findFirstLink(row);
        if (firstLink != NO_LINK && !isUpdate(getCode(firstLink))) {
            return false;
        }
        for (int link = firstLink; link != NO_LINK; link = getNextLink(link)) {
            if (getCode(link) == code) {
                links.setWord(2L * link + 1, getArgument(link) + UndoLog.getDifference(entry));
                return false;
            }
        }
        int link = linkCount;
        linkCount = Math.incrementExact(linkCount);
        links.ensureCapacity(2L * linkCount);
        links.setWord(2L * link, (long) firstLink << Integer.SIZE | code);
        links.setWord(2L * link + 1, isUpdate(code) ? UndoLog.getDifference(entry) : entry);
        if (firstLinks == null) {
            firstLinks = new HashIndex(allocator);
        }
        if (firstLink == NO_LINK) {
            firstLinks.insertIfAbsent(hashRow(row), link, _ -> false);
        } else {
            firstLinks.replace(hashRow(row), firstLink, link);
        }
        return code == UndoLog.REMOVED;
    }

    /** Turns the current {@code words} of a row into those at the timestamp, and returns whether it existed then. */
    boolean restoreRow(int row, long[] words, long[] addedWords) {
        for (int link = findFirstLink(row); link != NO_LINK; link = getNextLink(link)) {
            int code = getCode(link);
            if (code == UndoLog.INSERTED) {
                return false;
            } else if (code == UndoLog.REMOVED) {
                System.arraycopy(addedWords, 0, words, words.length - addedWords.length, addedWords.length);
                UndoLog.readRemovedWords(getArgument(link), words);
            } else {
                words[code] += getArgument(link);
            }
        }
        return true;
    }

    void free() {
        links.free();
        if (firstLinks != null) {
            firstLinks.free();
        }
    }

    private int findFirstLink(int row) {
        return firstLinks == null ? NO_LINK : firstLinks.findFirst(hashRow(row));
    }

    /** The function is a bijection, so a hash identifies its row. */
    private static int hashRow(int row) {
        return HashCommon.murmurHash3(row);
    }

    private int getCode(int link) {
        return (int) links.getWord(2L * link);
    }

    private int getNextLink(int link) {
        return (int) (links.getWord(2L * link) >> Integer.SIZE);
    }

    private long getArgument(int link) {
        return links.getWord(2L * link + 1);
    }

    private static boolean isUpdate(int code) {
        return code < UndoLog.MAX_WIDTH;
    }
}
