package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change stream's insert is refused if its default of now() would store an error. */
@Timeout(120)
class FailingDefaultTest {
    private static final String OVERFLOWING_DEFAULT = "extract(epoch FROM now()) * 1000";

    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient client = cluster.administrator;
    private final String name = TestCluster.createName("failing_default");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE @ (id int, created int DEFAULT " + OVERFLOWING_DEFAULT + ")",
                "CREATE TABLE @ (id int, created int NOT NULL DEFAULT CASE WHEN now() < '2000-01-01' THEN 1 END)",
                "CREATE TABLE @ (id int); ALTER TABLE @ ADD created int, ALTER created SET DEFAULT "
                        + OVERFLOWING_DEFAULT
            })
    void refusesAnInsertThatOmitsTheColumn(String definition) {
        client.execute(definition.replace("@", name));
        Producer producer = client.createProducer(name + "_java");
        TestHttpClient http = cluster.createHttpClient(1);

        assertThatThrownBy(() -> producer.beginTransaction()
                        .insert(client.getTable(name))
                        .set("id", 1)
                        .commit()
                        .join())
                .hasMessageContaining("column \"created\"");
        producer.abort();
        assertThat(http.post("/v1/transactions", formatLine("")).body()).contains("created");
        assertThat(http.post(http.openEpoch(name, 1) + 1, formatLine("")).body())
                .contains("created");

        assertThat(client.query("TABLE " + name).toList()).isEmpty();
    }

    @Test
    void appliesTheLinesBeforeTheRefusedOne() {
        client.execute("CREATE TABLE %s (id int, created int DEFAULT %s)".formatted(name, OVERFLOWING_DEFAULT));

        String reply = cluster.createHttpClient(1)
                .post("/v1/transactions", formatLine(",'created':1") + formatLine(""))
                .body();

        assertThat(reply).contains("line 2");
        assertThat(client.query("TABLE " + name).toList()).hasSize(1);
    }

    @Test
    void acceptsADefaultThatFailsOnlyInThePast() {
        client.execute("CREATE TABLE %s (id int, created int NOT NULL DEFAULT sqrt(extract(year FROM now()) - 2000))"
                .formatted(name));
        TestHttpClient http = cluster.createHttpClient(1);

        assertThat(http.post(http.openEpoch(name, 1) + 1, formatLine("")).body())
                .doesNotContain("created");
        try (Producer producer = client.createProducer(name + "_java")) {
            producer.beginTransaction()
                    .insert(client.getTable(name))
                    .set("id", 2)
                    .commit()
                    .join();
        }

        assertThat(client.query("SELECT id FROM %s WHERE created BETWEEN 1 AND 20".formatted(name))
                        .toList())
                .hasSize(2);
    }

    private String formatLine(String furtherFields) {
        return "{'changes':[{'op':'insert','table':'%s','row':{'id':1%s}}]}\n".formatted(name, furtherFields);
    }
}
