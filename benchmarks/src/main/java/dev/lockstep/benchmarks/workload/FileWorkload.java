package dev.lockstep.benchmarks.workload;

import com.google.common.collect.Maps;
import dev.lockstep.change.json.JsonTransactionReader;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.CatalogTable;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A workload from a user's files. A transaction file has one JSON transaction on each line, and its order matters, so
 * only the first of several generators reads it.
 *
 * @param trafficFile repeated when it ends
 */
public record FileWorkload(
        Path schemaFile, Path viewsFile, @Nullable Path initialDataFile, Path trafficFile) implements Workload {
    private static final double DEFAULT_RATE = 10_000;
    private static final TransactionGenerator EMPTY = (_, _) -> false;

    @Override
    public String getSchemaSql() {
        return readText(schemaFile);
    }

    @Override
    public String getViewsSql() {
        return readText(viewsFile);
    }

    @Override
    public double getPeakRate() {
        return DEFAULT_RATE;
    }

    @Override
    public int getMaxProducerCount() {
        return 1;
    }

    @Override
    public TransactionGenerator createLoadGenerator(
            Function<String, TableDefinition> tables, int partIndex, int partCount) {
        return initialDataFile == null || partIndex > 0
                ? EMPTY
                : new FileGenerator(initialDataFile, addDefaults(tables), false);
    }

    @Override
    public TransactionGenerator createTrafficGenerator(
            Function<String, TableDefinition> tables, int partIndex, int partCount, double rate) {
        return partIndex > 0 ? EMPTY : new FileGenerator(trafficFile, addDefaults(tables), true);
    }

    private Function<String, TargetTable> addDefaults(Function<String, TableDefinition> tables) {
        Map<String, CatalogTable> declaredTables =
                Maps.uniqueIndex(WorkloadCatalog.listTables(this), CatalogTable::name);
        return tables.andThen(table -> new TargetTable(
                table, Objects.requireNonNull(declaredTables.get(table.name())).defaults()));
    }

    private static String readText(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static final class FileGenerator implements TransactionGenerator {
        private final Path file;
        private final Function<String, TargetTable> tables;
        private final boolean isRepeating;
        private @Nullable BufferedReader lines;
        private long lineNumber;
        private boolean hasEnded;

        FileGenerator(Path file, Function<String, TargetTable> tables, boolean isRepeating) {
            this.file = file;
            this.tables = tables;
            this.isRepeating = isRepeating;
        }

        @Override
        public boolean generateTransaction(TransactionBuffer buffer, long nowMicros) {
            JsonTransactionReader jsonReader = buffer.getJsonReader(tables);
            try {
                hasEnded = hasEnded || !(readTransaction(jsonReader) || (isRepeating && readTransaction(jsonReader)));
                return !hasEnded;
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            } catch (LockstepException failure) {
                throw new LockstepException(
                        ErrorCode.INVALID_REQUEST,
                        "%s, line %d: %s".formatted(file, lineNumber, failure.getMessage()),
                        failure);
            }
        }

        /** Returns false at the end of the file, after which the next call starts at its beginning. */
        private boolean readTransaction(JsonTransactionReader reader) throws IOException {
            if (lines == null) {
                lines = Files.newBufferedReader(file);
                lineNumber = 0;
            }
            for (String line; (line = lines.readLine()) != null; ) {
                lineNumber++;
                if (reader.readTransaction(new ByteArrayInputStream(line.getBytes(StandardCharsets.UTF_8)))) {
                    return true;
                }
            }
            lines.close();
            lines = null;
            return false;
        }
    }
}
