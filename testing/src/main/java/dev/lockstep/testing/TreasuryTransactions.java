package dev.lockstep.testing;

import com.google.common.collect.ImmutableList;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Treasury transactions as SQL, over so few keys and with such extreme values that every view family gets rows. */
public final class TreasuryTransactions {
    private static final int BRANCH_COUNT = 20;
    private static final int COUNTERPARTY_COUNT = 40;
    private static final int CUSTOMER_COUNT = 60;
    private static final int ACCOUNT_COUNT = 600;
    private static final ImmutableList<String> REGIONS =
            splitWords("alpine adriatic baltic benelux danube iberia nordic rhine seine thames");
    private static final ImmutableList<String> SECTORS =
            splitWords("banks energy funds industry insurers retail sovereign technology transport utilities");
    private static final ImmutableList<String> PRODUCTS =
            splitWords("current savings card loan mortgage deposit escrow custody repo nostro");
    private static final ImmutableList<String> CHANNELS =
            splitWords("card sepa instant mobile swift atm branch direct_debit internal settlement");
    private static final ImmutableList<String> CURRENCIES = splitWords("EUR USD JPY");
    private static final ImmutableList<String> COUNTRIES = splitWords("IT DE FR");
    private static final ImmutableList<String> LABELS = splitWords("first second institutional");

    private final Random random = new Random(1);
    private int transactionId;

    public String generateLoad() {
        return repeat(
                        CURRENCIES.size(),
                        id -> "INSERT INTO fx_rates VALUES ('%s', 0.9%d1234)".formatted(CURRENCIES.get(id), id))
                + repeat(
                        BRANCH_COUNT,
                        id -> "INSERT INTO branches VALUES (%d, 'Branch %d', '%s', '%s')"
                                .formatted(id, id, REGIONS.get(id % 10), pick(COUNTRIES)))
                + repeat(
                        COUNTERPARTY_COUNT,
                        id -> "INSERT INTO counterparties VALUES (%d, 'Counterparty %d', '%s', '%s', %s)"
                                .formatted(id, id, SECTORS.get(id % 10), pick(LABELS), generateAmount()))
                + repeat(
                        CUSTOMER_COUNT,
                        id -> "INSERT INTO customers VALUES (%d, 'Customer %d', '%s', '%s', %d)"
                                .formatted(id, id, pick(LABELS), pick(COUNTRIES), generateRiskScore()))
                + repeat(ACCOUNT_COUNT, id -> generateAccount(id, generateAmount()));
    }

    /** Returns transfers between accounts of one currency, and changes to every reference table. */
    public String generateTraffic(int transferCount, Instant time) {
        return repeat(transferCount, _ -> generateTransfer(time)) + repeat(6, _ -> generateReferenceChange());
    }

    private String generateAccount(int id, BigDecimal balance) {
        Integer counterpartyId = random.nextBoolean() ? random.nextInt(COUNTERPARTY_COUNT) : null;
        return "INSERT INTO accounts VALUES (%d, %d, %d, %s, '%s', '%s', %s, %s)"
                .formatted(
                        id,
                        random.nextInt(CUSTOMER_COUNT),
                        random.nextInt(BRANCH_COUNT),
                        counterpartyId,
                        CURRENCIES.get(id % CURRENCIES.size()),
                        pick(PRODUCTS),
                        balance,
                        balance);
    }

    private String generateTransfer(Instant time) {
        int debtorId = random.nextInt(random.nextBoolean() ? 5 : ACCOUNT_COUNT);
        int creditorId = (debtorId + CURRENCIES.size() * random.nextInt(ACCOUNT_COUNT)) % ACCOUNT_COUNT;
        BigDecimal amount = generateAmount().abs();
        String channel = pick(CHANNELS);
        transactionId++;
        return formatLeg(debtorId, amount.negate(), channel, time) + ";\n"
                + formatLeg(creditorId, amount, channel, time);
    }

    private String formatLeg(int accountId, BigDecimal amount, String channel, Instant time) {
        return "UPDATE accounts SET balance = balance + %s WHERE account_id = %d; INSERT INTO postings VALUES (%d, %d, %s, '%s', '%s')"
                .formatted(amount, accountId, transactionId, accountId, amount, channel, time);
    }

    private String generateReferenceChange() {
        int customerId = random.nextInt(CUSTOMER_COUNT);
        return switch (random.nextInt(9)) {
            case 0 ->
                "UPDATE customers SET risk_score = %d, country = '%s' WHERE customer_id = %d"
                        .formatted(generateRiskScore(), pick(COUNTRIES), customerId);
            case 1 ->
                "UPDATE accounts SET branch_id = %d, product = '%s' WHERE account_id = %d"
                        .formatted(random.nextInt(BRANCH_COUNT), pick(PRODUCTS), random.nextInt(20));
            case 2 -> generateAccount(ACCOUNT_COUNT + ++transactionId, BigDecimal.ZERO);
            case 3, 4 ->
                "INSERT INTO watchlist VALUES (%d, '%s') ON CONFLICT DO NOTHING".formatted(customerId, pick(LABELS));
            case 5 -> "DELETE FROM watchlist WHERE customer_id %% 5 = %d".formatted(customerId % 5);
            case 6 ->
                "UPDATE branches SET region = '%s' WHERE branch_id = %d"
                        .formatted(pick(REGIONS), random.nextInt(BRANCH_COUNT));
            case 7 ->
                "UPDATE counterparties SET sector = '%s' WHERE counterparty_id = %d"
                        .formatted(pick(SECTORS), random.nextInt(COUNTERPARTY_COUNT));
            default ->
                "UPDATE fx_rates SET eur_rate = eur_rate * 1.0123 WHERE currency = '%s'".formatted(pick(CURRENCIES));
        };
    }

    private BigDecimal generateAmount() {
        return BigDecimal.valueOf(random.nextLong(-100_000_000, 300_000_000) / (random.nextBoolean() ? 1 : 1000), 2);
    }

    private int generateRiskScore() {
        return random.nextInt(4) == 0 ? random.nextInt(1000) : random.nextInt(970, 1000);
    }

    private String pick(List<String> values) {
        return values.get(random.nextInt(values.size()));
    }

    private static String repeat(int count, IntFunction<String> generator) {
        return IntStream.range(0, count)
                .mapToObj(index -> generator.apply(index) + ";\n")
                .collect(Collectors.joining());
    }

    private static ImmutableList<String> splitWords(String words) {
        return ImmutableList.copyOf(words.split(" "));
    }
}
