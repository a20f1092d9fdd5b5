package dev.lockstep.conformance.scalar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.codegen.Kernel;
import dev.lockstep.expression.codegen.KernelCompiler;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.function.Overload;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;

/** A scalar expression over one row, whose columns {@code c0, c1, ...} hold {@code values}; null is NULL. */
record ScalarCase(String expression, List<DataType> types, List<String> values) {
    static String quote(String value) {
        return value == null ? "NULL" : "'" + value.replace("'", "''") + "'";
    }

    /** Returns the query, with an OFFSET that keeps PostgreSQL from treating the columns as constants. */
    String toQuery() {
        return IntStream.range(0, types.size())
                .mapToObj(index -> "%s::%s AS c%d".formatted(quote(values.get(index)), types.get(index), index))
                .collect(Collectors.joining(", ", "SELECT " + expression + " FROM (SELECT ", " OFFSET 0) r"));
    }

    /** Returns Lockstep's result as its type and text, or as {@code error}, the SQLSTATE and the message. */
    String evaluate(SqlTimeZone zone, boolean checksGeneratedCode) {
        ValuePool pool = new ValuePool();
        List<Column> columns = new ArrayList<>();
        long[] row = new long[types.size()];
        try {
            for (int index = 0; index < row.length; index++) {
                columns.add(new Column("c" + index, types.get(index), true));
                byte[] bytes =
                        values.get(index) == null ? null : values.get(index).getBytes(UTF_8);
                row[index] = bytes == null
                        ? Words.NULL
                        : TextInput.parse(bytes, 0, bytes.length, types.get(index), zone, pool);
            }
            Catalog catalog = Catalog.EMPTY
                    .buildNextVersion()
                    .putRelation(new CatalogTable(
                            new TableDefinition(Catalog.EMPTY.getNextId(), "r", columns, List.of()), List.of(), null))
                    .build();
            Statement.Select select = (Statement.Select) Binder.bind(
                            catalog,
                            SqlParser.parse("SELECT " + expression + ", 0 FROM r")
                                    .getFirst(),
                            List.of(),
                            zone)
                    .statement();
            Expression bound =
                    ((LogicalPlan.Project) select.plan()).expressions().getFirst();
            long word = Evaluator.create(bound, pool).evaluate(row);
            if (checksGeneratedCode) {
                assertThat(runGeneratedCode(bound, row, pool))
                        .as("generated code of %s", toQuery())
                        .isEqualTo(word);
            }
            if (Words.isError(word)) {
                assertThat(Expressions.isFallible(bound))
                        .as("isFallible of %s", toQuery())
                        .isTrue();
                throw LockstepException.fromErrorWord(word);
            }
            return Overload.getParameterKind(bound.type()).getSqlName() + " "
                    + (word == Words.NULL ? "NULL" : TextOutput.format(word, bound.type(), zone, pool));
        } catch (LockstepException failure) {
            return "error " + failure.getCode().getSqlState() + " " + failure.getMessage();
        } catch (RuntimeException | LinkageError failure) {
            return "internal error " + Throwables.getRootCause(failure);
        }
    }

    private static long runGeneratedCode(Expression expression, long[] row, ValuePool pool) {
        Batch input = new Batch(row.length);
        input.appendRow(row, 1);
        Batch output = new Batch(1);
        try (Kernel kernel = KernelCompiler.compile(Expressions.TRUE, List.of(expression), pool, Assertions::fail)) {
            kernel.apply(input, output, new Batch(1));
        }
        return output.getWord(0, 0);
    }
}
