package dev.lockstep.connectors.runtime;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.ConnectorTable;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StatementResult;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Blocking access to the cluster, for the connectors' threads. */
public record GatewayAccess(Environment environment, Gateway gateway, CoordinatorClient coordinator) {
    private static final long TIMEOUT_SECONDS = 60;

    /** Waits for future. Any failure becomes a transient {@link ConnectorException}. */
    public static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException failure) {
            LockstepException cause = LockstepException.from(failure);
            throw new ConnectorException(cause.getMessage(), cause.getCode() != ErrorCode.LIMIT_EXCEEDED);
        } catch (TimeoutException _) {
            throw ConnectorException.createTransient("the cluster did not answer within %d s", TIMEOUT_SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw ConnectorException.createTransient("the connector was stopped");
        }
    }

    public Catalog fetchCatalog() {
        return awaitResult(gateway.fetchCatalog());
    }

    /** Returns the name of a user who may read every relation. */
    public String getSuperuserName() {
        return gateway.getCachedCatalog().getUsers().stream()
                .filter(CatalogUser::superuser)
                .findFirst()
                .orElseThrow()
                .name();
    }

    public ChangeDraft createDraft(ConnectorTable table, ChangeSegmentBuilder builder) {
        return new ChangeDraft(table.getDefinition(gateway.getCachedCatalog()), builder);
    }

    /** Returns a superuser's session with a statement timeout. */
    public SqlSession openSession() {
        SqlSession session = new SqlSession(gateway, getSuperuserName());
        session.executeScript("SET statement_timeout = '%ds'".formatted(TIMEOUT_SECONDS), _ -> {});
        return session;
    }

    /** Runs a strictly serializable query, passes each row as text, and returns the timestamp of the read. */
    public long readRows(String query, Consumer<@Nullable String[]> handler) {
        return openSession().executeQueries(List.of(query), ReadOptions.STRICT, rows -> {
            for (Batch batch; (batch = rows.cursor().fetchBatch()) != null; ) {
                for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
                    handler.accept(formatRow(rows, batch.copyRow(rowIndex)));
                }
            }
        });
    }

    /** Keeps the views' history after timestamp, in place of the connector's earlier hold. */
    public void holdHistory(int connectorId, Set<Integer> viewIds, long timestamp) {
        awaitResult(EventLoopCalls.callOnEventLoop(
                environment, () -> coordinator.holdHistory(getClusterName(connectorId), viewIds, timestamp)));
    }

    public void releaseHistory(int connectorId) {
        awaitResult(EventLoopCalls.callOnEventLoop(
                environment, () -> coordinator.releaseHistory(getClusterName(connectorId))));
    }

    /** Returns the name of a connector's producer or history hold. It has no slash, unlike the producers of users. */
    public static String getClusterName(int connectorId) {
        return "connector-" + connectorId;
    }

    private static @Nullable String[] formatRow(StatementResult.Rows rows, long[] words) {
        @Nullable String[] row = new String[words.length];
        for (int column = 0; column < words.length; column++) {
            if (words[column] != Words.NULL) {
                row[column] = TextOutput.format(
                        words[column],
                        rows.columns().get(column).type(),
                        rows.cursor().getPool());
            }
        }
        return row;
    }
}
