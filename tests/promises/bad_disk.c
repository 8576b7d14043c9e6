// Preloaded into each cell. Its syncs fail while the file that FAILS names exists, and each takes as many more
// milliseconds as the file that LAGS names has bytes.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void lag(void) {
    struct stat knob;
    if (stat(getenv("LAGS"), &knob) == 0) {
        usleep(knob.st_size * 1000);
    }
}

int fdatasync(int file) {
    if (access(getenv("FAILS"), F_OK) == 0) {
        errno = EIO;
        return -1;
    }
    lag();
    return (int)syscall(SYS_fdatasync, file);
}

int fsync(int file) {
    lag();
    return (int)syscall(SYS_fsync, file);
}
