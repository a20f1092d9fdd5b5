package dev.lockstep.sequencer;

import java.util.List;

/**
 * What turns a client's catalog into the newest one.
 *
 * @param isWhole whether the differences start from the empty catalog instead of the client's version
 * @param differences oldest first; none if the client has the newest version
 */
public record CatalogUpdate(boolean isWhole, List<StoredCatalog> differences) {}
