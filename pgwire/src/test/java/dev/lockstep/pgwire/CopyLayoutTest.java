package dev.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** A file that PostgreSQL loads gives its rows, and any other loads only if no value can be lost. */
@Timeout(60)
final class CopyLayoutTest {
    @AutoClose
    private final TestServer server = new TestServer();

    /** In a file, / stands for LF and ~ for CR. The result is the sorted rows, or a part of the error. */
    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            id int, code text      @ CSV HEADER               @ id, code/1,A7/2, A7/           @ [1|A7, 2| A7]
            id int, code text      @ CSV HEADER               @ id, code/1,A7/2, A7//          @ [1|A7, 2| A7]
            a text, b text         @ CSV HEADER DELIMITER '|' @ a,b/Smith, J|rent/             @ [Smith, J|rent]
            a text, b text         @ CSV HEADER DELIMITER '|' @ a,b/Smith, J|rent/x,y/         @ divided by '|' or by ','
            code text, rate numeric @ CSV HEADER              @ Rates/code;rate/USD;0,92/      @ divided by ',' or by ';'
            code text, rate numeric @ CSV HEADER              @ sep=;/code;rate/USD;0,92/      @ divided by ',' or by ';'
            code text, rate numeric @ CSV HEADER              @ code;rate/USD;0,92/           @ divided by ',' or by ';'
            code text, rate numeric @ CSV HEADER              @ ccy;px/USD;0,92/,,/            @ divided by ',' or by ';'
            code text, rate numeric @ CSV                     @ USD;0,92/GBP;1,17//            @ divided by ',' or by ';'
            code text, rate numeric @ CSV HEADER              @ Rates/code;rate/USD;0.92//     @ [USD|0.92]
            code text, rate numeric @ CSV HEADER              @ code,rate/USD;EUR,0.92//       @ [USD;EUR|0.92]
            a int, b int, c int    @ CSV HEADER               @ ,a,b,c/0,47,25,/               @ the header has the 4 fields
            a int, b text, c text  @ CSV HEADER               @ n,a,b,c/0,47,"x,y",/           @ the header has the 4 fields
            a text, b text         @ CSV                      @ ann,sales;billing,1/bob,x;y,2/ @ divided by ',' or by ';'
            a text, b text         @ (FORMAT text)            @ ann,sales;billing,1/bob,x;y,2/ @ divided by ',' or by ';'
            a text, b text         @ CSV                      @ ann|sales;billing|1/bob|x;y|2/ @ divided by '|' or by ';'
            a text, b text         @ (FORMAT text)            @ Smith, J;rent/Li;pay/          @ [Li|pay, Smith, J|rent]
            a text, b text         @ CSV HEADER               @ x;y/Smith, J;rent/Li;pay/      @ [Li|pay, Smith, J|rent]
            a text, b text         @ CSV HEADER               @ Report; May/ann,x;y,1/bo,x;z,2/ @ divided by ',' or by ';'
            a text, b text         @ (HEADER)                 @ Report; May/ann,x;y/bo,x;z/    @ divided by ',' or by ';'
            a int, b int           @ CSV HEADER               @ a,b,note/1,2,/                 @ [1|2]
            name text, value text  @ CSV HEADER               @ settings,/Name,Value/a,b/      @ [Name|Value, a|b]
            name text, value text  @ CSV HEADER               @ settings//Name,Value/a,b/      @ [a|b]
            id int, code text      @ CSV HEADER               @ /1,a/2,b/                      @ [1|a, 2|b]
            id int, day date       @ CSV HEADER               @ /1,x/2,/                       @ may be the header or data
            id int, code text      @ CSV HEADER               @ /1x,a/2,b/                     @ may be the header or data
            a text, b text         @ CSV HEADER               @ /Smith, J,rent/x,y/            @ may be the header or data
            a text                 @ CSV                      @ first/\\.                      @ [\\., first]
            a text                 @ CSV                      @ first/\\./                     @ [first]
            a text                 @ CSV                      @ first~\\.~                     @ [first]
            a text                 @ CSV HEADER               @ \\.                            @ []
            a int, b text          @ CSV                      @ 1,x/\\.                        @ [1|x]
            a numeric, b int       @ CSV DELIMITER ';'        @ 1234,50/99,10/                 @ line 1: expected 2 fields
            a numeric, b int       @ CSV                      @ 1.5;50/99;10/                  @ [1.5|50, 99|10]
            a text, b text         @ (FORMAT text)            @ "a";b/                         @ line 1: the row has a quote
            a int, b text, c text  @ CSV                      @ 1,234.50,x,/                   @ line 1: expected 3 fields
            a int, b text, c text  @ CSV HEADER               @ a,b,c,/1,x,y,/2,,,/            @ [1|x|y, 2|null|null]
            a int, b text, c text  @ CSV HEADER               @ a,b,c/1,x,y/1,234.50,x,/       @ line 3: expected 3 fields
            a int, b numeric, c text, d text @ CSV HEADER     @ May,,,/1,"1,2",,/a,b,c,d/2,5,,/ @ row 2 may be a header or data
            a int, b numeric, c text, d text @ CSV HEADER     @ 1,2.5,,/a,b,c,d/2,5,,/         @ row 1 may be a header or data
            a text, b int NOT NULL @ CSV HEADER               @ May,/Smith,/a,b/x,5/           @ row 2 may be a header or data
            a text, b int          @ CSV HEADER               @ May,/a,b/x,5/                  @ [x|5]
            a int NOT NULL         @ CSV                      @ 1//3/                          @ follows the empty line 2
            a int NOT NULL         @ CSV                      @ 1/3//                          @ [1, 3]
            a int                  @ CSV                      @ 1//3/                          @ [1, 3, null]
            a text PRIMARY KEY, b int @ CSV HEADER            @ a,b/USD,1/,/,/                 @ [USD|1]
            a text                 @ (FORMAT text)            @ first/second~half/             @ line 2 ends with CR, but
            a text                 @ (FORMAT text)            @ first~half/                    @ line 2 ends with LF, but
            a text                 @ (FORMAT text)            @ first/~second/                 @ line 2 ends with CR, but
            a text                 @ (FORMAT text)            @ first\\./second/               @ must be alone on its line
            a int, b text          @ CSV                      @ 1,x~/2,paid/300,00~/           @ line 2 ends with LF, but
            a int, b text          @ CSV                      @ 1,x~/2,y~//\\./                @ [1|x, 2|y]
            a int, b text          @ CSV                      @ 1,x~2,y~                       @ [1|x, 2|y]
            """)
    void loadsTheRowsOrNamesTheCause(String columns, String options, String lines, String expectedResult)
            throws Exception {
        byte[] content = lines.replace('/', '\n').replace('~', '\r').getBytes(UTF_8);
        for (int chunkBytes : new int[] {1, 3, 1000}) {
            server.executeScript("DROP TABLE IF EXISTS target; CREATE TABLE target (" + columns + ")");

            assertThat(loadFile(options, content, chunkBytes)).contains(expectedResult);
        }
    }

    private String loadFile(String options, byte[] content, int chunkBytes) throws IOException {
        try (Connection connection = server.connect("")) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY target FROM STDIN " + options, new ByteArrayInputStream(content), chunkBytes);
            return server.queryRows("SELECT * FROM target").stream()
                    .sorted()
                    .toList()
                    .toString();
        } catch (SQLException failure) {
            return failure.getMessage();
        }
    }
}
