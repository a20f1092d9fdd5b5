package dev.lockstep.core;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Stable error codes. The numeric id is stored in error values and sent on the wire, so ids are never reused. */
public enum ErrorCode {
    // Runtime errors, which are also values in a dataflow.
    DIVISION_BY_ZERO(1, "22012", Category.INPUT),
    NUMERIC_OUT_OF_RANGE(2, "22003", Category.INPUT),
    INVALID_TEXT_REPRESENTATION(3, "22P02", Category.INPUT),
    DATETIME_OUT_OF_RANGE(4, "22008", Category.INPUT),
    INVALID_DATETIME_FORMAT(5, "22007", Category.INPUT),
    STRING_TOO_LONG(6, "22001", Category.INPUT),
    INVALID_PARAMETER_VALUE(7, "22023", Category.INPUT),
    CARDINALITY_VIOLATION(8, "21000", Category.INPUT),
    NOT_NULL_VIOLATION(9, "23502", Category.INPUT),
    INVALID_POWER_ARGUMENT(20, "2201F", Category.INPUT),
    INVALID_LOGARITHM_ARGUMENT(21, "2201E", Category.INPUT),
    INVALID_WIDTH_BUCKET_ARGUMENT(22, "2201G", Category.INPUT),
    NEGATIVE_SUBSTRING_LENGTH(23, "22011", Category.INPUT),
    INVALID_REGULAR_EXPRESSION(24, "2201B", Category.INPUT),
    INVALID_ESCAPE_SEQUENCE(25, "22025", Category.INPUT),
    RECURSION_LIMIT_EXCEEDED(26, "54000", Category.INPUT),

    // Statements and requests.
    SYNTAX_ERROR(100, "42601", Category.INPUT),
    FEATURE_NOT_SUPPORTED(101, "0A000", Category.INPUT),
    UNDEFINED_TABLE(102, "42P01", Category.INPUT),
    UNDEFINED_COLUMN(103, "42703", Category.INPUT),
    UNDEFINED_FUNCTION(104, "42883", Category.INPUT),
    UNDEFINED_OBJECT(105, "42704", Category.INPUT),
    DUPLICATE_TABLE(106, "42P07", Category.INPUT),
    DUPLICATE_COLUMN(107, "42701", Category.INPUT),
    DUPLICATE_OBJECT(108, "42710", Category.INPUT),
    AMBIGUOUS_COLUMN(109, "42702", Category.INPUT),
    DATATYPE_MISMATCH(110, "42804", Category.INPUT),
    GROUPING_ERROR(111, "42803", Category.INPUT),
    DEPENDENT_OBJECTS_EXIST(112, "2BP01", Category.INPUT),
    WRONG_OBJECT_TYPE(113, "42809", Category.INPUT),
    INVALID_REQUEST(114, "22000", Category.INPUT),
    PROTOCOL_VIOLATION(115, "08P01", Category.INPUT),
    LIMIT_EXCEEDED(116, "54000", Category.INPUT),
    QUERY_CANCELED(117, "57014", Category.INPUT),
    TRANSACTION_ABORTED(118, "25P02", Category.INPUT),
    INVALID_CURSOR(119, "34000", Category.INPUT),
    READ_ONLY_TRANSACTION(120, "25006", Category.INPUT),
    INVALID_TABLE_DEFINITION(180, "42P16", Category.INPUT),
    UNIQUE_VIOLATION(130, "23505", Category.INPUT),
    BAD_COPY_FORMAT(150, "22P04", Category.INPUT),
    INVALID_BINARY_REPRESENTATION(151, "22P03", Category.INPUT),
    UNDEFINED_PREPARED_STATEMENT(152, "26000", Category.INPUT),
    DUPLICATE_PREPARED_STATEMENT(153, "42P05", Category.INPUT),
    DUPLICATE_CURSOR(154, "42P03", Category.INPUT),
    NO_ACTIVE_TRANSACTION(155, "25P01", Category.INPUT),
    ACTIVE_TRANSACTION(170, "25001", Category.INPUT),
    PORTAL_COMPLETED(171, "55000", Category.INPUT),
    AMBIGUOUS_PARAMETER(172, "42P08", Category.INPUT),
    INVALID_SAVEPOINT(178, "3B001", Category.INPUT),
    INVALID_COLUMN_REFERENCE(140, "42P10", Category.INPUT),
    WINDOWING_ERROR(141, "42P20", Category.INPUT),
    VIEW_ZONE_UNKNOWN(142, "0A000", Category.INPUT),
    VIEW_QUERY_REFUSED(143, "0A000", Category.INPUT),
    INVALID_RECURSION(144, "42P19", Category.INPUT),

