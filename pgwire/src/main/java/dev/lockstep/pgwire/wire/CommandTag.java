package dev.lockstep.pgwire.wire;

import org.jspecify.annotations.Nullable;

/** The text of a CommandComplete message. */
@FunctionalInterface
public interface CommandTag {
    /** Returns the text, or null while the statement's outcome is open and after it has failed. */
    @Nullable
    String findText();
}
