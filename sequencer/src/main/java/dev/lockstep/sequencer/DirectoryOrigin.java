package dev.lockstep.sequencer;

import java.util.Collection;
import java.util.Collections;

/** Whether a sequencer's data directory is the one in which it has last been a member of a running group. */
public enum DirectoryOrigin {
    /** The directory is new, or an earlier release has written it. */
    UNKNOWN,
    ORIGINAL,
    /** The directory was copied, moved or restored. */
    COPIED;

    /** Returns whether a group of memberCount whose members report origins is a copy. A majority of originals outvotes copies. */
    public static boolean isGroupCopied(Collection<DirectoryOrigin> origins, int memberCount) {
        return origins.contains(COPIED) && Collections.frequency(origins, ORIGINAL) <= memberCount / 2;
    }
}
