package dev.lockstep.sql.binder;

import dev.lockstep.plan.catalog.CatalogConnector.Direction;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Validates the options of a source or sink and fills in the defaults. An error never quotes a value. */
final class ConnectorOptions {
    private static final String HOST = "([\\w.-]++|\\[[\\p{XDigit}:.]++])";
    private static final String OFFSET = "\\s*+\\d{1,9}:\\d{1,18}\\s*+";
    private static final int DEFAULT_POSTGRES_PORT = 5432;
    private static final int MAX_PORT = 65_535;

    private final Options options;
    private final Map<String, String> values = new HashMap<>();

    private ConnectorOptions(Map<String, String> given) {
        options = new Options(given);
    }

    /** The result includes {@code instance_id}, which distinguishes the connector in the external system. */
    static Map<String, String> bindOptions(Direction direction, String system, Map<String, String> given) {
        ConnectorOptions binder = new ConnectorOptions(given);
        if (system.equals("kafka")) {
            binder.bindKafkaOptions();
        } else {
            binder.bindPostgresOptions(direction);
        }
        binder.options.checkAllTaken();
        binder.values.put("instance_id", UUID.randomUUID().toString().replace("-", ""));
        return Map.copyOf(binder.values);
    }

    private void bindPostgresOptions(Direction direction) {
        takeMatching("host", null, HOST, "one host name or address");
        long port = options.takeNonNegativeInteger("port", DEFAULT_POSTGRES_PORT);
        if (port == 0 || port > MAX_PORT) {
            throw Options.createInvalidValue("port", "must be in [1, " + MAX_PORT + "]");
        }
        values.put("port", Long.toString(port));
        takeText("database", null);
        takeText("user", null);
        takeText("password", "");
        takeText("schema", "public");
        takeChoice("sslmode", "prefer", "disable", "require", "verify-ca", "verify-full");
        takeText("sslrootcert", "");
        if (direction == Direction.SOURCE) {
            takeMatching("publication", null, "[\\w$-]++", "a name of letters, digits, _, - and $");
        }
    }

    private void bindKafkaOptions() {
        takeMatching(
                "bootstrap_servers",
                null,
                "%1$s:\\d{1,5}(,\\s*+%1$s:\\d{1,5})*+".formatted(HOST),
                "a list of host:port");
        takeMatching("topic", null, "[\\w.-]{1,249}", "a Kafka topic name");
        takeMatching("start_offsets", "", "(%1$s(,%1$s)*+)?".formatted(OFFSET), "a list of partition:offset");
        takeChoice("on_error", "stop", "reject");
        takeText("sslrootcert", "");
        if (takeChoice("security_protocol", "plaintext", "ssl", "sasl_plaintext", "sasl_ssl")
                .startsWith("sasl")) {
            takeChoice("sasl_mechanism", "scram-sha-256", "scram-sha-512", "plain");
            takeText("user", null);
            takeText("password", null);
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
