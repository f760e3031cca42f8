/* Preloaded into a one-machine cluster. Gives each catalogue node, and the services, a clock and a disk of their own.
   LAB_MACHINES names a file of {milliseconds ahead, disk} pairs: slot 0 is the API's and the daemons', 3 * cell + n is node n's.
   The stores and the supervisor have no slot, and etcd does not use libc. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { WELL, SLOW, HUNG, FAILING, FULL };
static const volatile struct { int64_t ahead, disk; } *own;
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
#define DISK (own ? own->disk : WELL)

__attribute__((constructor)) static void find_slot(void) {
    char words[4096] = {0}, *at;
    const char *path = getenv("LAB_MACHINES");
    int file = open("/proc/self/cmdline", O_RDONLY), length = read(file, words, sizeof words - 1), slot = -1;
    close(file);
    for (int i = 0; i < length; i++) words[i] = words[i] ?: ' ';
    if (((at = strstr(words, "catalogue-")) && at[10] >= '1' && at[10] <= '3') || (at = strstr(words, "/catalogue/postgres"))) {
        slot = *at == '/' ? 1 : at[10] - '0';
        if ((at = strstr(words, "/cells/")) || (at = strstr(words, "--cell="))) slot += 3 * atoi(at + 7);
    } else if ((at = strstr(words, "kestrel run "))) {
        const char *roles[] = {"api", "registrar", "evaluator", "mover", "verifier", "expirer", "reaper", "steward", "auditor"};
        for (int i = 0; i < 9; i++) if (!strncmp(at + 12, roles[i], strlen(roles[i]))) slot = 0;
    }
    if (path && slot >= 0 && (file = open(path, O_RDONLY)) >= 0) {
        char *all = mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 0);
        if (all != MAP_FAILED) own = (void *)(all + 16 * slot);
        close(file);
    }
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    REAL(clock_gettime);
    int result = real(clock, now);
    if (own && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        int64_t all = now->tv_sec * 1000000000LL + now->tv_nsec + own->ahead * 1000000;
        *now = (struct timespec){all / 1000000000, all % 1000000000};
    }
    return result;
}

int gettimeofday(struct timeval *now, void *zone) {
    struct timespec exact;
    clock_gettime(CLOCK_REALTIME, &exact);
    *now = (struct timeval){exact.tv_sec, exact.tv_nsec / 1000};
    return 0;
}

time_t time(time_t *out) {
    struct timespec exact;
    clock_gettime(CLOCK_REALTIME, &exact);
    return out ? (*out = exact.tv_sec) : exact.tv_sec;
}

static int sync_fails(void) {
    if (DISK == SLOW) usleep(600000);
    while (DISK == HUNG) usleep(20000);
    return DISK == FAILING && (errno = EIO);
}

static int write_fails(int file, off_t end) {
    struct stat facts;
    while (DISK == HUNG) usleep(20000);
    if (DISK == FULL && !fstat(file, &facts) && end > facts.st_size) return errno = ENOSPC;
    return DISK == FAILING && (errno = EIO);
}

int fsync(int file) { REAL(fsync); return sync_fails() ? -1 : real(file); }
int fdatasync(int file) { REAL(fdatasync); return sync_fails() ? -1 : real(file); }
ssize_t pwrite(int file, const void *data, size_t size, off_t at) { REAL(pwrite); return write_fails(file, at + size) ? -1 : real(file, data, size, at); }
ssize_t pwrite64(int file, const void *data, size_t size, off64_t at) { return pwrite(file, data, size, at); }

int statvfs64(const char *path, struct statvfs64 *facts) {
    REAL(statvfs64);
    int result = real(path, facts);
    if (!result && DISK == FULL) facts->f_bavail = facts->f_bfree = 0;
    return result;
}
int statvfs(const char *path, struct statvfs *facts) { return statvfs64(path, (void *)facts); }
