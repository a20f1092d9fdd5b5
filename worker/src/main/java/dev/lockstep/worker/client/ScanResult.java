package dev.lockstep.worker.client;

import dev.lockstep.dataflow.read.ReadPage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pages from several shards, in no particular order and possibly empty, and the position of the rest, if any. */
public record ScanResult(List<ReadPage> pages, @Nullable ScanPosition next) {}
