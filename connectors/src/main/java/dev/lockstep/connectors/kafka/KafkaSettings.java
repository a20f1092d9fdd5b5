package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.runtime.ConnectorContext;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/** Translates a source's options to the settings of its Kafka clients. */
final class KafkaSettings {
    private static final int MAX_POLL_RECORD_COUNT = 8192;
    private static final int TIMEOUT_MILLIS = 10_000;

    private KafkaSettings() {}

    static Map<String, Object> createConsumerSettings(ConnectorContext context) {
        Map<String, Object> settings = createClientSettings(context);
        settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        // Records that retention has deleted must be an error, not a jump.
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, MAX_POLL_RECORD_COUNT);
        settings.put(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 5000);
        return settings;
    }

    static Map<String, Object> createClientSettings(ConnectorContext context) {
        Map<String, Object> settings = new HashMap<>();
        settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, context.getOption("bootstrap_servers"));
        settings.put(CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, TIMEOUT_MILLIS);
        settings.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, TIMEOUT_MILLIS);
        String protocol = context.getOption("security_protocol");
        settings.put(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, protocol.toUpperCase(Locale.ROOT));
        if (!context.getOption("sslrootcert").isEmpty()) {
            settings.put(SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG, "PEM");
            settings.put(SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG, context.getOption("sslrootcert"));
        }
        if (protocol.startsWith("sasl")) {
            String mechanism = context.getOption("sasl_mechanism");
            Class<?> module = mechanism.equals("plain") ? PlainLoginModule.class : ScramLoginModule.class;
            settings.put(SaslConfigs.SASL_MECHANISM, mechanism.toUpperCase(Locale.ROOT));
            settings.put(
                    SaslConfigs.SASL_JAAS_CONFIG,
                    "%s required username=%s password=%s;"
                            .formatted(
                                    module.getName(),
                                    quoteValue(context.getOption("user")),
                                    quoteValue(context.getOption("password"))));
        }
        return settings;
    }

    private static String quoteValue(String value) {
        return '"'
                + value.replace("\\", "\\\\")
                        .replace("\"", "\\\"")
                        .replace("\n", "\\n")
                        .replace("\r", "\\r")
                + '"';
    }
}
