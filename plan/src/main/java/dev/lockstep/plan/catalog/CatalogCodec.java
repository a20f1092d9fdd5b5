package dev.lockstep.plan.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.CatalogDifference;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanCodec;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores a {@link Catalog} as a map, and a change of it as a {@link CatalogDifference}. Each value starts with its own format
 * version, because it stays as it is until its object changes. The keys are
 *
 * <pre>
 * header/   table/ID   view/ID   user/NAME   grant/PRIVILEGE/RELATION_ID/USER   connector/NAME   node/ID   group/ID
 * comment/RELATION_ID   indexes/RELATION_ID   prepared/plan   prepared/expiry   placement/ID   pool/NAME   barrier/
 * </pre>
 *
 * <p>The last two are derived, and only the sequencers read them.
 */
public final class CatalogCodec {
    private static final int MIN_FORMAT_VERSION = 3;
    private static final int FORMAT_VERSION = 6;
    private static final byte[] REMOVED = new byte[0];
    private static final String HEADER = "header/";
    private static final String TABLE = CatalogDifference.TABLE_PREFIX;
    private static final String VIEW = CatalogDifference.VIEW_PREFIX;
    private static final String USER = "user/";
    private static final String GRANT = "grant/";
    private static final String CONNECTOR = "connector/";
    private static final String NODE = "node/";
    private static final String GROUP = "group/";
    private static final String COMMENT = "comment/";
    private static final String INDEXES = "indexes/";
    private static final String PLACEMENT = "placement/";
    private static final String PREPARED_PLAN = "prepared/plan";
    private static final String PREPARED_EXPIRY = "prepared/expiry";

    private CatalogCodec() {}

    /** Encodes a whole catalog. */
    public static byte[] encode(Catalog catalog) {
        return encodeDifference(Catalog.EMPTY, catalog);
    }

    /** Decodes a whole catalog, or throws DATA_CORRUPTED. An empty array is {@link Catalog#EMPTY}. */
    public static Catalog decode(byte[] bytes) {
        return applyDifference(Catalog.EMPTY, bytes);
    }

    /** Encodes what {@link #applyDifference} needs to turn {@code base} into {@code next}. */
    public static byte[] encodeDifference(Catalog base, Catalog next) {
        SortedMap<String, byte[]> entries = new TreeMap<>();
        if (base.isStoredWhole) {
            entries.put(CatalogDifference.FORMAT_2_KEY, REMOVED);
            collectEntries(Catalog.EMPTY, next, entries);
        }
        collectEntries(base, next, entries);
        return new CatalogDifference(entries).encode();
    }

    /** Returns the catalog that an encoded difference makes of {@code base}, or throws DATA_CORRUPTED. */
    public static Catalog applyDifference(Catalog base, byte[] bytes) {
        SortedMap<String, byte[]> entries = CatalogDifference.decode(bytes).entries();
        byte[] whole = entries.remove(CatalogDifference.FORMAT_2_KEY);
        if (whole == null) {
            return entries.isEmpty() ? base : applyEntries(base, entries);
        }
        return whole.length == 0 ? applyEntries(Catalog.EMPTY, entries) : WholeCatalogReader.readCatalog(whole);
    }

    /** Returns the ids of the relations that an encoded difference drops, or none if it is a whole catalog in format 2. */
    public static List<Integer> listDroppedRelationIds(byte[] difference) {
        SortedMap<String, byte[]> removed =
                Maps.filterValues(CatalogDifference.decode(difference).entries(), value -> value.length == 0);
        return Stream.of(TABLE, VIEW)
                .flatMap(prefix -> selectEntries(removed, prefix).keySet().stream())
                .map(Integer::valueOf)
                .toList();
    }

    /** Returns whether {@code difference} creates or changes a view. */
    public static boolean hasChangedViews(byte[] difference) {
        return selectViewEntries(difference).values().stream().anyMatch(value -> value.length > 0);
    }

    /** Returns the values of the view entries in {@code difference} by id. That of a dropped view is empty. */
    public static Map<Integer, byte[]> selectViewEntries(byte[] difference) {
        Map<Integer, byte[]> valuesById = new LinkedHashMap<>();
        selectEntries(CatalogDifference.decode(difference).entries(), VIEW)
                .forEach((id, value) -> valuesById.put(Integer.valueOf(id), value));
        return valuesById;
    }

    /** Decodes the value of a table's entry. */
    public static CatalogTable decodeTable(byte[] value) {
        return decodeValue(value, CatalogTable::readFrom).orElseThrow();
    }

