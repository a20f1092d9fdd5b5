package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.Commit;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.client.Transaction;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A text is stored as it was given, however large or repeated, or else refused. */
@Timeout(120)
class TextValuesTest {
    private static final String CUT_EMOJI = "Shop \uD83D\uDE00".substring(0, 6);

    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient client = cluster.administrator;
    private final String name = cluster.createAccounts();

    @AfterEach
    void dropTables() {
        client.execute("DROP TABLE IF EXISTS %1$s, %1$s_wide CASCADE".formatted(name));
    }

    private static void assertRefused(ThrowingCallable call, ErrorCode expectedCode) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        LockstepException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
    }

    @Test
    void refusesAnUnpairedSurrogate() {
        ErrorCode code = ErrorCode.INVALID_TEXT_REPRESENTATION;
        TableDefinition table = client.getTable(name);
        try (Producer producer = client.createProducer(name);
                Transaction transaction = producer.beginTransaction()) {
            assertRefused(() -> transaction.insert(table).set("note", CUT_EMOJI), code);
        }
        assertRefused(() -> client.execute("INSERT INTO %s VALUES (1, 1, '%s')".formatted(name, CUT_EMOJI)), code);
        assertRefused(() -> client.query("SELECT '%s'".formatted(CUT_EMOJI)), code);
        assertRefused(() -> client.createProducer(CUT_EMOJI, 1), code);
        assertRefused(() -> SubscriptionRequest.of(name).withFilter(name, "note = '%s'".formatted(CUT_EMOJI)), code);
        String script = "{\"sql\":\"INSERT INTO %s VALUES (1, 1, '\\ud83d')\"}".formatted(name);
        assertThat(cluster.createHttpClient(0).send("POST", "/v1/sql", script).getError())
                .isEqualTo("400 invalid_text_representation");
    }

    @Test
    void savesRowsThatRepeatMoreTextsThanADictionaryHolds() {
        client.execute(
                "INSERT INTO %s SELECT i, 1, (i %% 100)::text || repeat('x', 5000) FROM generate_series(1, 8000) i"
                        .formatted(name));

        assertThat(client.query("SELECT count(*) FROM " + name).getValue(0, 0)).isEqualTo(8000L);
    }

    @Test
    void savesAChangeAboveTheFrameLimitAndRefusesOneAboveTheChangeLimit() {
        client.execute("CREATE TABLE %s_wide (a text, b text, c text, d text, e text, f text, g text, h text)"
                .formatted(name));
        TableDefinition table = client.getTable(name + "_wide");
        try (Producer producer = client.createProducer(name)) {
            assertRefused(() -> insertLargeTexts(producer, table, 8), ErrorCode.LIMIT_EXCEEDED);

            assertThat(insertLargeTexts(producer, table, 5).join().sequence()).isEqualTo(1);
        }
    }

    private static CompletableFuture<Commit> insertLargeTexts(Producer producer, TableDefinition table, int count) {
        Transaction transaction = producer.beginTransaction().insert(table);
        for (int column = 0; column < count; column++) {
            transaction.set(column, column + "x".repeat(4_000_000));
        }
        return transaction.commit();
    }
}
