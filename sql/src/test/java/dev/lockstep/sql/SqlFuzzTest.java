package dev.lockstep.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Mutates valid statements. Parsing and binding must either succeed or throw a categorized error, and nothing else. */
class SqlFuzzTest {
    private static final int ITERATION_COUNT = Integer.getInteger("lockstep.fuzz.iterations", 40_000);
    private static final String CHARACTERS = "'\"$\\()[],;.:*/-+<>=!~eE019_ \n\0é";
    private static final String CORPUS = """
            SELECT DISTINCT ON ( a ) a , - b * 1.5e3 AS x , c || E'\\x41' FROM t ORDER BY a , 2 DESC NULLS LAST LIMIT 3 OFFSET $1
            SELECT a , grouping ( a , c ) , sum ( b ) FILTER ( WHERE a > 1 ) , string_agg ( c , ',' ORDER BY d ) FROM t GROUP BY ROLLUP ( a , c ) HAVING count ( * ) > 1
            SELECT ntile ( 3 ) OVER w , lag ( b , 1 , 0 ) OVER ( w ) , avg ( b ) OVER ( ORDER BY d RANGE BETWEEN '1 day' PRECEDING AND CURRENT ROW ) FROM t WINDOW w AS ( PARTITION BY c ORDER BY a )
            WITH x ( k ) AS ( VALUES ( 1 ) , ( NULL ) ) SELECT * FROM x FULL JOIN t ON k = a NATURAL LEFT JOIN v , LATERAL ( SELECT max ( u.a + k ) FROM t u ) y
            SELECT ( SELECT b FROM t u WHERE u.a = t.a LIMIT 1 ) FROM t WHERE ( a , c ) NOT IN ( SELECT a , c FROM v ) OR b > ALL ( SELECT 1 ) AND EXISTS ( TABLE v )
            SELECT CASE a WHEN 1 THEN 'x' ELSE c END , a BETWEEN 1 AND 2 , extract ( year FROM d + interval '1' day ) , CAST ( c AS numeric ( 5 , 2 ) ) , c :: date FROM t AS OF 5
            ( SELECT a FROM t INTERSECT ALL SELECT g FROM generate_series ( 1 , 3 ) g ) EXCEPT SELECT NULL ORDER BY 1 FETCH FIRST 2 ROWS WITH TIES
            SELECT substring ( c FROM 1 FOR 2 ) , trim ( BOTH 'x' FROM c ) , c NOT LIKE 'a%' ESCAPE '!' , round ( b , 1 ) , d AT TIME ZONE 'UTC' , nullif ( a , 0 ) IS NULL FROM t JOIN v USING ( a , c ) WHERE true
            INSERT INTO t ( a , b ) VALUES ( 1 , DEFAULT ) , ( $1 , '2.5' ) ON CONFLICT ( a ) DO UPDATE SET b = t.b + excluded.b WHERE t.c IS NOT NULL
            UPDATE t SET ( b , c ) = ( b + 1 , 'x' ) , d = now ( ) WHERE a = 1 ; DELETE FROM t WHERE a IN ( 1 , 2 )
            CREATE TABLE IF NOT EXISTS n ( a int NOT NULL DEFAULT 1 , b timestamp with time zone , PRIMARY KEY ( a ) ) WITH ( retention = '1 day' , retention_column = b )
            CREATE MATERIALIZED VIEW m ( x ) WITH ( history_retention = '1 hour' ) AS SELECT a FROM t ; DROP TABLE IF EXISTS t , n CASCADE
            COPY ( SUBSCRIBE v WITH ( filter.v = 'a > 1' , min_interval_ms = 5 ) AFTER '3-1' ) TO STDOUT WITH ( FORMAT csv , HEADER ) ; COPY t ( a ) FROM STDIN CSV DELIMITER ';'
            BEGIN READ ONLY ; SET LOCAL max_staleness = '1s' ; DECLARE k CURSOR FOR SELECT 1 ; FETCH 10 FROM k ; CLOSE ALL ; EXPLAIN v ; COMMIT
            SELECT ( ARRAY [ a , 1 ] || 2 ) [ 1 ] , unnest ( '{1,2}' :: int [ ] ) , a = ANY ( ARRAY ( SELECT a FROM v ) ) , format ( '%s%I' , b , c ) , array_remove ( ARRAY [ c ] , 'x' ) FROM t
            CREATE INDEX i ON t USING btree ( a DESC , lower ( c ) ) INCLUDE ( b ) WHERE a > 1 ; LOCK t IN ACCESS SHARE MODE ; SAVEPOINT s ; ROLLBACK TO s ; SELECT set_config ( 'a' , 'b' , true )
            GRANT READ , WRITE ON t TO u ; ALTER USER u NOSUPERUSER ; CREATE SINK s FROM v INTO postgres WITH ( host = 'h' , database = 'd' , user = 'u' , port = 1 ) ; ALTER TABLE t RESET ( retention )
            """;

    private final Catalog catalog = new TestCatalog("""
            CREATE USER u;
            CREATE TABLE t (a int PRIMARY KEY, b numeric(10,2), c text, d timestamp);
            CREATE MATERIALIZED VIEW v AS SELECT a, c FROM t""").getCatalog();

    @Test
    void acceptsUnchangedCorpus() {
        assertThat(CORPUS.lines()).allMatch(this::isAccepted);
    }

    @Test
    void throwsOnlyCategorizedErrors() {
        Random random = new Random(1);
        List<String> statements = CORPUS.lines().toList();
        String[] vocabulary = CORPUS.split("\\s+");
        int acceptedCount = 0;
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            List<String> tokens = new ArrayList<>(
                    List.of(statements.get(random.nextInt(statements.size())).split(" ")));
            for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
                mutateTokens(tokens, vocabulary, random);
            }
            acceptedCount += isAccepted(String.join(" ", tokens)) ? 1 : 0;
        }
        assertThat(acceptedCount).as("mutations that reach the end of binding").isPositive();
    }

    private static void mutateTokens(List<String> tokens, String[] vocabulary, Random random) {
        int index = random.nextInt(tokens.size());
        switch (random.nextInt(6)) {
            case 0 -> tokens.set(index, "");
            case 1 -> tokens.add(index, vocabulary[random.nextInt(vocabulary.length)]);
            case 2 -> tokens.set(index, vocabulary[random.nextInt(vocabulary.length)]);
            case 3 -> tokens.set(index, tokens.get(random.nextInt(tokens.size())));
            case 4 -> tokens.subList(index + 1, tokens.size()).clear();
            default ->
                tokens.set(
                        index,
                        new StringBuilder(tokens.get(index))
                                .insert(
                                        random.nextInt(tokens.get(index).length() + 1),
                                        CHARACTERS.charAt(random.nextInt(CHARACTERS.length())))
                                .toString());
        }
    }

    private boolean isAccepted(String text) {
        try {
            SqlParser.parse(text).forEach(parsed -> Binder.describe(catalog, parsed, List.of()));
            return true;
        } catch (LockstepException refusal) {
            assertThat(refusal.getCode().getCategory()).as(text).isEqualTo(ErrorCode.Category.INPUT);
            return false;
        } catch (RuntimeException failure) {
            throw new AssertionError("text=" + text, failure);
        }
    }
}