    /** Decodes the value of a view's entry. */
    public static Catalog.RelationEntry decodeView(byte[] value) {
        return decodeRelation(value, CatalogView::readFrom).orElseThrow();
    }

    private static void collectEntries(Catalog base, Catalog next, Map<String, byte[]> entries) {
        entries.put(
                HEADER,
                encodeValue(
                        next,
                        (_, writer) -> writer.writeVarint(next.getVersion()).writeVarint(next.getNextId())));
        for (var change : next.relations.listChangesSince(base.relations)) {
            boolean isTable =
                    (change.newValue() == null ? base : next).getRelation(change.key()) instanceof CatalogTable;
            entries.put(
                    (isTable ? TABLE : VIEW) + change.key(),
                    encodeValue(change.newValue(), CatalogCodec::writeRelation));
        }
        for (var change : next.users.listChangesSince(base.users)) {
            entries.put(
                    USER + change.key(),
                    encodeValue(
                            change.newValue(),
                            (entry, writer) -> entry.user()
                                    .withGrants(List.of())
                                    .writeTo(writer.writeVarint(entry.creationVersion()))));
            Set<Grant> grants = copyGrants(next.findUser(change.key()));
            for (Grant grant : Sets.symmetricDifference(grants, copyGrants(base.findUser(change.key())))) {
                entries.put(
                        GRANT + grant.privilege() + "/" + grant.relationId() + "/" + change.key(),
                        encodeValue(grants.contains(grant) ? grant : null, (_, _) -> {}));
            }
        }
        for (var change : next.connectors.listChangesSince(base.connectors)) {
            entries.put(CONNECTOR + change.key(), encodeValue(change.newValue(), CatalogConnector::writeTo));
        }
        for (var change : next.getViewGroups().groupsById.listChangesSince(base.getViewGroups().groupsById)) {
            entries.put(GROUP + change.key(), encodeValue(change.newValue(), ViewGroup::writeTo));
        }
        for (var change : next.comments.listChangesSince(base.comments)) {
            entries.put(
                    COMMENT + change.key(),
                    encodeValue(
                            change.newValue(),
                            (texts, writer) -> writer.writeList(
                                    texts.entrySet(),
                                    (text, _) ->
                                            writer.writeVarint(text.getKey()).writeString(text.getValue()))));
        }
        for (var change : next.indexes.listChangesSince(base.indexes)) {
            entries.put(
                    INDEXES + change.key(),
                    encodeValue(
                            change.newValue(), (indexes, writer) -> writer.writeList(indexes, CatalogIndex::writeTo)));
        }
        collectPreparedPlan(base, next, entries);
        collectPoolEntries(base, next, entries);
        for (var change : next.getPhysicalPlan().listChangesSince(base.getPhysicalPlan())) {
            entries.put(
                    NODE + change.key(),
                    change.newValue() == null ? REMOVED : PhysicalPlanCodec.encodeNode(change.newValue()));
        }
    }

    /**
     * Names the pools that must compute the change's timestamp. A barrier makes all pools compute the one before it too: no pool then holds
     * changes in a table's former shape, and every feed has a timestamp at which a moved view can change its source.
     */
    private static void collectPoolEntries(Catalog base, Catalog next, Map<String, byte[]> entries) {
        if (!base.hasPlacements() && !next.hasPlacements()) {
            return;
        }
        for (var change : next.placements.listChangesSince(base.placements)) {
            entries.put(PLACEMENT + change.key(), encodeValue(change.newValue(), ViewPlacement::writeTo));
        }
        Set<String> changedPools = new HashSet<>();
        if (hasOtherPreparedPlan(base, next)) {
            Stream.of(base, next)
                    .flatMap(catalog -> Stream.ofNullable(catalog.findPreparedPlan()))
                    .forEach(prepared -> changedPools.addAll(prepared.plans().keySet()));
        }
        boolean isBarrier = false;
        for (int id : next.listChangedRelationIds(base)) {
            changedPools.addAll(base.getPlacement(id).listPools());
            changedPools.addAll(next.getPlacement(id).listPools());
            isBarrier |= base.findRelation(id) != null
                    && next.findRelation(id) != null
                    && (next.findRelation(id) instanceof CatalogTable
                            || !base.getPlacement(id)
                                    .pool()
                                    .equals(next.getPlacement(id).pool()));
        }
        byte[] marker = encodeValue(next, (_, _) -> {});
        Set<String> pools = next.listPools();
        for (String pool : Sets.union(base.listPools(), pools)) {
            if (isBarrier || changedPools.contains(pool)) {
                entries.put(CatalogDifference.POOL_PREFIX + pool, pools.contains(pool) ? marker : REMOVED);
            }
        }
        if (isBarrier) {
            entries.put(CatalogDifference.POOL_BARRIER_KEY, marker);
        }
    }

