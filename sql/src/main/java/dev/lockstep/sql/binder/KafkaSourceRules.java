package dev.lockstep.sql.binder;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.List;
import java.util.Set;

/** Checks that the options of a Kafka source, each of which is valid, fit each other and its tables. */
public final class KafkaSourceRules {
    /** Begins the item of {@code start_offsets} that names the last applied upstream commit. */
    public static final String COMMIT_PREFIX = "commit=";

    private KafkaSourceRules() {}

    static void checkSource(Catalog catalog, CatalogConnector source) {
        List<CatalogTable> tables =
                source.relationIds().stream().map(catalog::getTable).toList();
        boolean hasRows = !hasValue(source, "format", "lockstep");
        boolean isDebezium = hasValue(source, "envelope", "debezium");
        requireOption(hasRows || !isDebezium, "envelope", "needs format json or avro");
        requireOption(
                hasRows || hasValue(source, "unknown_fields", "error"), "unknown_fields", "needs format json or avro");
        requireOption(
                hasValue(source, "format", "avro") != hasValue(source, "schema_registry_url", ""),
                "schema_registry_url",
                "and format = avro must be given together");
        requireOption(
                hasValue(source, "schema_registry_sslrootcert", "")
                        || source.options()
                                .getOrDefault("schema_registry_url", "")
                                .startsWith("https"),
                "schema_registry_sslrootcert",
                "needs an https URL");
        for (CatalogTable table : tables) {
            requireOption(
                    !isDebezium || table.definition().hasPrimaryKey(),
                    "envelope",
                    "needs a primary key in table \"%s\"".formatted(table.name()));
        }
        if (hasValue(source, "transaction_topic", "")) {
            requireOption(
                    !source.options().getOrDefault("start_offsets", "").contains(COMMIT_PREFIX),
                    "start_offsets",
                    "can name a commit only with transaction_topic");
            requireOption(
                    source.getListOption("topic").size() == 1,
                    "topic",
                    "must be one name, except with transaction_topic");
            requireOption(
                    !hasRows || tables.size() == 1,
                    "format",
                    "needs one table after INTO, except with transaction_topic");
            requireOption(
                    !hasRows || hasValue(source, "atomicity", "record"),
                    "format",
                    "has one row in each record, so views can show a part of an upstream transaction; to accept that, set atomicity = record"
                            + (isDebezium ? ", or else set transaction_topic" : ""));
        } else {
            requireOption(isDebezium, "transaction_topic", "needs envelope = debezium");
            requireOption(
                    hasValue(source, "atomicity", "transaction")
                            && hasValue(source, "on_error", "stop")
                            && hasValue(source, "allow_compaction", "false"),
                    "transaction_topic",
                    "applies only whole transactions, so it excludes atomicity = record, on_error = reject and allow_compaction");
            checkTopics(source, tables.stream().map(CatalogTable::name).toList());
            checkCommitItem(source);
        }
        checkDeliveryConfirmation(source);
    }

    /** Returns the last number of the commit item that follows offsets, which is a list of topic/partition:offset. */
    public static long computeOffsetsChecksum(String offsets) {
        return Hashing.crc32c()
                .hashString(offsets.replaceAll("[\\s,]+", " ").strip(), UTF_8)
                .padToLong();
    }

    /** The commit is applied only in the topics and at the offsets of its position. Any other changes before it would pass as repetitions. */
    private static void checkCommitItem(CatalogConnector source) {
        String position = source.options().getOrDefault("start_offsets", "").strip();
        int itemIndex = position.indexOf(COMMIT_PREFIX);
        if (itemIndex >= 0) {
            List<String> items = source.getListOption("start_offsets");
            requireOption(
                    position.endsWith(":" + computeOffsetsChecksum(position.substring(0, itemIndex)))
                            && source.getListOption("topic").stream()
                                    .allMatch(topic -> items.stream().anyMatch(item -> item.startsWith(topic + "/"))),
                    "start_offsets",
                    "names a commit, which holds only for the topics and offsets of its position; for any others, omit that item");
        }
    }

    /** Throws unless the operator has confirmed Debezium's settings. Release 0.2.0 created sources without that. */
    public static void checkDeliveryConfirmation(CatalogConnector source) {
        requireOption(
                !hasValue(source, "envelope", "debezium") || hasValue(source, "all_changes_delivered", "true"),
                "envelope",
                "needs every change of a table in its topic, and no record shows what Debezium omits by default. Give it skipped.operations=none"
                        + " for TRUNCATE, publish partitioned tables with publish_via_partition_root, and copy no INHERITS parent, no generated column"
                        + " and no table with REPLICA IDENTITY USING INDEX. Incremental snapshots need a signal table instead of read.only=true."
                        + " No statement may change rows without PostgreSQL publishing that, as dropping, truncating, attaching or detaching"
                        + " a partition, ALTER COLUMN ... USING, renaming an enum label and replacing a table do."
                        + " To confirm that this has held for all records, set all_changes_delivered = true");
    }

    /** The saved positions of several topics belong to exactly those topics. */
    static void checkAlteration(CatalogConnector source, CatalogConnector altered) {
        List<String> transactionTopic = source.getListOption("transaction_topic");
        requireOption(
                transactionTopic.equals(altered.getListOption("transaction_topic")),
                "transaction_topic",
                "cannot be altered");
        requireOption(
                transactionTopic.isEmpty() || source.getListOption("topic").equals(altered.getListOption("topic")),
                "topic",
                "cannot be altered with transaction_topic");
    }

    /** A transaction's END record names tables, so a topic with another name would seem to have none of its changes. */
    private static void checkTopics(CatalogConnector source, List<String> tableNames) {
        List<String> topics = source.getListOption("topic");
        String transactionTopic = source.getListOption("transaction_topic").getFirst();
        String prefix = transactionTopic.substring(0, transactionTopic.lastIndexOf('.') + 1);
        requireOption(
                topics.size() == tableNames.size() && Set.copyOf(topics).size() == topics.size(),
                "topic",
                "must list one topic for each table after INTO");
        for (int index = 0; index < topics.size(); index++) {
            String topic = topics.get(index);
            requireOption(
                    !prefix.isEmpty() && topic.startsWith(prefix) && topic.lastIndexOf('.') > prefix.length(),
                    "topic",
                    "must list Debezium's names PREFIX.SCHEMA.TABLE, where transaction_topic is PREFIX.transaction");
            int tableIndex = tableNames.indexOf(topic.substring(topic.lastIndexOf('.') + 1));
            requireOption(
                    tableIndex < 0
                            || tableIndex == index
                            || topics.get(tableIndex).endsWith("." + tableNames.get(tableIndex)),
                    "topic",
                    "must have the order of the tables after INTO");
        }
    }

    private static boolean hasValue(CatalogConnector source, String name, String value) {
        return value.equals(source.options().get(name));
    }

    private static void requireOption(boolean condition, String name, String problem) {
        if (!condition) {
            throw Options.createInvalidValue(name, problem);
        }
    }
}
