package dev.lockstep.connectors.postgres.source;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.postgres.source.Positions.TableValue;
import dev.lockstep.connectors.postgres.source.SourceTable.Partition;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.connectors.source.SourceWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes of rows that logical replication does not report. Invariant: a transaction is sent only after the
 * catalog, read once that transaction was visible, has shown no such change. A mirror therefore never has a later
 * transaction without an earlier, unreported one.
 */
final class CatalogVerifier {
    /** A commit is logged before it is visible, which it becomes once the synchronous standbys have confirmed it. */
    private static final Duration VISIBILITY_TIMEOUT = ChangeStream.NETWORK_TIMEOUT;

    /** If the upstream counts this source as a synchronous standby, its commits wait until the attempt ends. */
    private static final Duration STANDBY_CHECK_INTERVAL = Duration.ofSeconds(2);

    private static final String IS_STANDBY_CANDIDATE_QUERY =
            "SELECT current_setting('synchronous_standby_names') ~* ('[*]|' || current_setting('application_name'))";

    private static final Duration VISIBILITY_POLL_INTERVAL = Duration.ofMillis(1);

    /** The least time for which the stream may deliver what shows a change of partitions to be harmless. */
    private static final Duration EVIDENCE_TIMEOUT = Duration.ofSeconds(2);

    /** A row of pg_attribute, and the transaction that last wrote it. */
    private record Attribute(String name, boolean isDropped, long xid) {}

    private final PostgresDatabase database;
    private final Connection connection;
    private final Publication publication;
    private final SourceWriter writer;
    private final CatalogIndexes indexes;
    private final ReplicationSlots slots;

    /** What has arrived since the last verification. */
    private final Set<Integer> xids = new HashSet<>();

    private final SetMultimap<String, Relation> relationsByTableName = HashMultimap.create();

    /** The tables as whose changes those of each partition have arrived. A later catalog may show it in a mirrored table. */
    private final SetMultimap<Long, Long> rootOidsByPartitionOid = HashMultimap.create();

    /** For each unverified list of partitions, an LSN after the change that has led to it. */
    private final Map<List<Partition>, Long> lsnsByPartitions = new HashMap<>();

    private final Map<String, PartitionVerifier> partitionVerifiers = new HashMap<>();
    private final Map<String, LabelVerifier> labelVerifiers = new HashMap<>();

    private final RewriteVerifier rewrites = new RewriteVerifier();

    /** Verified table values that await the end of the open transaction. */
    private Map<String, Long> uncommittedValues = Map.of();

    /** The OIDs of the memberships that were deleted before the snapshot, and whose entries every verification has found. */
    private List<Long> formerMemberships;

    private List<TableMapping> mappings = List.of();
    private List<String> verifiedDescriptions = List.of();
    private @Nullable ObjectNameVerifier objectNames;
    private @Nullable Probe verifiedProbe;
    private @Nullable IntervalTimer evidenceTimer;
    private long classVersions;
    private boolean mayHaveHadDescendants;
    private long verifiedSequence;
    private long receivedLsn;

    /** formerMemberships must have been listed through connection, since any number of OIDs may be assigned during a disconnection. */
    CatalogVerifier(
            PostgresDatabase database,
            Connection connection,
            Publication publication,
            SourceWriter writer,
            List<Long> formerMemberships) {
        this.database = database;
        this.connection = connection;
        this.publication = publication;
        this.writer = writer;
        indexes = new CatalogIndexes(connection);
        slots = new ReplicationSlots(connection, database.getInstanceName());
        this.formerMemberships = formerMemberships;
    }

    /** Returns the tables as of the last verification. */
    List<TableMapping> getMappings() {
        return mappings;
    }

    /** Returns the {@link Positions#CLASS_VERSIONS} as of the last verification. */
    long getClassVersions() {
        return classVersions;
    }

    boolean mayHaveHadDescendants() {
        return mayHaveHadDescendants;
    }

    /** Returns whether a table has a new file that only {@link #verifyCatalogAtSnapshot} can verify. */
    boolean hasUnverifiedRewrites() {
        return !rewrites.isEmpty();
    }

    /** Notes that every transaction before lsn has arrived. */
    void setReceivedLsn(long lsn) {
        receivedLsn = lsn;
    }

    void addTransaction(int xid) {
        xids.add(xid);
        getObjectNames().endTransaction();
        partitionVerifiers.values().forEach(verifier -> verifier.getWrites().endTransaction(xid));
    }

    StreamedWrites getWrites(String tableName) {
        return getPartitionVerifier(tableName).getWrites();
    }

