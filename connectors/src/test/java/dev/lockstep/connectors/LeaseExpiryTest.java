package dev.lockstep.connectors;

import static dev.lockstep.connectors.LeaseExpiry.LEASE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.connectors.runtime.ConnectorContext;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LeaseExpiryTest {
    private static final int CONNECTOR_ID = 7;
    private static final long CATCH_UP_FACTOR = 2_000;

    private final LeaseExpiry expiry = new LeaseExpiry();

    @Test
    void keepsARenewedLeaseWhileTimestampsCatchUp() {
        for (long nowMillis = 500; nowMillis < 3 * LEASE_MILLIS; nowMillis += 500) {
            assertThat(isExpired((nowMillis - 500) * CATCH_UP_FACTOR, nowMillis * CATCH_UP_FACTOR, nowMillis))
                    .isFalse();
        }
    }

    @Test
    void expiresALeaseThatIsNotRenewed() {
        assertThat(isExpired(0, 1, 1)).isFalse();
        assertThat(isExpired(0, LEASE_MILLIS * CATCH_UP_FACTOR, LEASE_MILLIS)).isFalse();
        assertThat(isExpired(0, 2 * LEASE_MILLIS * CATCH_UP_FACTOR, LEASE_MILLIS + 2))
                .isTrue();
    }

    @Test
    void keepsALeaseWhileTimestampsStandStill() {
        assertThat(isExpired(0, 1, 0)).isFalse();
        assertThat(isExpired(0, 2, 2 * LEASE_MILLIS)).isFalse();
    }

    @Test
    void expiresADeletedLeaseAtOnce() {
        assertThat(isExpired(0, 1, 0)).isFalse();

        expiry.observeLeases(new StatusTable.Leases(2, Map.of()), 1);

        assertThat(expiry.isExpired(CONNECTOR_ID)).isTrue();
    }

    private boolean isExpired(long heartbeatTimestamp, long timestamp, long nowMillis) {
        StatusTable.Lease lease = new StatusTable.Lease(
                "other",
                heartbeatTimestamp,
                new ConnectorContext.Status(ConnectorContext.State.RUNNING, null, null, 0));
        expiry.observeLeases(new StatusTable.Leases(timestamp, Map.of(CONNECTOR_ID, lease)), nowMillis);
        return expiry.isExpired(CONNECTOR_ID);
    }
}
