package dev.lockstep.connectors.postgres.source;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.postgres.source.Publication.CatalogState;
import dev.lockstep.connectors.postgres.source.SourceTable.Partition;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.connectors.source.SourceWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes of rows that logical replication does not report. Invariant: a transaction is sent only after the
 * catalog, read once that transaction was visible, has shown no such change. A mirror therefore never has a later
 * transaction without an earlier, unreported one. One read covers all transactions that it sees, so a backlog needs no other.
 */
final class CatalogVerifier {
    /** A commit is logged before it is visible, which it becomes once the synchronous standbys have confirmed it. */
    private static final Duration VISIBILITY_TIMEOUT = ChangeStream.NETWORK_TIMEOUT;

    /** If the upstream counts this source as a synchronous standby, its commits wait until the attempt ends. */
    private static final Duration STANDBY_CHECK_INTERVAL = Duration.ofSeconds(2);

    private static final String IS_STANDBY_CANDIDATE_QUERY =
            "SELECT current_setting('synchronous_standby_names') ~* ('[*]|' || current_setting('application_name'))";

    private static final Duration VISIBILITY_POLL_INTERVAL = Duration.ofMillis(1);

    private final PostgresDatabase database;
    private final Connection connection;
    private final Publication publication;
    private final SourceWriter writer;

    /** The transactions that have begun in the stream, and that the last read of the catalog may not have seen. */
    private final Set<Integer> uncoveredXids = new HashSet<>();

    /** The descriptions that have arrived since the last verification, and by OID the oldest transaction that had one. */
    private final SetMultimap<String, Relation> relationsByTableName = HashMultimap.create();

    private final Map<Long, Integer> writerXidsByOid = new HashMap<>();

    private final Map<String, LabelVerifier> labelVerifiers = new HashMap<>();

    /** The verified signatures, by position name. */
    private Map<String, Long> tableValues;

    private boolean hasUncommittedValues;
    private List<TableMapping> mappings = List.of();
    private @Nullable CatalogState verifiedState;
    private long classVersions;
    private boolean mayHaveHadDescendants;

    /** The flushed LSN of the read before the last one. On a standby, the last read has seen every commit before it. */
    private long previousFlushedLsn;

    /** Any other call must follow {@link #verifyCatalog}. */
    CatalogVerifier(PostgresDatabase database, Connection connection, Publication publication, SourceWriter writer) {
        this.database = database;
        this.connection = connection;
        this.publication = publication;
        this.writer = writer;
        tableValues = Map.copyOf(writer.getPositions());
    }

    /** Returns the tables as of the last read of the catalog. */
    List<TableMapping> getMappings() {
        return mappings;
    }

    /** Returns a probe that sees exactly the transactions that the verified catalog reflects. */
    Probe getProbe() {
        return requireNonNull(verifiedState).probe();
    }

    /** Returns an LSN before which a standby had replayed its log at the last read of the catalog. */
    long getReplayedLsn() {
        return previousFlushedLsn;
    }

    /** Returns the {@link Positions#CLASS_VERSIONS} as of the last read of the catalog. */
    long getClassVersions() {
        return classVersions;
    }

    boolean mayHaveHadDescendants() {
        return mayHaveHadDescendants;
    }

    /** Returns whether {@link #verifyTransactions} would read the catalog. */
    boolean hasUncoveredTransactions() {
        return !uncoveredXids.isEmpty();
    }

    void addTransaction(PgoutputDecoder.Begin begin) {
        Probe probe = getProbe();
        if (!probe.isVisible(begin.xid()) || (probe.isStandby() && begin.commitLsn() >= previousFlushedLsn)) {
            uncoveredXids.add(begin.xid());
        }
    }

    /** Notes the description of a table, or of one of its partitions, under which changes of transaction xid arrive. */
    void addRelation(String tableName, Relation relation, int xid) {
        relationsByTableName.put(tableName, relation);
        writerXidsByOid.merge(relation.oid(), xid, Probe::getOlderXid);
    }

    LabelVerifier getLabelVerifier(TableMapping mapping) {
        return labelVerifiers.computeIfAbsent(mapping.table().name(), _ -> new LabelVerifier(mapping));
    }

