package dev.lockstep.dataflow.table;

import java.util.function.Consumer;

/** What the tables share while they apply one timestamp's changes. */
record ApplyContext(long timestamp, Consumer<TableDelta> consumer, MissedUpdates missedUpdates) {}
