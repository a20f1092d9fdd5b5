package dev.lockstep.connectors.postgres.sink;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;

/** Collects statements that return no rows, and executes them in one round trip. After a failure it must not be used. */
final class StatementPipeline {
    private static final int MAX_STATEMENT_COUNT = 128;

    /** Leaves room for one more statement below the protocol's limit of 65,535. */
    private static final int MAX_PARAMETER_COUNT = 60_000;

    private final Connection connection;
    private final List<String> statements = new ArrayList<>();
    private final List<LongConsumer> rowCountChecks = new ArrayList<>();
    private final List<Object> parameters = new ArrayList<>();

    StatementPipeline(Connection connection) {
        this.connection = connection;
    }

    /** rowCountCheck gets the number of affected rows, possibly after later statements have run. */
    void addStatement(String sql, LongConsumer rowCountCheck, Object... statementParameters) throws SQLException {
        statements.add(sql);
        rowCountChecks.add(rowCountCheck);
        Collections.addAll(parameters, statementParameters);
        if (statements.size() >= MAX_STATEMENT_COUNT || parameters.size() >= MAX_PARAMETER_COUNT) {
            executeStatements();
        }
    }

    void executeStatements() throws SQLException {
        if (statements.isEmpty()) {
            return;
        }
        try (PreparedStatement statement =
                PostgresDatabase.prepareStatement(connection, String.join(";", statements), parameters.toArray())) {
            statement.execute();
            for (LongConsumer check : rowCountChecks) {
                check.accept(statement.getLargeUpdateCount());
                statement.getMoreResults();
            }
        }
        statements.clear();
        rowCountChecks.clear();
        parameters.clear();
    }
}
