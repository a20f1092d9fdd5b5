package dev.lockstep.connectors.runtime;

import java.io.IOException;
import java.sql.SQLException;

/** A source or sink. One thread calls it, while threads on other gateways may run the same connector. */
public interface Connector {
    /** Resumes from the durable position and copies changes until it fails or the thread is interrupted. */
    void runAttempt() throws IOException, SQLException, InterruptedException;
}
