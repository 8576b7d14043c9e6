// While the file ARMED is there, each call that changes something under ROOT is listed in the file CALLS, as "sync data/progress".
// The NTH one that matches the pattern SITE fails with ERROR, and ARMED is renamed to FIRED. Processes share the count, in COUNT.
// If it LASTS, all but syncs go on failing while FIRED is there. A write that fails first writes about half of its bytes.
// No sync reaches the disk, since no test here loses power.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_there(const char *variable) { return !access(getenv(variable), F_OK); }
static int number(const char *variable) { return atoi(getenv(variable)); }

// Returns the file's length after that.
static long append(const char *variable, const char *text) {
    int file = syscall(SYS_openat, AT_FDCWD, getenv(variable), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    syscall(SYS_write, file, text, strlen(text));
    long length = lseek(file, 0, SEEK_CUR);
    close(file);
    return length;
}

// The call is on a name in this folder, or with no name on this file.
static int fails(const char *call, int file, const char *name) {
    char link[64], path[2 * PATH_MAX] = "", line[2 * PATH_MAX];
    // A pinned folder's path names its descriptor.
    int length = 0;
    if (name && sscanf(name, "/proc/self/fd/%d/%n", &file, &length) && length) name += length;
    sprintf(link, "/proc/self/fd/%d", file);
    if (!(name && *name == '/') && readlink(link, path, PATH_MAX - 1) < 0) return 0;
    if (name) strcat(strcat(path, *name == '/' ? "" : "/"), name);
    size_t root_length = strlen(getenv("ROOT"));
    if (strncmp(path, getenv("ROOT"), root_length) || path[root_length] != '/') return 0;
    int does_fail = number("LASTS") && strcmp(call, "sync") && is_there("FIRED");
    if (is_there("ARMED")) {
        sprintf(line, "%s %s", call, path + root_length + 1);
        if (!fnmatch(getenv("SITE"), line, FNM_PATHNAME) && append("COUNT", ".") == number("NTH"))
            does_fail = !syscall(SYS_renameat2, AT_FDCWD, getenv("ARMED"), AT_FDCWD, getenv("FIRED"), 0);
        append("CALLS", strcat(line, "\n"));
    }
    if (does_fail) errno = number("ERROR");
    return does_fail;
}

// Direct writes must be whole pages.
static size_t half(size_t length) { return length % 4096 ? length / 2 : length / 8192 * 4096; }

ssize_t write(int file, const void *bytes, size_t length) {
    if (!fails("write", file, 0)) return syscall(SYS_write, file, bytes, length);
    syscall(SYS_write, file, bytes, half(length));
    return errno = number("ERROR"), -1;
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t at) {
    if (!fails("write", file, 0)) return syscall(SYS_pwrite64, file, bytes, length, at);
    syscall(SYS_pwrite64, file, bytes, half(length), at);
    return errno = number("ERROR"), -1;
}

ssize_t pwrite(int file, const void *bytes, size_t length, off_t at) { return pwrite64(file, bytes, length, at); }
int fsync(int file) { return -fails("sync", file, 0); }
int fdatasync(int file) { return fsync(file); }

int linkat(int folder, const char *from, int to_folder, const char *to, int flags) {
    return fails("link", to_folder, to) ? -1 : syscall(SYS_linkat, folder, from, to_folder, to, flags);
}

int renameat(int folder, const char *from, int to_folder, const char *to) {
    return fails("rename", to_folder, to) ? -1 : syscall(SYS_renameat2, folder, from, to_folder, to, 0);
}

int link(const char *from, const char *to) { return linkat(AT_FDCWD, from, AT_FDCWD, to, 0); }
int rename(const char *from, const char *to) { return renameat(AT_FDCWD, from, AT_FDCWD, to); }

int mkdir(const char *name, mode_t mode) {
    return access(name, F_OK) && fails("create", AT_FDCWD, name) ? -1 : syscall(SYS_mkdirat, AT_FDCWD, name, mode);
}

static int open_at(int folder, const char *name, int flags, int mode) {
    int is_new = flags & O_CREAT && faccessat(folder, name, F_OK, 0);
    return is_new && fails("create", folder, name) ? -1 : syscall(SYS_openat, folder, name, flags, mode);
}

#define OPEN_AT(folder) va_list rest; va_start(rest, flags); int mode = va_arg(rest, int); va_end(rest); return open_at(folder, name, flags, mode)
int open(const char *name, int flags, ...) { OPEN_AT(AT_FDCWD); }
int open64(const char *name, int flags, ...) { OPEN_AT(AT_FDCWD); }
int openat(int folder, const char *name, int flags, ...) { OPEN_AT(folder); }
int openat64(int folder, const char *name, int flags, ...) { OPEN_AT(folder); }
