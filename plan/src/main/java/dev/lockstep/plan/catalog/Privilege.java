package dev.lockstep.plan.catalog;

/** What a user may do with a relation. The ordinal is stored, so new privileges are appended. */
public enum Privilege {
    /** Query it and subscribe to it. */
    READ,
    /** Insert, update and delete its rows. */
    WRITE,
    /** Alter it, drop it and grant privileges on it; includes READ and WRITE. On all relations, also create them. */
    ADMIN
}
