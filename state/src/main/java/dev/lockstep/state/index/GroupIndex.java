package dev.lockstep.state.index;

import dev.lockstep.state.memory.Memory;

/**
 * Links the rows that share a key prefix into a doubly linked list, and indexes each list's head by the prefix.
 *
 * <p>A row's link word is {@code previous << 32 | next}. A head has no previous row, and holds the negated size of its
 * group there instead. The last row's next is -1.
 */
public final class GroupIndex {
    private final KeyIndex heads;
    private final RowStorage storage;
    private final ProbeBuffers buffers;
    private int linkColumn;

    public GroupIndex(KeyIndex heads, RowStorage storage, ProbeBuffers buffers, int linkColumn) {
        this.heads = heads;
        this.storage = storage;
        this.buffers = buffers;
        this.linkColumn = linkColumn;
    }

    /** Follows the link word after {@code addedCount} columns were inserted before it. */
    public void moveLinkColumn(int addedCount) {
        linkColumn += addedCount;
    }

    public KeyIndex getHeads() {
        return heads;
    }

    public int getNext(int row) {
        return (int) Memory.getWord(storage.getAddress(row), linkColumn);
    }

    public int getSize(int head) {
        return -getPrevious(head);
    }

    /** Links new rows, after loading the slots and heads of their groups together. */
    public void linkAll(int[] rows, int count) {
        int[] hashes = heads.hashRows(rows, 0, count);
        heads.findCandidates(hashes, buffers.relatedRows, 0, count);
        for (int index = 0; index < count; index++) {
            link(rows[index], hashes[index]);
        }
    }

    /** Makes a new row the head of its group. */
    public void link(int row, int hash) {
        int head = heads.insertIfAbsent(hash, heads.loadKey(row), row);
        if (head < 0) {
            setLinks(row, -1, -1);
        } else {
            setLinks(row, -(getSize(head) + 1), head);
            setLinks(head, row, getNext(head));
            heads.getSlots().replace(hash, head, row);
        }
    }

    /** Unlinks a block of rows, after loading their groups' heads and their neighbors together. */
    public void unlinkAll(int[] rows, int from, int to) {
        int[] related = buffers.relatedRows;
        int[] hashes = heads.hashRows(rows, from, to);
        heads.findCandidates(hashes, related, 0, to - from);
        for (int index = from; index < to; index++) {
            related[index - from] = getPrevious(rows[index]);
        }
        storage.prefetchRows(related, 0, to - from, buffers);
        for (int index = from; index < to; index++) {
            related[index - from] = getNext(rows[index]);
        }
        storage.prefetchRows(related, 0, to - from, buffers);
        for (int index = from; index < to; index++) {
            unlink(rows[index], hashes[index - from]);
        }
    }

    public void unlink(int row, int hash) {
        int previous = getPrevious(row);
        int next = getNext(row);
        if (previous >= 0) {
            setLinks(previous, getPrevious(previous), next);
            if (next >= 0) {
                setLinks(next, previous, getNext(next));
            }
            int head = heads.find(hash, heads.loadKey(row));
            setLinks(head, -(getSize(head) - 1), getNext(head));
        } else if (next >= 0) {
            setLinks(next, -(getSize(row) - 1), getNext(next));
            heads.getSlots().replace(hash, row, next);
        } else {
            heads.getSlots().remove(hash, row);
        }
    }

    private int getPrevious(int row) {
        return (int) (Memory.getWord(storage.getAddress(row), linkColumn) >> Integer.SIZE);
    }

    private void setLinks(int row, int previous, int next) {
        long links = (long) previous << Integer.SIZE | Integer.toUnsignedLong(next);
        Memory.putWord(storage.getAddress(row), linkColumn, links);
    }
}
