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
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A freight network with integer keys; see {@code freight.sql}. */
public final class FreightWorkload extends GeneratedWorkload {
    private static final String DEPOTS = "verify_depots";
    private static final String BINS = "verify_bins";
    private static final String SHIPMENTS = "verify_shipments";
    private static final String SCANS = "verify_scans";
    private static final int DEPOT_COUNT = 40;
    private static final int BIN_COUNT = 20_000;
    private static final int SHIPMENT_COUNT = 2_000;
    private static final int SCAN_BATCH_COUNT = 32;
    private static final ImmutableList<String> REGIONS =
            ImmutableList.of("north", "south", "east", "west", View.FILTER_KEY);
    private static final ImmutableList<String> CARRIERS =
            ImmutableList.of("air", "barge", "rail", "Überland Spedition", View.FILTER_KEY);

    public FreightWorkload() {
        super("freight.sql");
    }

    @Override
    public Stream<List<Change>> openInitialData() {
        Random random = new Random(0);
        return Stream.of(
                IntStream.range(0, DEPOT_COUNT)
                        .mapToObj(id -> createDepot(random, id))
                        .toList(),
                IntStream.range(0, BIN_COUNT)
                        .mapToObj(id -> createBin(random, id))
                        .toList());
    }

    @Override
    public List<Change> generateSqlTransaction(Random random) {
        List<Change> changes = new ArrayList<>(createTransaction(random));
        Map<String, String> depot = Map.of("depot_id", pickNumber(random, DEPOT_COUNT));
        changes.add(
                switch (random.nextInt(8)) {
                    case 0 ->
                        Change.createUpdate(
                                BINS, depot, Map.of(), Map.of("priority", random.nextBoolean() ? "1" : "-1"));
                    case 1 -> Change.createDelete(SCANS, Map.of("batch_id", pickNumber(random, SCAN_BATCH_COUNT)));
                    case 2 -> Change.createDelete(SHIPMENTS, Map.of("bin_id", pickBin(random)));
                    case 3 ->
                        Change.createUpdate(
                                DEPOTS, Map.of("depot_id", "0"), Map.of("dock_count", pickNumber(random, 8)), Map.of());
                    case 4 -> Change.createDelete(DEPOTS, depot);
                    default -> createDepot(random, random.nextInt(DEPOT_COUNT));
                });
        changes.addAll(createTransfers(random, 1));
        return changes;
    }

    @Override
    List<Change> createTransaction(Random random) {
        int percentile = random.nextInt(100);
        if (percentile < 75) {
            return createTransfers(random, 1);
        } else if (percentile < 80) {
            return createScans(random);
        } else if (percentile < 90) {
            return List.of(Change.createUpdate(
                    BINS, Map.of("bin_id", pickBin(random)), createBinAttributes(random), Map.of()));
        }
        return createShipmentChanges(random);
    }

    @Override
    List<Change> createTransfers(Random random, int transferCount) {
        List<Change> changes = new ArrayList<>();
        for (int index = 0; index < transferCount; index++) {
            long quantity = random.nextInt(1, 500);
            // A few amounts exceed 64 bits.
            BigDecimal worth = BigDecimal.valueOf(random.nextInt(1_000_000), random.nextInt(100_000) == 0 ? -14 : 2);
            changes.add(createStockChange(random, -quantity, worth.negate()));
            changes.add(createStockChange(random, quantity, worth));
        }
        return changes;
    }

    private static Change createStockChange(Random random, long quantity, BigDecimal worth) {
        return Change.createUpdate(
                BINS,
                Map.of("bin_id", pickBin(random)),
                Map.of(),
                Map.of("quantity", Long.toString(quantity), "worth", worth.toPlainString()));
    }

    private static List<Change> createScans(Random random) {
        String batchId = pickNumber(random, SCAN_BATCH_COUNT);
        String time = Instant.now().truncatedTo(ChronoUnit.MILLIS).toString();
        IntFunction<Change> createScan = quantity -> Change.createInsert(
                SCANS,
                Map.of(
                        "batch_id",
                        batchId,
                        "bin_id",
                        pickBin(random),
                        "quantity",
                        Integer.toString(quantity),
                        "scanned_at",
                        time));
        Change duplicate = createScan.apply(1);
        return List.of(duplicate, duplicate, createScan.apply(-2));
    }

    private static List<Change> createShipmentChanges(Random random) {
        Map<String, String> key =
                Map.of("carrier", pickText(random, CARRIERS), "shipment_id", pickNumber(random, SHIPMENT_COUNT));
        Map<String, String> row = new HashMap<>(key);
        row.put("bin_id", pickBin(random));
        row.put(
                "weight",
                random.nextInt(20) == 0
                        ? Column.NULL
                        : BigDecimal.valueOf(random.nextInt(1_000_000), 3).toPlainString());
        row.put(
                "due_at",
                Instant.now()
                        .plusMillis(random.nextInt(10_000))
                        .truncatedTo(ChronoUnit.MILLIS)
                        .toString()
                        .replace("Z", ""));
        row.put("is_express", Boolean.toString(random.nextBoolean()));
        row.put("note", pickText(random, TEXTS));
        Change insert = Change.createInsert(SHIPMENTS, row);
        Change update =
                Change.createUpdate(SHIPMENTS, key, Map.of("note", pickText(random, TEXTS)), Map.of("weight", "0.125"));
        Change delete = Change.createDelete(SHIPMENTS, key);
        return switch (random.nextInt(200)) {
            case 0 -> List.of(delete, update, insert);
            case 1, 2 -> List.of(update);
            default ->
                List.of(List.of(insert), List.of(delete), List.of(insert, update))
                        .get(random.nextInt(3));
        };
    }

    private static Change createDepot(Random random, int depotId) {
        return Change.createInsert(
                DEPOTS,
                Map.of(
                        "depot_id", Integer.toString(depotId),
                        "region", pickText(random, REGIONS),
                        "tariff",
                                BigDecimal.valueOf(random.nextInt(1, 50_000), 4).toPlainString(),
                        "dock_count", Integer.toString(random.nextInt(1, 9))));
    }

    private static Change createBin(Random random, int binId) {
        Map<String, String> row = new HashMap<>(createBinAttributes(random));
        row.putAll(Map.of("bin_id", Integer.toString(binId), "quantity", "0", "worth", "0"));
        return Change.createInsert(BINS, row);
    }

    private static Map<String, String> createBinAttributes(Random random) {
        return Map.of(
                "depot_id",
                pickNumber(random, DEPOT_COUNT),
                "product",
                pickText(random, TEXTS),
                "priority",
                pickNumber(random, 8));
    }

    private static String pickBin(Random random) {
        return Integer.toString(pickSkewedIndex(random, BIN_COUNT));
    }
}
