import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.core.TableDefinition;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Writes transfers to the cluster at the URL in its argument, and follows their total in a feed. */
public final class Transfers {
    private static final long TRANSFER_COUNT = 10_000;
    private static final BigDecimal AMOUNT = new BigDecimal("2.50");

    private Transfers() {}

    public static void main(String[] arguments) {
        try (LockstepClient client = LockstepClient.connect(arguments[0])) {
            client.execute("""
                    CREATE TABLE legs (id uuid PRIMARY KEY, account text, amount numeric(18,2), booked_at timestamptz);
                    CREATE MATERIALIZED VIEW leg_total AS SELECT count(*) AS leg_count, sum(amount) AS total FROM legs""");

            Map<List<Object>, Long> totalRows = new HashMap<>();
            CompletableFuture<List<Object>> finalRow = new CompletableFuture<>();
            client.subscribe(SubscriptionRequest.of("leg_total"), event -> {
                event.applyTo("leg_total", totalRows);
                totalRows.keySet().stream()
                        .filter(row -> row.get(0).equals(2 * TRANSFER_COUNT))
                        .forEach(finalRow::complete);
            });

            writeTransfers(client);
            System.out.println("feed: " + finalRow.join());
            System.out.println("query: "
                    + client.query("SELECT account, sum(amount) FROM legs GROUP BY 1 ORDER BY 1")
                            .toList());
            client.execute("DROP TABLE legs CASCADE");
        }
    }

    private static void writeTransfers(LockstepClient client) {
        TableDefinition legs = client.getTable("legs");
        Map<String, BigDecimal> amountsByAccount = Map.of("operating", AMOUNT.negate(), "settlement", AMOUNT);
        try (Producer producer = client.createProducer("transfers")) {
            for (long index = 0; index < TRANSFER_COUNT; index++) {
                var transaction = producer.beginTransaction();
                amountsByAccount.forEach((account, amount) -> transaction
                        .insert(legs)
                        .set("id", UUID.randomUUID())
                        .set("account", account)
                        .set("amount", amount)
                        .set("booked_at", Instant.now()));
                transaction.commit();
            }
        }
    }
}
