/* Preloaded into Wine. Tests stop a node with SIGTERM, and only SIGINT reaches a program there, as Ctrl-C. */

#include <signal.h>

static void interrupt(int number) { raise(SIGINT); }

__attribute__((constructor)) static void start(void) { signal(SIGTERM, interrupt); }
