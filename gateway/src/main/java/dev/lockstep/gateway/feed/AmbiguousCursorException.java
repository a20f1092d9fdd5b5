package dev.lockstep.gateway.feed;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.feed.FeedView;

/** The cause of a {@code CURSOR_EXPIRED} for a cursor that may come from a snapshot without the rows of a view in error. */
public final class AmbiguousCursorException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private AmbiguousCursorException() {}

    static LockstepException createFailure(FeedView view, long cursor) {
        return new LockstepException(
                ErrorCode.CURSOR_EXPIRED,
                "cursor=%d may come from a snapshot that withheld view \"%s\", which was in error; start from a new snapshot"
                        .formatted(cursor, view.name()),
                new AmbiguousCursorException());
    }
}
