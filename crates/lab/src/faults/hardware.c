// Loaded into a node with LD_PRELOAD, to give it a bad clock and a bad disk. hardware.rs is the other half.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// In the order of `Switch`.
enum { CLOCK_OFFSET, DISK_FULL, FSYNC_FAILS, FSYNC_DELAY, DELAYED_FSYNCS, FATAL_FSYNC, SWITCHES };

static int64_t all_off[SWITCHES];
static volatile int64_t *switches = all_off;
static int synced_lengths = -1;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

__attribute__((constructor)) static void start(void) {
    int file = open(getenv("HARDWARE_SWITCHES"), O_RDWR | O_CLOEXEC);
    switches = mmap(NULL, sizeof all_off, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    synced_lengths = open(getenv("HARDWARE_SYNCED"), O_WRONLY | O_APPEND | O_CLOEXEC);
    if (switches == MAP_FAILED || synced_lengths < 0) abort();
    close(file);
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
}

static struct timespec shifted(struct timespec time, int64_t microseconds) {
    const int64_t billion = 1000000000;
    // A second is borrowed, so that the nanoseconds are never negative.
    int64_t nanoseconds = time.tv_nsec + microseconds % 1000000 * 1000 + billion;
    time.tv_sec += microseconds / 1000000 + nanoseconds / billion - 1;
    time.tv_nsec = nanoseconds % billion;
    return time;
}

// The node's allocator calls this while it sets itself up, before `start`. So it must not allocate, as dlsym may.
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real_clock_gettime ? real_clock_gettime(clock, time) : syscall(SYS_clock_gettime, clock, time);
    int is_wall_clock = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
    if (result == 0 && is_wall_clock) *time = shifted(*time, switches[CLOCK_OFFSET]);
    return result;
}

// RocksDB reads the wall clock through the next two, and sleeps until a time by that clock in the third.
int gettimeofday(struct timeval *restrict time, void *restrict zone) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    TIMESPEC_TO_TIMEVAL(time, &now);
    return 0;
}

time_t time(time_t *copy) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (copy) *copy = now.tv_sec;
    return now.tv_sec;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
    struct timespec real_deadline = shifted(*deadline, -switches[CLOCK_OFFSET]);
    return pthread_cond_clockwait(condition, mutex, CLOCK_REALTIME, &real_deadline);
}

static int fail(int code) {
    errno = code;
    return -1;
}

// The log is taken to be on another disk.
static int is_full(int file) {
    struct stat status;
    return switches[DISK_FULL] && file > STDERR_FILENO && fstat(file, &status) == 0 && S_ISREG(status.st_mode);
}

// The write that fills the disk gets half way.
ssize_t write(int file, const void *bytes, size_t count) {
    if (!is_full(file)) return syscall(SYS_write, file, bytes, count);
    int is_first = __sync_bool_compare_and_swap(&switches[DISK_FULL], 1, 2);
    return is_first && count > 1 ? syscall(SYS_write, file, bytes, count / 2) : fail(ENOSPC);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    return is_full(file) ? fail(ENOSPC) : syscall(SYS_writev, file, parts, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    return is_full(file) ? fail(ENOSPC) : syscall(SYS_pwrite64, file, bytes, count, offset);
}

ssize_t pwrite(int file, const void *bytes, size_t count, off_t offset) {
    return pwrite64(file, bytes, count, offset);
}

int statvfs(const char *path, struct statvfs *status) {
    int (*real)(const char *, struct statvfs *) = dlsym(RTLD_NEXT, "statvfs");
    int result = real(path, status);
    if (switches[DISK_FULL]) status->f_bfree = status->f_bavail = 0;
    return result;
}

static int is_named(int file, const char *part) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(strrchr(path, '/') ?: path, part);
}

// Tables, segments and the list of files are synced in the course of a large publish, a flush or a compaction.
static int is_table_or_list(int file) { return is_named(file, ".sst") || is_named(file, ".new") || is_named(file, "MANIFEST"); }

// How far a file has more than the zeros that are laid ahead of a log. Only the log's writer knows that. One who has it open
// for reading syncs what an earlier run left, and one who appends the zeros is given no credit.
static uint64_t filled(int file, uint64_t length) {
    int flags = fcntl(file, F_GETFL);
    if (!is_named(file, ".log") || (flags & O_ACCMODE) == O_RDONLY) return length;
    return flags & O_APPEND ? 0 : lseek(file, 0, SEEK_CUR);
}

static int sync_file(long call, int file) {
    if (switches[FATAL_FSYNC] > 0 && is_table_or_list(file) && --switches[FATAL_FSYNC] == 0) raise(SIGKILL);
    if (switches[FSYNC_FAILS]) return fail(switches[FSYNC_FAILS]);
    struct statx status = {0};
    statx(file, "", AT_EMPTY_PATH, STATX_INO | STATX_SIZE | STATX_BTIME, &status);
    uint64_t birth = status.stx_btime.tv_sec * 1000000000 + status.stx_btime.tv_nsec;
    uint64_t entry[] = {status.stx_ino, birth, status.stx_size, filled(file, status.stx_size)};
    int64_t delay = switches[FSYNC_DELAY];
    if (delay > 0) {
        __sync_fetch_and_add(&switches[DELAYED_FSYNCS], 1);
        struct timespec left = {delay / 1000000, delay % 1000000 * 1000};
        while (nanosleep(&left, &left) != 0) continue;
    }
    if (syscall(call, file) != 0) return -1;
    if (syscall(SYS_write, synced_lengths, entry, sizeof entry) != sizeof entry) abort();
    return 0;
}

int fsync(int file) { return sync_file(SYS_fsync, file); }

int fdatasync(int file) { return sync_file(SYS_fdatasync, file); }
