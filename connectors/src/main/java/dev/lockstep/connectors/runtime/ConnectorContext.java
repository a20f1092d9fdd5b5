package dev.lockstep.connectors.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogConnector.Request;
import dev.lockstep.plan.catalog.CatalogRelation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connector's definition, and the status that its thread reports to the supervisor. */
public final class ConnectorContext {
    /** The state of a connector. Both {@code RETRYING} and {@code FAILED} lead to another attempt. */
    public enum State {
        STARTING,
        SNAPSHOTTING,
        RUNNING,
        LAGGING,
        DROPPING,
        PAUSED,
        RETRYING,
        FAILED
    }

    /** {@code currentAsOf} is a timestamp before which all changes have been copied, or 0. */
    public record Status(
            State state,
            @Nullable String position,
            @Nullable String lastError,
            long currentAsOf) {
        /** Returns the lag at timestamp, or null before the first snapshot. */
        public @Nullable Long getLagMillis(long timestamp) {
            return currentAsOf == 0 ? null : Long.valueOf(Math.max(0, timestamp - currentAsOf));
        }

        /** Derives {@code lagging} from the lag, since a connector that is blocked cannot report it. */
        public String getStateName(long timestamp) {
            boolean isLagging =
                    state == State.RUNNING && currentAsOf > 0 && timestamp - currentAsOf > MAX_RUNNING_LAG_MILLIS;
            return Ascii.toLowerCase((isLagging ? State.LAGGING : state).name());
        }
    }

    private static final long MAX_RUNNING_LAG_MILLIS = 5000;
    private static final int MAX_MESSAGE_LENGTH = 4000;

    private final GatewayAccess cluster;
    private final CatalogConnector definition;
    private volatile Status status;
    private volatile String lastPassword = "";
    private long resumeMillis;

    /** The latest RESUME of another cluster that has paused this sink. */
    private volatile long ownerResumeMillis;

    public ConnectorContext(GatewayAccess cluster, CatalogConnector definition, Status initialStatus) {
        this.status = initialStatus;
        this.cluster = cluster;
        this.definition = definition;
        resumeMillis = definition.getResumeMillis();
    }

    /** Continues the context of an earlier revision. A RESUME since then follows the one that had paused the sink, whatever the clocks say. */
    public void succeedTask(ConnectorTask task) {
        ConnectorContext previous = task.getContext();
        boolean isResumed = definition.getRevision(Request.RESUME) > previous.definition.getRevision(Request.RESUME);
        resumeMillis = Longs.max(resumeMillis, previous.resumeMillis, isResumed ? previous.ownerResumeMillis + 1 : 0);
    }

    /** Returns the time of the last RESUME, which orders the claims to a sink's target. */
    public long getResumeMillis() {
        return resumeMillis;
    }

    public void reportOwnerResume(long timeMillis) {
        ownerResumeMillis = timeMillis;
    }

    public GatewayAccess getCluster() {
        return cluster;
    }

    public CatalogConnector getDefinition() {
        return definition;
    }

    /** Returns an option that the binder has validated or given a default. {@code password} is decrypted or read from its file. */
    public String getOption(String name) {
        if (name.equals(CatalogConnector.PASSWORD)) {
            lastPassword = loadPassword();
            return lastPassword;
        }
        return requireNonNull(definition.options().get(name), name);
    }

    /** Returns an option that the connectors of earlier releases lack. */
    public String getOption(String name, String defaultValue) {
        return definition.options().getOrDefault(name, defaultValue);
    }

    /** Returns the content of the file that an option names, without a byte-order mark or a final line break, or "" if it names none. */
    public String readOptionFile(String name) {
        String file = getOption(name, "");
        try {
            return file.isEmpty() ? "" : CharMatcher.anyOf("\uFEFF\r\n").trimFrom(Files.readString(Path.of(file)));
        } catch (IOException failure) {
            throw ConnectorException.createPermanent("cannot read %s=%s: %s", name, file, failure);
        }
    }

    private String loadPassword() {
        String encrypted = definition.options().get(CatalogConnector.ENCRYPTED_PASSWORD);
        if (encrypted != null) {
            return cluster.gateway().getSecretCipher().decryptPassword(encrypted);
        }
        return readOptionFile(CatalogConnector.PASSWORD_FILE);
    }

    /** Returns the tables of a source, or the views of a sink. */
    public <T extends CatalogRelation> List<T> getRelations(Class<T> type) {
        Catalog catalog = cluster.gateway().getCachedCatalog();
        return definition.relationIds().stream()
                .map(id -> type.cast(catalog.getRelation(id)))
                .toList();
    }

    /** Throws if the connector is absent from catalog, or its thread was interrupted. */
    public void checkActive(Catalog catalog) {
        if (Thread.currentThread().isInterrupted() || isDropped(catalog)) {
            throw ConnectorException.createTransient("the connector was stopped");
        }
    }

    public void reportSnapshotStart() {
        status = new Status(State.SNAPSHOTTING, null, status.lastError(), status.currentAsOf());
    }

    /** Reports a position through which everything is durable. */
    public void reportPosition(String position) {
        status = new Status(State.RUNNING, position, status.lastError(), status.currentAsOf());
    }

    /** Reports the durable position of an attempt that is about to fail. */
    public void reportStoppedPosition(String position) {
        status = new Status(status.state(), position, status.lastError(), status.currentAsOf());
    }

    /** Reports a timestamp before which all changes have been copied. A source's writer does this for it. */
    public void reportCurrentAsOf(long timestamp) {
        status = new Status(status.state(), status.position(), status.lastError(), timestamp);
    }

    /** Reports an error that stops progress until an operator corrects it, but does not end the attempt. */
    public void reportSuspension(String message) {
        reportError(State.FAILED, message);
    }

    /** Reports a problem that does not stop progress. */
    public void reportWarning(String message) {
        reportError(status.state(), message);
    }

    void reportError(State state, String message) {
        status = new Status(state, status.position(), redactSecrets(message), status.currentAsOf());
    }

    /** Removes the password, and the characters that a text column cannot hold. It shortens a message that quotes a long input. */
    public String redactSecrets(String message) {
        String password = lastPassword;
        String redacted = password.isEmpty() ? message : message.replace(password, "***");
        return Ascii.truncate(redacted, MAX_MESSAGE_LENGTH, "...").replaceAll("[\\p{Cc}\\p{Cs}]", " ");
    }

    Status getStatus() {
        Status current = status;
        return definition.isTombstone() ? new Status(State.DROPPING, null, current.lastError(), 0) : current;
    }

    boolean isDropped(Catalog catalog) {
        CatalogConnector current = catalog.findConnector(definition.name());
        return current == null || current.id() != definition.id();
    }
}
