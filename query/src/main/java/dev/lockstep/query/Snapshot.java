package dev.lockstep.query;

import dev.lockstep.plan.catalog.Catalog;

/** The timestamp of a read, and a catalog with every change that was committed at or before it. */
public record Snapshot(long timestamp, Catalog catalog) {}
