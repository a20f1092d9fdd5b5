package dev.lockstep.sql.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.expression.text.ArrayText;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.parser.QueryText;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.syntax.StatementSyntax.QueryStatement;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the quoted times of a plain view with the offsets that its zone gave them, so that its text has the same rows in any session. */
final class ZonedConstants {
    /** No zone has this offset. */
    private static final long OTHER_OFFSET_SECONDS = 15 * 3600 + 60;

    private final CatalogView view;
    private final Catalog catalog;
    private final SqlTimeZone zone;

    private ZonedConstants(CatalogView view, Catalog catalog, SqlTimeZone zone) {
        this.view = view;
        this.catalog = catalog;
        this.zone = zone;
    }

    static String addOffsets(CatalogView view, Catalog catalog) {
        SqlTimeZone zone = view.zone();
        return view.materialized() || zone == null
                ? view.queryText()
                : new ZonedConstants(view, catalog, zone).editText();
    }

    /** Only the binder knows which constants are instants. An offset is right for one if the plan stays the same with it. */
    private String editText() {
        SortedMap<Integer, String> candidates = new TreeMap<>();
        List<String> strings = QueryText.listStrings(view.queryText());
        for (int index = 0; index < strings.size(); index++) {
            String zoned = formatInstants(strings.get(index), zone);
            if (zoned != null && !zoned.equals(strings.get(index))) {
                candidates.put(index, zoned);
            }
        }
        LogicalPlan plan = candidates.isEmpty() ? null : tryBind(view.queryText(), zone);
        if (plan == null || !readsZone(plan)) {
            return view.queryText();
        }
        return QueryText.replaceStrings(view.queryText(), selectNeutralEdits(candidates, plan));
    }

    private boolean readsZone(LogicalPlan plan) {
        return IntStream.of(-1, 1)
                .mapToObj(sign -> tryBind(view.queryText(), TimeZoneNames.getFixedZone(sign * OTHER_OFFSET_SECONDS)))
                .anyMatch(other -> other == null || !LogicalPlans.areEqual(plan, other));
    }

    /** Halves {@code edits} until they leave {@code plan} unchanged, so that a long list of times takes one binding. */
    private SortedMap<Integer, String> selectNeutralEdits(SortedMap<Integer, String> edits, LogicalPlan plan) {
        LogicalPlan edited = tryBind(QueryText.replaceStrings(view.queryText(), edits), zone);
        if (edited != null && LogicalPlans.areEqual(plan, edited)) {
            return edits;
        }
        SortedMap<Integer, String> selected = new TreeMap<>();
        if (edits.size() > 1) {
            Integer middle = Iterables.get(edits.keySet(), edits.size() / 2);
            selected.putAll(selectNeutralEdits(edits.headMap(middle), plan));
            selected.putAll(selectNeutralEdits(edits.tailMap(middle), plan));
        }
        return selected;
    }

    /** Returns null unless {@code text} is a timestamptz or an array of them. */
    private static @Nullable String formatInstants(String text, SqlTimeZone zone) {
        try {
            if (text.stripLeading().startsWith("{")) {
                return ArrayText.normalizeArray(text, DataType.TIMESTAMPTZ, zone);
            }
            ValuePool pool = new ValuePool();
            long word = TextInput.parseParameter(text.getBytes(UTF_8), DataType.TIMESTAMPTZ, zone, pool);
            return TextOutput.format(word, DataType.TIMESTAMPTZ, zone, pool);
        } catch (LockstepException _) {
            return null;
        }
    }

    private @Nullable LogicalPlan tryBind(String text, SqlTimeZone sessionZone) {
        BindingContext context = new BindingContext(catalog, List.of(), sessionZone);
        context.deferZone();
        try {
            QueryStatement statement =
                    (QueryStatement) SqlParser.parse(text).getFirst().syntax();
            return LenientBinding.callLeniently(
                    () -> QueryBinder.bind(statement.query(), context).plan());
        } catch (LockstepException failure) {
            if (failure.getCode() == ErrorCode.QUERY_CANCELED
                    || failure.getCode().isRetryable()) {
                throw failure;
            }
            return null;
        }
    }
}
