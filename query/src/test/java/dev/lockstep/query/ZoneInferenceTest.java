package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.testing.KnownBug;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ZoneInferenceTest {
    private static final int CHECKED_BINDING_COUNT = 100;

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(1);

    /** The bounds lie on both sides of a transition, so every fixed offset is tried and rejected. */
    @Test
    void retainsNoRejectedBinding() {
        CatalogView stored = bindCalendar(TimeZoneNames.getZone("Europe/Rome"));
        List<WeakReference<CatalogView>> bindings = new ArrayList<>();

        CatalogView found = new ZoneInference(stored.plan(), List.of(), zone -> {
                    if (bindings.size() == CHECKED_BINDING_COUNT) {
                        System.gc();
                        assertThat(bindings.stream()
                                        .filter(binding -> !binding.refersTo(null))
                                        .count())
                                .as("the count of reachable bindings")
                                .isLessThan(5);
                    }
                    CatalogView bound = bindCalendar(zone);
                    bindings.add(new WeakReference<>(bound));
                    return bound;
                })
                .findBinding(false);

        assertThat(bindings).hasSizeGreaterThan(CHECKED_BINDING_COUNT);
        assertThat(found.plan()).isEqualTo(stored.plan());
    }

    @Test
    void triesALikelyZoneBeforeTheOthers() {
        SqlTimeZone likelyZone = TimeZoneNames.getZone("Europe/Rome");
        List<SqlTimeZone> triedZones = new ArrayList<>();

        new ZoneInference(bindCalendar(likelyZone).plan(), List.of(likelyZone), zone -> {
                    triedZones.add(zone);
                    return bindCalendar(zone);
                })
                .findBinding(false);

        assertThat(triedZones).containsExactly(SqlTimeZone.UTC, likelyZone);
    }

    /** The text's {@code min} and 0.2 stand for corrections. */
    @ParameterizedTest
    @ValueSource(strings = {"at >= '2026-01-01' AND at < '2026-07-01'", "at::date = '2026-01-01'"})
    void stopsAtTheFirstMatchIfTheZoneFoldsNoCondition(String condition) {
        Scripts.runScript(backend.openSession(), "CREATE TABLE t (amount numeric, at timestamptz)");
        SqlTimeZone likelyZone = TimeZoneNames.getZone("Europe/Rome");
        CatalogView stored =
                bindView("MATERIALIZED VIEW", "SELECT max(amount + 0.1) FROM t WHERE " + condition, likelyZone);
        String query = "SELECT min(amount + 0.2) FROM t WHERE " + condition;
        List<SqlTimeZone> triedZones = new ArrayList<>();

        CatalogView found = new ZoneInference(stored.plan(), List.of(likelyZone), zone -> {
                    triedZones.add(zone);
                    return bindView("MATERIALIZED VIEW", query, zone);
                })
                .findBinding(ZoneInference.dependsOnlyOnTimes(() -> bindView("VIEW", query, SqlTimeZone.UTC)));

        assertThat(found.zone()).isEqualTo(likelyZone);
        assertThat(triedZones).containsExactly(SqlTimeZone.UTC, likelyZone);
    }

    /** The text's {@code min} stands for a correction. */
    @Test
    @KnownBug(id = "R85", failure = "the binding count of one corrected view")
    void bindsACorrectedViewWithAFoldedConditionInFewZones() {
        Scripts.runScript(backend.openSession(), "CREATE TABLE t (amount numeric)");
        SqlTimeZone likelyZone = TimeZoneNames.getZone("Europe/Rome");
        String query = "SELECT %s(amount) FROM t WHERE extract(year FROM timestamptz '2026-01-04 23:00+00') = 2026";
        CatalogView stored = bindView("MATERIALIZED VIEW", query.formatted("max"), likelyZone);
        List<SqlTimeZone> triedZones = new ArrayList<>();

        new ZoneInference(stored.plan(), List.of(likelyZone), zone -> {
                    triedZones.add(zone);
                    return bindView("MATERIALIZED VIEW", query.formatted("min"), zone);
                })
                .findBinding(ZoneInference.dependsOnlyOnTimes(
                        () -> bindView("VIEW", query.formatted("min"), SqlTimeZone.UTC)));

        assertThat(triedZones.size())
                .as("the binding count of one corrected view")
                .isLessThan(CHECKED_BINDING_COUNT);
    }

    private CatalogView bindCalendar(SqlTimeZone zone) {
        return bindView(
                "MATERIALIZED VIEW",
                "SELECT * FROM generate_series(timestamptz '2026-03-28', timestamptz '2026-03-31', interval '1 day')",
                zone);
    }

    private CatalogView bindView(String kind, String query, SqlTimeZone zone) {
        String sql = "CREATE %s v AS %s".formatted(kind, query);
        return Binder.bindCreatedView(
                backend.getCachedCatalog(), SqlParser.parse(sql).getFirst(), "v", zone);
    }
}
