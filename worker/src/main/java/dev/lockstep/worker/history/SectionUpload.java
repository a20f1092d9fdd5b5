package dev.lockstep.worker.history;

import dev.lockstep.log.BlobKind;
import dev.lockstep.storage.ObjectClient;

/** The upload of one section of the chunk that ends at {@code throughTimestamp}. The replica's lease retains it until it is released. */
record SectionUpload(HistorySection section, long throughTimestamp, BlobKind kind, ObjectClient client) {}
