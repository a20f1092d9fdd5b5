package dev.lockstep.connectors.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.connectors.postgres.source.SourceTable.Partition;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

final class PartitionScannerTest extends MirrorFixture {
    @Test
    void keepsNoTableLockInAnOpenTransaction() throws SQLException {
        executeUpstream(KEYED_TABLE, "INSERT INTO $t VALUES (1, 5)");
        long oid = Long.parseLong(queryUpstream("SELECT '$t'::regclass::oid").getFirst());
        int xid = Integer.parseInt(queryUpstream("SELECT xmin FROM $t").getFirst());
        try (Connection connection = server.connect(name)) {
            connection.setAutoCommit(false);

            assertThat(new PartitionScanner(connection, name).countRows(new Partition(oid, oid, 0), xid))
                    .isOne();

            executeUpstream("BEGIN; LOCK TABLE $t NOWAIT; COMMIT");
        }
    }
}
