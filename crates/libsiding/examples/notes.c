/* Keeps notes in a node of its own, and counts them. Run it as `notes FOLDER TEXT`.
 *
 *     cc notes.c -o notes -lsiding -I/usr/include/postgresql -lpq */

#include <libpq-fe.h>
#include <siding.h>
#include <stdio.h>

int main(int count, char **arguments) {
    if (count != 3) return 2;

    /* A real application makes a password up, and keeps it in the system's key store. */
    const char *options[] = {"data", arguments[1], "password", "secret", NULL};
    char error[512], url[128];
    siding_node *node = siding_open(options, error, sizeof error);
    if (!node) {
        fprintf(stderr, "%s\n", error);
        return 1;
    }

    snprintf(url, sizeof url, "postgresql://siding:secret@%s/siding", siding_address(node));
    PGconn *database = PQconnectdb(url);
    const char *text = arguments[2];
    PQclear(PQexec(database, "CREATE TABLE IF NOT EXISTS notes (id serial PRIMARY KEY, text text)"));
    PQclear(PQexecParams(database, "INSERT INTO notes (text) VALUES ($1)", 1, NULL, &text, NULL, NULL, 0));
    PGresult *rows = PQexec(database, "SELECT count(*) FROM notes");
    int has_failed = PQresultStatus(rows) != PGRES_TUPLES_OK;
    puts(has_failed ? PQerrorMessage(database) : PQgetvalue(rows, 0, 0));

    PQclear(rows);
    PQfinish(database);
    siding_close(node);
    return has_failed;
}
