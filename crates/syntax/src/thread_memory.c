/* Readies PostgreSQL's parser for one thread.
 *
 * Left to do that itself, the parser makes a thread-specific key for each thread, to free its memory by, and never deletes one.
 * A process has 1,024 keys. This is C because Rust cannot name another library's thread-local variable. */

#include <signal.h>

enum { UTF8 = 6 };

extern __thread sig_atomic_t pg_query_initialized;
extern __thread void *TopMemoryContext;
void MemoryContextInit(void);
void SetDatabaseEncoding(int encoding);

void *siding_make_parser_memory(void) {
    pg_query_initialized = 1;
    MemoryContextInit();
    SetDatabaseEncoding(UTF8);
    return TopMemoryContext;
}
