package dev.lockstep.dataflow.table;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.read.ShardReader;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The base tables of several shards, without operators. It also sums the deltas that they emit. */
final class TableCluster implements AutoCloseable {
    private final List<Member> members = new ArrayList<>();
    private final Map<Integer, Map<List<Object>, Long>> integralByTable = new HashMap<>();

    private record Member(StateStore store, BaseTables tables, ShardReader reader) {}

    TableCluster(int shardCount, CatalogTable... tables) {
        for (int index = 0; index < shardCount; index++) {
            StateStore store = new StateStore(new ValuePool(), MemoryBudget.createUnlimited());
            BaseTables baseTables = new BaseTables(store, index, shardCount);
            members.add(new Member(store, baseTables, new ShardReader(store, baseTables)));
        }
        setTables(tables);
    }

    void setTables(CatalogTable... tables) {
        Catalog.Builder builder = Catalog.EMPTY.buildNextVersion();
        Stream.of(tables).forEach(builder::putRelation);
        members.forEach(member -> member.tables().setCatalogs(List.of(builder.build())));
    }

    /** Runs a step in which the first {@code skipCount} transactions of each segment are skipped. */
    void runStep(long timestamp, int skipCount, ChangeSegment... segments) {
        List<ByteWriter> inboxes = members.stream().map(_ -> new ByteWriter()).toList();
        members.forEach(member -> member.store().beginStep(timestamp));
        for (int order = segments.length - 1; order >= 0; order--) {
            members.get(order % members.size()).tables().route(order, segments[order], skipCount, inboxes::get);
        }
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            member.tables().receive(new ByteReader(inboxes.get(index).toByteArray()));
            member.tables().apply(delta -> integrate(member, delta));
            member.reader().recordErrors(List.of());
            member.store().getPool().sweep();
        }
    }

    /** Returns the sum of a table's deltas; it fails if a weight is negative. */
    List<String> listRowTableNames() {
        return members.stream()
                .flatMap(member -> member.store().getTables().stream())
                .map(RowTable::getName)
                .toList();
    }

    Multiset<List<Object>> getIntegral(TableDefinition table) {
        Multiset<List<Object>> rows = HashMultiset.create();
        integralByTable.getOrDefault(table.id(), Map.of()).forEach((row, weight) -> rows.add(row, weight.intValue()));
        return rows;
    }

    /** Returns the rows that a backfill finds. */
    Multiset<List<Object>> scan(TableDefinition definition) {
        Multiset<List<Object>> rows = HashMultiset.create();
        for (Member member : members) {
            BaseTable table = member.tables().getTable(definition.id());
            for (long from = 0, to; from < table.getPositionLimit(); from = to) {
                to = table.getRangeEnd(from, 50);
                table.scanRange(
                        from,
                        to,
                        batch -> addRows(batch, definition, member.store().getPool(), rows));
            }
        }
        return rows;
    }

    Multiset<List<Object>> read(TableDefinition table, long timestamp, Expression filter, Runnable betweenPages) {
        List<Integer> columns =
                IntStream.range(0, table.columns().size()).boxed().toList();
        ReadRequest request = new ReadRequest(table.id(), timestamp, filter, columns, ReadRequest.START);
        ValuePool pool = new ValuePool();
        Batch batch = new Batch(columns.size());
        for (Member member : members) {
            for (long position = ReadRequest.START; position != ReadPage.END; ) {
                ReadRequest received =
                        ReadRequest.decode(request.withPosition(position).encode());
                ReadPage page = ReadPage.decode(member.reader().read(received).encode());
                page.appendTo(batch, pool);
                position = page.nextPosition();
                if (!page.isLast()) {
                    betweenPages.run();
                }
            }
        }
        Multiset<List<Object>> rows = HashMultiset.create();
        addRows(batch, table, pool, rows);
        return rows;
    }

    @Override
    public void close() {
        members.forEach(member -> member.store().close());
    }

    private void integrate(Member member, TableDelta delta) {
        TableDefinition table = member.tables().getTable(delta.getTableId()).getDefinition();
        Map<List<Object>, Long> integral = integralByTable.computeIfAbsent(table.id(), _ -> new HashMap<>());
        Batch rows = delta.getRows();
        for (int row = 0; row < rows.getRowCount(); row++) {
            integral.merge(decodeRow(rows, row, table, member.store().getPool()), rows.getWeight(row), Long::sum);
        }
        for (int column = 0; column < rows.getColumnCount(); column++) {
            boolean isAffected = delta.affects(new int[] {column});
            for (int row = 0; !isAffected && row < rows.getRowCount(); row += 2) {
                if (rows.getWord(column, row) != rows.getWord(column, row + 1)) {
                    throw new AssertionError("the delta does not report its change of column=" + column);
                }
            }
        }
    }

    private static void addRows(Batch batch, TableDefinition table, ValuePool pool, Multiset<List<Object>> rows) {
        for (int row = 0; row < batch.getRowCount(); row++) {
            rows.add(decodeRow(batch, row, table, pool), (int) batch.getWeight(row));
        }
    }

    private static List<Object> decodeRow(Batch batch, int row, TableDefinition table, ValuePool pool) {
        return IntStream.range(0, batch.getColumnCount())
                .mapToObj(column -> Values.toObject(
                        batch.getWord(column, row), table.columns().get(column).type(), pool))
                .toList();
    }
}
