/* Preloaded into a process, so that a scenario can shift or stop its clocks, and make its syncs hang, fail or lag,
   and see what it writes to sockets.
   The file that AUDIT_SHIM names holds three 64-bit numbers, which `shim.py` changes while the process runs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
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
static volatile struct { int64_t shift_millis, syncs, is_stopped; } *control;
static int writes = -1;

static int changed_clock(clockid_t clock, struct timespec *time) {
    if (syscall(SYS_clock_gettime, clock, time)) return -errno;
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
        int64_t nanos = time->tv_sec * 1000000000 + time->tv_nsec + control->shift_millis * 1000000;
        *time = (struct timespec){nanos / 1000000000, nanos % 1000000000};
    } else if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) {
        static struct timespec stopped_at[CLOCK_BOOTTIME + 1];
        if (!control->is_stopped) stopped_at[clock].tv_sec = 0;
        else if (!stopped_at[clock].tv_sec) stopped_at[clock] = *time;
        else *time = stopped_at[clock];
    }
    return 0;
}

/* The program reads one of its clocks straight from the vDSO, so this process's copy of that gets a jump (x86-64). */
__attribute__((constructor)) static void start(void) {
    int file = open(getenv("AUDIT_SHIM"), O_RDONLY);
    control = mmap(0, sizeof *control, PROT_READ, MAP_SHARED, file, 0);
    close(file);
    if (getenv("AUDIT_WRITES")) writes = open(getenv("AUDIT_WRITES"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    struct __attribute__((packed)) { uint16_t load; void *target; uint16_t jump; } code = {0xb848, changed_clock, 0xe0ff};
    int memory = open("/proc/self/mem", O_RDWR);
    if (pwrite(memory, &code, sizeof code, (off_t)entry) != sizeof code) abort();
    close(memory);
}

static int sync_by(long call, int file) {
    if (control->syncs == SLOW) usleep(20000 + random() % 200000);
    while (control->syncs == HANG) usleep(1000);
    if (control->syncs != FAIL) return syscall(call, file);
    errno = EIO;
    return -1;
}

int fsync(int file) { return sync_by(SYS_fsync, file); }
int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }

/* If AUDIT_WRITES names a file, each write to a socket that holds a key of the observer's is appended to it. */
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
