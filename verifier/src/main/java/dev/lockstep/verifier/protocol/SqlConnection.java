package dev.lockstep.verifier.protocol;

import com.google.common.collect.ImmutableSet;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.Digest;
import dev.lockstep.verifier.model.Selection;
import dev.lockstep.verifier.model.View;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/** One session on a gateway's SQL port. */
public final class SqlConnection implements ReadConnection {
    /** Connection failures, rollbacks, exhausted resources and shutdowns. */
    private static final ImmutableSet<String> RETRYABLE_CLASSES = ImmutableSet.of("08", "40", "53", "57");

    private static final String OUTCOME_UNKNOWN = "40003";

    private interface SqlCall<T> {
        T call() throws SQLException, IOException;
    }

    private final Connection connection;

    SqlConnection(String jdbcUrl, Properties properties) throws IOException {
        this.connection = callDriver(() -> DriverManager.getConnection(jdbcUrl, properties));
    }

    public void executeStatement(String text) throws IOException {
        callDriver(() -> {
            try (Statement statement = connection.createStatement()) {
                return statement.execute(text);
            }
        });
    }

    /** Sends the changes and then {@code laterStatements} without waiting in between, and returns the changes' row counts. */
    public List<Long> executeChanges(List<Change> changes, String... laterStatements) throws IOException {
        String text = Stream.concat(changes.stream().map(SqlText::formatChange), Stream.of(laterStatements))
                .collect(Collectors.joining(";"));
        return callDriver(() -> {
            try (Statement statement = connection.createStatement()) {
                List<Long> rowCounts = new ArrayList<>();
                for (statement.execute(text); rowCounts.size() < changes.size(); statement.getMoreResults()) {
                    rowCounts.add(statement.getLargeUpdateCount());
                }
                return rowCounts;
            }
        });
    }

    /** Sends an insert as {@code COPY FROM STDIN}, and returns its row count. */
    public long copyRow(Change insert) throws IOException {
        String statement = "COPY %s (%s) FROM STDIN"
                .formatted(insert.table(), String.join(", ", insert.values().keySet()));
        String line = SqlText.formatCopyLine(List.copyOf(insert.values().values()));
        return callDriver(
                () -> connection.unwrap(PGConnection.class).getCopyAPI().copyIn(statement, new StringReader(line)));
    }

    public long getTimestamp(String settingName) throws IOException {
        return queryNumber("SHOW " + settingName);
    }

    /** Returns the first value of the first row. */
    public long queryNumber(String query) throws IOException {
        return callDriver(() -> {
            try (Statement statement = connection.createStatement();
                    ResultSet result = statement.executeQuery(query)) {
                result.next();
                return Long.parseLong(result.getString(1));
            }
        });
    }

    /** Returns the second column by the first. */
    public Map<String, String> queryPairs(String query) throws IOException {
        return callDriver(() -> {
            try (Statement statement = connection.createStatement();
                    ResultSet result = statement.executeQuery(query)) {
                Map<String, String> pairs = new HashMap<>();
                while (result.next()) {
                    pairs.put(result.getString(1), result.getString(2));
                }
                return pairs;
            }
        });
    }

    /** Reads each selection with a statement of its own, in one transaction block. */
    @Override
    public ReadRequest.Result readRelations(ReadRequest request) throws IOException {
        if (request.mode() == ReadRequest.Mode.BOUNDED) {
            executeStatement("SET max_staleness = '%dms'; SET min_timestamp = %d"
                    .formatted(request.maxStaleness().toMillis(), request.timestamp()));
        }
        String suffix = request.mode() == ReadRequest.Mode.AS_OF ? " AS OF " + request.timestamp() : "";
        Map<Selection, Optional<Digest>> digests = new HashMap<>();
        executeStatement("BEGIN");
        for (Selection selection : request.selections()) {
            digests.put(selection, Optional.of(readDigest(selection.getQuery() + suffix, selection.view())));
        }
        executeStatement("COMMIT");
        return new ReadRequest.Result(getTimestamp("last_read_timestamp"), digests);
    }

    /** Closing the feed closes this connection. */
    public Feed openFeed(FeedRequest request, boolean usesCursor) throws IOException {
        try {
            return new SqlFeed(connection, request, usesCursor);
        } catch (SQLException failure) {
            close();
            throw convertFailure(failure);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            connection.close();
        } catch (SQLException failure) {
            throw convertFailure(failure);
        }
    }

    /** Returns a {@link RequestException} only if the gateway has said that the statement had no effect. */
    static IOException convertFailure(SQLException failure) {
        String state = String.valueOf(failure.getSQLState());
        if (failure instanceof PSQLException exception
                && exception.getServerErrorMessage() != null
                && !state.equals(OUTCOME_UNKNOWN)) {
            return new RequestException(
                    state, String.valueOf(failure.getMessage()), RETRYABLE_CLASSES.contains(state.substring(0, 2)));
        }
        return new IOException(failure);
    }

    private Digest readDigest(String query, View view) throws IOException {
        return callDriver(() -> {
            try (Statement statement = connection.createStatement();
                    ResultSet result = statement.executeQuery(query)) {
                return SqlText.readRows(result, view.columns()).getDigest();
            }
        });
    }

    private static <T> T callDriver(SqlCall<T> call) throws IOException {
        try {
            return call.call();
        } catch (SQLException failure) {
            throw convertFailure(failure);
        }
    }
}
