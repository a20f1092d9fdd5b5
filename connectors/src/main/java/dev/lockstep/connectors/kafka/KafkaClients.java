package dev.lockstep.connectors.kafka;

import com.google.common.base.Throwables;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.KafkaAdminClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.AutoOffsetResetStrategy;
import org.apache.kafka.clients.consumer.internals.ConsumerMetadata;
import org.apache.kafka.clients.consumer.internals.SubscriptionState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Creates Kafka's clients so that they connect only to the hosts that {@link AdvertisedHosts} allows. A client resolves a host before
 * each connection, but only its package-private factories take a resolver. Those are used only if hosts are restricted.
 */
public final class KafkaClients {
    private static final String METRICS_PREFIX = "lockstep";

    private KafkaClients() {}

    public static Admin createAdmin(Map<String, Object> settings, AdvertisedHosts hosts) {
        if (!hosts.isRestricted()) {
            return Admin.create(settings);
        }
        try {
            Method factory = Arrays.stream(KafkaAdminClient.class.getDeclaredMethods())
                    .filter(method -> method.getName().equals("createInternal")
                            && List.of(method.getParameterTypes()).contains(HostResolver.class))
                    .findFirst()
                    .orElseThrow(NoSuchMethodException::new);
            factory.setAccessible(true);
            return (Admin) factory.invoke(null, new AdminClientConfig(settings), null, hosts);
        } catch (ReflectiveOperationException failure) {
            throw convertFailure(failure);
        }
    }

    @SuppressWarnings("unchecked") // The serializers fix the type arguments.
    public static KafkaProducer<byte[], byte[]> createProducer(
            Map<String, Object> clientSettings, AdvertisedHosts hosts) {
        Map<String, Object> settings = new HashMap<>(clientSettings);
        settings.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        settings.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        if (!hosts.isRestricted()) {
            return new KafkaProducer<>(settings);
        }
        ProducerConfig config = new ProducerConfig(settings);
        ProducerMetadata metadata = new ProducerMetadata(
                config.getLong(ProducerConfig.RETRY_BACKOFF_MS_CONFIG),
                config.getLong(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
                config.getLong(ProducerConfig.METADATA_MAX_AGE_CONFIG),
                config.getLong(ProducerConfig.METADATA_MAX_IDLE_CONFIG),
                new LogContext(),
                new ClusterResourceListeners());
        ApiVersions versions = new ApiVersions();
        int maxInFlightCount = config.getInt(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION);
        return createInstance(
                KafkaProducer.class,
                config,
                new ByteArraySerializer(),
                new ByteArraySerializer(),
                metadata,
                createNetworkClient(config, metadata, versions, maxInFlightCount, hosts),
                null,
                versions,
                Time.SYSTEM);
    }

    /** The consumer has no group, and reads a partition from its earliest offset unless it seeks another. */
    @SuppressWarnings("unchecked") // The deserializers fix the type arguments.
    public static KafkaConsumer<byte[], byte[]> createConsumer(
            Map<String, Object> clientSettings, AdvertisedHosts hosts) {
        Map<String, Object> settings = new HashMap<>(clientSettings);
        settings.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
        settings.put(ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, AutoOffsetResetStrategy.EARLIEST.name());
        if (!hosts.isRestricted()) {
            return new KafkaConsumer<>(settings);
        }
        ConsumerConfig config = new ConsumerConfig(settings);
        LogContext log = new LogContext();
        SubscriptionState subscriptions = new SubscriptionState(log, AutoOffsetResetStrategy.EARLIEST);
        ConsumerMetadata metadata = new ConsumerMetadata(config, subscriptions, log, new ClusterResourceListeners());
        return createInstance(
                KafkaConsumer.class,
                log,
                Time.SYSTEM,
                config,
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer(),
                createNetworkClient(config, metadata, new ApiVersions(), Integer.MAX_VALUE, hosts),
                subscriptions,
                metadata,
                List.of());
    }

    /** The metrics have neither a thread nor a reporter, and so need no closing. */
    private static KafkaClient createNetworkClient(
            AbstractConfig config, Metadata metadata, ApiVersions versions, int maxInFlightCount, HostResolver hosts) {
        List<String> servers = config.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG);
        ClientUtils.maybeBootstrapMetadataSynchronously(config, servers, metadata);
        return ClientUtils.createNetworkClient(
                config,
                servers,
                config.getString(CommonClientConfigs.CLIENT_ID_CONFIG),
                new Metrics(),
                METRICS_PREFIX,
                new LogContext(),
                versions,
                Time.SYSTEM,
                maxInFlightCount,
                config.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG),
                metadata,
                null,
                hosts,
                null,
                null);
    }

    /** Calls the constructor that takes a network client. */
    private static <T> T createInstance(Class<T> type, @Nullable Object... arguments) {
        try {
            Constructor<?> constructor = Arrays.stream(type.getDeclaredConstructors())
                    .filter(candidate -> List.of(candidate.getParameterTypes()).contains(KafkaClient.class))
                    .findFirst()
                    .orElseThrow(NoSuchMethodException::new);
            constructor.setAccessible(true);
            return type.cast(constructor.newInstance(arguments));
        } catch (ReflectiveOperationException failure) {
            throw convertFailure(failure);
        }
    }

    private static KafkaException convertFailure(ReflectiveOperationException failure) {
        if (failure instanceof InvocationTargetException invocation) {
            Throwables.throwIfUnchecked(invocation.getTargetException());
        }
        return new KafkaException("the Kafka client has no factory that takes a host resolver", failure);
    }
}
