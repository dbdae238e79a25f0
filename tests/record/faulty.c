// Preloaded, this makes a node's file calls fail or crawl as the file $DISK_RULE says: "CALL,CALL PER_MILLE ERRNO MILLISECONDS".
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(const char *call, int file, const char *path) {
    char rule[256] = {0}, calls[128], link[32], name[512] = {0}; int chance, error, ms, kept = errno; unsigned lot;
    if (!getenv("DISK_RULE")) return 0;
    if (getenv("SLOW_MS") && !strcmp(call, "sync")) { getrandom(&lot, 4, 0); usleep(1000 * (atoi(getenv("SLOW_MS")) / 2 + lot % atoi(getenv("SLOW_MS")))); }
    int fd = syscall(SYS_openat, AT_FDCWD, getenv("DISK_RULE"), O_RDONLY);
    if (fd < 0) return errno = kept, 0;
    syscall(SYS_read, fd, rule, 255); close(fd); getrandom(&lot, 4, 0);
    if (sscanf(rule, "%127s %d %d %d", calls, &chance, &error, &ms) < 4 || !strstr(calls, call) || lot % 1000 >= chance) return 0;
    if (!path) { sprintf(link, "/proc/self/fd/%d", file); readlink(link, name, 511); path = name; }
    if (!strstr(path, "rille-case-")) return 0;
    if (ms) usleep(1000 * (lot / 1000 % ms));
    if (error) dprintf(2, "disk: %s %s fails\n", call, strrchr(path, '/'));
    errno = error; return error != 0;
}
#define WRAP(type, name, params, args, test) type name params { return test ? -1 : ((type (*) params) dlsym(RTLD_NEXT, #name)) args; }
WRAP(int, fsync, (int fd), (fd), fails("sync", fd, 0))
WRAP(int, fdatasync, (int fd), (fd), fails("sync", fd, 0))
WRAP(int, ftruncate64, (int fd, off64_t n), (fd, n), fails("truncate", fd, 0))
WRAP(ssize_t, pwrite64, (int fd, const void *b, size_t n, off64_t at), (fd, b, n, at), fails("write", fd, 0))
WRAP(ssize_t, pread64, (int fd, void *b, size_t n, off64_t at), (fd, b, n, at), fails("read", fd, 0))
WRAP(int, rename, (const char *a, const char *b), (a, b), fails("rename", 0, a))
WRAP(int, unlink, (const char *a), (a), fails("unlink", 0, a))
