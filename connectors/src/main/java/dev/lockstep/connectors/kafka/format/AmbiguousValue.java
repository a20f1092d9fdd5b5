package dev.lockstep.connectors.kafka.format;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;

/** A decoded value that several upstream values share. It is refused only if it reaches a column, so ignored fields and old rows may have one. */
record AmbiguousValue(String text, String reason) {
    static JsonNode markDefault(JsonNode value) {
        return new POJONode(new AmbiguousValue(
                value.asText(),
                "is its optional field's default, which Kafka Connect also writes for NULL. Set replace.null.with.default=false"
                        + " on its JSON converter, or ignore.default.for.nullables=true on Confluent's Avro converter;"
                        + " Apicurio 2's needs upstream columns that are NOT NULL or have no default."
                        + " If all records were written that way, run ALTER SOURCE ... SET (nulls_preserved = true)"));
    }

    static JsonNode markDuration(JsonNode value) {
        return new POJONode(new AmbiguousValue(
                value.asText(),
                "is an interval whose months and days Debezium has converted to microseconds."
                        + " Set interval.handling.mode=string, and take a new snapshot into new topics"));
    }

    /** Throws if value is or contains an ambiguous value. */
    static void checkValue(String fieldName, JsonNode value) {
        if (value instanceof POJONode node && node.getPojo() instanceof AmbiguousValue ambiguous) {
            throw RecordDecoder.createError(
                    "value %.100s of field \"%s\" %s", ambiguous.text, fieldName, ambiguous.reason);
        }
        for (JsonNode element : value) {
            checkValue(fieldName, element);
        }
    }

    /** {@link JsonNode#asText} returns this, so an envelope's own fields stay readable. */
    @Override
    public String toString() {
        return text;
    }
}
