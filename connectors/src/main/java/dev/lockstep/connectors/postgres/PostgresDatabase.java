package dev.lockstep.connectors.postgres;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.SqlText;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;

/** The database of a source or sink, and shorthands for JDBC. */
public record PostgresDatabase(ConnectorContext context) {
    private static final int LOGIN_TIMEOUT_SECONDS = 10;
    private static final int SOCKET_TIMEOUT_MILLIS = 300_000;

    /** The text formats that Lockstep reads and writes, durable commits, no timeout, and an error instead of hidden rows. */
    private static final String SESSION_OPTIONS = "-c IntervalStyle=postgres -c standard_conforming_strings=on"
            + " -c extra_float_digits=3 -c bytea_output=hex -c statement_timeout=0"
            + " -c synchronous_commit=on -c row_security=off -c default_transaction_isolation=read\\ committed";

    /** Converts the current row of a result. */
    public interface RowReader<T> {
        T readRow(ResultSet row) throws SQLException;
    }

    /** Returns a name that no other connector of any cluster has, for sessions and replication slots. */
    public String getInstanceName() {
        return "lockstep_" + context.getOption("instance_id");
    }

    public String qualifyName(String tableName) {
        return SqlText.quoteIdentifier(context.getOption("schema")) + "." + SqlText.quoteIdentifier(tableName);
    }

    public Connection connect() throws SQLException {
        return connect(createDataSource());
    }

    /** Connects, and ends the connector's other sessions: a paused gateway's would keep their locks and slot. */
    public Connection connectExclusively() throws SQLException {
        return connectExclusively(getInstanceName());
    }

    /** Connects with a session that is named after the cluster's epoch, and ends those of earlier releases, which name none. */
    public Connection connectInEpoch() throws SQLException {
        return connectExclusively(
                getSessionName(context.getCluster().gateway().getHistory().getEpochId()));
    }

    /** Ends the connector's sessions of all epochs in the cluster's history. The original of a copy may still run in one of them. */
    public void endSessionsOfHistory(Connection connection) throws SQLException {
        endSessions(
                connection,
                context.getCluster().gateway().getHistory().epochs().stream()
                        .map(epoch -> getSessionName(epoch.id()))
                        .toArray(String[]::new));
    }

    private String getSessionName(long epochId) {
        return getInstanceName() + "_" + Long.toHexString(epochId);
    }

    private Connection connectExclusively(String sessionName) throws SQLException {
        PGSimpleDataSource dataSource = createDataSource();
        dataSource.setApplicationName(sessionName);
        Connection connection = connect(dataSource);
        try {
            endSessions(connection, getInstanceName());
            return connection;
        } catch (SQLException failure) {
            connection.close();
            throw failure;
        }
    }

    private static void endSessions(Connection connection, String... sessionNames) throws SQLException {
        queryRows(connection, """
                SELECT pg_terminate_backend(pid) FROM pg_stat_activity
                WHERE application_name = ANY (?) AND usename = current_user AND pid <> pg_backend_pid()""", row -> row.getBoolean(1), (Object) sessionNames);
    }

    public Connection connectForReplication() throws SQLException {
        PGSimpleDataSource dataSource = createDataSource();
        dataSource.setReplication("database");
        dataSource.setAssumeMinServerVersion("10");
        dataSource.setPreferQueryMode(PreferQueryMode.SIMPLE);
        return connect(dataSource);
    }

    public static <T> List<T> queryRows(Connection connection, String sql, RowReader<T> reader, Object... parameters)
            throws SQLException {
        try (PreparedStatement statement = prepareStatement(connection, sql, parameters)) {
            return readRows(statement, reader);
        }
    }

    public static <T> List<T> readRows(PreparedStatement statement, RowReader<T> reader) throws SQLException {
        try (ResultSet rows = statement.executeQuery()) {
            List<T> results = new ArrayList<>();
            while (rows.next()) {
                results.add(reader.readRow(rows));
            }
            return results;
        }
    }

    /** Returns the number of affected rows. */
    public static long executeUpdate(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = prepareStatement(connection, sql, parameters)) {
            return statement.executeLargeUpdate();
        }
    }

    public static PreparedStatement prepareStatement(Connection connection, String sql, Object... parameters)
            throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }

    /** The driver sends the JVM's time zone at startup, which overrides the options. */
    private static Connection connect(PGSimpleDataSource dataSource) throws SQLException {
        Connection connection = dataSource.getConnection();
        try {
            executeUpdate(connection, "SET TIME ZONE 'UTC'");
            connection.setNetworkTimeout(Runnable::run, SOCKET_TIMEOUT_MILLIS);
            return connection;
        } catch (SQLException failure) {
            connection.close();
            throw failure;
        }
    }

    private PGSimpleDataSource createDataSource() {
        PGSimpleDataSource dataSource = new PGSimpleDataSource();
        dataSource.setServerNames(new String[] {context.getOption("host")});
        dataSource.setPortNumbers(new int[] {Integer.parseInt(context.getOption("port"))});
        dataSource.setDatabaseName(context.getOption("database"));
        dataSource.setUser(context.getOption("user"));
        dataSource.setPassword(context.getOption("password"));
        String sslMode = context.getOption("sslmode");
        dataSource.setSslMode(sslMode);
        if (!context.getOption("sslrootcert").isEmpty()) {
            // Unlike libpq, the driver ignores the certificate in these modes.
            if (sslMode.equals("prefer") || sslMode.equals("require")) {
                dataSource.setSslMode("verify-ca");
            }
            dataSource.setSslRootCert(context.getOption("sslrootcert"));
        }
        dataSource.setApplicationName(getInstanceName());
        dataSource.setOptions(SESSION_OPTIONS);
        dataSource.setSocketTimeout(LOGIN_TIMEOUT_SECONDS);
        dataSource.setTcpKeepAlive(true);
        // Statements are planned anew each time, as tables grow, and their results stay in the text format.
        dataSource.setPrepareThreshold(0);
        return dataSource;
    }
}
