package dev.lockstep.change;

import dev.lockstep.change.ChangeDraft.Role;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** A table with a column of each representation, and random valid changes to it. */
final class SampleChanges {
    static final TableDefinition TABLE = new TableDefinition(
            1,
            "samples",
            List.of(
                    new Column("name", DataType.varchar(12), false),
                    new Column("id", DataType.BIGINT, false),
                    new Column("count", DataType.SMALLINT, true),
                    new Column("amount", DataType.numeric(30, 2), true),
                    new Column("ratio", DataType.NUMERIC, true),
                    new Column("weight", DataType.DOUBLE, true),
                    new Column("flag", DataType.BOOLEAN, true),
                    new Column("day", DataType.DATE, true),
                    new Column("time", DataType.TIMESTAMPTZ, true),
                    new Column("period", DataType.INTERVAL, true),
                    new Column("token", DataType.UUID, true)),
            List.of(1));

    private static final List<String> NAMES = List.of("", "a", "ä€", "seven77", "longer name", "€€€€€€€€€€€€");

    private SampleChanges() {}

    static TableDefinition getTable(int tableId) {
        if (tableId != TABLE.id()) {
            throw LockstepException.format(ErrorCode.UNDEFINED_TABLE, "no table has id=%d", tableId);
        }
        return TABLE;
    }

    static void addRandomChange(ChangeDraft draft, Random random) {
        long id = random.nextInt(20) == 0 ? Long.MIN_VALUE : random.nextInt(1000);
        switch (random.nextInt(4)) {
            case 0 -> draft.putValue(Role.KEY, 1, id).appendDelete();
            case 1 ->
                draft.putValue(Role.ADDEND, 3, generateDecimal(random, 2))
                        .putValue(Role.KEY, 1, id)
                        .putValue(Role.VALUE, 0, NAMES.get(random.nextInt(NAMES.size())))
                        .appendUpdate();
            default -> addRandomInsert(draft.putValue(Role.VALUE, 1, id), random);
        }
    }

    private static void addRandomInsert(ChangeDraft draft, Random random) {
        List<Object> values = List.of(
                (short) random.nextInt(),
                generateDecimal(random, 2),
                generateDecimal(random, random.nextInt(40)),
                random.nextInt(9) == 0 ? Double.NaN : random.nextGaussian(),
                random.nextBoolean(),
                LocalDate.ofEpochDay(random.nextInt(30_000)),
                Instant.ofEpochMilli(random.nextInt()),
                new Interval(random.nextInt(2), 0, random.nextLong()),
                new UUID(random.nextLong(), random.nextLong()));
        draft.putValue(Role.VALUE, 0, NAMES.get(random.nextInt(NAMES.size())));
        for (int index = 0; index < values.size(); index++) {
            if (random.nextInt(5) > 0) {
                draft.putValue(Role.VALUE, 2 + index, values.get(index));
            }
        }
        draft.appendInsert();
    }

    private static BigDecimal generateDecimal(Random random, int scale) {
        return new BigDecimal(new BigInteger(random.nextInt(90), random), scale);
    }
}
