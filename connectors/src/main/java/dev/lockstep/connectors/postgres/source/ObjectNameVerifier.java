package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import dev.lockstep.connectors.source.SourceWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Checks the copied values of {@link ObjectNameType}s, whose text changes without a change of their row. Invariant: each name that was
 * copied since the start of the snapshot has a position, which is saved no later than its row. The position's value is a hash of the
 * objects with that name, or {@link #UNRESOLVED} until a verification has found them.
 */
final class ObjectNameVerifier {
    /** Bounds the positions, which each segment copies in memory, and the rows that each verification reads. */
    private static final int MAX_NAME_COUNT = 100_000;

    private static final int PART_NAME_COUNT = 10_000;
    private static final long UNRESOLVED = 0;

    /**
     * A catalog row. The text is always the current one; the rest is as of the transaction's snapshot.
     *
     * @param xids the last writers of the catalog rows from which the text is built
     * @param precedingSchemaOids the schemas before its own in the search path
     */
    record NamedObject(
            String text, long oid, String name, String schemaName, List<Long> xids, List<Long> precedingSchemaOids) {
        static NamedObject readFrom(ResultSet row) throws SQLException {
            return new NamedObject(
                    row.getString(1),
                    row.getLong(2),
                    row.getString(3),
                    row.getString(4),
                    List.of((Long[]) row.getArray(5).getArray()),
                    List.of((Long[]) row.getArray(6).getArray()));
        }
    }

    private static final class CopiedName {
        final ObjectNameType type;
        final String text;
        long objectsHash = UNRESOLVED;

        /** The OIDs that are printed as text. Empty until this verifier has resolved the name. */
        List<Long> oids = List.of();

        /** Whether a row with this name has been copied since the last verification. */
        boolean hasNewUse;

        CopiedName(ObjectNameType type, String text) {
            this.type = type;
            this.text = text;
        }

        String getPositionName() {
            return Positions.getObjectNamePrefix(type) + text;
        }

        /** The OID of a missing object is printed as a number. */
        Optional<Long> parseOid() {
            return Optional.ofNullable(Longs.tryParse(text)).filter(oid -> oid >>> Integer.SIZE == 0);
        }
    }

    private final Connection connection;
    private final SourceWriter writer;
    private final ReplicationSlots slots;
    private final String initialSearchPath;
    private final Map<String, List<Optional<Consumer<String>>>> parsersByTableName = new HashMap<>();
    private final Map<ObjectNameType, Map<String, CopiedName>> namesByType = new EnumMap<>(ObjectNameType.class);

    /** The names in the open upstream transaction, whose objects may not be visible yet. */
    private final Set<Map.Entry<ObjectNameType, String>> openNames = new HashSet<>();

    private final Queue<CopiedName> namesWithUncommittedHash = new ArrayDeque<>();

    ObjectNameVerifier(ReplicationSlots slots, SourceWriter writer, List<TableMapping> mappings) throws SQLException {
        this.connection = slots.connection();
        this.writer = writer;
        this.slots = slots;
        this.initialSearchPath = fetchSearchPath(connection);
        ObjectNameParser parser = new ObjectNameParser(connection, this::recordName);
        for (TableMapping mapping : mappings) {
            List<Optional<Consumer<String>>> parsers = new ArrayList<>();
            for (SourceType type : mapping.listBaseTypes()) {
                parsers.add(
                        type.isUnbounded() ? parser.findParser(Integer.toUnsignedLong(type.oid())) : Optional.empty());
            }
            parsersByTableName.put(mapping.table().name(), parsers);
        }
        for (ObjectNameType type : ObjectNameType.values()) {
            for (String text : Positions.listObjectNames(writer, type)) {
                CopiedName name = addName(type, text);
                name.objectsHash = Positions.getValue(writer, name.getPositionName());
                name.hasNewUse = name.objectsHash == UNRESOLVED;
            }
        }
    }

    /** Returns, for each column that can contain names, a function that must receive each of its copied values. */
    List<Optional<Consumer<String>>> getParsers(TableMapping mapping) {
        return requireNonNull(parsersByTableName.get(mapping.table().name()));
    }

    /** Forgets all names. The tables must be hidden. */
    void beginSnapshot() throws SQLException {
        for (Map<String, CopiedName> names : namesByType.values()) {
            for (List<CopiedName> part : Iterables.partition(names.values(), PART_NAME_COUNT)) {
                part.forEach(name -> writer.removePosition(name.getPositionName()));
                writer.commitPart();
            }
        }
        namesByType.clear();
    }

    /**
     * Commits the copied names with their objects as of the snapshot, in whose transaction the connection must be. COPY prints the
     * current names, so {@link #verifyNames} must follow that transaction.
     */
    void endSnapshot() throws SQLException {
        openNames.forEach(entry -> addName(entry.getKey(), entry.getValue()).hasNewUse = true);
        openNames.clear();
        for (ObjectNameType type : namesByType.keySet()) {
            resolveNames(type);
        }
        commitHashes();
    }

    /** Adds the new names of an upstream transaction to the writer's open transaction, which has its rows. */
    void endTransaction() {
        if (openNames.isEmpty()) {
            return;
        }
        for (Map.Entry<ObjectNameType, String> entry : openNames) {
            CopiedName name = addName(entry.getKey(), entry.getValue());
            if (name.objectsHash == UNRESOLVED && !name.hasNewUse) {
                writer.putPosition(name.getPositionName(), UNRESOLVED);
            }
            name.hasNewUse = true;
        }
        openNames.clear();
        // A snapshot forgets the names that no row has any longer.
        if (namesByType.values().stream().mapToInt(Map::size).sum() > MAX_NAME_COUNT) {
            throw new DivergenceException(
                    "over %d objects have been named by copied values".formatted(MAX_NAME_COUNT), false);
        }
    }

    /**
     * @param hasCommits whether the catalog may have changed since the last call
     * @throws DivergenceException if the upstream may print a copied value differently by now
     */
    void verifyNames(boolean hasCommits) throws SQLException {
        for (Map.Entry<ObjectNameType, Map<String, CopiedName>> entry : namesByType.entrySet()) {
            List<CopiedName> usedNames = entry.getValue().values().stream()
                    .filter(name -> name.hasNewUse)
                    .toList();
            if (hasCommits || !usedNames.isEmpty()) {
                checkNewUses(usedNames, resolveNames(entry.getKey()));
            }
        }
    }

    /** Commits the hashes of the newly resolved names. No transaction may be open. */
    void commitHashes() {
        // A commit that fills the segment verifies again, which may add to the queue.
        for (CopiedName name; (name = namesWithUncommittedHash.poll()) != null; ) {
            writer.commitTransaction(name.getPositionName(), name.objectsHash);
        }
    }

    /** Returns whether the snapshot was copied by an earlier release, which saved no names. */
    boolean lacksSavedNames() {
        return hasNameColumns() && writer.getPosition(Positions.SNAPSHOT_HORIZON) == null;
    }

    private boolean hasNameColumns() {
        return parsersByTableName.values().stream().flatMap(List::stream).anyMatch(Optional::isPresent);
    }

    private void recordName(ObjectNameType type, String text) {
        if (openNames.add(Map.entry(type, text)) && openNames.size() > MAX_NAME_COUNT) {
            throw DivergenceException.createGap(
                    "the copied reg* and aclitem values name over %d objects; omit their columns", MAX_NAME_COUNT);
        }
    }

    private CopiedName addName(ObjectNameType type, String text) {
        return getNames(type).computeIfAbsent(text, _ -> new CopiedName(type, text));
    }

    private Map<String, CopiedName> getNames(ObjectNameType type) {
        return namesByType.computeIfAbsent(type, _ -> new HashMap<>());
    }

    /** Returns the objects by their text. Throws if a name has none, or others than before. */
    private ListMultimap<String, NamedObject> resolveNames(ObjectNameType type) throws SQLException {
        Set<Long> oids = new HashSet<>();
        List<String> texts = new ArrayList<>();
        for (CopiedName name : getNames(type).values()) {
            oids.addAll(name.oids);
            name.parseOid().ifPresent(oids::add);
            if (name.oids.isEmpty() || (name.hasNewUse && type.isAmbiguous())) {
                texts.add(name.text);
            }
        }
        List<NamedObject> objects = queryRows(
                connection,
                type.formatQuery(!texts.isEmpty()),
                NamedObject::readFrom,
                Longs.toArray(oids),
                texts.toArray(String[]::new));
        Set<Long> existingOids = objects.stream().map(NamedObject::oid).collect(Collectors.toSet());
        ListMultimap<String, NamedObject> objectsByText = Multimaps.index(objects, NamedObject::text);
        for (CopiedName name : getNames(type).values()) {
            List<NamedObject> matches = objectsByText.get(name.text);
            name.oids = matches.isEmpty()
                    ? name.parseOid().filter(oid -> !existingOids.contains(oid)).stream()
                            .toList()
                    : matches.stream().map(NamedObject::oid).toList();
            long hash = Positions.hashText(matches.stream()
                    .map(object -> object.oid + "/" + object.schemaName + "/" + object.name)
                    .collect(Collectors.joining(",")));
            if (name.oids.isEmpty() || (name.objectsHash != UNRESOLVED && name.objectsHash != hash)) {
                throw createFailure(name, "whose object was renamed, dropped or replaced");
            }
            if (name.objectsHash == UNRESOLVED) {
                name.objectsHash = hash;
                namesWithUncommittedHash.add(name);
            }
        }
        return objectsByText;
    }

    /** Throws if a name may have been that of another object when it was printed. */
    private void checkNewUses(List<CopiedName> usedNames, ListMultimap<String, NamedObject> objectsByText)
            throws SQLException {
        if (usedNames.isEmpty()) {
            return;
        }
        int horizonXid = Positions.fetchHorizonXid(writer, slots);
        Probe probe = Probe.fetchProbe(connection);
        CatalogIndexes indexes = new CatalogIndexes(connection);
        boolean hasNewSearchPath = !fetchSearchPath(connection).equals(initialSearchPath);
        List<CopiedName> sharedRoleNames = new ArrayList<>();
        for (CopiedName name : usedNames) {
            for (NamedObject object : objectsByText.get(name.text)) {
                boolean mayHaveNewText =
                        hasNewSearchPath || object.xids.stream().anyMatch(xid -> probe.isWrittenSince(xid, horizonXid));
                if (indexes.mayHaveSharedText(name.type, object, mayHaveNewText)) {
                    if (!name.type.isRole()) {
                        throw createSharedNameFailure(name);
                    }
                    sharedRoleNames.add(name);
                }
            }
        }
        // This check examines all roles, so it runs once for all names.
        if (!sharedRoleNames.isEmpty() && indexes.mayHaveRenamedOrDroppedRole()) {
            throw createSharedNameFailure(sharedRoleNames.getFirst());
        }
        usedNames.forEach(name -> name.hasNewUse = false);
    }

    /** Makes {@code replication} print names with the initial search path, since no verification may see a path that is reloaded and reverted. */
    void pinSearchPath(Connection replication) throws SQLException {
        queryRows(replication, "SELECT set_config('search_path', ?, false)", _ -> true, initialSearchPath);
    }

    private static String fetchSearchPath(Connection connection) throws SQLException {
        return queryRows(connection, "SHOW search_path", row -> row.getString(1))
                .getFirst();
    }

    private static DivergenceException createSharedNameFailure(CopiedName name) {
        return createFailure(
                name,
                "which may have been that of another object (if this repeats, VACUUM the upstream's catalog once all slots are current)");
    }

    private static DivergenceException createFailure(CopiedName name, String problem) {
        return new DivergenceException("a copied value has %s, %s".formatted(name.getPositionName(), problem), false);
    }
}
