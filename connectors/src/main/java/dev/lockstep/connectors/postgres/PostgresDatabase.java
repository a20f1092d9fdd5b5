package dev.lockstep.connectors.postgres;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.Hosts;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.plan.catalog.CatalogConnector;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.ssl.DefaultJavaSSLFactory;

/** The database of a source or sink, and shorthands for JDBC. */
public record PostgresDatabase(ConnectorContext context) {
    private static final int LOGIN_TIMEOUT_SECONDS = 10;
    private static final int SOCKET_TIMEOUT_MILLIS = 300_000;
    private static final String VERIFY_FULL = "verify-full";
    private static final Pattern TLS_FAILURE = Pattern.compile("does not support SSL|SSL error|could not be verified");

    /** The text formats that Lockstep reads and writes, durable commits, no timeout, and an error instead of hidden rows. */
    private static final String SESSION_OPTIONS = "-c IntervalStyle=postgres -c standard_conforming_strings=on"
            + " -c extra_float_digits=3 -c bytea_output=hex -c statement_timeout=0"
            + " -c synchronous_commit=on -c row_security=off -c default_transaction_isolation=read\\ committed";

    /** Converts the current row of a result. */
    public interface RowReader<T> {
        T readRow(ResultSet row) throws SQLException;
    }

    /** Returns a name that no other connector of any cluster has, except this connector in other incarnations. */
    public String getInstancePrefix() {
        return formatInstanceName(context.getOption("instance_id"));
    }

    /** Returns the incarnation of the cluster in which the connector was created or last resumed. A promoted tombstone keeps that of its slots. */
    public long getIncarnationId() {
        CatalogConnector connector = context.getDefinition();
        return connector.isTombstone()
                ? connector.getPredecessors().keySet().stream().findFirst().orElse(connector.getIncarnationId())
                : connector.getIncarnationId();
    }

    /**
     * Returns the name of sessions and replication slots. A source's differs in each incarnation; 32 bits of its id leave 13 digits
     * of a slot's name for the generation.
     */
    public String getInstanceName() {
        return getInstanceName(getIncarnationId());
    }

    public String getInstanceName(long incarnationId) {
        return incarnationId == 0 || !context.getDefinition().isMirror()
                ? getInstancePrefix()
                : getInstancePrefix() + "i"
                        + Integer.toUnsignedString(Long.hashCode(incarnationId), Character.MAX_RADIX);
    }

    public static String formatInstanceName(String instanceId) {
        return "lockstep_" + instanceId;
    }

    public String qualifyName(String tableName) {
        return SqlText.quoteIdentifier(context.getOption("schema")) + "." + SqlText.quoteIdentifier(tableName);
    }

    public Connection connect() throws SQLException {
        return connect(createDataSource());
    }

    /** Connects, and ends the connector's other sessions: a paused gateway's would keep their locks and slot. */
    public Connection connectExclusively() throws SQLException {
        Connection connection = connect();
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

    /** The sources of earlier releases lack the option. */
    public boolean hasPrimaryHost() {
        return !context.getDefinition()
                .options()
                .getOrDefault("primary_host", "")
                .isEmpty();
    }

    /** Connects to the primary of a source's standby. */
    public Connection connectToPrimary() throws SQLException {
        return connect(createDataSource(context.getOption("primary_host"), context.getOption("primary_port")));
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
        Connection connection = openConnection(dataSource);
        try {
            executeUpdate(connection, "SET TIME ZONE 'UTC'");
            connection.setNetworkTimeout(Runnable::run, SOCKET_TIMEOUT_MILLIS);
            return connection;
        } catch (SQLException failure) {
            connection.close();
            throw failure;
        }
    }

    private static Connection openConnection(PGSimpleDataSource dataSource) throws SQLException {
        try {
            return dataSource.getConnection();
        } catch (SQLException failure) {
            // The driver has no SQLSTATE for the failures of TLS.
            if (VERIFY_FULL.equals(dataSource.getSslMode())
                    && TLS_FAILURE.matcher(String.valueOf(failure.getMessage())).find()) {
                throw new SQLException(
                        "cannot verify the TLS certificate of host=%s; set sslrootcert to the file of its authority, or choose another sslmode"
                                .formatted(dataSource.getServerNames()[0]),
                        failure.getSQLState(),
                        failure);
            }
            throw failure;
        }
    }

    private void configureTls(PGSimpleDataSource dataSource, String host) {
        String sslMode = context.getOption("sslmode");
        String rootCertificate = context.getOption("sslrootcert");
        if (sslMode.equals("auto")) {
            sslMode = Hosts.isLoopback(host) ? "prefer" : VERIFY_FULL;
            if (sslMode.equals(VERIFY_FULL) && rootCertificate.isEmpty()) {
                dataSource.setSslfactory(DefaultJavaSSLFactory.class.getName());
            }
        }
        dataSource.setSslMode(sslMode);
        if (!rootCertificate.isEmpty()) {
            // Unlike libpq, the driver ignores the certificate in these modes.
            if (sslMode.equals("prefer") || sslMode.equals("require")) {
                dataSource.setSslMode("verify-ca");
            }
            dataSource.setSslRootCert(rootCertificate);
        }
    }

    private PGSimpleDataSource createDataSource() {
        return createDataSource(context.getOption("host"), context.getOption("port"));
    }

    private PGSimpleDataSource createDataSource(String host, String port) {
        PGSimpleDataSource dataSource = new PGSimpleDataSource();
        dataSource.setServerNames(new String[] {host});
        dataSource.setPortNumbers(new int[] {Integer.parseInt(port)});
        dataSource.setDatabaseName(context.getOption("database"));
        dataSource.setUser(context.getOption("user"));
        dataSource.setPassword(context.getOption("password"));
        configureTls(dataSource, host);
        dataSource.setApplicationName(getInstanceName());
        dataSource.setOptions(SESSION_OPTIONS);
        dataSource.setSocketTimeout(LOGIN_TIMEOUT_SECONDS);
        dataSource.setTcpKeepAlive(true);
        // Statements are planned anew each time, as tables grow, and their results stay in the text format.
        dataSource.setPrepareThreshold(0);
        return dataSource;
    }
}
