package dev.lockstep.core;

import java.util.regex.Pattern;

/** The names of pools. A pool is a set of workers with its own views, frontier and checkpoints, on the cluster's one log. */
public final class Pools {
    /** The pool that serves the tables, decides the outcomes that clients get, and paces the timestamps. */
    public static final String DEFAULT = "default";

    /** The number of names that one cluster can ever use, including {@link #DEFAULT}. */
    public static final int MAX_COUNT = 64;

    private static final Pattern NAME_PATTERN = Pattern.compile("[a-z][a-z0-9_-]{0,62}");

    private Pools() {}

    public static boolean isDefault(String pool) {
        return pool.equals(DEFAULT);
    }

    /** Returns {@code name}, or throws INVALID_PARAMETER_VALUE. */
    public static String checkName(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "pool=\"%.80s\" must be a lowercase letter followed by up to 62 lowercase letters, digits, underscores or hyphens",
                    name);
        }
        return name;
    }
}