    private static boolean hasOtherPreparedPlan(Catalog base, Catalog next) {
        PreparedPlan before = base.findPreparedPlan();
        PreparedPlan after = next.findPreparedPlan();
        return (before == null || after == null)
                ? (before != null || after != null)
                : before.version() != after.version();
    }

    /**
     * A renewal changes only the small entry of the expiry. The plan's entry is relative to the catalog's plan, and the sequencers keep
     * only each key's last value, so it is rewritten with every change of that plan.
     */
    private static void collectPreparedPlan(Catalog base, Catalog next, Map<String, byte[]> entries) {
        PreparedPlan after = next.findPreparedPlan();
        if (base.findPreparedPlan() == null && after == null) {
            return;
        }
        if (hasOtherPreparedPlan(base, next) || !next.getPhysicalPlan().equals(base.getPhysicalPlan())) {
            entries.put(
                    PREPARED_PLAN,
                    encodeValue(after, (prepared, writer) -> prepared.writeTo(writer, next.getPhysicalPlan())));
        }
        entries.put(
                PREPARED_EXPIRY,
                encodeValue(after, (prepared, writer) -> writer.writeVarint(prepared.expiryTimestamp())));
    }

    private static @Nullable PreparedPlan decodePreparedPlan(
            Catalog base, Map<String, byte[]> entries, PhysicalPlan plan) {
        byte[] planValue = entries.get(PREPARED_PLAN);
        Optional<PreparedPlan> prepared = planValue == null
                ? Optional.ofNullable(base.findPreparedPlan())
                : decodeValue(planValue, (reader, version) -> PreparedPlan.readFrom(reader, version, plan));
        return decodeValue(
                        entries.getOrDefault(PREPARED_EXPIRY, REMOVED),
                        (reader, _) -> prepared.orElseThrow().withExpiryTimestamp(reader.readVarint()))
                .orElse(null);
    }

    private static Catalog applyEntries(Catalog base, SortedMap<String, byte[]> entries) {
        Catalog.Builder next = base.copyToBuilder();
        ByteReader header = new ByteReader(requireNonNull(entries.get(HEADER)));
        readFormatVersion(header);
        next.setVersion(header.readVarint()).setNextId(header.readVarintAsInt());
        applyRelations(selectEntries(entries, TABLE), CatalogTable::readFrom, next);
        applyRelations(selectEntries(entries, VIEW), CatalogView::readFrom, next);
        applyUsers(base, entries, next);
        selectEntries(entries, COMMENT)
                .forEach((id, value) -> next.setComments(
                        Integer.parseInt(id),
                        decodeValue(
                                        value,
                                        (reader, _) -> ImmutableMap.copyOf(reader.readList(
                                                _ -> Map.entry(reader.readVarintAsInt(), reader.readString()))))
                                .orElse(ImmutableMap.of())));
        selectEntries(entries, INDEXES)
                .forEach((id, value) -> next.setIndexes(
                        Integer.parseInt(id),
                        decodeValue(value, (reader, _) -> reader.readList(CatalogIndex::readFrom))
                                .orElse(List.of())));
        selectEntries(entries, PLACEMENT)
                .forEach((id, value) -> next.setPlacement(
                        Integer.parseInt(id),
                        decodeValue(value, (reader, _) -> ViewPlacement.readFrom(reader))
                                .orElse(ViewPlacement.DEFAULT)));
        selectEntries(entries, CONNECTOR)
                .forEach((name, value) -> decodeValue(value, CatalogConnector::readFrom)
                        .ifPresentOrElse(next::putConnector, () -> next.removeConnector(name)));
        ViewGroups groups = base.getViewGroups();
        for (Map.Entry<String, byte[]> entry : selectEntries(entries, GROUP).entrySet()) {
            groups = groups.withGroup(
                    Integer.parseInt(entry.getKey()),
                    decodeValue(entry.getValue(), (reader, _) -> ViewGroup.readFrom(reader))
                            .orElse(null));
        }
        Map<String, byte[]> nodes = selectEntries(entries, NODE);
        PhysicalPlan plan = base.getPhysicalPlan()
                .withNodes(
                        nodes.keySet().stream().map(Integer::valueOf).toList(),
                        nodes.values().stream()
                                .filter(value -> value.length > 0)
                                .map(PhysicalPlanCodec::decodeNode)
                                .toList());
        return next.setPhysicalPlan(plan, groups)
                .setPreparedPlan(decodePreparedPlan(base, entries, plan))
                .build();
    }

