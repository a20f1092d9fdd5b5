package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.budget.QueryResources;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SessionMemoryTest {
    private static final String USER_NAME = "session_memory";
    private static final long FREE_BYTES = 4 << 20;

    @Test
    void refusesMessagesAndPreparedStatementsPastTheLimitAndKeepsTheConnection() throws SQLException {
        QueryMemory heap = QueryResources.PROCESS.heap();
        try (TestServer server = new TestServer();
                QueryMemory.Reservation held = heap.openReservation(USER_NAME)) {
            server.executeScript("CREATE USER %s PASSWORD '%s'".formatted(USER_NAME, TestServer.PASSWORD));
            held.resize(heap.getLimitBytes() / 4 * 3 - FREE_BYTES);
            String url = "jdbc:postgresql://127.0.0.1:%d/lockstep?prepareThreshold=1&preparedStatementCacheSizeMiB=100"
                    .formatted(server.getPort());
            try (Connection connection = DriverManager.getConnection(url, USER_NAME, TestServer.PASSWORD);
                    Statement statement = connection.createStatement()) {
                assertThatThrownBy(() -> statement.execute("SELECT length('%s')".formatted("x".repeat(8 << 20))))
                        .hasMessageContaining("query heap memory");
                AtomicInteger preparedCount = new AtomicInteger();
                assertThatThrownBy(() -> {
                            while (preparedCount.incrementAndGet() < 100) {
                                connection
                                        .prepareStatement("SELECT %d, length('%s')"
                                                .formatted(preparedCount.get(), "x".repeat(100_000)))
                                        .execute();
                            }
                        })
                        .hasMessageContaining("query heap memory");
                assertThat(preparedCount).hasValueGreaterThan(5);

                statement.execute("DEALLOCATE ALL");
                assertThat(TestServer.readRows(
                                statement.executeQuery("SELECT length('%s')".formatted("x".repeat(200_000)))))
                        .containsExactly("200000");
            }
        }
    }
}
