package dev.lockstep.simulation.engine;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.sql.binder.Binder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** All rows of a relation, or those whose first column is {@code key}. */
record Selection(BankRelation relation, @Nullable Long key) {
    static Selection createRandom(BankRelation relation, RandomGenerator random) {
        boolean isKeyed = relation.hasIntegerKey() && random.nextInt(3) == 0;
        return new Selection(relation, isKeyed ? random.nextLong(BankChange.BRANCH_COUNT) : null);
    }

    /** The filter on the first column of one view also fits the other relations, whose first column has its type. */
    Expression bindFilter(Catalog catalog) {
        return key == null
                ? Expressions.TRUE
                : Binder.bindRowFilter(catalog.getMaterializedView(BankRelation.RICHEST.getSqlName()), "id = " + key);
    }

    FeedView bindFeedView(Catalog catalog) {
        CatalogView view = catalog.getMaterializedView(relation.getSqlName());
        return new FeedView(view.id(), view.name(), view.columns(), key == null ? null : bindFilter(catalog));
    }

    RowMultiset evaluateRows(BankState state, long timestamp) {
        RowMultiset rows = relation.evaluateRows(state, timestamp);
        return key == null ? rows : rows.selectKey(key);
    }
}
