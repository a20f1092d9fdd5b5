package dev.lockstep.pgwire.copy;

/** The consumer of the data messages of a COPY FROM. */
public interface CopyInput {
    /** Parses the next bytes, and may modify them. */
    void appendChunk(byte[] chunk);

    /** Ends the input and returns the number of rows. */
    long finish();
}
