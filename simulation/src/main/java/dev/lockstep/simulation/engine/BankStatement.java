package dev.lockstep.simulation.engine;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.RowRule;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * One SQL write, as a change for the engine and as a function of the model.
 *
 * @param model applies the statement and returns its row count, or throws PostgreSQL's error
 */
record BankStatement(BiConsumer<Catalog, ChangeSegmentBuilder> encoder, ToLongFunction<BankState> model) {
    /** Few accounts, so that the transactions of one timestamp depend on each other. */
    private static final int HOT_ACCOUNT_COUNT = 6;

    static BankStatement createRandom(RandomGenerator random, long nowMillis) {
        long id = random.nextInt(HOT_ACCOUNT_COUNT);
        int branch = random.nextInt(BankChange.BRANCH_COUNT);
        long amount = random.nextInt(60);
        return switch (random.nextInt(10)) {
            case 0 ->
                forChange(
                        id, new BankChange.OpenAccount(new BankState.Account(id, branch, "owner through SQL", amount)));
            case 1 -> forChange(id, new BankChange.CloseAccount(id));
            case 2 ->
                forChange(id, new BankChange.Post(new BankState.Posting(id, amount, Instant.ofEpochMilli(nowMillis))));
            case 3 ->
                new BankStatement(createEncoder("DELETE FROM postings WHERE account_id = " + id), state -> {
                    int oldCount = state.postings.size();
                    state.postings.removeIf(posting -> posting.accountId() == id);
                    return (long) oldCount - state.postings.size();
                });
            case 4 ->
                new BankStatement(
                        createEncoder(
                                "UPDATE accounts SET balance = balance + 20 / (balance % 16) WHERE branch = " + branch),
                        state -> creditAccounts(
                                state, account -> account.branch() == branch, BankStatement::computeBonus));
            case 5, 6, 7 ->
                new BankStatement(
                        createEncoder(
                                "UPDATE accounts SET balance = balance - %d WHERE id = %d AND balance >= %1$d"
                                        .formatted(amount, id),
                                id),
                        state -> creditAccounts(
                                state, account -> account.id() == id && account.balance() >= amount, _ -> -amount));
            default -> forChange(id, new BankChange.Credit(id, amount));
        };
    }

    private static BankStatement forChange(long accountId, BankChange change) {
        return new BankStatement(
                (catalog, builder) ->
                        change.appendTo(table -> BankChange.createDraft(catalog.getTable(table), builder)),
                state -> {
                    boolean exists = state.accounts.containsKey(accountId);
                    if (exists && change instanceof BankChange.OpenAccount) {
                        throw new LockstepException(ErrorCode.UNIQUE_VIOLATION, "accountId=" + accountId);
                    }
                    change.applyTo(state);
                    return exists || change instanceof BankChange.OpenAccount || change instanceof BankChange.Post
                            ? 1
                            : 0;
                });
    }

    /** {@code key} is empty for a statement that scans. */
    private static BiConsumer<Catalog, ChangeSegmentBuilder> createEncoder(String sql, long... key) {
        return (catalog, builder) -> {
            Statement statement = Binder.bind(catalog, SqlParser.parse(sql).getFirst(), List.of())
                    .statement();
            if (statement instanceof Statement.Delete delete) {
                builder.addChange(ChangeShape.forDeleteWhere(delete.table().definition(), delete.predicate()));
                return;
            }
            Statement.Update update = (Statement.Update) statement;
            Statement.Assignment assignment = update.assignments().getFirst();
            RowRule rule = new RowRule(
                    List.of(new RowRule.Assignment(assignment.columnIndex(), assignment.value())), update.predicate());
            TableDefinition table = update.table().definition();
            builder.addChange(
                    key.length == 0
                            ? ChangeShape.forUpdateWhere(table, rule)
                            : ChangeShape.forUpdateByRule(table, rule),
                    key);
        };
    }

    private static long computeBonus(BankState.Account account) {
        if (account.balance() % 16 == 0) {
            throw new LockstepException(ErrorCode.DIVISION_BY_ZERO, "account=" + account);
        }
        return 20 / (account.balance() % 16);
    }

    private static long creditAccounts(
            BankState state, Predicate<BankState.Account> filter, ToLongFunction<BankState.Account> amounts) {
        List<BankState.Account> matches =
                state.accounts.values().stream().filter(filter).toList();
        matches.forEach(account -> new BankChange.Credit(account.id(), amounts.applyAsLong(account)).applyTo(state));
        return matches.size();
    }
}