    /** Notes the description of a table, or of one of its partitions, under which changes have arrived. */
    void addRelation(String tableName, Relation relation) {
        relationsByTableName.put(tableName, relation);
        getPartitionVerifier(tableName).recordChange(relation.oid());
    }

    /** Notes a table's own description, which a partition's may follow before the next change. */
    void addRootRelation(String tableName, Relation relation) {
        relationsByTableName.put(tableName, relation);
    }

    /** Notes that a change of a partition has arrived with the OID of its root. Throws if a mirror misses it. */
    void addPublishedRoot(long partitionOid, long rootOid) {
        if (rootOidsByPartitionOid.put(partitionOid, rootOid)) {
            mappings.forEach(this::checkPublishedRoots);
        }
    }

    /** It exists from the first verification on. */
    ObjectNameVerifier getObjectNames() {
        return requireNonNull(objectNames);
    }

    LabelVerifier getLabelVerifier(TableMapping mapping) {
        return labelVerifiers.computeIfAbsent(mapping.table().name(), _ -> new LabelVerifier(mapping));
    }

    /**
     * Verifies the committed transactions. Returns false if that needs more of the stream and canWait allows it.
     *
     * @throws DivergenceException if rows may have changed unreported, or a table has become incompatible
     * @throws ConnectorException if a transaction does not become visible
     */
    boolean verifyCatalog(boolean canWait) throws SQLException {
        return (verifiedSequence == writer.getSequence() && relationsByTableName.isEmpty())
                || compareCatalog(awaitVisibility(), canWait);
    }

