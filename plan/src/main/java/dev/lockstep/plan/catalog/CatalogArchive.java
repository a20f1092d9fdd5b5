package dev.lockstep.plan.catalog;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentMap;

/** Encodes successive versions of a catalog, each in amortized time proportional to its difference from the last. */
public final class CatalogArchive {
    /** By the hash of their bytes, so that the shards of a process share the catalog that each of them restores. */
    private static final ConcurrentMap<HashCode, Catalog> DECODED_CATALOGS =
            CacheBuilder.newBuilder().weakValues().<HashCode, Catalog>build().asMap();

    private final List<byte[]> differences = new ArrayList<>();
    private Catalog lastCatalog = Catalog.EMPTY;

    /** Returns differences that lead from the empty catalog to {@code catalog}. */
    public List<byte[]> encodeCatalog(Catalog catalog) {
        long sizeBytes = differences.stream().mapToLong(bytes -> bytes.length).sum();
        if (differences.isEmpty() || sizeBytes > 2L * differences.getFirst().length || replacesSecrets(catalog)) {
            differences.clear();
            differences.add(CatalogCodec.encode(catalog));
        } else if (!catalog.equals(lastCatalog)) {
            differences.add(CatalogCodec.encodeDifference(lastCatalog, catalog));
        }
        lastCatalog = catalog;
        return List.copyOf(differences);
    }

    /** Decodes the result of {@link #encodeCatalog}. */
    public static Catalog decodeCatalog(List<byte[]> differences) {
        Hasher hasher = Hashing.sha256().newHasher();
        differences.forEach(hasher::putBytes);
        return DECODED_CATALOGS.computeIfAbsent(hasher.hash(), _ -> {
            Catalog catalog = Catalog.EMPTY;
            for (byte[] difference : differences) {
                catalog = CatalogCodec.applyDifference(catalog, difference);
            }
            return catalog;
        });
    }

    /** Returns whether the differences may hold connector options that {@code catalog} no longer has. */
    private boolean replacesSecrets(Catalog catalog) {
        return !catalog.connectors.listChangesSince(lastCatalog.connectors).isEmpty();
    }
}
