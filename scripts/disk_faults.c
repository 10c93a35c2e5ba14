/* Makes one process's disk slow, hang or fill up. stalls.py and writes.py build this and load it with LD_PRELOAD.
 *
 * While the file named by HANG_SYNCS_WHILE exists, syncs don't return. While the one named by
 * FAIL_WRITES_WHILE exists, writes to files fail with ENOSPC. With SLOW_SYNCS_WHILE each sync takes
 * 200 ms longer, and with STALL_SYNCS_WHILE one in a hundred takes 20 ms longer. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_on(const char *variable) {
    const char *path = getenv(variable);
    return path && access(path, F_OK) == 0;
}

static int hangs_first(int file) {
    (void)file;
    while (is_on("HANG_SYNCS_WHILE")) usleep(10000);
    if (is_on("SLOW_SYNCS_WHILE")) usleep(200000);
    if (is_on("STALL_SYNCS_WHILE") && arc4random_uniform(100) == 0) usleep(20000);
    return 0;
}

static int is_full(int file) {
    struct stat status;
    return file > STDERR_FILENO && fstat(file, &status) == 0 && S_ISREG(status.st_mode) && is_on("FAIL_WRITES_WHILE");
}

#define WRAP(type, name, fails, parameters, arguments) \
    type name parameters {                             \
        static type(*real) parameters;                 \
        if (!real) real = dlsym(RTLD_NEXT, #name);     \
        if (fails(file)) return errno = ENOSPC, -1;    \
        return real arguments;                         \
    }

WRAP(int, fsync, hangs_first, (int file), (file))
WRAP(int, fdatasync, hangs_first, (int file), (file))
WRAP(ssize_t, pwrite, is_full, (int file, const void *bytes, size_t count, off_t at), (file, bytes, count, at))
WRAP(ssize_t, pwrite64, is_full, (int file, const void *bytes, size_t count, off64_t at), (file, bytes, count, at))
WRAP(ssize_t, write, is_full, (int file, const void *bytes, size_t count), (file, bytes, count))
WRAP(ssize_t, writev, is_full, (int file, const struct iovec *parts, int count), (file, parts, count))
