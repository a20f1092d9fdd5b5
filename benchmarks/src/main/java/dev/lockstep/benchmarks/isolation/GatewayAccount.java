package dev.lockstep.benchmarks.isolation;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** One user's access to one gateway. */
public record GatewayAccount(URI sqlUrl, URI clientUrl, String userName, String password) {
    /** Takes the credentials from {@code sqlUrl}. */
    public static GatewayAccount fromUrls(URI sqlUrl, URI clientUrl) {
        String[] credentials = sqlUrl.getUserInfo().split(":", 2);
        return new GatewayAccount(sqlUrl, clientUrl, credentials[0], credentials[1]);
    }

    GatewayAccount withUser(String newUserName, String newPassword) {
        return new GatewayAccount(sqlUrl, clientUrl, newUserName, newPassword);
    }

    Connection connectSql() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d%s".formatted(sqlUrl.getHost(), sqlUrl.getPort(), sqlUrl.getPath()),
                userName,
                password);
    }
}
