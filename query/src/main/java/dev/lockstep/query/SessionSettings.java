package dev.lockstep.query;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The variables of SET and SHOW. A value that would change PostgreSQL's answers is refused. */
public final class SessionSettings {
    private static final String MAX_STALENESS = "max_staleness";
    private static final String MIN_TIMESTAMP = "min_timestamp";
    private static final String STATEMENT_TIMEOUT = "statement_timeout";
    private static final String TIME_ZONE = "timezone";
    private static final String ISOLATION = "transaction_isolation";
    private static final String READ_ONLY = "transaction_read_only";
    private static final String DEFAULT_PREFIX = "default_";
    private static final String ISOLATION_LEVEL = "read (un)?committed|repeatable read|serializable";
    private static final String BOOLEAN = "on|off|true|false";
    private static final String OFF = "off";
    private static final String DURATION = "\\d{1,12}(\\.\\d+)? *[a-z]*";

    private static final long ENTRY_BYTES = 96;

    /** The values at a savepoint. */
    record State(Map<String, String> values, Map<String, String> valuesAfterCommit, Map<String, String> modes) {
        long estimateSizeBytes() {
            return Stream.of(values, valuesAfterCommit, modes)
                    .flatMap(settings -> settings.values().stream())
                    .mapToLong(value -> ENTRY_BYTES + 2L * value.length())
                    .sum();
        }
    }

    /** A setting accepts the values that match {@code pattern}; unless {@code isMutable}, they all mean the default. */
    private record Setting(String defaultValue, Pattern pattern, boolean isMutable) {}

    private static final ImmutableMap<String, Setting> SETTINGS = ImmutableMap.<String, Setting>builder()
            .put(MAX_STALENESS, defineMutable(OFF, OFF + "|" + DURATION))
            .put(MIN_TIMESTAMP, defineMutable(OFF, OFF + "|\\d{1,18}|" + Cursor.CURSOR_PATTERN))
            .put(STATEMENT_TIMEOUT, defineMutable("0", DURATION))
            .put("application_name", defineMutable("", ".{0,255}"))
            .put("client_min_messages", defineMutable("notice", "debug[1-5]?|log|notice|warning|error"))
            .put("extra_float_digits", defineMutable("1", "[1-3]"))
            .put("search_path", defineMutable("public", "(?=.{0,4096}$).*public.*|pg_catalog|"))
            .put("lock_timeout", defineMutable("0", DURATION))
            .put("client_encoding", defineFixed("UTF8", "'?utf[-_]?8'?|unicode|sql_ascii"))
            .put("default_table_access_method", defineConstant("heap"))
            .put("default_tablespace", defineConstant(""))
            .put("idle_in_transaction_session_timeout", defineConstant("0"))
            .put("transaction_timeout", defineConstant("0"))
            .put("max_index_keys", defineConstant("32"))
            .put("lc_ctype", defineConstant("C"))
            // These concern features that do not exist.
            .put("check_function_bodies", defineMutable("on", BOOLEAN))
            .put("row_security", defineMutable("on", BOOLEAN))
            .put("synchronize_seqscans", defineMutable("on", BOOLEAN))
            .put("xmloption", defineMutable("content", "content|document"))
            .put("datestyle", defineFixed("ISO, MDY", "iso(, *mdy)?"))
            .put("intervalstyle", defineFixed("postgres", "postgres"))
            .put(TIME_ZONE, defineMutable(SqlTimeZone.UTC.name(), ".*"))
            .put("standard_conforming_strings", defineFixed("on", "on|true"))
            .put("synchronous_commit", defineFixed("on", "on|true|off|false|local"))
            .put(DEFAULT_PREFIX + ISOLATION, defineMutable("read committed", ISOLATION_LEVEL))
            .put(ISOLATION, defineMutable("read committed", ISOLATION_LEVEL))
            .put(DEFAULT_PREFIX + READ_ONLY, defineMutable(OFF, BOOLEAN))
            .put(READ_ONLY, defineMutable(OFF, BOOLEAN))
            .put("server_version", defineConstant("15.0"))
            .put("server_version_num", defineConstant("150000"))
            .put("server_encoding", defineConstant("UTF8"))
            .put("lc_collate", defineConstant("C"))
            .put("integer_datetimes", defineConstant("on"))
            .put("max_identifier_length", defineConstant("63"))
            .buildOrThrow();

