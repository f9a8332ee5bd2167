/* A Siding node inside your application, which talks to it through any PostgreSQL driver. See docs/embedding.md.
 *
 * All text is UTF-8. Any thread may call any function, but no call on a node may overlap or follow its siding_close. */

#ifndef SIDING_H
#define SIDING_H

#include <stddef.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct siding_node siding_node;

/* Starts a node, on threads of its own.
 *
 * `options` has names and values in turn, and then NULL. The names are those of `siding serve` without the dashes in front,
 * except "config", "log" and "log-format", and also "password".
 * "data" is needed, and so is "password" for a new folder. "listen" is by default a free port on loopback.
 *
 * It does not wait for peers: a node that is joining refuses logins with 57P03 until it has its first copy.
 * If it fails it returns NULL, and writes why into `error`, unless that is NULL. */
siding_node *siding_open(const char *const *options, char *error, size_t error_size);

/* Where to connect, as "HOST:PORT". The text stays the same, and valid, until siding_close. */
const char *siding_address(const siding_node *node);

/* Ends all traffic with peers until siding_resume. SQL goes on working, and a transfer later goes on from where it was. */
void siding_suspend(siding_node *node);
void siding_resume(siding_node *node);

/* Has the node call its absent peers at once. */
void siding_network_changed(siding_node *node);

/* NULL while the node runs. Otherwise why it has stopped by itself, such as a refused invite. Valid until siding_close. */
const char *siding_failure(const siding_node *node);

/* Ends the node's SQL connections, and returns once its folder and its ports are free. NULL is ignored.
 * Close every node before the process exits by exit() or by returning from main. Killing the process is always safe. */
void siding_close(siding_node *node);

/* Gives each line of all nodes' logs to `write`, on any thread. Without this call nothing is logged.
 * `filter` is as for `siding serve --log`, such as "info". It returns 0 unless that is invalid or the log has been set before. */
int siding_log_to(void (*write)(const char *line), const char *filter);

#ifdef __cplusplus
}
#endif

#endif
