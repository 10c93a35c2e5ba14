/* Preloaded into a process, so that a scenario can shift or stop its clocks, and make its syncs hang, fail or lag.
   The file that AUDIT_SHIM names holds three 64-bit numbers, which `shim.py` changes while the process runs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { WORK, HANG, FAIL, SLOW };
static volatile struct { int64_t shift_millis, syncs, is_stopped; } *control;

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
