package dev.lockstep.verifier.workload;

import static dev.lockstep.verifier.workload.RandomValues.TEXTS;
import static dev.lockstep.verifier.workload.RandomValues.pickNumber;
import static dev.lockstep.verifier.workload.RandomValues.pickSkewedIndex;
import static dev.lockstep.verifier.workload.RandomValues.pickText;

import com.google.common.collect.ImmutableList;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.Column;
import dev.lockstep.verifier.model.View;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A mobile network; see {@code telecom.sql}. It has text and uuid keys, a hot key that moves, values of every magnitude,
 * increments that overflow, and views that are often in error.
 */
public final class TelecomWorkload extends GeneratedWorkload {
    private static final String TARIFFS = "verify_tariffs";
    private static final String TOWERS = "verify_towers";
    private static final String LINES = "verify_lines";
    private static final String CALLS = "verify_calls";
    private static final String QUOTAS = "verify_quotas";
    private static final int ZONE_COUNT = 6;
    private static final int TOWER_COUNT = 200;
    private static final int SHIFT_COUNT = 16;
    private static final int QUOTA_COUNT = 3;

    /** Transfers touch only these lines, which are never deleted. */
    private static final int PERMANENT_LINE_COUNT = 15_000;

    private static final int LINE_COUNT = 20_000;
    private static final int HOT_KEY_PERIOD_MILLIS = 3_000;
    private static final ImmutableList<String> PLANS =
            ImmutableList.of("basic", "family", "prepaid", "pro", "senior", "Élève", View.FILTER_KEY);

    public TelecomWorkload() {
        super("telecom.sql");
    }

    @Override
    public Stream<List<Change>> openInitialData() {
        Random random = new Random(0);
        return Stream.of(
                Stream.generate(() -> createTariff(random)).limit(100).toList(),
                IntStream.range(0, TOWER_COUNT)
                        .mapToObj(index -> createTower(random, index))
                        .toList(),
                IntStream.range(0, LINE_COUNT)
                        .mapToObj(index -> createLine(random, index))
                        .toList());
    }

    @Override
    public List<Change> generateSqlTransaction(Random random) {
        List<Change> changes = new ArrayList<>(createTransaction(random));
        Map<String, String> tower = Map.of("tower_code", formatTowerCode(random.nextInt(TOWER_COUNT)));
        changes.add(
                switch (random.nextInt(12)) {
                    case 0 ->
                        Change.createUpdate(
                                LINES, tower, Map.of("plan", pickText(random, PLANS)), Map.of("byte_count", "1"));
                    case 1, 2 -> Change.createDelete(CALLS, Map.of("shift", pickNumber(random, SHIFT_COUNT)));
                    case 3 -> Change.createDelete(TOWERS, tower);
                    case 4 ->
                        Change.createDelete(
                                TARIFFS,
                                Map.of("plan", pickText(random, PLANS), "zone", pickNumber(random, ZONE_COUNT)));
                    case 5 -> createTower(random, 0);
                    case 6, 7 -> createTower(random, random.nextInt(TOWER_COUNT));
                    case 8, 9 -> createTariff(random);
                    default -> createQuotaChange(random);
                });
        return changes;
    }

    @Override
    List<Change> createTransaction(Random random) {
        int permille = random.nextInt(1_000);
        int temporaryIndex = random.nextInt(PERMANENT_LINE_COUNT, LINE_COUNT);
        if (permille < 700) {
            return createTransfers(random, random.nextInt(1, 3));
        } else if (permille < 780) {
            return List.of(createCall(random), createCall(random));
        } else if (permille < 880) {
            return List.of(Change.createUpdate(LINES, pickLineKey(random), createLineAttributes(random), Map.of()));
        } else if (permille < 940) {
            return List.of(createLine(random, temporaryIndex));
        } else if (permille < 998) {
            return List.of(Change.createDelete(LINES, Map.of("line_id", formatLineId(temporaryIndex))));
        }
        return List.of(createQuotaChange(random));
    }

