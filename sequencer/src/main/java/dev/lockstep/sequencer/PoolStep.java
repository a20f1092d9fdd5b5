package dev.lockstep.sequencer;

/**
 * Makes a pool other than the default one compute its views at a timestamp. At other timestamps it changes only its tables.
 *
 * @param checkpoint see {@link TimestampRecord#checkpoint}
 * @param control see {@link TimestampRecord#control}
 */
public record PoolStep(String pool, boolean checkpoint, byte[] control) {}
