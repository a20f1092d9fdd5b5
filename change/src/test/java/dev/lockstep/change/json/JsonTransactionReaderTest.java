package dev.lockstep.change.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.TransactionHashes;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTransactionReaderTest {
    private static final TableDefinition TABLE = new TableDefinition(
            1,
            "t",
            List.of(
                    new Column("id", DataType.BIGINT, false), new Column("amount", DataType.numeric(18, 2), true),
                    new Column("note", DataType.TEXT, true), new Column("day", DataType.DATE, true)),
            List.of(0));

    private static ChangeSegment parseChange(TargetTable table, String change) throws IOException {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        String line = "{'changes':[" + change + "]}";
        new JsonTransactionReader(builder, _ -> table, () -> {})
                .readTransaction(
                        new ByteArrayInputStream(line.replace('\'', '"').getBytes(UTF_8)));
        return builder.buildChunk();
    }

    private static long hashChange(String change) throws IOException {
        return TransactionHashes.hashTransactions(parseChange(TargetTable.of(TABLE), change))[0];
    }

    @Test
    void readsEverySpellingOfAChangeAlike() throws IOException {
        long expected = hashChange(
                "{'op':'insert','table':'t','row':{'id':1,'amount':'1234567890123456.78','note':'é','day':null}}");

        assertThat(hashChange(
                        "{'row':{'NOTE':'\\u00e9','amount':1234567890123456.78,'id':'1'},'table':'t','op':'INSERT'}"))
                .isEqualTo(expected);
        assertThat(hashChange("{'op':'insert','table':'t','row':{'id':1,'amount':1234567890123456.79,'note':'é'}}"))
                .isNotEqualTo(expected);
    }

    @Test
    void givesOmittedColumnsTheirDefaults() throws IOException {
        List<Expression> defaults = new ArrayList<>(TargetTable.of(TABLE).defaults());
        defaults.set(2, new Expression.Literal("none", DataType.TEXT));

        ChangeSegment segment =
                parseChange(new TargetTable(TABLE, defaults), "{'op':'insert','table':'t','row':{'id':1}}");

        assertThat(TransactionHashes.hashTransactions(segment))
                .containsExactly(hashChange("{'op':'insert','table':'t','row':{'id':1,'note':'none'}}"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'op':'insert','table':'t','row':{'id':1.5}}                             | value 1.5 for column "id"
            {'op':'insert','table':'t','row':{'id':1,'note':5}}                      | has type text
            {'op':'insert','table':'t','row':{'id':1,'note':['a']}}                  | object or array
            {'op':'insert','table':'t','row':{'id':1,'note':'\\ud800'}}              | surrogate
            {'op':'insert','table':'t','row':{'id':1,'day':'2027-02-30'}}            | "2027-02-30" for column "day"
            {'op':'insert','table':'t','row':{'id':1,'amount':1e999999999}}          | column "amount"
            {'op':'insert','table':'t','row':{'id':1,'id':2}}                        | more than once
            {'op':'insert','table':'t','row':{'amount':1}}                           | not-null
            {'op':'insert','table':'t','row':{'id':1,'other':1}}                     | "other"
            {'op':'update','table':'t','key':{'id':1},'add':{'amount':0.005}}        | at most 2 decimal digits
            {'op':'update','table':'t','set':{'note':'a'}}                           | missing from the key
            {'op':'update','table':'t','key':{'id':1},'set':{'id':2}}                | cannot be updated
            {'op':'insert','table':'t','row':null}                                   | insert takes row
            {'op':'upsert','table':'t','row':{'id':1}}                               | op="upsert"
            {'op':'delete','table':'t','keys':{'id':1}}                              | unknown field "keys"
            {'op':'delete','table':'t','key':{'id':1}}]} {'changes':[                | only one transaction
            {'op':'delete',                                                          | invalid JSON
            """)
    void refusesAnInvalidChangeAndNamesTheCause(String change, String expectedMessage) {
        assertThatThrownBy(() -> hashChange(change))
                .isInstanceOf(LockstepException.class)
                .hasMessageContaining(expectedMessage);
    }
}
