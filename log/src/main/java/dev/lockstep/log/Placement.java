package dev.lockstep.log;

import com.google.common.hash.Hashing;
import dev.lockstep.transport.Address;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Ranks the log nodes for each blob by rendezvous hashing, so that a membership change moves few blobs.
 *
 * <p>A ranking starts with the blob's owners: the best active members in distinct zones, or else on distinct machines.
 * The other active members follow, and then the inactive ones. Writers and readers both go down this list, and repair
 * moves copies to its top.
 */
public final class Placement {
    private static final int BUCKET_COUNT = 256;

    private final LogView view;
    private final int ownerCount;
    private final Map<Address, String> failureDomains = new HashMap<>();
    private final Map<Integer, List<Address>> rankingsByBucket = new HashMap<>();

    public Placement(LogView view) {
        this.view = view;
        List<LogMember> remaining =
                view.members().stream().filter(member -> !member.isDraining()).toList();
        this.ownerCount = (int) Math.min(
                view.copyCount(), remaining.stream().filter(LogMember::isActive).count());
        Function<LogMember, String> domain = selectFailureDomain(remaining);
        remaining.forEach(member -> failureDomains.put(member.address(), domain.apply(member)));
    }

    public LogView getView() {
        return view;
    }

    /** Returns every member, best first. */
    public List<Address> getRanking(BlobId blob) {
        return rankingsByBucket.computeIfAbsent(Math.floorMod(blob.uniqueId(), BUCKET_COUNT), this::rankMembers);
    }

    /** Returns the members that should hold {@code blob}: fewer than the copy count if too few are active. */
    public List<Address> getOwners(BlobId blob) {
        return getRanking(blob).subList(0, ownerCount);
    }

    /**
     * Returns whether copies on {@code holders} are a majority of the copy count, in independent failure domains. Those on
     * draining nodes do not count.
     */
    public boolean isWriteQuorum(Collection<Address> holders) {
        return holders.stream()
                        .map(failureDomains::get)
                        .filter(Objects::nonNull)
                        .distinct()
                        .count()
                > view.copyCount() / 2;
    }

    /** Selects the widest kind of domain of which there is one for each copy, whether its members are up or down. */
    private Function<LogMember, String> selectFailureDomain(List<LogMember> members) {
        return Stream.<Function<LogMember, String>>of(LogMember::zone, LogMember::machine)
                .filter(domain -> members.stream().map(domain).distinct().count() >= view.copyCount())
                .findFirst()
                .orElse(member -> member.address().toString());
    }

    private List<Address> rankMembers(int bucket) {
        Map<Address, Long> scores = new HashMap<>();
        view.members().forEach(member -> scores.put(member.address(), computeScore(member, bucket)));
        List<LogMember> byScore = view.members().stream()
                .sorted(Comparator.comparing(member -> scores.get(member.address())))
                .toList();
        List<LogMember> active = byScore.stream().filter(LogMember::isActive).toList();
        Set<LogMember> ranking = new LinkedHashSet<>();
        addDistinctMembers(ranking, active, LogMember::zone);
        addDistinctMembers(ranking, active, LogMember::machine);
        ranking.addAll(active);
        ranking.addAll(byScore);
        return ranking.stream().map(LogMember::address).toList();
    }

    private static void addDistinctMembers(
            Set<LogMember> ranking, List<LogMember> candidates, Function<LogMember, String> domain) {
        Set<String> usedDomains = ranking.stream().map(domain).collect(Collectors.toCollection(HashSet::new));
        candidates.stream()
                .filter(member -> usedDomains.add(domain.apply(member)))
                .forEachOrdered(ranking::add);
    }

    private static long computeScore(LogMember member, int bucket) {
        return Hashing.murmur3_128(bucket)
                .hashUnencodedChars(member.address().toString())
                .asLong();
    }
}
