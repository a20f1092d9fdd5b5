package dev.lockstep.client;

import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.Column;
import dev.lockstep.core.LockstepException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The changes of all the views of a subscription at one timestamp. Rows are decoded only when they are read. */
public final class ChangeEvent {
    private final List<String> viewNames;
    private final List<List<Column>> schemas;
    private final Message.FeedPage page;

    /** Wraps a complete page of the protocol. Applications receive events and need not create them. */
    public ChangeEvent(List<String> viewNames, List<List<Column>> schemas, Message.FeedPage page) {
        this.viewNames = viewNames;
        this.schemas = schemas;
        this.page = page;
    }

    public long getTimestamp() {
        return page.cursor().timestamp();
    }

    /**
     * Returns the position to store for {@link SubscriptionRequest#withCursor}. It is null while a view has been in error ever since
     * the snapshot, because only a new snapshot can supply that view's rows.
     */
    public @Nullable String getCursor() {
        return page.cursor().isResumable() ? page.cursor().toString() : null;
    }

    /** Returns whether the changes are the views' whole contents. */
    public boolean isSnapshot() {
        return page.isSnapshot();
    }

    public boolean hasChanges() {
        return !page.parts().isEmpty();
    }

    /** Returns the view's consolidated delta, which may be empty. */
    public Rows getChanges(String viewName) {
        int viewIndex = viewNames.indexOf(viewName);
        if (viewIndex < 0) {
            throw new IllegalArgumentException("viewName=%s is not one of %s".formatted(viewName, viewNames));
        }
        return new Rows(schemas.get(viewIndex), viewIndex, page.parts());
    }

    /** Updates a copy of the view to this event: a snapshot replaces the multiset weightsByRow, and a delta is added to it. */
    public void applyTo(String viewName, Map<List<@Nullable Object>, Long> weightsByRow) {
        Rows changes = getChanges(viewName);
        if (isSnapshot()) {
            weightsByRow.clear();
        }
        changes.applyTo(weightsByRow);
    }

    /** Returns the views that are in error. Their changes are withheld until an event carries the net change. */
    public Map<String, LockstepException> getErrors() {
        Map<String, LockstepException> errors = new LinkedHashMap<>();
        for (Message.ViewFailure error : page.errors()) {
            errors.put(viewNames.get(error.viewIndex()), new LockstepException(error.code(), error.message()));
        }
        return errors;
    }
}