    static void writeRelation(Catalog.RelationEntry entry, ByteWriter writer) {
        switch (entry.relation()) {
            case CatalogTable table -> table.writeTo(writer);
            case CatalogView view -> view.writeTo(writer);
        }
        writer.writeVarint(entry.creationVersion());
        if (entry.firstVersion() != entry.creationVersion()
                || entry.renameVersion() != 0
                || entry.columnRenameVersion() != 0) {
            writer.writeVarint(entry.firstVersion())
                    .writeVarint(entry.renameVersion())
                    .writeVarint(entry.columnRenameVersion());
        }
    }

    private static Optional<Catalog.RelationEntry> decodeRelation(
            byte[] value, BiFunction<ByteReader, Integer, CatalogRelation> decoder) {
        return decodeValue(value, (reader, version) -> {
            CatalogRelation relation = decoder.apply(reader, version);
            long creationVersion = reader.readVarint();
            return new Catalog.RelationEntry(
                    relation,
                    creationVersion,
                    reader.hasRemaining() ? reader.readVarint() : creationVersion,
                    reader.hasRemaining() ? reader.readVarint() : 0,
                    reader.hasRemaining() ? reader.readVarint() : 0);
        });
    }

    private static void applyRelations(
            Map<String, byte[]> valuesById,
            BiFunction<ByteReader, Integer, CatalogRelation> decoder,
            Catalog.Builder next) {
        valuesById.forEach((id, value) -> next.setRelation(
                Integer.parseInt(id), decodeRelation(value, decoder).orElse(null)));
    }

    private static void applyUsers(Catalog base, SortedMap<String, byte[]> entries, Catalog.Builder next) {
        Map<String, byte[]> users = selectEntries(entries, USER);
        Map<String, Set<Grant>> grantsByUser = Maps.toMap(users.keySet(), name -> copyGrants(base.findUser(name)));
        selectEntries(entries, GRANT).forEach((key, value) -> {
            String[] fields = key.split("/", 3);
            Grant grant = new Grant(Privilege.valueOf(fields[0]), Integer.parseInt(fields[1]));
            Set<Grant> grants = requireNonNull(grantsByUser.get(fields[2]));
            if (value.length == 0) {
                grants.remove(grant);
            } else {
                grants.add(grant);
            }
        });
        users.forEach((name, value) -> decodeValue(value, (reader, version) -> {
                    long creationVersion = reader.readVarint();
                    List<Grant> grants = List.copyOf(requireNonNull(grantsByUser.get(name)));
                    return new Catalog.UserEntry(
                            CatalogUser.readFrom(reader, version).withGrants(grants), creationVersion);
                })
                .ifPresentOrElse(next::setUser, () -> next.removeUser(name)));
    }

    private static Set<Grant> copyGrants(@Nullable CatalogUser user) {
        return new LinkedHashSet<>(user == null ? List.of() : user.grants());
    }

    /** Returns the entries whose keys start with {@code prefix}, by the rest of their keys. */
    private static Map<String, byte[]> selectEntries(SortedMap<String, byte[]> entries, String prefix) {
        Map<String, byte[]> selected = new LinkedHashMap<>();
        entries.tailMap(prefix).entrySet().stream()
                .takeWhile(entry -> entry.getKey().startsWith(prefix))
                .forEach(entry -> selected.put(entry.getKey().substring(prefix.length()), entry.getValue()));
        return selected;
    }

    private static <T> byte[] encodeValue(@Nullable T value, BiConsumer<T, ByteWriter> encoder) {
        if (value == null) {
            return REMOVED;
        }
        ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
        encoder.accept(value, writer);
        return writer.toByteArray();
    }

    /** Returns nothing for a removed value. {@code decoder} gets the value's format version. */
    private static <T> Optional<T> decodeValue(byte[] value, BiFunction<ByteReader, Integer, T> decoder) {
        ByteReader reader = new ByteReader(value);
        return value.length == 0 ? Optional.empty() : Optional.of(decoder.apply(reader, readFormatVersion(reader)));
    }

    private static int readFormatVersion(ByteReader reader) {
        return reader.readVersion("catalog entry", MIN_FORMAT_VERSION, FORMAT_VERSION);
    }
}
