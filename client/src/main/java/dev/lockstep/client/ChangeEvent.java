package dev.lockstep.client;

import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.Column;
import dev.lockstep.core.LockstepException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
        return page.timestamp();
    }

    /** Returns a hash of the cluster's id and of its output up to this event, to store with the cursor; 0 unless that is resumable. */
    public long getFingerprint() {
        return page.fingerprint();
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

    /** Returns the views that are in error. Their changes are withheld until an event carries the net change. */
    public Map<String, LockstepException> getErrors() {
        Map<String, LockstepException> errors = new LinkedHashMap<>();
        for (Message.ViewFailure error : page.errors()) {
            errors.put(viewNames.get(error.viewIndex()), new LockstepException(error.code(), error.message()));
        }
        return errors;
    }
}
