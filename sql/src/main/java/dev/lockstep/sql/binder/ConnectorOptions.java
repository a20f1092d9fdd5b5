package dev.lockstep.sql.binder;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogConnector.Direction;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates the options of a source or sink and fills in the defaults. An error never quotes a value. */
final class ConnectorOptions {
    private static final String HOST = "([\\w.-]++|\\[[\\p{XDigit}:.]++])";
    private static final String TOPIC = "[\\w.-]{1,249}+";
    private static final String OFFSET = "\\s*+([\\w.-]++/)?\\d{1,9}:\\d{1,18}\\s*+";
    private static final String OFFSET_LIST = "(%1$s(,%1$s)*+)?".formatted(OFFSET);
    private static final String POSITION = "(%1$s(,%1$s)*+(,\\s*+%2$s[1-9]\\d{0,17}(:\\d{1,18}){3}\\s*+)?)?"
            .formatted(OFFSET, KafkaSourceRules.COMMIT_PREFIX);
    private static final int DEFAULT_POSTGRES_PORT = 5432;
    private static final int MAX_PORT = 65_535;

    /** Stored with the options, but not settable. */
    private static final ImmutableSet<String> INTERNAL_NAMES = Stream.concat(
                    Stream.of(
                            CatalogConnector.INSTANCE_ID,
                            CatalogConnector.ENCRYPTED_PASSWORD,
                            CatalogConnector.INCARNATION_ID,
                            CatalogConnector.RESUME_MILLIS,
                            CatalogConnector.PREDECESSORS,
                            CatalogConnector.RESUME_BEFORE_PROMOTION_MILLIS,
                            CatalogConnector.ACCEPTED_OFFSETS,
                            CatalogConnector.STARTS_HIDDEN,
                            CatalogConnector.DROPPED_SOURCE_ID,
                            CatalogConnector.DROPPED_SOURCE_NAME,
                            CatalogConnector.RETENTION_REVISION),
                    Arrays.stream(CatalogConnector.Request.values()).map(CatalogConnector.Request::getOptionName))
            .collect(ImmutableSet.toImmutableSet());

    private static final ImmutableSet<String> PASSWORD_NAMES = ImmutableSet.of(
            CatalogConnector.PASSWORD, CatalogConnector.ENCRYPTED_PASSWORD, CatalogConnector.PASSWORD_FILE);

    private final Options options;
    private final Map<String, String> values = new HashMap<>();

    private ConnectorOptions(Map<String, String> given) {
        options = new Options(given);
    }

    /** Returns the options of a new connector. */
    static Map<String, String> bindOptions(Direction direction, String system, Map<String, String> given) {
        String instanceId = UUID.randomUUID().toString().replace("-", "");
        Map<String, String> values =
                bindOptions(direction, system, given, Map.of(CatalogConnector.INSTANCE_ID, instanceId));
        checkCertificateIsUsed(given, values);
        return values;
    }

    private static Map<String, String> bindOptions(
            Direction direction, String system, Map<String, String> given, Map<String, String> internal) {
        ConnectorOptions binder = new ConnectorOptions(given);
        binder.values.putAll(internal);
        if (system.equals("kafka")) {
            binder.bindKafkaOptions(direction);
        } else {
            binder.bindPostgresOptions(direction);
        }
        binder.options.checkAllTaken();
        return Map.copyOf(binder.values);
    }

    /** Returns the options after SET (changes) or RESET (resetNames). A password in any form replaces the old one. */
    static Map<String, String> alterOptions(
            CatalogConnector connector, Map<String, String> changes, List<String> resetNames) {
        Map<String, String> kept = new HashMap<>(connector.options());
        for (String name : resetNames) {
            if (INTERNAL_NAMES.contains(name) || !(kept.containsKey(name) || PASSWORD_NAMES.contains(name))) {
                throw Options.createInvalidValue(name, "is not an option of " + connector);
            }
        }
        for (String name : Iterables.concat(resetNames, changes.keySet())) {
            kept.keySet().removeAll(PASSWORD_NAMES.contains(name) ? PASSWORD_NAMES : Set.of(name));
        }
        if (!Ascii.toLowerCase(changes.getOrDefault("security_protocol", "sasl"))
                .startsWith("sasl")) {
            kept.keySet().removeAll(Sets.union(PASSWORD_NAMES, Set.of("sasl_mechanism", "user")));
        }
        Map<String, String> given = new HashMap<>(Maps.filterKeys(kept, name -> !INTERNAL_NAMES.contains(name)));
        given.putAll(changes);
        Map<String, String> values = bindOptions(
                connector.direction(), connector.system(), given, Maps.filterKeys(kept, INTERNAL_NAMES::contains));
        checkCertificateIsUsed(changes, values);
        return values;
    }

    /** Returns offsets, the argument of ACCEPT GAP AT, or throws if it is malformed. */
    static String checkAcceptedOffsets(String offsets) {
        if (!offsets.matches(OFFSET_LIST)) {
            throw new LockstepException(ErrorCode.SYNTAX_ERROR, "ACCEPT GAP AT needs a list of partition:offset");
        }
        return offsets;
    }

    /** Throws if given names a certificate that the Kafka protocol in values would ignore. */
    private static void checkCertificateIsUsed(Map<String, String> given, Map<String, String> values) {
        for (String name : List.of("sslrootcert", "sslcert")) {
            if (!given.getOrDefault(name, "").isEmpty()
                    && values.getOrDefault("security_protocol", "").endsWith("plaintext")) {
                throw Options.createInvalidValue(name, "needs security_protocol ssl or sasl_ssl");
            }
        }
    }

