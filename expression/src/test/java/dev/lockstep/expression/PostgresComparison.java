package dev.lockstep.expression;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.codegen.Kernel;
import dev.lockstep.expression.codegen.KernelCompiler;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.testing.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;

/** Checks that the evaluator, generated code and a real PostgreSQL agree on an expression's text or SQLSTATE. */
final class PostgresComparison implements AutoCloseable {
    private static final int MAX_ROW_COUNT = 400;

    private final Connection connection;
    private final List<String> mismatches = new ArrayList<>();
    private BiPredicate<String, String> agreement = String::equals;

    PostgresComparison() throws SQLException {
        PostgresServer server = PostgresServer.getShared();
        connection = server.connect(server.createDatabase());
        try (Statement statement = connection.createStatement()) {
            statement.execute("""
                    SET TimeZone = 'UTC';
                    CREATE FUNCTION evaluate(expression text) RETURNS text LANGUAGE plpgsql AS $$
                    DECLARE result text;
                    BEGIN
                        EXECUTE 'SELECT CASE WHEN v IS NULL THEN ''NULL'' ELSE concat(v) END FROM (SELECT '
                            || expression || ') t (v)' INTO result;
                        RETURN result;
                    EXCEPTION WHEN OTHERS THEN RETURN 'error ' || SQLSTATE;
                    END $$""");
        }
    }

    /** Sets the test of (expected, actual) for the following comparisons. */
    void setAgreement(BiPredicate<String, String> agreement) {
        this.agreement = agreement;
    }

    /** Compares over a seeded sample of the product of the columns' values and NULL. */
    void compare(String sqlTemplate, Expression expression, List<DataType> types, List<List<String>> columnValues)
            throws SQLException {
        List<List<Optional<String>>> product = Lists.cartesianProduct(columnValues.stream()
                .map(values -> Stream.concat(values.stream().map(Optional::of), Stream.of(Optional.<String>empty()))
                        .toList())
                .toList());
        List<List<Optional<String>>> rows = product.size() <= MAX_ROW_COUNT
                ? product
                : new Random(1)
                        .ints(MAX_ROW_COUNT, 0, product.size())
                        .mapToObj(product::get)
                        .toList();
        ValuePool pool = new ValuePool();
        Batch input = new Batch(types.size());
        List<String> queries = new ArrayList<>();
        for (List<Optional<String>> row : rows) {
            long[] words = new long[types.size()];
            Object[] literals = new Object[types.size()];
            for (int index = 0; index < words.length; index++) {
                DataType type = types.get(index);
                words[index] = row.get(index)
                        .map(text -> TextInput.parse(text, type, pool))
                        .orElse(Words.NULL);
                literals[index] =
                        "(" + row.get(index).map(text -> "'" + text + "'").orElse("NULL") + "::" + type + ")";
            }
            input.appendRow(words, 1);
            queries.add(sqlTemplate.formatted(literals));
        }
        compareResults(expression, input, pool, queries);
    }

    List<String> getMismatches() {
        return mismatches;
    }

    List<String> evaluateInPostgres(List<String> expressions) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(
                "SELECT array_agg(evaluate(e) ORDER BY n) FROM unnest(?) WITH ORDINALITY t (e, n)")) {
            statement.setArray(1, connection.createArrayOf("text", expressions.toArray()));
            try (ResultSet result = statement.executeQuery()) {
                result.next();
                return List.of((String[]) result.getArray(1).getArray());
            }
        }
    }

    static String formatWord(long word, DataType type, ValuePool pool) {
        if (Words.isNullOrError(word)) {
            return word == Words.NULL ? "NULL" : "error " + Words.toError(word).getSqlState();
        }
        return TextOutput.format(word, type, pool);
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private void compareResults(Expression expression, Batch input, ValuePool pool, List<String> queries)
            throws SQLException {
        ByteWriter encoded = new ByteWriter();
        ExpressionCodec.write(expression, encoded);
        assertThat(ExpressionCodec.read(new ByteReader(encoded.toByteArray()))).isEqualTo(expression);
        Batch generated = new Batch(1);
        try (Kernel kernel = KernelCompiler.compile(Expressions.TRUE, List.of(expression), pool, Assertions::fail)) {
            kernel.apply(input, generated, new Batch(1));
        }
        Evaluator evaluator = Evaluator.create(expression, pool);
        List<String> expectedResults = evaluateInPostgres(queries);
        for (int index = 0; index < queries.size(); index++) {
            long word = evaluator.evaluate(input.copyRow(index));
            assertThat(generated.getWord(0, index))
                    .as("generated code for %s", queries.get(index))
                    .isEqualTo(word);
            assertThat(!Words.isError(word) || Expressions.isFallible(expression))
                    .as("isFallible for %s", queries.get(index))
                    .isTrue();
            String actual = formatWord(word, expression.type(), pool);
            if (!agreement.test(expectedResults.get(index), actual)) {
                mismatches.add(
                        "%s: expected=%s actual=%s".formatted(queries.get(index), expectedResults.get(index), actual));
            }
        }
    }
}
