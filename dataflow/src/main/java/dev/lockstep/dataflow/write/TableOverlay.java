package dev.lockstep.dataflow.write;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.CommitConditions;
import dev.lockstep.change.StatementChanges;
import dev.lockstep.core.Batch;
import dev.lockstep.core.HeapPoolMemory;
import dev.lockstep.core.PoolMemory;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.dataflow.table.KeyNormalizer;
import dev.lockstep.dataflow.write.InputMeter.Clause;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Evaluates statements on one table without changing it. Workers use it to vote, and gateways to answer the statements of
 * an open transaction. Statements are added in their order; their outcomes are complete after {@link #finishStatements}.
 *
 * <p>The overlay holds only the rows that a change names or inserts. A statement that scans is kept as a rule, which a held
 * row catches up with when it is next used. All other rows pass through all rules in one scan, and are not kept.
 */
public final class TableOverlay {
    private static final long MAX_GARBAGE_BYTES = 4 << 20;
    private static final int MAX_CACHED_EVALUATOR_COUNT = 256;
    private static final int MAX_CACHED_SHAPE_BYTES = 256 << 10;
    private static final long[] NO_WORDS = {};

    private final TableDefinition table;
    private final StoredRows storedRows;
    private final long[] initialHashes;
    private final boolean keepsValues;
    private final boolean isFirstVersion;
    private final ValuePool pool;
    private final OverlayStore store;
    private final KeyNormalizer keyNormalizer;
    private final int[] keyColumns;
    private final Map<ChangeShape, ChangeEvaluator> evaluators = new HashMap<>();
    private final List<Rule> rules = new ArrayList<>();
    private final Set<ChangeShape> trimmedKeyShapes = new HashSet<>();
    private final OverlayRow row;
    private final long[] changeWords;
    private int finishedRuleCount;
    private long sweptPoolBytes;
    private long cachedShapeBytes;

    /** @param scanIndex the number of earlier rules of the same transaction */
    private record Rule(
            TransactionEvaluation transaction,
            int statementIndex,
            int scanIndex,
            ChangeShape shape,
            ChangeEvaluator evaluator) {}

    /** @param keepsValues whether any change will {@linkplain ChangeKind#readsRows read rows}; otherwise only keys are held */
    public TableOverlay(TableDefinition table, StoredRows storedRows, boolean keepsValues) {
        this(table, storedRows, keepsValues, new HeapPoolMemory(), false);
    }

    /** @param isFirstVersion whether to repeat the outcomes of {@link CommitConditions#FIRST_VERSION} */
    TableOverlay(
            TableDefinition table,
            StoredRows storedRows,
            boolean keepsValues,
            PoolMemory memory,
            boolean isFirstVersion) {
        this.isFirstVersion = isFirstVersion;
        this.pool = new ValuePool(memory);
        this.table = table;
        this.storedRows = storedRows;
        ValuePool constants = new ValuePool();
        initialHashes = storedRows.listInitialValues().stream()
                .mapToLong(value -> constants.hash(Evaluator.evaluateConstant(value, constants)))
                .toArray();
        this.keepsValues = keepsValues;
        store = new OverlayStore(table, keepsValues, pool, memory);
        keyNormalizer = new KeyNormalizer(table);
        keyColumns = Ints.toArray(table.primaryKey());
        row = new OverlayRow(table.columns().size());
        changeWords = new long[row.width];
    }

    public long getSizeBytes() {
        return store.getSizeBytes() + pool.getSizeBytes();
    }

    /** Evaluates consecutive statements of a transaction, whose handles are in {@code changePool}, with one lookup. Key probes affect no outcome, and are skipped. */
    public void addStatements(
            TransactionEvaluation transaction, List<StatementChanges> statements, ValuePool changePool) {
        if (!keepsValues && !table.hasPrimaryKey()) {
            return;
        }
        int[] entries = table.hasPrimaryKey()
                ? openEntries(collectKeys(statements, kind -> !kind.isMultiRow(), changePool))
                : null;
        int[][] paddedEntries = openPaddedEntries(collectKeys(statements, ChangeKind::hasTrimmedKey, changePool));
        int trimmedKeyCount = 0;
        int keyCount = 0;
        for (StatementChanges statement : statements) {
            for (int index = statement.from(); index < statement.to(); index++) {
                ChangeList.Group group = statement.getGroup(index);
                ChangeEvaluator evaluator = getEvaluator(group.shape());
                if (group.shape().getKind().hasTrimmedKey()) {
                    trimmedKeyShapes.add(group.shape());
                }
                if (group.shape().getKind().isBroadcast()) {
                    int scanIndex = !rules.isEmpty() && rules.getLast().transaction == transaction
                            ? rules.getLast().scanIndex + 1
                            : 0;
                    rules.add(new Rule(transaction, statement.statementIndex(), scanIndex, group.shape(), evaluator));
                } else if (!transaction.exceedsLimit() && group.shape().getKind() != ChangeKind.PROBE_PADDED_KEY) {
                    int[] changedEntries = group.shape().getKind().hasTrimmedKey()
                            ? paddedEntries[trimmedKeyCount++]
                            : new int[] {entries == null ? store.addEntry() : entries[keyCount++]};
                    for (int entry : changedEntries) {
                        store.loadRow(entry, row);
                        applyNewRules();
                        loadChangeWords(group, statement.rows()[index], changePool);
                        evaluator.applyChange(transaction, statement.statementIndex(), row, changeWords, true);
                        store.storeRow(entry, row);
                        finishRow();
                    }
                }
            }
        }
    }

    /** Adds to {@code transaction}, for each {@link ChangeKind#PROBE_PADDED_KEY} of {@code statement}, whether a row has its key. */
    void probeKeys(TransactionEvaluation transaction, StatementChanges statement, ValuePool changePool) {
        Batch keys = collectKeys(List.of(statement), _ -> true, changePool);
        int[] varcharIndexes = IntStream.range(0, keyColumns.length)
                .filter(index -> table.columns().get(keyColumns[index]).type().kind() == TypeKind.VARCHAR)
                .toArray();
        for (int keyIndex : varcharIndexes) {
            long[] words = keys.getColumn(keyIndex);
            for (int index = 0; index < keys.getRowCount(); index++) {
                words[index] = TextWords.fromString(
                        CharMatcher.is(' ').trimTrailingFrom(TextWords.toString(words[index], pool)), pool);
            }
        }
        int[][] paddedEntries = openPaddedEntries(keys);
        for (int index = statement.from(); index < statement.to(); index++) {
            ChangeList.Group group = statement.getGroup(index);
            BitSet paddedColumns =
                    Expressions.getReferencedColumns(group.shape().getRule().predicate());
            boolean isFound = false;
            for (int entry : paddedEntries[index - statement.from()]) {
                store.loadRow(entry, row);
                applyNewRules();
                row.beginRead(transaction);
                loadChangeWords(group, statement.rows()[index], changePool);
                isFound |= row.isPresent
                        && Arrays.stream(varcharIndexes)
                                .allMatch(keyIndex -> paddedColumns.get(keyColumns[keyIndex])
                                        || row.words[keyColumns[keyIndex]] == changeWords[keyIndex]);
                store.storeRow(entry, row);
                finishRow();
            }
            transaction.addProbe(isFound);
        }
    }

    /** Applies the rules that were added since the last call to all rows. */
    public void finishStatements() {
        if (finishedRuleCount == rules.size()) {
            return;
        }
        for (int entry = 0; entry < store.getEntryCount(); entry++) {
            store.loadRow(entry, row);
            applyNewRules();
            store.storeRow(entry, row);
            finishRow();
        }
        List<Rule> scanningRules = listScanningRules();
        if (scanningRules.size() > finishedRuleCount) {
            try (RuleSelector selector = new RuleSelector(storedRows.estimateScanSize())) {
                storedRows.scanRows(
                        Lists.transform(scanningRules, rule -> rule.shape.getRule()),
                        finishedRuleCount,
                        scanningRules.stream().anyMatch(TableOverlay::metersUnselectedRows),
                        (rows, rowPool) -> scanRows(scanningRules, selector, rows, rowPool));
            }
        }
        finishedRuleCount = rules.size();
    }

    /** Returns false if the statements so far have the same outcomes whether or not the table stores {@code rows}. */
    public boolean dependsOnRows(Batch rows, ValuePool rowPool) {
        BitSet selection = new BitSet();
        try (RuleSelector selector = new RuleSelector(0)) {
            listScanningRules().forEach(rule -> selector.selectRows(rule.shape, rows, rowPool, selection));
            // The overlay holds no entry for a padded key that was absent.
            trimmedKeyShapes.forEach(shape -> selector.selectRows(shape, rows, rowPool, selection));
        }
        boolean isDependent = !selection.isEmpty();
        for (int index = 0; table.hasPrimaryKey() && index < rows.getRowCount() && !isDependent; index++) {
            row.loadStoredRow(rows, index, rowPool, pool);
            isDependent = store.findEntry(row) != OverlayStore.ABSENT;
            finishRow();
        }
        return isDependent;
    }

    /**
     * Returns the rules that see stored rows. The TRUNCATE of a discarded transaction hides the rows only from that
     * transaction's own later rules, so it takes part in the scan if any rule follows.
     */
    private List<Rule> listScanningRules() {
        int count = 0;
        for (int index = 0; index < rules.size(); index++) {
            Rule rule = rules.get(index);
            if (rule.shape.getKind() != ChangeKind.TRUNCATE) {
                count = index + 1;
            } else if (isFirstVersion || !rule.transaction.isDiscarded()) {
                break;
            }
        }
        return rules.subList(0, count);
    }

    /**
     * Applies the rules to the stored rows that the overlay does not hold, and returns false if no rule is left. Replicas
     * order the rows of a batch differently, so a rule is dropped only between batches.
     */
    private boolean scanRows(List<Rule> scanningRules, RuleSelector selector, Batch rows, ValuePool rowPool) {
        scanningRules.forEach(rule -> meterPredicate(rule, rows, rowPool));
        List<BitSet> selections = scanningRules.stream()
                .map(rule -> selectRows(rule, selector, rows, rowPool))
                .toList();
        List<Rule> activeRules = new ArrayList<>();
        BitSet candidates = new BitSet();
        for (int index = 0; index < scanningRules.size(); index++) {
            if (!scanningRules.get(index).transaction.exceedsLimit()) {
                activeRules.add(scanningRules.get(index));
                candidates.or(selections.get(index));
            }
        }
        for (int index = candidates.nextSetBit(0); index >= 0; index = candidates.nextSetBit(index + 1)) {
            row.loadStoredRow(rows, index, rowPool, pool);
            if (store.findEntry(row) == OverlayStore.ABSENT) {
                activeRules.forEach(rule -> applyRule(rule, false));
            }
            finishRow();
        }
        return !activeRules.isEmpty();
    }

    private static boolean metersUnselectedRows(Rule rule) {
        return rule.scanIndex >= InputMeter.FREE_SCAN_COUNT
                || rule.transaction.getInputMeter().isCostly(rule.statementIndex, Clause.PREDICATE);
    }

    /** Counts a batch before its evaluation, which cannot be interrupted. */
    private static void meterPredicate(Rule rule, Batch rows, ValuePool rowPool) {
        if (rule.transaction.exceedsLimit()) {
            return;
        }
        InputMeter meter = rule.transaction.getInputMeter();
        meter.addScannedRows(rule.scanIndex, rows.getRowCount());
        if (meter.isCostly(rule.statementIndex, Clause.PREDICATE)) {
            BitSet allRows = new BitSet();
            allRows.set(0, rows.getRowCount());
            rule.evaluator.meterRows(meter, rule.statementIndex, Clause.PREDICATE, rows, allRows, rowPool);
        }
    }

    /** Returns the rows for which the rule's predicate is true or fails, and counts them for its assignments. */
    private static BitSet selectRows(Rule rule, RuleSelector selector, Batch rows, ValuePool rowPool) {
        BitSet selection = new BitSet(0);
        if (!rule.transaction.exceedsLimit()) {
            selector.selectRows(rule.shape, rows, rowPool, selection);
            InputMeter meter = rule.transaction.getInputMeter();
            if (meter.isCostly(rule.statementIndex, Clause.ASSIGNMENTS)) {
                rule.evaluator.meterRows(meter, rule.statementIndex, Clause.ASSIGNMENTS, rows, selection, rowPool);
            }
        }
        return selection;
    }

    private void applyNewRules() {
        while (row.appliedRuleCount < rules.size()) {
            Rule rule = rules.get(row.appliedRuleCount++);
            if (!rule.transaction.exceedsLimit()) {
                applyRule(rule, true);
            }
        }
    }

    private void applyRule(Rule rule, boolean isHeld) {
        rule.evaluator.applyChange(rule.transaction, rule.statementIndex, row, NO_WORDS, isHeld);
    }

    private ChangeEvaluator getEvaluator(ChangeShape shape) {
        ChangeEvaluator evaluator = evaluators.get(shape);
        if (evaluator == null) {
            if (evaluators.size() > MAX_CACHED_EVALUATOR_COUNT || cachedShapeBytes > MAX_CACHED_SHAPE_BYTES) {
                evaluators.clear();
                cachedShapeBytes = 0;
            }
            evaluator = new ChangeEvaluator(shape, table, initialHashes, pool);
            evaluators.put(shape, evaluator);
            cachedShapeBytes += shape.getSizeBytes();
        }
        return evaluator;
    }

    /** Returns the normalized key of each change whose kind {@code isSelected} accepts. */
    private Batch collectKeys(
            List<StatementChanges> statements, Predicate<ChangeKind> isSelected, ValuePool changePool) {
        Batch keys = new Batch(keyColumns.length);
        for (StatementChanges statement : statements) {
            for (int index = statement.from(); index < statement.to(); index++) {
                ChangeList.Group group = statement.getGroup(index);
                ChangeKind kind = group.shape().getKind();
                if (isSelected.test(kind)) {
                    int keyRow = keys.addRow(1);
                    for (int column = 0; column < keyColumns.length; column++) {
                        long word = group.words()
                                .getWord(
                                        kind.isInsert() ? keyColumns[column] : column,
                                        statement.rows()[index]);
                        keys.getColumn(column)[keyRow] = pool.importWord(word, changePool);
                    }
                }
            }
        }
        if (!keys.isEmpty()) {
            keyNormalizer.normalizeKeys(keys.getColumns(), keys.getRowCount(), pool);
        }
        return keys;
    }

    /** Returns the entries of each trimmed key. It resolves all keys at once, because an evaluation may sweep the pool, and with it the keys. */
    private int[][] openPaddedEntries(Batch trimmedKeys) {
        if (!trimmedKeys.isEmpty()) {
            storedRows.lookUpTrimmedKeys(trimmedKeys, pool, this::holdNewRows);
        }
        int[][] entries = new int[trimmedKeys.getRowCount()][];
        Arrays.setAll(entries, index -> store.findPaddedEntries(trimmedKeys.copyRow(index)));
        return entries;
    }

    /** Returns the entry of each key, after loading the stored rows of the keys that had none. */
    private int[] openEntries(Batch keys) {
        int[] entries = new int[keys.getRowCount()];
        Batch newKeys = new Batch(keyColumns.length);
        for (int index = 0; index < entries.length; index++) {
            int nextEntry = store.getEntryCount();
            int keyRow = index;
            entries[index] = store.findOrAddEntry(column -> keys.getWord(column, keyRow));
            if (entries[index] == nextEntry) {
                newKeys.appendRow(keys, index, 1);
            }
        }
        if (!newKeys.isEmpty()) {
            storedRows.lookUpRows(newKeys, pool, this::holdRows);
        }
        return entries;
    }

    private boolean holdRows(Batch rows, ValuePool rowPool) {
        for (int index = 0; index < rows.getRowCount(); index++) {
            row.loadStoredRow(rows, index, rowPool, pool);
            store.storeRow(store.findEntry(row), row);
        }
        return true;
    }

    /** Holds the rows whose keys have no entry yet. */
    private boolean holdNewRows(Batch rows, ValuePool rowPool) {
        for (int index = 0; index < rows.getRowCount(); index++) {
            row.loadStoredRow(rows, index, rowPool, pool);
            int nextEntry = store.getEntryCount();
            if (store.findOrAddEntry(column -> row.words[keyColumns[column]]) == nextEntry) {
                store.storeRow(nextEntry, row);
            }
        }
        return true;
    }

    /** Loads the words of a change. An insert gets the normalized key, which {@link #row} holds. */
    private void loadChangeWords(ChangeList.Group group, int groupRow, ValuePool changePool) {
        for (int index = 0; index < group.shape().getWordCount(); index++) {
            changeWords[index] =
                    keepsValues ? pool.importWord(group.words().getWord(index, groupRow), changePool) : Words.NULL;
        }
        if (group.shape().getKind().isInsert()) {
            for (int column : keyColumns) {
                changeWords[column] = row.words[column];
            }
        }
    }

    private void finishRow() {
        WorkBudget.chargeCurrent(WorkBudget.UNITS_PER_ROW);
        if (pool.getSizeBytes() > sweptPoolBytes + MAX_GARBAGE_BYTES) {
            pool.sweep();
            sweptPoolBytes = pool.getSizeBytes();
        }
    }
}
