package dev.lockstep.verifier.protocol;

import dev.lockstep.verifier.history.FeedEvent;
import dev.lockstep.verifier.model.Column;
import dev.lockstep.verifier.model.Row;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.StringJoiner;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** A {@code SUBSCRIBE} through {@code COPY} or a cursor. It owns its connection. */
final class SqlFeed implements Feed {
    private static final int FIRST_VALUE_INDEX = 4;

    private interface RowSource {
        List<String> readFields() throws SQLException, IOException;
    }

    private final Connection connection;
    private final Map<String, List<Column>> columnsByRelation;
    private final RowSource source;

    SqlFeed(Connection connection, FeedRequest request, boolean usesCursor) throws SQLException {
        this.connection = connection;
        this.columnsByRelation = request.getColumnsByRelation();
        String subscription = formatSubscription(request);
        this.source = usesCursor ? openCursor(connection, subscription) : openCopy(connection, subscription);
    }

    @Override
    public FeedEvent readEvent() throws IOException {
        Map<String, List<FeedEvent.WeightedRow>> changes = new HashMap<>();
        Set<String> failedRelations = new HashSet<>();
        Set<String> timestamps = new HashSet<>();
        while (true) {
            List<String> fields = readFields();
            String kind = fields.get(1);
            timestamps.add(fields.getFirst());
            if (timestamps.size() > 1) {
                throw new RequestException(
                        "malformed_event", "timestamps=%s lack an end row".formatted(timestamps), false);
            } else if (kind.startsWith("end")) {
                return new FeedEvent(
                        Long.parseLong(fields.getFirst()), fields.get(2), kind.equals("end"), changes, failedRelations);
            } else if (kind.startsWith("error")) {
                failedRelations.add(fields.get(2));
            } else {
                changes.computeIfAbsent(fields.get(2), _ -> new ArrayList<>()).add(parseChange(fields));
            }
        }
    }

    @Override
    public void close() throws IOException {
        try {
            connection.abort(Runnable::run);
        } catch (SQLException failure) {
            throw SqlConnection.convertFailure(failure);
        }
    }

    private List<String> readFields() throws IOException {
        try {
            return source.readFields();
        } catch (SQLException failure) {
            throw SqlConnection.convertFailure(failure);
        }
    }

    private FeedEvent.WeightedRow parseChange(List<String> fields) throws IOException {
        List<Column> columns = Objects.requireNonNull(columnsByRelation.get(fields.get(2)), fields.get(2));
        Row row = columnsByRelation.size() == 1
                ? Row.parse(columns, index -> fields.get(FIRST_VALUE_INDEX + index))
                : JsonText.parseRow(JsonText.MAPPER.readTree(fields.get(FIRST_VALUE_INDEX)), columns);
        return new FeedEvent.WeightedRow(row, Long.parseLong(fields.get(3)));
    }

    private static String formatSubscription(FeedRequest request) {
        StringJoiner options = new StringJoiner(", ", " WITH (", ")").setEmptyValue("");
        request.getOptions().forEach((name, value) -> options.add(name + " = " + SqlText.formatLiteral(value)));
        return "SUBSCRIBE " + request.joinRelationNames() + options
                + (request.cursor().isEmpty() ? "" : " AFTER " + SqlText.formatLiteral(request.cursor()));
    }

    private static RowSource openCopy(Connection connection, String subscription) throws SQLException {
        CopyOut copy =
                connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + subscription + ") TO STDOUT");
        return () -> {
            byte[] line = copy.readFromCopy();
            if (line == null) {
                throw new IOException("the subscription has ended");
            }
            return SqlText.parseCopyLine(new String(line, StandardCharsets.UTF_8));
        };
    }

    private static RowSource openCursor(Connection connection, String subscription) throws SQLException {
        connection.setAutoCommit(false);
        Statement statement = connection.createStatement();
        statement.execute("DECLARE feed CURSOR FOR " + subscription);
        Queue<List<String>> rows = new ArrayDeque<>();
        return () -> {
            while (rows.isEmpty()) {
                try (ResultSet result = statement.executeQuery("FETCH 1000 FROM feed")) {
                    while (result.next()) {
                        rows.add(SqlText.readFields(result));
                    }
                }
            }
            return rows.remove();
        };
    }
}
