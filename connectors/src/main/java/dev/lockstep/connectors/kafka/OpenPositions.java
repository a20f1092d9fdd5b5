package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNullElse;

import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The positions that a source's next commit saves. Each is written once, however often it has changed. */
final class OpenPositions {
    private static final String COMMIT_NAME = "commit";

    private final SourceWriter writer;
    /** A null value is a removed position. */
    private final Map<String, @Nullable Long> values = new HashMap<>();

    OpenPositions(SourceWriter writer) {
        this.writer = writer;
    }

    /** Returns the newest value, or 0. */
    long getPosition(String name) {
        return requireNonNullElse(values.getOrDefault(name, writer.getPosition(name)), 0L);
    }

    void putPosition(String name, long value) {
        values.put(name, value);
    }

    void raisePosition(String name, long value) {
        if (value > getPosition(name)) {
            values.put(name, value);
        }
    }

    void putPositions(Map<String, @Nullable Long> positions) {
        values.putAll(positions);
    }

    boolean isEmpty() {
        return values.isEmpty();
    }

    /** Commits the writer's open transaction with the positions. */
    void commitTransaction() {
        writePositions();
        writer.commitTransaction(COMMIT_NAME, writer.getSequence());
    }

    /** Moves the positions to the writer's open transaction. */
    void writePositions() {
        values.forEach((name, value) -> {
            if (value == null) {
                writer.removePosition(name);
            } else {
                writer.putPosition(name, value);
            }
        });
        values.clear();
    }

    /** Returns when all committed transactions are saved. */
    void saveCommitted() {
        writer.saveCommitted();
    }

    /** Discards the open transaction, and saves a gap together with the positions that let ACCEPT GAP pass it, which positionSetter puts. */
    ConnectorException saveGap(SourceState state, String cause, Runnable positionSetter) {
        values.clear();
        positionSetter.run();
        return state.saveGap(cause, this::writePositions);
    }
}
