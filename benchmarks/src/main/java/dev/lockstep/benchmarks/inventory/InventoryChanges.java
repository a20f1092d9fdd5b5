package dev.lockstep.benchmarks.inventory;

import dev.lockstep.benchmarks.workload.TextDomain;
import dev.lockstep.benchmarks.workload.TransactionBuffer;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Generates the rows and transactions of the inventory workload for one producer. */
final class InventoryChanges {
    static final int WAREHOUSE_COUNT = 200;

    private static final int WAREHOUSES_PER_PRODUCT = 4;
    private static final int CATEGORY_COUNT = 50;
    private static final int MAX_PRICE_CENTS = 100_000;
    private static final long HOT_PRODUCT_PERIOD_MICROS = 2_000_000;
    private static final TextDomain REGIONS = new TextDomain("north south east west central overseas");

    private record Reservation(long id, long product, long warehouse, int quantity) {}

    private final ChangeShape warehouseInsert;
    private final ChangeShape productInsert;
    private final ChangeShape priceUpdate;
    private final ChangeShape stockInsert;
    private final ChangeShape stockUpdate;
    private final ChangeShape reservationInsert;
    private final ChangeShape reservationDelete;
    private final int productCount;
    private final RandomGenerator random;
    private final Deque<Reservation> openReservations = new ArrayDeque<>();

    InventoryChanges(Function<String, TableDefinition> tables, int productCount, long seed) {
        TableDefinition products = tables.apply("products");
        TableDefinition stock = tables.apply("stock");
        warehouseInsert = ChangeShape.forInsert(tables.apply("warehouses"));
        productInsert = ChangeShape.forInsert(products);
        priceUpdate = ChangeShape.forUpdate(products, List.of(products.getColumnIndex("price")), List.of());
        stockInsert = ChangeShape.forInsert(stock);
        stockUpdate = ChangeShape.forUpdate(stock, List.of(), List.of(stock.getColumnIndex("available")));
        reservationInsert = ChangeShape.forInsert(tables.apply("reservations"));
        reservationDelete = ChangeShape.forDelete(tables.apply("reservations"));
        this.productCount = productCount;
        this.random = new SplittableRandom(seed);
    }

    /** Adds a product and its stock, and the warehouse with the same number if there is one. */
    void addProduct(TransactionBuffer buffer, long product) {
        if (product < WAREHOUSE_COUNT) {
            buffer.addChange(
                    warehouseInsert,
                    formatKey("warehouse-", product, buffer),
                    REGIONS.drawWord(random, buffer.getPool()));
        }
        buffer.addChange(
                productInsert,
                formatKey("product-", product, buffer),
                formatKey("category-", product % CATEGORY_COUNT, buffer),
                random.nextInt(MAX_PRICE_CENTS));
        for (int offset = 0; offset < WAREHOUSES_PER_PRODUCT; offset++) {
            int received = random.nextInt(1000);
            buffer.addChange(
                    stockInsert,
                    formatKey("product-", product, buffer),
                    formatKey("warehouse-", (product + offset) % WAREHOUSE_COUNT, buffer),
                    received,
                    received);
        }
    }

    /** Changes a price once in 1,000 calls. Otherwise adds a reservation, and releases the oldest beyond {@code openLimit}. */
    void addTransaction(TransactionBuffer buffer, int openLimit, long nowMicros) {
        if (random.nextInt(1000) == 0) {
            buffer.addChange(
                    priceUpdate,
                    formatKey("product-", random.nextInt(productCount), buffer),
                    random.nextInt(MAX_PRICE_CENTS));
            return;
        }
        long hotProduct = nowMicros / HOT_PRODUCT_PERIOD_MICROS * 7919 % productCount;
        long product = random.nextInt(10) < 3 ? hotProduct : random.nextInt(productCount);
        Reservation added = new Reservation(
                random.nextLong(Long.MAX_VALUE),
                product,
                (product + random.nextInt(WAREHOUSES_PER_PRODUCT)) % WAREHOUSE_COUNT,
                random.nextInt(1, 5));
        buffer.addChange(
                reservationInsert,
                formatKey("r-", added.id(), buffer),
                formatKey("shopper-", random.nextInt(productCount), buffer),
                formatKey("product-", product, buffer),
                formatKey("warehouse-", added.warehouse(), buffer),
                added.quantity());
        addStock(buffer, added, -added.quantity());
        openReservations.addLast(added);
        if (openReservations.size() > openLimit) {
            Reservation released = openReservations.removeFirst();
            buffer.addChange(reservationDelete, formatKey("r-", released.id(), buffer));
            addStock(buffer, released, released.quantity());
        }
    }

    private void addStock(TransactionBuffer buffer, Reservation reservation, int quantity) {
        buffer.addChange(
                stockUpdate,
                formatKey("product-", reservation.product(), buffer),
                formatKey("warehouse-", reservation.warehouse(), buffer),
                quantity);
    }

    private static long formatKey(String prefix, long number, TransactionBuffer buffer) {
        return TextWords.fromString(prefix + number, buffer.getPool());
    }
}
