package dev.lockstep.change;

import static dev.lockstep.change.SampleChanges.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.lockstep.change.ChangeDraft.Role;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expressions;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class SegmentValidatorTest {
    private static final int FUZZ_CASE_COUNT = Integer.getInteger("lockstep.fuzzCaseCount", 40_000);

    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final ChangeDraft draft = new ChangeDraft(TABLE, builder);
    private final SegmentValidator validator = SegmentValidator.forUntrustedInput();

    @Test
    void summarizesAValidSegment() {
        assertThat(validate(buildRandomSegment(new Random(1), 300))).isEqualTo(new SegmentSummary(300, 600, Set.of(1)));
    }

    static Stream<Arguments> listInvalidValues() {
        return Stream.of(
                arguments(0, null, ErrorCode.NOT_NULL_VIOLATION, "null value"),
                arguments(0, "thirteen char", ErrorCode.STRING_TOO_LONG, "thirteen char"),
                arguments(0, "a\0b", ErrorCode.INVALID_TEXT_REPRESENTATION, "zero bytes"),
                arguments(2, 32_768, ErrorCode.NUMERIC_OUT_OF_RANGE, "32768"),
                arguments(3, BigDecimal.TEN.pow(28), ErrorCode.NUMERIC_OUT_OF_RANGE, "numeric(30,2)"),
                arguments(5, ErrorCode.DIVISION_BY_ZERO, ErrorCode.INVALID_REQUEST, "is an error"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidValues")
    void namesTheFirstInvalidTransactionColumnAndValue(int column, Object value, ErrorCode code, String detail) {
        ChangeShape shape = ChangeShape.forUpdate(TABLE, List.of(column), List.of());
        draft.putValue(Role.KEY, 1, 1).appendDelete();
        builder.commitTransaction();
        builder.addChange(
                shape, 1, Values.toWord(value, TABLE.columns().get(column).type(), builder.getPool()));
        builder.commitTransaction();
        builder.addChange(ChangeShape.forDelete(TABLE), Words.NULL);
        builder.commitTransaction();

        assertThatThrownBy(() -> validate(builder.buildSegment()))
                .isInstanceOfSatisfying(LockstepException.class, error -> {
                    assertThat(error.getCode()).isEqualTo(code);
                    assertThat(error).hasMessageStartingWith("transaction index=1,");
                })
                .hasMessageContainingAll(TABLE.columns().get(column).name(), detail);
    }

    @Test
    void acceptsRulesOnlyFromBoundStatements() {
        builder.addChange(ChangeShape.forDeleteWhere(TABLE, Expressions.TRUE));
        ChangeSegment segment = builder.buildChunk();

        assertThatThrownBy(() -> validate(segment)).hasMessageContaining("only through SQL");
        assertThat(SegmentValidator.forBoundStatements()
                        .validate(segment, SampleChanges::getTable)
                        .changeCount())
                .isOne();
    }

    @Test
    void rejectsShapesThatTheTableDoesNotAllow() {
        assertThatThrownBy(() -> ChangeShape.forUpdate(TABLE, List.of(1), List.of()))
                .hasMessageContaining("\"id\" is in the primary key");
        assertThatThrownBy(() -> ChangeShape.forUpdate(TABLE, List.of(2), List.of(2)))
                .hasMessageContaining("multiple assignments");
        assertThatThrownBy(() -> ChangeShape.forUpdate(TABLE, List.of(), List.of(0)))
                .hasMessageContaining("cannot add to column \"name\"");
        assertThatThrownBy(() -> ChangeShape.forInsert(TableDefinition.MISSED_UPDATES))
                .hasMessageContaining("read-only");
        assertThatThrownBy(() -> draft.putValue(Role.VALUE, 2, 1).appendUpdate())
                .hasMessageContaining("missing from the key");
    }

    @Test
    void rejectsAFewBytesThatClaimBillionsOfChanges() {
        ByteWriter writer = new ByteWriter()
                .writeVarint(2)
                .writeVarint(0)
                .writeBoolean(false)
                .writeVarint(Integer.MAX_VALUE);

        assertThatThrownBy(() -> validate(ChangeSegment.wrap(writer.toByteArray())))
                .hasMessageContaining("exceeds the limit");
    }

    @Test
    void refusesMutatedBytesOrFindsOnlyCanonicalValues() {
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int index = 0; index < FUZZ_CASE_COUNT; index++) {
            byte[] bytes = buildRandomSegment(random, 1 + random.nextInt(index % 10 == 0 ? 40 : 4))
                    .getBytes();
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                bytes[random.nextInt(bytes.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(12));
            }
            ChangeSegment segment =
                    ChangeSegment.wrap(random.nextInt(20) == 0 ? Arrays.copyOf(bytes, bytes.length / 2) : bytes);
            try {
                validate(segment);
            } catch (LockstepException error) {
                assertThat(error.getCode().getCategory()).isNotEqualTo(ErrorCode.Category.INTERNAL);
                continue;
            }
            assertCanonical(segment);
            acceptedCount++;
        }
        assertThat(acceptedCount).isBetween(1, FUZZ_CASE_COUNT / 2);
    }

    private static void assertCanonical(ChangeSegment segment) {
        ValuePool pool = new ValuePool();
        ChangeList changes = new ChangeList();
        segment.appendTo(changes, new ColumnCodec(), pool);
        for (ChangeList.Group group : changes.getGroups()) {
            List<Integer> columns = group.shape().getWordColumns(TABLE);
            for (int index = 0; index < columns.size(); index++) {
                DataType type = TABLE.columns().get(columns.get(index)).type();
                for (int row = 0; row < group.words().getRowCount(); row++) {
                    long word = group.words().getWord(index, row);
                    assertThat(Values.toWord(Values.toObject(word, type, pool), type, pool))
                            .isEqualTo(word);
                }
            }
        }
    }

    private ChangeSegment buildRandomSegment(Random random, int transactionCount) {
        for (int index = 0; index < transactionCount; index++) {
            SampleChanges.addRandomChange(draft, random);
            SampleChanges.addRandomChange(draft, random);
            builder.commitTransaction();
        }
        return builder.buildSegment();
    }

    private SegmentSummary validate(ChangeSegment segment) {
        return validator.validate(segment, SampleChanges::getTable);
    }
}