    private Map<String, String> values = new HashMap<>();
    /** The values that RESET restores, where they differ from the defaults. */
    private Map<String, String> startupValues = Map.of();

    /** The values after a commit, which lack those of SET LOCAL, and after a rollback. Null until a SET. */
    private @Nullable Map<String, String> valuesAfterCommit;

    private @Nullable Map<String, String> valuesAfterRollback;
    private long changeCount;

    /** The modes of the open transaction, which no change of the session's settings affects. */
    private final Map<String, String> transactionModes = new HashMap<>();

    private boolean areModesFixed;

    /** Returns a setting's value; the name is in lower case. */
    public String getValue(String name) {
        return isTransactionMode(name)
                ? transactionModes.getOrDefault(name, getValue(DEFAULT_PREFIX + name))
                : values.getOrDefault(name, getSetting(name).defaultValue());
    }

    /** Returns the zone in which the session reads, computes with and prints timestamptz values. */
    public SqlTimeZone getTimeZone() {
        String name = values.get(TIME_ZONE);
        return name == null ? SqlTimeZone.UTC : TimeZoneNames.getSessionZone(name);
    }

    /** Returns a number that grows whenever a value may have changed. */
    public long getChangeCount() {
        return changeCount;
    }

    /** Makes the current values those that RESET restores, as PostgreSQL does with a connection's startup parameters. */
    public void saveStartupValues() {
        startupValues = Map.copyOf(values);
    }

    /** Sets a value, or the default if it is null, until the end of the transaction if {@code isLocal}. */
    void setValue(String name, @Nullable String value, boolean isLocal) {
        if (isTransactionMode(name)) {
            setTransactionMode(name, value == null ? getValue(DEFAULT_PREFIX + name) : value);
            return;
        }
        if (valuesAfterCommit == null) {
            valuesAfterCommit = new HashMap<>(values);
            valuesAfterRollback = new HashMap<>(values);
        }
        changeCount++;
        storeValue(values, name, value);
        if (!isLocal) {
            storeValue(valuesAfterCommit, name, value);
        }
    }

    Map<String, String> getValues() {
        return Maps.asMap(SETTINGS.keySet(), this::getValue);
    }

    State saveState() {
        return new State(
                Map.copyOf(values),
                Map.copyOf(Objects.requireNonNullElse(valuesAfterCommit, values)),
                Map.copyOf(transactionModes));
    }

    /** Returns to an earlier state of the current transaction. */
    void restoreState(State state) {
        valuesAfterRollback = Objects.requireNonNullElse(valuesAfterRollback, values);
        values = new HashMap<>(state.values);
        valuesAfterCommit = new HashMap<>(state.valuesAfterCommit);
        transactionModes.putAll(state.modes);
        changeCount++;
    }

    /** Takes the new transaction's modes from the session's defaults. */
    void beginTransaction() {
        transactionModes.put(ISOLATION, getValue(DEFAULT_PREFIX + ISOLATION));
        transactionModes.put(READ_ONLY, getValue(DEFAULT_PREFIX + READ_ONLY));
    }

    /** Notes a query or a write, after which the transaction can only become read-only. */
    void fixTransactionModes() {
        areModesFixed = true;
    }

    void endTransaction(boolean isCommitted) {
        transactionModes.clear();
        areModesFixed = false;
        Map<String, String> nextValues = isCommitted ? valuesAfterCommit : valuesAfterRollback;
        if (nextValues != null) {
            values = nextValues;
            changeCount++;
        }
        valuesAfterCommit = null;
        valuesAfterRollback = null;
    }

    boolean isReadOnly() {
        return isTrue(getValue(READ_ONLY));
    }

    /** Returns whether PostgreSQL would abort the transaction when a concurrent one changes what it has read. */
    boolean requiresConflictDetection() {
        String level = getValue(ISOLATION);
        return level.equalsIgnoreCase("serializable") || level.equalsIgnoreCase("repeatable read");
    }

    long getStatementTimeoutMillis() {
        return parseMillis(getValue(STATEMENT_TIMEOUT));
    }

    boolean readsStrictly() {
        return getValue(MAX_STALENESS).equalsIgnoreCase(OFF);
    }

