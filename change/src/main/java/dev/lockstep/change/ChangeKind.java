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
    DELETE_WHERE;

    public boolean isInsert() {
        return this == INSERT || this == INSERT_ON_CONFLICT;
    }

    /** Returns whether the change names no key, and so applies on every shard. */
    public boolean isBroadcast() {
        return this == UPDATE_WHERE || this == DELETE_WHERE;
    }

    public boolean hasRule() {
        return this != INSERT && this != UPDATE && this != DELETE;
    }
}