    /**
     * Verifies like {@link #verifyCatalog(boolean)}, and returns a probe that sees exactly the transactions that the verified
     * catalog reflects, or null if that needs more of the stream.
     */
    @Nullable
    Probe verifyCatalogAtSnapshot() throws SQLException {
        awaitVisibility();
        connection.setAutoCommit(false);
        PostgresDatabase.executeUpdate(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
        Probe probe = Probe.fetchProbe(connection);
        boolean isVerified = compareCatalog(probe, true) && rewrites.verifyRewrites(mappings, probe, receivedLsn);
        connection.setAutoCommit(true);
        return isVerified ? probe : null;
    }

    private boolean compareCatalog(Probe probe, boolean canWait) throws SQLException {
        boolean hasCommits = probe.hasCommitsSince(verifiedProbe);
        List<String> descriptions = hasCommits ? publication.fetchDescriptions() : verifiedDescriptions;
        Probe laterProbe = probe;
        if (mappings.isEmpty() || !descriptions.equals(verifiedDescriptions)) {
            laterProbe = Probe.fetchProbe(connection);
            List<TableMapping> newMappings = publication.mapTables(descriptions);
            for (TableMapping mapping : newMappings) {
                checkColumns(mapping);
                checkPublishedRoots(mapping);
                checkFormerParents(mapping);
                if (!checkPartitions(mapping, laterProbe, canWait)) {
                    return false;
                }
                checkPersistence(mapping, laterProbe);
            }
            adoptMappings(newMappings);
        }
        for (TableMapping mapping : mappings) {
            checkStreamedChanges(mapping, laterProbe);
            if (hasCommits) {
                checkFormerMemberships(mapping);
            }
        }
        checkObjectNames(hasCommits);
        formerMemberships = indexes.filterIndexedMemberships(formerMemberships);
        partitionVerifiers.forEach((name, verifier) -> {
            if (!rewrites.hasRewrite(name)) {
                verifier.getWrites().clearTransactions();
            }
        });
        labelVerifiers.values().forEach(LabelVerifier::clearLabels);
        xids.clear();
        relationsByTableName.clear();
        evidenceTimer = null;
        lsnsByPartitions.clear();
        verifiedDescriptions = descriptions;
        verifiedProbe = probe;
        verifiedSequence = writer.getSequence();
        return true;
    }

    /**
     * Adds the changed values to the open transaction, which the caller commits next. A later attempt could not repeat a verification
     * that rests on that transaction's changes.
     */
    void putTableValues() {
        if (!hasUnverifiedRewrites()) {
            Maps.filterEntries(uncommittedValues, entry -> !entry.getValue().equals(writer.getPosition(entry.getKey())))
                    .forEach(writer::putPosition);
        }
    }

    /** Commits the values that harmless statements have changed. No transaction may be open. */
    void commitTableValues() {
        Map<String, Long> values = uncommittedValues;
        values.forEach((name, value) -> {
            if (!value.equals(writer.getPosition(name))) {
                writer.commitTransaction(name, value);
            }
        });
        // A commit that fills the segment verifies again.
        uncommittedValues = uncommittedValues.equals(values) ? Map.of() : uncommittedValues;
        getObjectNames().commitHashes();
    }

    private Probe awaitVisibility() throws SQLException {
        IntervalTimer timer = new IntervalTimer(VISIBILITY_TIMEOUT);
        IntervalTimer standbyTimer = new IntervalTimer(STANDBY_CHECK_INTERVAL);
        while (true) {
            Probe probe = Probe.fetchProbe(connection);
            if (probe.areVisible(xids)) {
                return probe;
            }
            if (timer.restartIfElapsed()
                    || (standbyTimer.restartIfElapsed()
                            && PostgresDatabase.queryRows(
                                            connection, IS_STANDBY_CANDIDATE_QUERY, row -> row.getBoolean(1))
                                    .getFirst())) {
                throw ConnectorException.createTransient(
                        "a streamed commit is not visible in the upstream: a synchronous standby is unavailable,"
                                + " or synchronous_standby_names matches application_name=%s",
                        database.getInstanceName());
            }
            LockSupport.parkNanos(VISIBILITY_POLL_INTERVAL.toNanos());
        }
    }

    /** probe was taken after the catalog that mapping describes. */
    private void checkStreamedChanges(TableMapping mapping, Probe probe) throws SQLException {
        SourceTable source = mapping.source();
        if (!relationsByTableName.get(source.name()).stream().allMatch(mapping::isCompatible)
                || mayHaveSwappedColumns(mapping)) {
            throw createFailure(
                    mapping, "was written while it had other columns, partitions or another replica identity");
        }
        if (getPartitionVerifier(source.name()).mayBeTruncatedByCreator(source.partitions(), probe)) {
            throw createFailure(mapping, "has a new partition that the transaction which added it may have truncated");
        }
        if (!getLabelVerifier(mapping).hasOnlyCurrentLabels(source, probe)) {
            throw createFailure(mapping, "was written with an enum label that may have been renamed since");
        }
    }

    /**
     * Returns whether a streamed description may have a copied name on a column that is not copied. The stream has no column numbers, but
     * that takes a change of both columns, and either a dropped column or a description that is no prefix of the current one.
     */
    private boolean mayHaveSwappedColumns(TableMapping mapping) throws SQLException {
        SourceTable source = mapping.source();
        List<List<String>> descriptions = relationsByTableName.get(source.name()).stream()
                .filter(relation -> relation.oid() == source.oid())
                .map(relation -> Lists.transform(relation.columns(), SourceColumn::name))
                .toList();
        if (descriptions.isEmpty()) {
            return false;
        }
        List<String> currentNames = Lists.transform(source.columns(), SourceColumn::name);
        boolean arePrefixes =
                descriptions.stream().allMatch(names -> Collections.indexOfSubList(currentNames, names) == 0);
        List<String> copiedNames = TableMapping.listColumnNames(mapping.table());
        List<Attribute> attributes = fetchChangedAttributes(source);
        if (attributes.stream()
                .anyMatch(other -> other.isDropped || (!arePrefixes && !copiedNames.contains(other.name)))) {
            for (Attribute attribute : attributes) {
                if (copiedNames.contains(attribute.name) && indexes.mayHaveSharedName(source, attribute.name)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the columns that may have changed since the unverified rows were written. */
    private List<Attribute> fetchChangedAttributes(SourceTable source) throws SQLException {
        int horizonXid = Positions.fetchHorizonXid(writer, slots);
        List<Attribute> attributes = PostgresDatabase.queryRows(
                connection,
                "SELECT attname, attisdropped, xmin::text::bigint FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0",
                row -> new Attribute(row.getString(1), row.getBoolean(2), row.getLong(3)),
                source.oid());
        Probe probe = Probe.fetchProbe(connection);
        return attributes.stream()
                .filter(attribute -> probe.isWrittenSince(attribute.xid, horizonXid))
                .toList();
    }

    private void checkObjectNames(boolean hasCommits) throws SQLException {
        if (objectNames == null) {
            objectNames = new ObjectNameVerifier(slots, writer, mappings);
            if (objectNames.lacksSavedNames()) {
                throw new DivergenceException(
                        "an earlier release has not tracked the names in reg* and aclitem values", false);
            }
        }
        objectNames.verifyNames(hasCommits);
    }

    private void checkPublishedRoots(TableMapping mapping) {
        SourceTable source = mapping.source();
        if (Stream.concat(Stream.of(source.getRootPartition()), source.partitions().stream())
                .flatMap(partition -> rootOidsByPartitionOid.get(partition.oid()).stream())
                .anyMatch(rootOid -> rootOid != source.oid())) {
            throw createFailure(mapping, "was written while its changes were published as those of another table");
        }
    }

    /**
     * Another root's row filter keeps the changes of a table that is briefly its partition out of the stream. Attaching and detaching
     * a table update the catalog rows of all its columns.
     */
    private void checkFormerParents(TableMapping mapping) {
        Long verifiedXids = getVerifiedValue(TableValue.ROOT_COLUMNS, mapping);
        if (verifiedXids == null || !mapping.source().isPublishedViaRoot()) {
            return;
        }
        long changedBits = verifiedXids ^ TableValue.ROOT_COLUMNS.computeValue(mapping);
        if ((int) changedBits != 0 && changedBits >>> Integer.SIZE != 0) {
            throw createFailure(mapping, "may have been written while it was a partition of another published table");
        }
    }

    /** A membership that came and went may have had a row filter. */
    private void checkFormerMemberships(TableMapping mapping) throws SQLException {
        if (indexes.mayHaveBeenFiltered(mapping.source(), publication.getName())
                && indexes.hasInvisibleMembershipExcept(formerMemberships)) {
            throw createFailure(
                    mapping, "may have been written while the publication named it or an ancestor with a row filter");
        }
    }

    private void checkColumns(TableMapping mapping) {
        if (!HistoryVerifier.isSameTable(writer, mapping)) {
            throw HistoryVerifier.createReplacementFailure(mapping);
        }
        if (hasChanged(TableValue.FINGERPRINT, mapping)) {
            throw DivergenceException.createGap(
                    "incompatible schema: source table \"%s\" has changed the type of a column since the snapshot",
                    mapping.table().name());
        }
        // A rewrite changes values only together with an ALTER of their column, so either one alone is harmless.
        if (hasChanged(TableValue.COLUMNS, mapping) && hasChanged(TableValue.FILE, mapping)) {
            throw createFailure(mapping, "was rewritten");
        }
        if (getVerifiedValue(TableValue.KEY, mapping) != null && hasChanged(TableValue.KEY, mapping)) {
            throw createFailure(mapping, "has a new key constraint, so it may have had duplicate keys");
        }
        Long bindingsHash = getVerifiedValue(TableValue.BINDINGS, mapping);
        if (bindingsHash == null) {
            List<SourceType> types = mapping.listBaseTypes();
            if (IntStream.range(0, types.size())
                    .anyMatch(index -> types.get(index)
                            .needsCast(mapping.table().columns().get(index).type()))) {
                throw createFailure(mapping, "has char(n) or real values that release 0.1.0 has copied incorrectly");
            }
        } else {
            checkBindings(mapping, bindingsHash);
        }
    }

    private void checkBindings(TableMapping mapping, long bindingsHash) {
        SourceTable source = mapping.source();
        int knownCount = findPrefixLength(source.labels().size(), source::describeBindings, bindingsHash);
        Long versionsHash = getVerifiedValue(TableValue.LABELS, mapping);
        if (knownCount < 0
                || (versionsHash != null
                        && versionsHash != Positions.hashText(source.describeLabelVersions(knownCount)))) {
            throw createFailure(mapping, "has a renamed column or enum label or an altered type, or was detached");
        }
        if (source.labels().stream().skip(knownCount).anyMatch(SourceTable.Label::isNested)) {
            throw createFailure(mapping, "has a new enum label inside a domain, range or composite type");
        }
    }

    private boolean checkPartitions(TableMapping mapping, Probe probe, boolean canWait) throws SQLException {
        List<Partition> known = listKnownPartitions(mapping);
        List<Partition> current = mapping.source().partitions();
        if (known.equals(current)) {
            return true;
        }
        PartitionVerifier verifier = getPartitionVerifier(mapping.table().name());
        if ((verifiedProbe == null
                        || verifier.haveKeptRows(known, current, verifiedProbe.getHorizonXid(), isCaughtUp(current)))
                && verifier.wereAddedEmpty(listAdded(known, current), probe)) {
            return true;
        }
        evidenceTimer = requireNonNullElse(evidenceTimer, new IntervalTimer(EVIDENCE_TIMEOUT));
        if (!canWait || (isCaughtUp(current) && evidenceTimer.restartIfElapsed())) {
            throw createFailure(
                    mapping, "may have gained or lost rows with an attached, removed or truncated partition");
        }
        return false;
    }

    /**
     * SET UNLOGGED and SET LOGGED rewrite the table, and the writes between them are not in the log. An unreported TRUNCATE also
     * leaves a new file.
     */
    private void checkPersistence(TableMapping mapping, Probe probe) throws SQLException {
        if (!hasChanged(TableValue.FILE, mapping)) {
            return;
        }
        SourceTable source = mapping.source();
        PartitionVerifier verifier = getPartitionVerifier(source.name());
        boolean hasStayedLogged = source.isListed()
                || (source.toastOid() != 0 && !hasChanged(TableValue.TOAST, mapping))
                || !indexes.mayHaveBeenRewritten(source);
        boolean hasKeptRows = !rewrites.hasRewrite(source.name())
                && ((hasStayedLogged && !source.mayPublishViaAncestor())
                        || (verifiedProbe != null && verifier.hasOldRow(source.getRootPartition(), verifiedProbe)));
        if (!hasKeptRows) {
            rewrites.addRewrite(source.name(), verifier, probe);
        }
    }

    /** Returns whether every transaction before the change that has led to these files has arrived. */
    private boolean isCaughtUp(List<Partition> partitions) throws SQLException {
        return receivedLsn
                >= lsnsByPartitions.merge(
                        partitions, Probe.fetchProbe(connection).flushedLsn(), Math::min);
    }

    /** Returns the verified partitions. Only their hash is saved, so an attempt's first check allows only additions. */
    private List<Partition> listKnownPartitions(TableMapping mapping) {
        SourceTable source = mapping.source();
        SourceTable verified = findVerifiedTable(source.name());
        if (verified != null && verified.structure().equals(source.structure())) {
            return verified.partitions();
        }
        int knownCount = findPrefixLength(
                source.partitions().size(),
                source::describeStructure,
                requireNonNull(getVerifiedValue(TableValue.STRUCTURE, mapping)));
        if (knownCount < 0) {
            throw createFailure(
                    mapping, "has a replaced column or a removed or rewritten partition, or has left its publication");
        }
        return source.partitions().subList(0, knownCount);
    }

    private void adoptMappings(List<TableMapping> newMappings) throws SQLException {
        for (TableMapping mapping : newMappings) {
            SourceTable verified = findVerifiedTable(mapping.table().name());
            PartitionVerifier verifier = getPartitionVerifier(mapping.table().name());
            if (verified == null && !rewrites.hasRewrite(mapping.table().name())) {
                verifier.addPartitions(List.of(mapping.source().getRootPartition()));
            }
            verifier.addPartitions(listAdded(
                    verified == null ? List.of() : verified.partitions(),
                    mapping.source().partitions()));
        }
        mappings = newMappings;
        classVersions = Positions.hashClassVersions(mappings, indexes);
        mayHaveHadDescendants =
                mappings.stream().anyMatch(mapping -> mapping.source().mayHaveHadDescendants());
        uncommittedValues = Positions.computeTableValues(mappings);
    }

    private static List<Partition> listAdded(List<Partition> known, List<Partition> current) {
        Set<Long> knownOids = known.stream().map(Partition::oid).collect(Collectors.toSet());
        return current.stream()
                .filter(partition -> !knownOids.contains(partition.oid()))
                .toList();
    }

    private @Nullable SourceTable findVerifiedTable(String name) {
        return mappings.stream()
                .map(TableMapping::source)
                .filter(source -> source.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    private PartitionVerifier getPartitionVerifier(String tableName) {
        return partitionVerifiers.computeIfAbsent(
                tableName, name -> new PartitionVerifier(connection, database.qualifyName(name)));
    }

    /** Returns the length of the prefix whose description has expectedHash, or -1 if the list has not merely grown. */
    private static int findPrefixLength(int maxLength, IntFunction<String> describer, long expectedHash) {
        int length = maxLength;
        while (length >= 0 && Positions.hashText(describer.apply(length)) != expectedHash) {
            length--;
        }
        return length;
    }

    private boolean hasChanged(TableValue value, TableMapping mapping) {
        return !Objects.equals(getVerifiedValue(value, mapping), value.computeValue(mapping));
    }

    private @Nullable Long getVerifiedValue(TableValue value, TableMapping mapping) {
        String name = value.getPositionName(mapping);
        return uncommittedValues.isEmpty() ? writer.getPosition(name) : uncommittedValues.get(name);
    }

    private static DivergenceException createFailure(TableMapping mapping, String change) {
        return DivergenceException.createUnreported(mapping.table().name(), change);
    }
}