    @Override
    List<Change> createTransfers(Random random, int transferCount) {
        List<Change> changes = new ArrayList<>();
        for (int index = 0; index < transferCount; index++) {
            // Rare large values force a column that has held only small ones to widen.
            long bound = 1L << (random.nextInt(20_000) == 0 ? 50 : random.nextInt(1, 14));
            BigDecimal credit = BigDecimal.valueOf(random.nextLong(bound), 2);
            for (BigDecimal amount : List.of(credit.negate(), credit)) {
                changes.add(Change.createUpdate(
                        LINES,
                        pickLineKey(random),
                        Map.of(),
                        Map.of("credit", amount.toPlainString(), "byte_count", Long.toString(random.nextLong(bound)))));
            }
        }
        return changes;
    }

    /** Two increments in one direction overflow either column. */
    private static Change createQuotaChange(Random random) {
        Map<String, String> key = Map.of("quota_id", pickNumber(random, QUOTA_COUNT));
        String sign = random.nextBoolean() ? "-" : "";
        return switch (random.nextInt(8)) {
            case 0 -> Change.createDelete(QUOTAS, key);
            case 1, 5 ->
                Change.createInsert(
                        QUOTAS, Map.of("quota_id", pickNumber(random, QUOTA_COUNT), "used", "0", "cost", "0"));
            case 2 -> Change.createUpdate(QUOTAS, key, Map.of("used", "7"), Map.of());
            case 3, 4 -> Change.createUpdate(QUOTAS, key, Map.of(), Map.of("cost", sign + "60.5"));
            default -> Change.createUpdate(QUOTAS, key, Map.of(), Map.of("used", sign + "20000"));
        };
    }

    private static Change createTariff(Random random) {
        return Change.createInsert(
                TARIFFS,
                Map.of(
                        "plan",
                        pickText(random, PLANS),
                        "zone",
                        pickNumber(random, ZONE_COUNT),
                        "rate",
                        BigDecimal.valueOf(random.nextInt(-1_000, 900_000), 5).toPlainString()));
    }

    /** Heights are multiples of a quarter, so that their sums are exact in any order. */
    private static Change createTower(Random random, int index) {
        return Change.createInsert(
                TOWERS,
                Map.of(
                        "tower_code", formatTowerCode(index),
                        "zone", pickNumber(random, ZONE_COUNT),
                        "height", random.nextInt(10) == 0 ? Column.NULL : Double.toString(random.nextInt(400) / 4.0),
                        "opened_on",
                                LocalDate.ofEpochDay(random.nextInt(15_000, 20_000))
                                        .toString(),
                        "channel_count", pickNumber(random, index == 0 ? 2 : 64)));
    }

    private static Change createLine(Random random, int index) {
        Map<String, String> row = new HashMap<>(createLineAttributes(random));
        row.putAll(Map.of("line_id", formatLineId(index), "credit", "0", "byte_count", "0"));
        return Change.createInsert(LINES, row);
    }

    private static Map<String, String> createLineAttributes(Random random) {
        return Map.of(
                "tower_code",
                        random.nextInt(50) == 0 ? Column.NULL : formatTowerCode(pickSkewedIndex(random, TOWER_COUNT)),
                "plan", pickText(random, PLANS),
                "is_roaming", pickText(random, List.of("true", "false", Column.NULL)),
                "sponsor_id", random.nextInt(4) == 0 ? formatLineId(random.nextInt(LINE_COUNT)) : Column.NULL,
                "nickname", pickText(random, TEXTS));
    }

    private static Change createCall(Random random) {
        return Change.createInsert(
                CALLS,
                Map.of(
                        "shift", pickNumber(random, SHIFT_COUNT),
                        "line_id", formatLineId(pickSkewedIndex(random, LINE_COUNT)),
                        "seconds", pickNumber(random, 600),
                        "started_at",
                                Instant.now().truncatedTo(ChronoUnit.MICROS).toString()));
    }

    private static Map<String, String> pickLineKey(Random random) {
        long hotIndex = System.currentTimeMillis() / HOT_KEY_PERIOD_MILLIS * 997;
        return Map.of(
                "line_id",
                formatLineId((hotIndex + pickSkewedIndex(random, PERMANENT_LINE_COUNT)) % PERMANENT_LINE_COUNT));
    }

    private static String formatLineId(long index) {
        return new UUID(index * 0x9E3779B97F4A7C15L, ~index).toString();
    }

    private static String formatTowerCode(int index) {
        return (char) ('a' + index % 26) + "-".repeat(index % 20) + index;
    }
}