    // Access.
    AUTHENTICATION_FAILED(200, "28P01", Category.ACCESS),
    PERMISSION_DENIED(201, "42501", Category.ACCESS),

    // Producers, reads and feeds.
    SEQUENCE_GAP(300, "55000", Category.INPUT),
    SEQUENCE_CONFLICT(301, "55000", Category.INPUT),
    ALREADY_APPLIED(302, "55000", Category.INPUT),
    CURSOR_EXPIRED(303, "72000", Category.INPUT),
    CURSOR_REQUIRED(320, "22023", Category.INPUT),
    VIEW_DROPPED(304, "42P01", Category.INPUT),
    TIMESTAMP_COMPACTED(305, "72000", Category.INPUT),
    PRODUCER_RETIRED(310, "55000", Category.INPUT),
    HISTORY_MISMATCH(311, "55000", Category.INPUT),
    PRODUCER_FENCED(312, "55000", Category.INPUT),
    PRODUCER_EPOCH_REQUIRED(313, "55000", Category.INPUT),

    // Conditions that a retry can fix.
    UNAVAILABLE(400, "57P03", Category.RETRYABLE),
    OVERLOADED(401, "53000", Category.RETRYABLE),
    DISK_FULL(402, "53100", Category.RETRYABLE),
    OUTCOME_UNKNOWN(403, "40003", Category.RETRYABLE),
    STALENESS_EXCEEDED(404, "57P03", Category.RETRYABLE),
    CATALOG_CONFLICT(405, "40001", Category.RETRYABLE),
    TIMEOUT(406, "57P03", Category.RETRYABLE),
    SERIALIZATION_FAILURE(420, "40001", Category.RETRYABLE),
    /** Marks, in the workers' output, the timestamp at which a view changes its pool. The gateway handles it. */
    VIEW_MOVED(450, "57P03", Category.RETRYABLE),
    /** Marks, likewise, a view of the active catalog that is still being backfilled. */
    VIEW_POSTPONED(451, "57P03", Category.RETRYABLE),
    /** Marks, likewise, a view whose errors come from a pool that computes it without serving it. */
    VIEW_NOT_SERVED(459, "57P03", Category.RETRYABLE),

    // Faults.
    DATA_CORRUPTED(500, "XX001", Category.INTERNAL),
    INTERNAL_ERROR(501, "XX000", Category.INTERNAL),

    // Sources.
    UNREPRESENTABLE_SOURCE_VALUE(40, "22000", Category.INPUT),
    SOURCE_UNAVAILABLE(440, "57P03", Category.RETRYABLE);

    /** Who can fix an error. */
    public enum Category {
        INPUT,
        ACCESS,
        RETRYABLE,
        INTERNAL
    }

    private static final Map<Integer, ErrorCode> CODES_BY_ID = new HashMap<>();

    static {
        for (ErrorCode code : values()) {
            if (CODES_BY_ID.put(code.id, code) != null) {
                throw new AssertionError("duplicate error code id=" + code.id);
            }
        }
    }

    private final int id;
    private final String sqlState;
    private final Category category;

    ErrorCode(int id, String sqlState, Category category) {
        this.id = id;
        this.sqlState = sqlState;
        this.category = category;
    }

    /** Returns the code with this id, or INTERNAL_ERROR for an id from a newer release. */
    public static ErrorCode fromId(int id) {
        return CODES_BY_ID.getOrDefault(id, INTERNAL_ERROR);
    }

    public int getId() {
        return id;
    }

    /** Returns the name that HTTP clients see, such as {@code cursor_expired}. */
    public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns a message for an error that has no further detail, such as {@code division by zero}. */
    public String getDescription() {
        return switch (this) {
            case CARDINALITY_VIOLATION -> "more than one row returned by a subquery used as an expression";
            case RECURSION_LIMIT_EXCEEDED ->
                "a recursive query exceeds max_recursion_iterations=100000 or max_recursion_size=256 MiB; if its data has a cycle, remove the cycle, use UNION without a depth or path column, or bound the depth";
            case VIEW_ZONE_UNKNOWN ->
                "a view of an earlier release depends on a time zone that was not stored; run SET TIME ZONE with the zone of its creation, then drop the view and create it again from its definition in pg_matviews or pg_views";
            case VIEW_QUERY_REFUSED ->
                "this release refuses the query of a view of an earlier release; run its definition in pg_matviews or pg_views for the reason, then drop the view and create it again";
            default -> getWireName().replace('_', ' ');
        };
    }

    public String getSqlState() {
        return sqlState;
    }

    public Category getCategory() {
        return category;
    }

    public boolean isRetryable() {
        return category == Category.RETRYABLE;
    }
}
