import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;
import org.postgresql.PGConnection;

/** JDBC: statements that turn binary after five runs, batches, fetch sizes, savepoints, COPY and metadata. */
public class WithJdbc {
    public static void main(String[] arguments) throws Exception {
        var environment = System.getenv();
        var url = "jdbc:postgresql://%s:%s/%s"
            .formatted(environment.get("PGHOST"), environment.get("PGPORT"), environment.get("PGDATABASE"));
        try (var connection = DriverManager.getConnection(url, environment.get("PGUSER"), environment.get("PGPASSWORD"))) {
            describe(connection.getMetaData());
            read(connection);
            write(connection);
        }
    }

    static void describe(DatabaseMetaData schema) throws SQLException {
        show(schema.getSchemas(null, "depot"));
        show(schema.getTables(null, "public", "%", null));
        show(schema.getColumns(null, "public", "defects", "%"));
        show(schema.getPrimaryKeys(null, "depot", "repairs"));
        show(schema.getImportedKeys(null, "depot", "repairs"));
        show(schema.getExportedKeys(null, "public", "routes"));
        show(schema.getIndexInfo(null, "public", "defects", false, true), "CARDINALITY", "PAGES");
        show(schema.getFunctions(null, "public", "%"), "SPECIFIC_NAME");
        show(schema.getProcedureColumns(null, "depot", "twice", "%"), "SPECIFIC_NAME");
        show(schema.getUDTs(null, "depot", "metres", null));
        show(schema.getTablePrivileges(null, "public", "routes"));
        show(schema.getBestRowIdentifier(null, "public", "routes", 0, false));
        System.out.println(schema.getTypeInfo().next() + " " + schema.getMaxColumnNameLength());
    }

    static void read(Connection connection) throws SQLException {
        var select = connection.prepareStatement("SELECT * FROM defects WHERE id = ANY (?) AND found_at < ? ORDER BY id");
        for (int run = 0; run < 7; run++) {
            select.setArray(1, connection.createArrayOf("int8", new Long[] {10L, 11L}));
            select.setObject(2, OffsetDateTime.parse("2030-01-01T00:00Z"));
            show(select.executeQuery(), "photo");
        }
        var columns = select.getMetaData();
        for (int column = 1; column <= columns.getColumnCount(); column++) {
            System.out.println(List.of(
                columns.getTableName(column), columns.getColumnTypeName(column), columns.getPrecision(column),
                columns.isNullable(column), columns.isAutoIncrement(column)));
        }
        var call = connection.prepareCall("{? = call weight('high', ?)}");
        call.registerOutParameter(1, Types.INTEGER);
        call.setInt(2, 5);
        call.execute();
        System.out.println(call.getInt(1));
    }

    static void write(Connection connection) throws Exception {
        connection.setAutoCommit(false);
        connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        var insert = connection.prepareStatement("INSERT INTO routes (code, length) VALUES (?, ?)", new String[] {"id"});
        for (int route = 0; route < 8; route++) {
            insert.setString(1, "r" + route);
            insert.setBigDecimal(2, BigDecimal.valueOf(route, 1));
            insert.addBatch();
        }
        System.out.println(Arrays.toString(insert.executeBatch()));
        show(insert.getGeneratedKeys());

        var savepoint = connection.setSavepoint();
        try {
            insert.executeUpdate();
        } catch (SQLException error) {
            System.out.println(error.getSQLState());
            connection.rollback(savepoint);
        }
        var copier = connection.unwrap(PGConnection.class).getCopyAPI();
        System.out.println(copier.copyIn("COPY routes (code) FROM STDIN", new StringReader("copied\n")));
        connection.commit();

        var statement = connection.createStatement();
        statement.setFetchSize(3);
        show(statement.executeQuery("SELECT code, length FROM routes ORDER BY id"));
    }

    static void show(ResultSet rows, String... hidden) throws SQLException {
        while (rows.next()) {
            var row = new StringJoiner("|");
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                if (Arrays.stream(hidden).noneMatch(rows.getMetaData().getColumnLabel(column)::equalsIgnoreCase)) {
                    row.add(rows.getString(column));
                }
            }
            System.out.println(row);
        }
    }
}
