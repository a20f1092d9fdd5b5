package dev.lockstep.simulation.engine;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeDraft.Role;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.simulation.engine.BankState.Account;
import dev.lockstep.simulation.engine.BankState.Posting;
import java.time.Instant;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One change to the bank, which can be applied to the model and encoded for the engine. Most do not commute. */
sealed interface BankChange {
    int ACCOUNT_COUNT = 40;
    int BRANCH_COUNT = 6;

    void applyTo(BankState state);

    /** {@code drafts} returns the draft of a table by name. */
    void appendTo(Function<String, ChangeDraft> drafts);

    static BankChange createRandom(RandomGenerator random, long nowMillis) {
        long id = random.nextInt(ACCOUNT_COUNT);
        int branch = random.nextInt(BRANCH_COUNT);
        return switch (random.nextInt(12)) {
            case 0, 1, 2 ->
                new OpenAccount(new Account(id, branch, "owner number " + random.nextInt(9), random.nextInt(100)));
            case 3 -> new CloseAccount(id);
            case 4 -> new MoveAccount(id, branch);
            case 5 -> new SetRegion(branch, "region " + random.nextInt(3));
            case 6 -> new Post(new Posting(id, random.nextInt(-50, 50), Instant.ofEpochMilli(nowMillis)));
            default -> new Credit(id, random.nextInt(-50, 50));
        };
    }

    record OpenAccount(Account account) implements BankChange {
        @Override
        public void applyTo(BankState state) {
            state.accounts.put(account.id(), account);
        }

        @Override
        public void appendTo(Function<String, ChangeDraft> drafts) {
            insertRow(
                    drafts.apply("accounts"),
                    account.id(),
                    (long) account.branch(),
                    account.owner(),
                    account.balance());
        }
    }

    record CloseAccount(long id) implements BankChange {
        @Override
        public void applyTo(BankState state) {
            state.accounts.remove(id);
        }

        @Override
        public void appendTo(Function<String, ChangeDraft> drafts) {
            drafts.apply("accounts").putValue(Role.KEY, 0, id).appendDelete();
        }
    }

    record MoveAccount(long id, int branch) implements BankChange {
        @Override
        public void applyTo(BankState state) {
            state.accounts.computeIfPresent(id, (_, old) -> new Account(id, branch, old.owner(), old.balance()));
        }

        @Override
        public void appendTo(Function<String, ChangeDraft> drafts) {
            drafts.apply("accounts")
                    .putValue(Role.KEY, 0, id)
                    .putValue(Role.VALUE, 1, (long) branch)
                    .appendUpdate();
        }
    }

    record Credit(long id, long amount) implements BankChange {
        @Override
        public void applyTo(BankState state) {
            state.accounts.computeIfPresent(
                    id, (_, old) -> new Account(id, old.branch(), old.owner(), old.balance() + amount));
        }

        @Override
        public void appendTo(Function<String, ChangeDraft> drafts) {
            drafts.apply("accounts")
                    .putValue(Role.KEY, 0, id)
                    .putValue(Role.ADDEND, 3, amount)
                    .appendUpdate();
        }
    }

    record SetRegion(int branch, String region) implements BankChange {
        @Override
        public void applyTo(BankState state) {
            state.regionsByBranch.put(branch, region);
        }

        @Override
        public void appendTo(Function<String, ChangeDraft> drafts) {
            insertRow(drafts.apply("branches"), (long) branch, region);
        }
    }

    record Post(Posting posting) implements BankChange {
        @Override
        public void applyTo(BankState state) {
            state.postings.add(posting);
        }

        @Override
        public void appendTo(Function<String, ChangeDraft> drafts) {
            insertRow(drafts.apply("postings"), posting.accountId(), posting.amount(), posting.time());
        }
    }

    /** Returns a draft of the columns with which a table was created. */
    static ChangeDraft createDraft(CatalogTable table, ChangeSegmentBuilder builder) {
        return new ChangeDraft(table.definition().withLeadingColumns(table.getOriginalColumnCount()), builder);
    }

    private static void insertRow(ChangeDraft draft, Object... values) {
        IntStream.range(0, values.length).forEach(column -> draft.putValue(Role.VALUE, column, values[column]));
        draft.appendInsert();
    }
}
