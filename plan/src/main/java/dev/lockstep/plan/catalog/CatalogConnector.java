package dev.lockstep.plan.catalog;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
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

    /** The revision at which a mirrored table last got a retention that may keep rows which had expired. */
    public static final String RETENTION_REVISION = "retention_revision";

    /** The options that name the source of a {@linkplain #isTombstone tombstone}. */
    public static final String DROPPED_SOURCE_ID = "dropped_source_id";

    public static final String DROPPED_SOURCE_NAME = "dropped_source_name";

    /** The incarnation of the cluster in which the connector was created or last resumed. */
    public static final String INCARNATION_ID = "incarnation_id";

    /** The wall time of the last RESUME, in milliseconds. It orders the claims of a cluster's copies to a sink's tables. */
    public static final String RESUME_MILLIS = "resume_millis";

    /**
     * The incarnations from which promotions have taken the connector since its last RESUME, oldest first, each with the promotion's
     * {@link #RESUME_MILLIS}, as {@code id:millis,...}.
     */
    public static final String PREDECESSORS = "predecessors";

    /** The option that is the {@link #RESUME_MILLIS} before the first promotion in {@link #PREDECESSORS}. */
    public static final String RESUME_BEFORE_PROMOTION_MILLIS = "resume_before_promotion_millis";

    /** The offsets that the last ACCEPT GAP has named, as {@code partition:offset,...}. */
    public static final String ACCEPTED_OFFSETS = "accepted_offsets";

    /** Present if the source's tables are unavailable from its creation until its first snapshot. */
    public static final String STARTS_HIDDEN = "starts_hidden";

    /** What an ALTER asks of a connector. Each ALTER gets the next revision number, and is also a {@code RETRY}. */
    public enum Request {
        RETRY,
        RESNAPSHOT,
        ACCEPT_GAP,
        RESUME;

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

    /** Returns whether this source has no tables, and only keeps a dropped mirror's options until its replication slots are gone. */
    public boolean isTombstone() {
        return options.containsKey(DROPPED_SOURCE_ID);
    }

    /** Returns the tombstone of this mirror, with an id and a name that {@code catalog} does not have. */
    public CatalogConnector createTombstone(Catalog catalog) {
        String tombstoneName = "dropped_source_" + id;
        while (catalog.findConnector(tombstoneName) != null) {
            tombstoneName += "_";
        }
        Map<String, String> newOptions = new TreeMap<>(options);
        newOptions.put(DROPPED_SOURCE_ID, Integer.toString(id));
        newOptions.put(DROPPED_SOURCE_NAME, name);
        newOptions.remove(PREDECESSORS);
        return new CatalogConnector(
                catalog.getNextId(), tombstoneName, direction, system, List.of(), Map.copyOf(newOptions));
    }

    /** Returns the elements of an option that is a list with commas. */
    public List<String> getListOption(String optionName) {
        return Splitter.on(',').trimResults().omitEmptyStrings().splitToList(options.getOrDefault(optionName, ""));
    }

    /** Returns the indexes of a Kafka sink's {@code key_columns} in view. Throws UNDEFINED_COLUMN if view lacks one. */
    public int[] findKeyIndexes(CatalogView view) {
        List<String> names = view.columns().stream().map(Column::name).toList();
        return getListOption("key_columns").stream()
                .distinct()
                .mapToInt(keyName -> {
                    if (!names.contains(keyName)) {
                        throw LockstepException.format(
                                ErrorCode.UNDEFINED_COLUMN,
                                "key_columns names \"%s\", which is not a column of view \"%s\"",
                                keyName,
                                view.name());
                    }
                    return names.indexOf(keyName);
                })
                .toArray();
    }

    /** Returns the revision of the last ALTER that made request, or 0. */
    public long getRevision(Request request) {
        return Long.parseLong(options.getOrDefault(request.getOptionName(), "0"));
    }

    /** Returns whether the connector must not run in the cluster's current incarnation, which has incarnationId. */
    public boolean isPaused(long incarnationId) {
        return getIncarnationId() != incarnationId;
    }

    /** Returns the value of {@link #INCARNATION_ID}, or 0. */
    public long getIncarnationId() {
        return Long.parseLong(options.getOrDefault(INCARNATION_ID, "0"));
    }

    /** Returns the value of {@link #RESUME_MILLIS}, or 0. */
    public long getResumeMillis() {
        return Long.parseLong(options.getOrDefault(RESUME_MILLIS, "0"));
    }

    /** Returns the times in {@link #PREDECESSORS} by incarnation id, in their order. */
    public SequencedMap<Long, Long> getPredecessors() {
        SequencedMap<Long, Long> timesById = new LinkedHashMap<>();
        for (String item : getListOption(PREDECESSORS)) {
            List<String> parts = Splitter.on(':').splitToList(item);
            timesById.put(Long.valueOf(parts.get(0)), Long.valueOf(parts.get(1)));
        }
        return timesById;
    }

    /** Returns the value of {@link #RETENTION_REVISION}, or 0. */
    public long getRetentionRevision() {
        return Long.parseLong(options.getOrDefault(RETENTION_REVISION, "0"));
    }

    /** Returns the connector with its next revision, which it also stores in the option {@code optionName}. */
    public CatalogConnector withNextRevision(String optionName) {
        Map<String, String> newOptions = new TreeMap<>(options);
        String revision = Long.toString(getRevision(Request.RETRY) + 1);
        newOptions.put(Request.RETRY.getOptionName(), revision);
        newOptions.put(optionName, revision);
        return withOptions(newOptions);
    }

    public CatalogConnector withOption(String optionName, String value) {
        Map<String, String> newOptions = new TreeMap<>(options);
        newOptions.put(optionName, value);
        return withOptions(newOptions);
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
