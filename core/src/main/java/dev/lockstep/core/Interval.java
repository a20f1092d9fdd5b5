package dev.lockstep.core;

/**
 * A SQL interval. Its word is inline, and equal to microseconds, when months and days are zero; otherwise it is a
 * handle to the three fields.
 */
public record Interval(int months, int days, long microseconds) {
    public long toWord(ValuePool pool) {
        if (months == 0 && days == 0 && Words.isInline(microseconds)) {
            return microseconds;
        }
        return pool.intern(new ByteWriter(16)
                .writeInt(months)
                .writeInt(days)
                .writeLong(microseconds)
                .getArray());
    }

    public static Interval fromWord(long word, ValuePool pool) {
        if (Words.isInline(word)) {
            return new Interval(0, 0, word);
        }
        ByteReader reader = new ByteReader(pool.getBytes(word));
        return new Interval(reader.readInt(), reader.readInt(), reader.readLong());
    }
}