    /** Returns the timestamp of min_timestamp, or 0. */
    long getMinTimestamp() {
        return getStrictReadOptions().minTimestamp();
    }

    /** Returns the options of a read that obeys min_timestamp, but not max_staleness. */
    ReadOptions getStrictReadOptions() {
        String text = getValue(MIN_TIMESTAMP);
        return text.equalsIgnoreCase(OFF) ? ReadOptions.STRICT : ReadOptions.STRICT.withRequestedMinTimestamp(text);
    }

    /** Returns the options of a read on a connection that has seen {@code seenTimestamp}. */
    ReadOptions getReadOptions(long seenTimestamp) {
        String maxStaleness = getValue(MAX_STALENESS);
        String minTimestamp = getValue(MIN_TIMESTAMP);
        boolean isStrict = readsStrictly();
        boolean hasMinTimestamp = !minTimestamp.equalsIgnoreCase(OFF);
        if (!isStrict && !hasMinTimestamp) {
            throw new LockstepException(
                    ErrorCode.INVALID_REQUEST,
                    "max_staleness requires min_timestamp: SET it to the highest timestamp that this client has seen,"
                            + " or to 0 if it has seen none");
        }
        return new ReadOptions(null, isStrict ? null : parseMillis(maxStaleness), seenTimestamp)
                .withRequestedMinTimestamp(hasMinTimestamp ? minTimestamp : "0");
    }

    private static boolean isTransactionMode(String name) {
        return name.equals(ISOLATION) || name.equals(READ_ONLY);
    }

    private static boolean isTrue(String value) {
        return value.equalsIgnoreCase("on") || value.equalsIgnoreCase("true");
    }

    private void setTransactionMode(String name, String value) {
        boolean needsUnusedTransaction =
                name.equals(ISOLATION) ? !value.equalsIgnoreCase(getValue(name)) : isReadOnly() && !isTrue(value);
        if (areModesFixed && needsUnusedTransaction) {
            throw LockstepException.format(
                    ErrorCode.ACTIVE_TRANSACTION, "%s=\"%s\" must be set before any query", name, value);
        }
        storeValue(transactionModes, name, value);
    }

    private void storeValue(Map<String, String> target, String name, @Nullable String requestedValue) {
        if (requestedValue == null && name.equals("all")) {
            target.clear();
            target.putAll(startupValues);
            return;
        }
        String value = requestedValue == null ? startupValues.get(name) : requestedValue;
        Setting setting = getSetting(name);
        if (value != null && !setting.pattern().matcher(value).matches()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "unsupported value for parameter \"%s\": \"%s\" (the default is \"%s\")",
                    name,
                    value,
                    setting.defaultValue());
        }
        if (value == null || !setting.isMutable()) {
            target.remove(name);
            return;
        }
        if (setting.pattern().pattern().contains(DURATION) && !value.equalsIgnoreCase(OFF)) {
            parseMillis(value);
        }
        target.put(
                name,
                name.equals(TIME_ZONE) ? TimeZoneNames.getSessionZone(value).name() : value);
    }

    /** Parses a duration such as {@code 2s}; a bare number is in milliseconds. */
    private static long parseMillis(String text) {
        if (Character.isDigit(text.charAt(text.length() - 1))) {
            return (long) Double.parseDouble(text);
        }
        ValuePool pool = new ValuePool();
        Interval interval =
                Interval.fromWord(TextInput.parse(text.toLowerCase(Locale.ROOT), DataType.INTERVAL, pool), pool);
        return TimeUnit.DAYS.toMillis(interval.months() * 30L + interval.days()) + interval.microseconds() / 1000;
    }

    private static Setting getSetting(String name) {
        Setting setting = SETTINGS.get(name);
        if (setting == null) {
            throw LockstepException.format(
                    ErrorCode.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"", name);
        }
        return setting;
    }

    private static Setting defineMutable(String defaultValue, String pattern) {
        return new Setting(defaultValue, Pattern.compile(pattern, Pattern.CASE_INSENSITIVE), true);
    }

    private static Setting defineFixed(String value, String pattern) {
        return new Setting(value, Pattern.compile(pattern, Pattern.CASE_INSENSITIVE), false);
    }

    private static Setting defineConstant(String value) {
        return defineFixed(value, Pattern.quote(value));
    }
}
