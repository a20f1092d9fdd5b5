package dev.lockstep.sequencer.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.TimestampRecord;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RecordLogTest {
    @Test
    void tracksTheOldestBlobOfTheRetainedRecords() {
        RecordLog log = new RecordLog(0);
        NavigableMap<Long, Long> blobMillisByTimestamp = new TreeMap<>();
        Random random = new Random(1);
        for (long timestamp = 100; timestamp < 1_000; timestamp++) {
            long blobMillis = timestamp - random.nextInt(50);
            InputEntry entry = new InputEntry(null, 0, 1, 0, List.of(new BlobSlice(new BlobId(blobMillis, 1), 0, 1)));
            log.appendRecord(
                    new TimestampRecord(timestamp, timestamp - 1, List.of(entry), null, false, new byte[0]), timestamp);
            blobMillisByTimestamp.put(timestamp, blobMillis);
            long floorTimestamp = timestamp - random.nextInt(100);
            log.truncateRecords(floorTimestamp, Long.MAX_VALUE);
            blobMillisByTimestamp.headMap(floorTimestamp, true).clear();

            assertThat(log.getOldestBlobMillis())
                    .isEqualTo(blobMillisByTimestamp.values().stream().reduce(Long.MAX_VALUE, Math::min));
        }
    }
}
