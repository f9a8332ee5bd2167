/* An application that takes the command line of `siding serve`, so that it can stand in a fleet.
 *
 * SIGHUP closes its node or opens it again, SIGUSR1 suspends it, SIGUSR2 resumes it, and SIGTERM ends the program.
 * It fails as soon as the library has changed anything of the process. */

#include <signal.h>
#include <siding.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <malloc.h>
#include <sys/resource.h>
#include <sys/stat.h>

enum { MASK = 022, FILES = 900 };

static void fail(const char *why) {
    fprintf(stderr, "host: %s\n", why);
    _Exit(1);
}

static void write_line(const char *line) { fprintf(stderr, "%s\n", line); }

static void check_process(void) {
    for (int number = 1; number < 32; number++) {
        struct sigaction action;
        sigaction(number, NULL, &action);
        if (action.sa_handler != SIG_DFL) fail(strsignal(number));
    }
    struct rlimit files;
    getrlimit(RLIMIT_NOFILE, &files);
    if (umask(MASK) != MASK || files.rlim_cur != FILES) fail("the umask or a limit has changed");
}

int main(int count, char **arguments) {
    const char *options[64] = {"password", getenv("SIDING_PASSWORD")}, **next = options + 2;
    for (int at = 2; at < count; at++) {
        char *equals = strchr(arguments[at], '=');
        *next++ = arguments[at] + 2;
        *next++ = equals ? (*equals = 0, equals + 1) : arguments[++at];
    }
    for (int number = 1; number < 32; number++) signal(number, SIG_DFL);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){FILES, FILES + 100});
    umask(MASK);
    if (!siding_log_to(write_line, "loud") || siding_log_to(write_line, "info")) fail("the log");

    sigset_t signals;
    sigemptyset(&signals);
    int awaited[] = {SIGHUP, SIGUSR1, SIGUSR2, SIGTERM};
    for (int at = 0; at < 4; at++) sigaddset(&signals, awaited[at]);
    sigprocmask(SIG_BLOCK, &signals, NULL);

    siding_node *node = NULL;
    char error[1024];
    for (int number = SIGHUP; number != SIGTERM; number = sigtimedwait(&signals, NULL, &(struct timespec){1, 0})) {
        if (number == SIGHUP && node) {
            siding_close(node);
            node = NULL;
        } else if (number == SIGHUP && !(node = siding_open(options, error, sizeof error))) {
            fail(error);
        } else if (number == SIGUSR1) {
            siding_suspend(node);
        } else if (number == SIGUSR2) {
            siding_resume(node);
            siding_network_changed(node);
        }
        if (siding_failure(node)) fail(siding_failure(node));
        check_process();
        struct mallinfo2 heap = mallinfo2();
        if (number > 0) fprintf(stderr, "host: done, with a heap of %zu\n", heap.uordblks + heap.hblkhd);
    }
    siding_close(node);
    return 0;
}
