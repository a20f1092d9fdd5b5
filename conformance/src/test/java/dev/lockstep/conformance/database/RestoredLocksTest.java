package dev.lockstep.conformance.database;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.query.EmbeddedBackend;
import dev.lockstep.query.SqlSession;
import org.junit.jupiter.api.Test;

final class RestoredLocksTest {
    @Test
    void keepsTheLocksOfCommittedBlocksAcrossARescaling() {
        String withdrawal = "BEGIN; UPDATE accounts SET n = n; SELECT * FROM postings; INSERT INTO postings VALUES (1)";
        try (EmbeddedBackend backend = new EmbeddedBackend(3)) {
            SqlSession first = backend.openSession();
            SqlSession second = backend.openSession();
            first.executeScript(
                    "CREATE TABLE accounts (n int); CREATE TABLE postings (n int); INSERT INTO accounts VALUES (1)",
                    _ -> {});
            first.executeScript(withdrawal, _ -> {});
            second.executeScript(withdrawal + "; COMMIT", _ -> {});

            backend.replaceEngine(engine -> Checkpoints.restoreCopy(engine, ShardConfiguration.of(0, 2)));

            assertThatThrownBy(() -> first.executeScript("COMMIT", _ -> {}))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.SERIALIZATION_FAILURE);
        }
    }
}
