// One side of a sync by SQLite's session extension. sqlite.rs is the other half.
//
//   sqlite_peer DATABASE run SCRIPT     runs a script, and prints its rows as COPY would
//   sqlite_peer DATABASE send SCRIPT    runs it in a session, makes SCRIPT.done, waits for the file `go`, and prints the patchset
//   sqlite_peer DATABASE apply          applies a patchset from the input as it arrives, in one transaction

#define SQLITE_ENABLE_SESSION
#define SQLITE_ENABLE_PREUPDATE_HOOK
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static sqlite3 *db;

static void check(int code) {
    if (code == SQLITE_OK) return;
    fprintf(stderr, "%s: %s\n", sqlite3_errstr(code), sqlite3_errmsg(db));
    exit(1);
}

static int print_row(void *unused, int count, char **values, char **names) {
    for (int at = 0; at < count; at++) printf("%s%c", values[at] ?: "\\N", at + 1 < count ? '\t' : '\n');
    return 0;
}

static void run(const char *path) {
    FILE *script = fopen(path, "r");
    char *line = NULL;
    size_t capacity = 0;
    if (!script) check(SQLITE_CANTOPEN);
    while (getline(&line, &capacity, script) > 0) check(sqlite3_exec(db, line, print_row, NULL, NULL));
}

static int write_out(void *unused, const void *bytes, int count) {
    return fwrite(bytes, 1, count, stdout) == count ? SQLITE_OK : SQLITE_IOERR;
}

static int read_in(void *unused, void *bytes, int *count) {
    *count = fread(bytes, 1, *count, stdin);
    return ferror(stdin) ? SQLITE_IOERR : SQLITE_OK;
}

// A delete beats an update. A patchset has no old values, so it meets no other conflict.
static int settle(void *unused, int conflict, sqlite3_changeset_iter *change) {
    return conflict == SQLITE_CHANGESET_NOTFOUND ? SQLITE_CHANGESET_OMIT : SQLITE_CHANGESET_ABORT;
}

int main(int count, char **arguments) {
    check(sqlite3_open(arguments[1], &db));
    const char *settings = "PRAGMA busy_timeout = 600000; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -262144";
    check(sqlite3_exec(db, settings, NULL, NULL, NULL));
    if (!strcmp(arguments[2], "run")) {
        run(arguments[3]);
    } else if (!strcmp(arguments[2], "send")) {
        sqlite3_session *session;
        check(sqlite3session_create(db, "main", &session));
        check(sqlite3session_attach(session, NULL));
        run(arguments[3]);
        fclose(fopen(sqlite3_mprintf("%s.done", arguments[3]), "w"));
        while (access("go", F_OK)) usleep(1000);
        check(sqlite3session_patchset_strm(session, write_out, NULL));
    } else {
        // The rows show, and are durable, without a checkpoint.
        check(sqlite3_wal_autocheckpoint(db, 0));
        check(sqlite3changeset_apply_strm(db, read_in, NULL, NULL, settle, NULL));
    }
    return 0;
}
