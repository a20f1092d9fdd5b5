package dev.lockstep.verifier.model;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** An immutable row of canonical values, with a 64-bit hash. */
public record Row(List<String> values, long hash) {
    public static Row create(List<String> values) {
        String text = String.join("\u001f", values);
        return new Row(
                values,
                Hashing.farmHashFingerprint64()
                        .hashBytes(text.getBytes(StandardCharsets.UTF_8))
                        .asLong());
    }

    /** Canonicalizes the value that {@code texts} returns for each column index. */
    public static Row parse(List<Column> columns, IntFunction<@Nullable String> texts) {
        String[] values = new String[columns.size()];
        Arrays.setAll(values, index -> columns.get(index).canonicalize(texts.apply(index)));
        return create(Arrays.asList(values));
    }

    public String getValue(int index) {
        return values.get(index);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(hash);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Row row && hash == row.hash && values.equals(row.values);
    }

    @Override
    public String toString() {
        return values.toString().replace(Column.NULL, "NULL");
    }
}