    /** Verifies what has arrived in the stream, and reads the catalog only if that is necessary. It throws like {@link #verifyCatalog}. */
    void verifyTransactions() throws SQLException {
        if (hasUncoveredTransactions()) {
            verifyCatalog();
        }
        mappings.forEach(this::checkStreamedChanges);
        labelVerifiers.values().forEach(LabelVerifier::clearLabels);
        relationsByTableName.clear();
        writerXidsByOid.clear();
    }

    /**
     * Reads the catalog once all streamed transactions are visible. That takes one round trip unless the catalog has changed.
     *
     * @throws DivergenceException if rows may have changed unreported, or a table has become incompatible
     * @throws ConnectorException if a transaction does not become visible
     */
    void verifyCatalog() throws SQLException {
        CatalogState previous = verifiedState;
        if (previous == null) {
            verifiedState = verifyChangedCatalog();
            return;
        }
        CatalogState state = awaitVisibility();
        verifiedState = state.descriptions().equals(previous.descriptions()) ? state : verifyChangedCatalog();
        previousFlushedLsn = previous.probe().flushedLsn();
        uncoveredXids.clear();
    }

    /** Commits the values that harmless statements have changed. No transaction may be open. */
    void commitTableValues() {
        if (hasUncommittedValues) {
            hasUncommittedValues = false;
            // The rules compare several values, so one transaction has them all.
            tableValues.forEach(writer::putPosition);
            writer.commitTransaction(Positions.LSN, Positions.getValue(writer, Positions.LSN));
        }
    }

    /** Reads the catalog in a transaction, since all queries of the comparison must have one snapshot. */
    private CatalogState verifyChangedCatalog() throws SQLException {
        connection.setAutoCommit(false);
        PostgresDatabase.executeUpdate(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
        CatalogState state = publication.fetchState(null);
        try {
            adoptMappings(publication.mapTables(state.descriptions()));
        } catch (DivergenceException divergence) {
            connection.setAutoCommit(true);
            throw divergence;
        }
        connection.setAutoCommit(true);
        return state;
    }

    private void adoptMappings(List<TableMapping> newMappings) throws SQLException {
        for (int index = 0; index < newMappings.size(); index++) {
            new SignatureVerifier(newMappings.get(index), tableValues)
                    .checkSignature(
                            mappings.isEmpty() ? null : mappings.get(index).source(),
                            new PartitionVerifier(connection));
        }
        mappings = newMappings;
        classVersions = Positions.hashClassVersions(mappings);
        mayHaveHadDescendants =
                mappings.stream().anyMatch(mapping -> mapping.source().mayHaveHadDescendants());
        tableValues = Positions.computeTableValues(mappings);
        hasUncommittedValues = !writer.getPositions().entrySet().containsAll(tableValues.entrySet());
    }

    private CatalogState awaitVisibility() throws SQLException {
        IntervalTimer timer = new IntervalTimer(VISIBILITY_TIMEOUT);
        IntervalTimer standbyTimer = new IntervalTimer(STANDBY_CHECK_INTERVAL);
        while (true) {
            CatalogState state = publication.fetchState(verifiedState);
            if (uncoveredXids.stream().allMatch(state.probe()::isVisible)) {
                return state;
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

    private void checkStreamedChanges(TableMapping mapping) {
        SourceTable source = mapping.source();
        if (!relationsByTableName.get(source.name()).stream().allMatch(mapping::isCompatible)) {
            throw DivergenceException.createUnreported(
                    source.name(), "was written while it had other columns, partitions or another replica identity");
        }
        if (!writerXidsByOid.isEmpty() && source.partitions().stream().anyMatch(this::mayBeWrittenByCreator)) {
            throw DivergenceException.createUnreported(
                    source.name(),
                    "has a new partition that the transaction which added it may have written and truncated");
        }
        if (!getLabelVerifier(mapping).hasOnlyCurrentLabels(source, getProbe())) {
            throw DivergenceException.createUnreported(
                    source.name(), "was written with an enum label that may have been renamed since");
        }
    }

    /** The transaction that creates a partition truncates it in place, which neither the stream nor the catalog shows. */
    private boolean mayBeWrittenByCreator(Partition partition) {
        Integer xid = writerXidsByOid.get(partition.oid());
        return xid != null && getProbe().isWrittenSince(partition.attachmentXid(), xid);
    }
}
