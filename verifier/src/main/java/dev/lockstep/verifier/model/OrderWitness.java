package dev.lockstep.verifier.model;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;

/**
 * A one-row table that every transaction updates, so that the feed reveals the serial order that the cluster chose.
 *
 * <p>A producer's transaction increments {@code applied_count}, and a source's {@code source_count}.
 * A SQL transaction has no index in its acknowledgment,
 * and no way to resolve an unknown outcome, so it appends {@code ;ID@APPLIED_COUNT} to {@code sql_log}. The checker
 * replays it at that position and then compares every table, so a false entry is a violation too.
 */
public final class OrderWitness {
    public static final String TABLE_NAME = "verify_order";
    public static final String DEFINITION = """
            CREATE TABLE verify_order (id integer PRIMARY KEY, applied_count bigint NOT NULL,
                sql_count bigint NOT NULL, sql_log text NOT NULL, source_count bigint NOT NULL);
            """;

    private static final ImmutableMap<String, String> KEY = ImmutableMap.of("id", "0");
    private static final int LOG_LENGTH = 600;

    /** Creates the row; it belongs in the first transaction. */
    public static final Change INITIAL_ROW = Change.createInsert(
            TABLE_NAME, Map.of("id", "0", "applied_count", "0", "sql_count", "0", "sql_log", "", "source_count", "0"));

    public static final Change INCREMENT = Change.createUpdate(TABLE_NAME, KEY, Map.of(), Map.of("applied_count", "1"));

    public static final Change SOURCE_INCREMENT =
            Change.createUpdate(TABLE_NAME, KEY, Map.of(), Map.of("source_count", "1"));

    /** A SQL transaction that was applied after {@code appliedCount} transactions of producers. */
    public record Entry(long transactionId, long appliedCount) {}

    private OrderWitness() {}

    public static String createAppendStatement(long transactionId) {
        return """
                UPDATE verify_order SET sql_count = sql_count + 1,
                    sql_log = right(sql_log || ';%d@' || CAST(applied_count AS text), %d) WHERE id = 0""".formatted(transactionId, LOG_LENGTH);
    }

    /** Returns a query whose result is 1 just after the transaction's append, and 0 before it. */
    public static String createCountQuery(long transactionId) {
        return "SELECT count(*) FROM verify_order WHERE strpos(sql_log, ';%d@') > 0".formatted(transactionId);
    }

    /** Returns an update that changes nothing, and matches only directly after {@code sqlCount} SQL transactions. */
    public static Change createVersionCheck(long sqlCount) {
        return Change.createUpdate(
                TABLE_NAME,
                Map.of("id", "0", "sql_count", Long.toString(sqlCount)),
                Map.of(),
                Map.of("sql_count", "0"));
    }

    /** Returns the effect of the SQL transaction with the number {@code sqlCount}, with the log that {@code row} has. */
    public static Change createLogUpdate(Row row, long sqlCount) {
        return Change.createUpdate(
                TABLE_NAME, KEY, Map.of("sql_count", Long.toString(sqlCount), "sql_log", row.getValue(3)), Map.of());
    }

    public static long getSourceCount(Row row) {
        return Long.parseLong(row.getValue(4));
    }

    /** Returns the entries that follow the first {@code previousCount} ones. */
    public static List<Entry> getEntries(Row row, long previousCount) {
        List<String> texts = Splitter.on(';').splitToList(row.getValue(3));
        int newCount = Math.clamp(Long.parseLong(row.getValue(2)) - previousCount, 0, texts.size() - 1);
        return texts.subList(texts.size() - newCount, texts.size()).stream()
                .map(text -> text.split("@"))
                .map(parts -> new Entry(Long.parseLong(parts[0]), Long.parseLong(parts[1])))
                .toList();
    }
}
