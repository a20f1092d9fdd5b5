package dev.lockstep.simulation.engine;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The tables of the simulated bank, as plain Java collections that share no code with the engine. */
final class BankState {
    record Account(long id, int branch, String owner, long balance) {}

    record Posting(long accountId, long amount, Instant time) {}

    final Map<Long, Account> accounts = new TreeMap<>();
    final Map<Integer, String> regionsByBranch = new TreeMap<>();
    final List<Posting> postings = new ArrayList<>();

    BankState copyState() {
        BankState copy = new BankState();
        copy.accounts.putAll(accounts);
        copy.regionsByBranch.putAll(regionsByBranch);
        copy.postings.addAll(postings);
        return copy;
    }
}
