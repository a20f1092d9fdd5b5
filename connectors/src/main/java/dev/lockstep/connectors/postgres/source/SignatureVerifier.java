package dev.lockstep.connectors.postgres.source;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lockstep.connectors.postgres.source.Positions.TableValue;
import dev.lockstep.connectors.postgres.source.SourceTable.Partition;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares a table's signature, its {@link TableValue}s, with the verified one. The signature consists of OIDs and of versions of
 * catalog rows, so a statement changes it even if another has reverted its effect.
 *
 * @param verifiedValues the verified signatures, by position name
 */
record SignatureVerifier(TableMapping mapping, Map<String, Long> verifiedValues) {
    /**
     * @param verifiedTable the table that verifiedValues describe, or null at an attempt's first verification
     * @throws DivergenceException if rows may have changed unreported
     */
    void checkSignature(@Nullable SourceTable verifiedTable, PartitionVerifier partitions) throws SQLException {
        if (hasChanged(TableValue.OID)) {
            throw HistoryVerifier.createReplacementFailure(mapping);
        }
        checkColumns();
        checkBindings();
        checkFormerParents();
        checkPersistence();
        Set<Partition> known = Set.copyOf(listKnownPartitions(verifiedTable));
        Set<Partition> current = Set.copyOf(mapping.source().partitions());
        if (!current.containsAll(known) || !partitions.wereAddedEmpty(Sets.difference(current, known))) {
            throw createFailure("may have gained or lost rows with an attached, removed or rewritten partition");
        }
    }

    private void checkColumns() {
        if (hasChanged(TableValue.FINGERPRINT)) {
            throw createFailure("has changed the type of a column");
        }
        // A rewrite changes values only together with an ALTER of their column, so either one alone is harmless.
        if (hasChanged(TableValue.COLUMNS) && hasChanged(TableValue.FILE)) {
            throw createFailure("was rewritten");
        }
        // The stream identifies columns by name, and moving a name changes both columns.
        if (hasChanged(TableValue.COLUMNS) && hasChanged(TableValue.OMITTED_COLUMNS)) {
            throw createFailure("has changed both a copied and an omitted column, which may have swapped their names");
        }
        if (getVerifiedValue(TableValue.KEY) != null && hasChanged(TableValue.KEY)) {
            throw createFailure("has a new key constraint, so it may have had duplicate keys");
        }
    }

    private void checkBindings() {
        Long bindingsHash = getVerifiedValue(TableValue.BINDINGS);
        if (bindingsHash == null) {
            if (mapping.table().listVisibleColumns().stream()
                    .anyMatch(index -> mapping.getBaseType(index)
                            .needsCast(mapping.table().columns().get(index).type()))) {
                throw createFailure("has char(n) or real values that release 0.1.0 has copied incorrectly");
            }
            return;
        }
        SourceTable source = mapping.source();
        int knownCount = findPrefixLength(source.labels().size(), source::describeBindings, bindingsHash);
        Long versionsHash = getVerifiedValue(TableValue.LABELS);
        if (knownCount < 0
                || (versionsHash != null
                        && versionsHash != Positions.hashText(source.describeLabelVersions(knownCount)))) {
            throw createFailure("has a renamed column or enum label or an altered type");
        }
        if (source.labels().stream().skip(knownCount).anyMatch(SourceTable.Label::isNested)) {
            throw createFailure("has a new enum label inside a domain, range or composite type");
        }
    }

    /**
     * The changes of a table that is briefly a partition are published as its root's, with that table's row filter. Attaching and
     * detaching a table update the catalog rows of all its columns.
     */
    private void checkFormerParents() {
        Long verifiedXids = getVerifiedValue(TableValue.ROOT_COLUMNS);
        long changedBits = verifiedXids == null ? -1 : verifiedXids ^ TableValue.ROOT_COLUMNS.computeValue(mapping);
        if (mapping.source().isPublishedViaRoot()
                && hasChanged(TableValue.COLUMNS)
                && (int) changedBits != 0
                && changedBits >>> Integer.SIZE != 0) {
            throw createFailure("may have been written while it was a partition of another published table");
        }
    }

    /**
     * SET UNLOGGED and SET LOGGED rewrite the table, and the writes between them are not in the log. PostgreSQL refuses them for a
     * table that a publication names. Unlike TRUNCATE and VACUUM FULL, they replace the TOAST table.
     */
    private void checkPersistence() {
        SourceTable source = mapping.source();
        if (hasChanged(TableValue.FILE)
                && !source.isListed()
                && (source.toastOid() == 0 || hasChanged(TableValue.TOAST))) {
            throw createFailure("has a new file, so it may have been UNLOGGED; a publication FOR TABLE prevents that");
        }
    }

    /** Returns the verified partitions. Only their hash is saved, so without verifiedTable they must be the oldest current ones. */
    private List<Partition> listKnownPartitions(@Nullable SourceTable verifiedTable) {
        SourceTable source = mapping.source();
        if (verifiedTable != null && verifiedTable.structure().equals(source.structure())) {
            return verifiedTable.partitions();
        }
        int knownCount = findPrefixLength(
                source.partitions().size(),
                source::describeStructure,
                requireNonNull(getVerifiedValue(TableValue.STRUCTURE)));
        if (knownCount < 0) {
            throw createFailure(
                    "has a replaced column or a removed or rewritten partition, or has left its publication");
        }
        return source.partitions().subList(0, knownCount);
    }

    /** Returns the length of the prefix whose description has expectedHash, or -1 if the list has not merely grown. */
    private static int findPrefixLength(int maxLength, IntFunction<String> describer, long expectedHash) {
        int length = maxLength;
        while (length >= 0 && Positions.hashText(describer.apply(length)) != expectedHash) {
            length--;
        }
        return length;
    }

    private boolean hasChanged(TableValue value) {
        return !Objects.equals(getVerifiedValue(value), value.computeValue(mapping));
    }

    private @Nullable Long getVerifiedValue(TableValue value) {
        return verifiedValues.get(value.getPositionName(mapping));
    }

    private DivergenceException createFailure(String change) {
        return DivergenceException.createUnreported(mapping.table().name(), change);
    }
}