    private void bindPostgresOptions(Direction direction) {
        takeMatching("host", null, HOST, "one host name or address");
        takePort("port");
        takeText("database", null);
        takeText("user", null);
        takePassword(false);
        takeText("schema", "public");
        takeChoice("sslmode", "auto", "prefer", "disable", "require", "verify-ca", "verify-full");
        takeText("sslrootcert", "");
        if (direction == Direction.SOURCE) {
            takeMatching("publication", null, "[\\w$-]++", "a name of letters, digits, _, - and $");
            takeMatching("primary_host", "", HOST + "?", "one host name or address");
            takePort("primary_port");
        }
    }

    private void takePort(String name) {
        long port = options.takeNonNegativeInteger(name, DEFAULT_POSTGRES_PORT);
        if (port == 0 || port > MAX_PORT) {
            throw Options.createInvalidValue(name, "must be in [1, " + MAX_PORT + "]");
        }
        values.put(name, Long.toString(port));
    }

    private void bindKafkaOptions(Direction direction) {
        takeMatching(
                "bootstrap_servers",
                null,
                "%1$s:\\d{1,5}(,\\s*+%1$s:\\d{1,5})*+".formatted(HOST),
                "a list of host:port");
        if (direction == Direction.SOURCE) {
            bindKafkaSourceOptions();
        } else {
            takeMatching("topic", null, "[\\w.-]{1,240}", "a Kafka topic name of at most 240 characters");
            takeText("key_columns", "");
            takeMatching("transaction_timeout_ms", "600000", "[1-9]\\d{3,8}", "an integer in [1000, 999999999]");
        }
        takeText("sslrootcert", "");
        if (takeText("sslcert", "").isEmpty() != takeText("sslkey", "").isEmpty()) {
            throw Options.createInvalidValue("sslcert", "and sslkey must be given together");
        }
        if (takeChoice("security_protocol", "auto", "plaintext", "ssl", "sasl_plaintext", "sasl_ssl")
                .startsWith("sasl")) {
            takeChoice("sasl_mechanism", "scram-sha-256", "scram-sha-512", "plain");
            takeText("user", null);
            takePassword(true);
        }
    }

    private void bindKafkaSourceOptions() {
        takeMatching(
                "topic", null, "%1$s(\\s*+,\\s*+%1$s)*+".formatted(TOPIC), "a Kafka topic name, or a list of them");
        takeMatching("transaction_topic", "", "(%s)?".formatted(TOPIC), "a Kafka topic name");
        takeChoice("format", "lockstep", "json", "avro");
        takeChoice("envelope", "none", "debezium");
        takeChoice("atomicity", "transaction", "record");
        takeChoice("snapshot_delivered", "false", "true");
        takeChoice("nulls_preserved", "false", "true");
        takeChoice("all_changes_delivered", "false", "true");
        takeChoice("replica_identity_confirmed", "false", "true");
        takeText("local_columns", "");
        takeChoice("unknown_fields", "error", "ignore");
        takeMatching(
                "schema_registry_url",
                "",
                "(https?://%s(:\\d{1,5})?(/[\\w.~-]*+)*+)?".formatted(HOST),
                "an http or https URL without credentials or a query");
        takeText("schema_registry_user", "");
        takeMatching("schema_registry_password_file", "", "(/.*+)?", "an absolute path");
        takeText("schema_registry_sslrootcert", "");
        takeMatching("start_offsets", "", POSITION, "a list of partition:offset, or a source's position");
        takeChoice("on_error", "stop", "reject");
        takeChoice("allow_compaction", "false", "true");
    }

    private void takePassword(boolean isRequired) {
        boolean hasPassword = !takeText(CatalogConnector.PASSWORD, "").isEmpty()
                || values.containsKey(CatalogConnector.ENCRYPTED_PASSWORD);
        String file = takeText(CatalogConnector.PASSWORD_FILE, "");
        if (hasPassword && !file.isEmpty()) {
            throw Options.createInvalidValue(CatalogConnector.PASSWORD_FILE, "cannot be combined with password");
        } else if (!file.isEmpty() && !file.startsWith("/")) {
            throw Options.createInvalidValue(CatalogConnector.PASSWORD_FILE, "must be an absolute path");
        } else if (isRequired && !hasPassword && file.isEmpty()) {
            throw Options.createInvalidValue(CatalogConnector.PASSWORD, "is required");
        }
    }

    /** A null defaultValue makes the option required. */
    private String takeText(String name, @Nullable String defaultValue) {
        String given = options.takeText(name);
        String value = given == null ? defaultValue : given;
        if (value == null) {
            throw Options.createInvalidValue(name, "is required");
        }
        values.put(name, value);
        return value;
    }

    private void takeMatching(String name, @Nullable String defaultValue, String pattern, String description) {
        if (!takeText(name, defaultValue).matches(pattern)) {
            throw Options.createInvalidValue(name, "must be " + description);
        }
    }

    /** The first choice is the default. */
    private String takeChoice(String name, String... choices) {
        String value = takeText(name, choices[0]);
        for (String choice : choices) {
            if (choice.equalsIgnoreCase(value)) {
                values.put(name, choice);
                return choice;
            }
        }
        throw Options.createInvalidValue(name, "must be one of " + String.join(", ", choices));
    }
}
