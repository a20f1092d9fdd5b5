package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.runtime.ConnectorContext;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/** Translates a source's options to the settings of its Kafka clients. */
final class KafkaSettings {
    private static final int TIMEOUT_MILLIS = 10_000;

    private KafkaSettings() {}

    static Map<String, Object> createClientSettings(ConnectorContext context, String bootstrapServers) {
        Map<String, Object> settings = new HashMap<>();
        settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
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
