package dev.lockstep.connectors.kafka;

import com.google.common.base.Splitter;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.Hosts;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/** Translates a connector's options to the settings of its Kafka clients. */
public final class KafkaSettings {
    private static final int TIMEOUT_MILLIS = 10_000;

    private KafkaSettings() {}

    public static Map<String, Object> createClientSettings(ConnectorContext context, String bootstrapServers) {
        Map<String, Object> settings = new HashMap<>();
        settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
        settings.put(CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, TIMEOUT_MILLIS);
        settings.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, TIMEOUT_MILLIS);
        // The default of 64 KiB would also be the TCP window, whatever the round trip.
        settings.put(CommonClientConfigs.RECEIVE_BUFFER_CONFIG, Selectable.USE_DEFAULT_BUFFER_SIZE);
        String protocol = resolveProtocol(context);
        settings.put(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, protocol.toUpperCase(Locale.ROOT));
        if (!context.getOption("sslrootcert").isEmpty()) {
            settings.put(SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG, "PEM");
            settings.put(SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG, context.getOption("sslrootcert"));
        }
        if (hasClientCertificate(context)) {
            settings.put(SslConfigs.SSL_KEYSTORE_TYPE_CONFIG, "PEM");
            settings.put(SslConfigs.SSL_KEYSTORE_CERTIFICATE_CHAIN_CONFIG, context.readOptionFile("sslcert"));
            settings.put(SslConfigs.SSL_KEYSTORE_KEY_CONFIG, readPrivateKey(context));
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

    /** Returns the security protocol. {@code auto} is plaintext only for loopback servers without a certificate. */
    static String resolveProtocol(ConnectorContext context) {
        String protocol = context.getOption("security_protocol");
        if (!protocol.equals("auto")) {
            return protocol;
        }
        boolean isLocal = Splitter.on(',')
                .trimResults()
                .splitToStream(context.getOption("bootstrap_servers"))
                .allMatch(server -> Hosts.isLoopback(server.substring(0, server.lastIndexOf(':'))));
        return isLocal && context.getOption("sslrootcert").isEmpty() && !hasClientCertificate(context)
                ? "plaintext"
                : "ssl";
    }

    /** Returns timeout with a hint if TLS was not requested, since a plaintext broker only closes such connections. */
    public static TimeoutException explainTimeout(ConnectorContext context, TimeoutException timeout) {
        return context.getOption("security_protocol").equals("auto")
                        && resolveProtocol(context).equals("ssl")
                ? new TimeoutException(
                        "no broker answers over TLS; set security_protocol = plaintext for brokers without it", timeout)
                : timeout;
    }

    private static boolean hasClientCertificate(ConnectorContext context) {
        return !context.getOption("sslcert", "").isEmpty();
    }

    private static String readPrivateKey(ConnectorContext context) {
        String key = context.readOptionFile("sslkey");
        if (!key.contains("BEGIN PRIVATE KEY")) {
            throw ConnectorException.createPermanent(
                    "sslkey=%s has no unencrypted PKCS #8 key in PEM format; convert it with openssl pkcs8 -topk8 -nocrypt",
                    context.getOption("sslkey"));
        }
        return key;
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
