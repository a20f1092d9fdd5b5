package dev.lockstep.simulation.engine;

import dev.lockstep.core.Pools;
import dev.lockstep.simulation.engine.BankState.Account;
import dev.lockstep.simulation.engine.BankState.Posting;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The bank's tables and views: for each its SQL definition, and its from-scratch evaluation in {@link #evaluateRows}. */
enum BankRelation {
    ACCOUNTS("CREATE TABLE accounts (id bigint PRIMARY KEY, branch bigint, owner text, balance bigint)"),
    BRANCHES("CREATE TABLE branches (id bigint PRIMARY KEY, region text)"),
    POSTINGS("CREATE TABLE postings (account_id bigint, amount bigint, posted_at timestamptz)"),
    TOTAL("CREATE MATERIALIZED VIEW total AS SELECT count(*), coalesce(sum(balance), 0) FROM accounts"),
    REGIONS("""
            CREATE MATERIALIZED VIEW regions AS SELECT region, sum(balance), max(balance)
            FROM accounts JOIN branches ON branch = branches.id GROUP BY region"""),
    RICHEST("CREATE MATERIALIZED VIEW richest AS SELECT id, owner FROM accounts ORDER BY balance DESC, id LIMIT 3"),
    RANKED("""
            CREATE MATERIALIZED VIEW ranked AS
            SELECT branch, accounts.id, region, rank() OVER (PARTITION BY branch ORDER BY balance)
            FROM accounts LEFT JOIN branches ON branch = branches.id"""),
    RECENT("""
            CREATE MATERIALIZED VIEW recent AS SELECT account_id, count(*) FROM postings
            WHERE posted_at > now() - interval '3 seconds' GROUP BY account_id"""),
    /** In error about a third of the time. */
    QUOTIENTS("CREATE MATERIALIZED VIEW quotients AS SELECT id, 1000 / (balance % 70) FROM accounts"),
    /** Exists where nodes are added and drained, and exceeds the limits of some workers. */
    PAIRS("""
        CREATE MATERIALIZED VIEW pairs AS SELECT a.branch, count(*)
        FROM accounts a JOIN accounts b ON a.branch = b.branch AND a.balance <> b.balance GROUP BY a.branch"""),
    /** Created and dropped again and again under load, and with a history that expires during a run. */
    POSTED("""
            CREATE MATERIALIZED VIEW posted WITH (history_retention = '2 seconds') AS SELECT owner, sum(amount)
            FROM postings JOIN accounts ON account_id = id GROUP BY owner""");

    static final List<BankRelation> VIEWS = List.of(TOTAL, REGIONS, RICHEST, RANKED, RECENT, QUOTIENTS, PAIRS, POSTED);

    private final String definition;

    BankRelation(String definition) {
        this.definition = definition;
    }

    /** Returns the statement that creates the relation, and places it in {@code pool} if it is a view. */
    String getDefinition(String pool) {
        if (Pools.isDefault(pool)) {
            return definition;
        }
        return definition.contains(" WITH (")
                ? definition.replace(" WITH (", " WITH (pool = '%s', ".formatted(pool))
                : definition.replaceFirst(" AS SELECT", " WITH (pool = '%s')$0".formatted(pool));
    }

    String getSqlName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns whether the relation can be dropped or rebuilt during a run. */
    boolean isTransient() {
        return this == PAIRS || this == POSTED;
    }

    /** Returns whether the first column is a bigint that a {@link Selection} can filter on. */
    boolean hasIntegerKey() {
        return this != REGIONS && this != POSTED;
    }

    RowMultiset evaluateRows(BankState state, long timestamp) {
        RowMultiset rows = new RowMultiset();
        Collection<Account> accounts = state.accounts.values();
        switch (this) {
            case ACCOUNTS -> accounts.forEach(row -> rows.addRow(row.id(), row.branch(), row.owner(), row.balance()));
            case BRANCHES -> state.regionsByBranch.forEach(rows::addRow);
            case POSTINGS -> state.postings.forEach(row -> rows.addRow(row.accountId(), row.amount(), row.time()));
            case TOTAL ->
                rows.addRow(
                        accounts.size(),
                        accounts.stream().mapToLong(Account::balance).sum());
            case REGIONS ->
                summarize(accounts, row -> state.regionsByBranch.get(row.branch()), Account::balance)
                        .forEach((region, balances) -> rows.addRow(region, balances.getSum(), balances.getMax()));
            case RICHEST ->
                accounts.stream()
                        .sorted(Comparator.comparingLong(Account::balance)
                                .reversed()
                                .thenComparingLong(Account::id))
                        .limit(3)
                        .forEach(row -> rows.addRow(row.id(), row.owner()));
            case RANKED ->
                accounts.forEach(row -> rows.addRow(
                        row.branch(), row.id(), state.regionsByBranch.get(row.branch()), computeRank(accounts, row)));
            case RECENT ->
                state.postings.stream()
                        .filter(row -> row.time().toEpochMilli() > timestamp - 3_000)
                        .collect(Collectors.groupingBy(Posting::accountId, Collectors.counting()))
                        .forEach(rows::addRow);
            case QUOTIENTS -> {
                if (accounts.stream().anyMatch(row -> row.balance() % 70 == 0)) {
                    return RowMultiset.ERROR;
                }
                accounts.forEach(row -> rows.addRow(row.id(), 1000 / (row.balance() % 70)));
            }
            case PAIRS ->
                accounts.stream()
                        .flatMap(row -> accounts.stream()
                                .filter(other -> other.branch() == row.branch() && other.balance() != row.balance()))
                        .collect(Collectors.groupingBy(Account::branch, Collectors.counting()))
                        .forEach(rows::addRow);
            case POSTED ->
                summarize(state.postings, row -> findOwner(state, row), Posting::amount)
                        .forEach((owner, amounts) -> rows.addRow(owner, amounts.getSum()));
        }
        return rows;
    }

    private static long computeRank(Collection<Account> accounts, Account row) {
        return 1
                + accounts.stream()
                        .filter(other -> other.branch() == row.branch() && other.balance() < row.balance())
                        .count();
    }

    private static @Nullable String findOwner(BankState state, Posting posting) {
        Account account = state.accounts.get(posting.accountId());
        return account == null ? null : account.owner();
    }

    /** Groups {@code rows} by a joined key, leaving out those without a match. */
    private static <T> Map<String, LongSummaryStatistics> summarize(
            Collection<T> rows, Function<T, @Nullable String> joinedKey, ToLongFunction<T> value) {
        return rows.stream()
                .filter(row -> joinedKey.apply(row) != null)
                .collect(Collectors.groupingBy(joinedKey, Collectors.summarizingLong(value)));
    }
}
