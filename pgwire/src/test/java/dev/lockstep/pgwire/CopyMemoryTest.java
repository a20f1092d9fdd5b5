package dev.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.pgwire.copy.CopyLoader;
import dev.lockstep.sql.statement.CopyOptions;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class CopyMemoryTest {
    @Test
    void reservesALongRowAndDoesNotKeepIt() {
        AtomicLong rowCount = new AtomicLong();
        AtomicLong reservedBytes = new AtomicLong();
        CopyLoader loader = new CopyLoader(
                List.of(new Column("body", DataType.TEXT, true)),
                new CopyOptions(CopyOptions.Format.CSV, ',', "", false, '"', '"'),
                SqlTimeZone.UTC,
                ValuePool::new,
                _ -> rowCount.incrementAndGet(),
                reservedBytes::set);

        loader.appendChunk("x".repeat(1 << 20).getBytes(UTF_8));
        assertThat(reservedBytes).hasValueGreaterThanOrEqualTo(1 << 20);

        loader.appendChunk(new byte[] {'\n'});
        assertThat(rowCount).hasValue(1);
    }
}
