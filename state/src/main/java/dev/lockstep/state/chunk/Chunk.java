package dev.lockstep.state.chunk;

/**
 * Encoded rows, which are opaque to this module.
 *
 * @param sortKey a summary that the owner can read without the bytes, such as the time at which a row first expires
 */
public record Chunk(int rowCount, long sortKey, byte[] bytes) {
    /** The chunk at a sequence number that holds no rows. */
    public static final Chunk EMPTY = new Chunk(0, Long.MAX_VALUE, new byte[0]);

    public boolean isEmpty() {
        return rowCount == 0;
    }
}
