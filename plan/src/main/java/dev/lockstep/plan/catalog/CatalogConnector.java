package dev.lockstep.plan.catalog;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A source or sink.
 *
 * @param id from the id space of relations, so never reused
 * @param system the external system in lower case, such as {@code postgres}
 * @param relationIds the tables that a source writes (empty if it names none), or the views that a sink reads
 * @param options settings that the connector interprets; they may contain secrets and are never shown
 */
public record CatalogConnector(
        int id,
        String name,
        Direction direction,
        String system,
        List<Integer> relationIds,
        Map<String, String> options) {
    /** The plaintext password, which {@link SecretCipher} replaces before the catalog is committed. */
    public static final String PASSWORD = "password";

    public static final String ENCRYPTED_PASSWORD = "encrypted_password";
    public static final String PASSWORD_FILE = "password_file";

    /** A random value that distinguishes the connector in the external system. */
    public static final String INSTANCE_ID = "instance_id";

    /** Starts the internal options with which a sink's tables keep their names after a view is renamed. */
    public static final String TARGET_NAME_PREFIX = "target_name.";

    /** What an ALTER asks of a connector. Each ALTER gets the next revision number, and is also a {@code RETRY}. */
    public enum Request {
        RETRY,
        RESNAPSHOT,
        ACCEPT_GAP;

        /** Returns the option that holds the revision of the last such request. */
        public String getOptionName() {
            return name().toLowerCase(Locale.ROOT) + "_revision";
        }
    }

    /** The ordinal is stored. */
    public enum Direction {
        SOURCE,
        SINK
    }

    /** Returns the connector that is the only permitted writer of a table, if any. */
    public static Optional<CatalogConnector> findMirror(Catalog catalog, int tableId) {
        for (CatalogConnector connector : catalog.getConnectors()) {
            if (connector.isMirror() && connector.relationIds.contains(tableId)) {
                return Optional.of(connector);
            }
        }
        return Optional.empty();
    }

    /** Returns table, or throws WRONG_OBJECT_TYPE if it mirrors an upstream table. */
    public static CatalogTable requireUnmirrored(Catalog catalog, CatalogTable table) {
        findMirror(catalog, table.id()).ifPresent(source -> {
            throw LockstepException.format(
                    ErrorCode.WRONG_OBJECT_TYPE,
                    "table \"%s\" is read-only, because source \"%s\" mirrors it",
                    table.name(),
                    source.name);
        });
        return table;
    }

    /** Returns whether this is a source that keeps its tables equal to upstream tables, starting with a snapshot. */
    public boolean isMirror() {
        return direction == Direction.SOURCE && system.equals("postgres");
    }

    /** Returns the revision of the last ALTER that made request, or 0. */
    public long getRevision(Request request) {
        return Long.parseLong(options.getOrDefault(request.getOptionName(), "0"));
    }

    /** Returns this connector with the next revision, which makes {@code request} and restarts it. */
    public CatalogConnector withRequest(Request request) {
        Map<String, String> newOptions = new HashMap<>(options);
        String revision = Long.toString(getRevision(Request.RETRY) + 1);
        newOptions.put(Request.RETRY.getOptionName(), revision);
        newOptions.put(request.getOptionName(), revision);
        return withOptions(newOptions);
    }

    /** Returns this sink with the current names of {@code view} and its columns fixed as those of its target, unless they are already. */
    public CatalogConnector withTargetNames(CatalogView view) {
        Map<String, String> newOptions = new HashMap<>(options);
        newOptions.putIfAbsent(TARGET_NAME_PREFIX + view.id(), view.name());
        for (int index = 0; index < view.columns().size(); index++) {
            newOptions.putIfAbsent(
                    TARGET_NAME_PREFIX + view.id() + "." + index,
                    view.columns().get(index).name());
        }
        return withOptions(newOptions);
    }

    /** Returns {@code view} with the names that it and its columns have in this sink's target. */
    public CatalogView applyTargetNames(CatalogView view) {
        CatalogView target = view.withName(options.getOrDefault(TARGET_NAME_PREFIX + view.id(), view.name()));
        for (int index = 0; index < view.columns().size(); index++) {
            String columnName = options.get(TARGET_NAME_PREFIX + view.id() + "." + index);
            if (columnName != null) {
                target = target.withColumn(index, view.columns().get(index).withName(columnName));
            }
        }
        return target;
    }

    public CatalogConnector withOptions(Map<String, String> newOptions) {
        return new CatalogConnector(id, name, direction, system, relationIds, Map.copyOf(newOptions));
    }

    @Override
    public String toString() {
        return "%s %s (%s)".formatted(direction, name, system);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(id)
                .writeString(name)
                .writeEnum(direction)
                .writeString(system)
                .writeIntList(relationIds);
        writer.writeList(
                new TreeMap<>(options).entrySet(),
                (option, _) -> writer.writeString(option.getKey()).writeString(option.getValue()));
    }

    static CatalogConnector readFrom(ByteReader reader, int formatVersion) {
        return new CatalogConnector(
                reader.readVarintAsInt(),
                reader.readString(),
                reader.readEnum(Direction.class),
                reader.readString(),
                reader.readIntList(),
                ImmutableMap.copyOf(reader.readList(_ -> Map.entry(reader.readString(), reader.readString()))));
    }
}
