package dev.lockstep.change;

/** What a change does, and which words it carries. The ordinal is stored, so new kinds are appended. */
public enum ChangeKind {
    /** Words: every column. Replaces the row with the same primary key, if any. */
    INSERT,
    /** Words: the primary key, the values to set, the amounts to add. */
    UPDATE,
    /** Words: the primary key. */
    DELETE,
    /** Words: every column. An existing row with the key is updated by a {@link RowRule} instead of replaced. */
    INSERT_ON_CONFLICT,
    /** Words: the primary key. The row is updated by a {@link RowRule}. */
    UPDATE_BY_RULE,
    /** No words. Every row is updated by a {@link RowRule}. */
    UPDATE_WHERE,
    /** No words. Deletes the rows that satisfy the predicate of a {@link RowRule}. */
    DELETE_WHERE,
    /** Words: the primary key. Deletes the row if it satisfies the predicate of a {@link RowRule}. */
    DELETE_BY_RULE,
    /** A {@link #DELETE_WHERE} of all rows, which are not counted. */
    TRUNCATE,
    /** An {@link #UPDATE_BY_RULE} of every row that has the key after its varchar columns lose their trailing spaces. It records no missed update. */
    UPDATE_BY_TRIMMED_KEY,
    /** A {@link #DELETE_BY_RULE} of the same rows. */
    DELETE_BY_TRIMMED_KEY,
    /**
     * Words: the primary key. Changes no row, but records a missed update if no shard has the key. The columns that the rule's
     * predicate references match with any trailing spaces. A statement that has this kind has no other.
     */
    PROBE_PADDED_KEY;

    public boolean isInsert() {
        return this == INSERT || this == INSERT_ON_CONFLICT;
    }

    /** Returns whether the change names no key, and so applies on every shard. */
    public boolean isBroadcast() {
        return this == UPDATE_WHERE || this == DELETE_WHERE || this == TRUNCATE;
    }

    public boolean hasTrimmedKey() {
        return this == UPDATE_BY_TRIMMED_KEY || this == DELETE_BY_TRIMMED_KEY;
    }

    /** Returns whether the change may match any number of rows, on any shard. */
    public boolean isMultiRow() {
        return isBroadcast() || hasTrimmedKey() || this == PROBE_PADDED_KEY;
    }

    public boolean isDelete() {
        return this == DELETE
                || this == DELETE_BY_RULE
                || this == DELETE_BY_TRIMMED_KEY
                || this == DELETE_WHERE
                || this == TRUNCATE;
    }

    /** Returns whether the outcome in a conditional transaction may depend on more than the keys of earlier inserts. */
    public boolean readsRows() {
        return this != INSERT && this != TRUNCATE;
    }

    public boolean hasRule() {
        return this != INSERT && this != UPDATE && this != DELETE;
    }
}
