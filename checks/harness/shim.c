/* Preloaded into a process, so that a case can shift, slow or stop its clocks, make its syncs hang, fail or lag,
   and see what it writes to sockets.
   The file that SHIM names holds a `struct control`, which `shim.py` explains, and changes while the process runs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <netinet/in.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { WORK, HANG, FAIL, SLOW };
static volatile struct control {
    int64_t syncs, shift_nanos, frozen_nanos, is_stopped;
    int64_t lag_micros, spread_micros, poll_micros, is_after_sync;
} none, *control = &none;
static long double rate = 1;
static int writes = -1;

static int64_t nanos(struct timespec time) { return time.tv_sec * 1000000000 + time.tv_nsec; }
static struct timespec spec(int64_t nanos) { return (struct timespec){nanos / 1000000000, nanos % 1000000000}; }

static int changed_clock(clockid_t clock, struct timespec *time) {
    static struct timespec stopped_at[CLOCK_BOOTTIME + 1];
    int64_t frozen;
    do {
        frozen = control->frozen_nanos;
        if (syscall(SYS_clock_gettime, clock, time)) return -errno;
    } while (frozen != control->frozen_nanos);
    switch (clock) {
    case CLOCK_REALTIME: case CLOCK_REALTIME_COARSE:
        *time = spec(nanos(*time) - frozen + control->shift_nanos);
        break;
    case CLOCK_MONOTONIC: case CLOCK_BOOTTIME: case CLOCK_MONOTONIC_RAW: case CLOCK_MONOTONIC_COARSE:
        *time = spec((nanos(*time) - frozen) * rate);
    }
    if (clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME && clock != CLOCK_REALTIME) return 0;
    // 1 stops the monotonic clocks, and 2 the time of day too.
    if (control->is_stopped <= (clock == CLOCK_REALTIME)) stopped_at[clock].tv_sec = 0;
    else if (!stopped_at[clock].tv_sec) stopped_at[clock] = *time;
    else *time = stopped_at[clock];
    return 0;
}

__attribute__((constructor)) static void start(void) {
    if (!getenv("SHIM")) return;
    int file = open(getenv("SHIM"), O_RDONLY);
    control = mmap(0, sizeof *control, PROT_READ, MAP_SHARED, file, 0);
    close(file);
    if (getenv("SHIM_WRITES")) writes = open(getenv("SHIM_WRITES"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    if (!getenv("SHIM_RATE")) return;
    rate = atof(getenv("SHIM_RATE"));

    /* The program reads a clock straight from the vDSO, so this process's copy of that gets a jump (x86-64). */
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    struct __attribute__((packed)) { uint16_t load; void *target; uint16_t jump; } code = {0xb848, changed_clock, 0xe0ff};
    int memory = open("/proc/self/mem", O_RDWR);
    if (pwrite(memory, &code, sizeof code, (off_t)entry) != sizeof code) abort();
    close(memory);
}

/* A futex's deadline is by the process's own clock. */
long syscall(long number, ...) {
    static long (*real_syscall)(long, ...);
    struct timespec deadline;
    long words[6];
    va_list list;
    va_start(list, number);
    for (int place = 0; place < 6; place++) words[place] = va_arg(list, long);
    va_end(list);
    if (!real_syscall) real_syscall = dlsym(RTLD_NEXT, "syscall");
    if (number == SYS_futex && ((int)words[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && words[3]) {
        deadline = spec(nanos(*(struct timespec *)words[3]) / rate + control->frozen_nanos);
        words[3] = (long)&deadline;
    }
    return real_syscall(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}

static void lag(void) {
    if (control->syncs == SLOW) usleep(control->lag_micros + (control->spread_micros ? random() % control->spread_micros : 0));
    while (control->syncs == HANG) usleep(control->poll_micros);
}

static int sync_by(long call, int file) {
    if (!control->is_after_sync) lag();
    if (control->syncs == FAIL) {
        errno = EIO;
        return -1;
    }
    int result = syscall(call, file);
    if (control->is_after_sync) lag();
    return result;
}

int fsync(int file) { return sync_by(SYS_fsync, file); }
int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }

/* If SHIM_WRITES names a file, each write to a socket that holds a key of the observer's is appended to it. */
static ssize_t send_and_note(int socket, const struct msghdr *message, int flags, long call) {
    struct sockaddr_in peer;
    socklen_t size = sizeof peer;
    struct timespec now;
    int is_noted = writes >= 0 && !getpeername(socket, (struct sockaddr *)&peer, &size) && peer.sin_family == AF_INET;
    if (is_noted) syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);
    ssize_t sent = call == SYS_writev ? syscall(call, socket, message->msg_iov, message->msg_iovlen)
                                      : syscall(call, socket, message, flags);
    if (!is_noted || sent <= 0) return sent;

    struct { double when; uint32_t port, length; char bytes[]; } *note = malloc(sizeof *note + sent);
    note->when = now.tv_sec + now.tv_nsec / 1e9;
    note->port = ntohs(peer.sin_port);
    note->length = 0;
    for (struct iovec *piece = message->msg_iov; note->length < sent; piece++) {
        size_t left = sent - note->length, length = piece->iov_len < left ? piece->iov_len : left;
        memcpy(note->bytes + note->length, piece->iov_base, length);
        note->length += length;
    }
    if (memmem(note->bytes, sent, "fan:", 4) && write(writes, note, sizeof *note + sent) < 0) abort();
    free(note);
    return sent;
}

ssize_t sendmsg(int socket, const struct msghdr *message, int flags) {
    return send_and_note(socket, message, flags, SYS_sendmsg);
}

ssize_t send(int socket, const void *bytes, size_t length, int flags) {
    return sendmsg(socket, &(struct msghdr){.msg_iov = &(struct iovec){(void *)bytes, length}, .msg_iovlen = 1}, flags);
}

ssize_t writev(int file, const struct iovec *pieces, int count) {
    return send_and_note(file, &(struct msghdr){.msg_iov = (struct iovec *)pieces, .msg_iovlen = count}, 0, SYS_writev);
}
