// Once the file ARMED is there, the NTH CALL on the store's manifest fails with ERROR, and that file is renamed to FIRED.
// With INGESTING, only calls of a thread count that has just linked a file into the store.
// A lack of room lasts for all of the store's files while FIRED is there. Syncs take SYNC_US longer while ARMED is.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

static __thread int is_ingesting;
static _Atomic int count;

static int is_there(const char *variable) { return !access(getenv(variable), F_OK); }
static int number(const char *variable) { return atoi(getenv(variable)); }

static int fails(const char *call, int file) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/store/")) return 0;
    int does_fail = number("ERROR") == ENOSPC && is_there("FIRED") && !strcmp(call, "write");
    if (is_there("ARMED") && !strcmp(call, getenv("CALL")) && strstr(path, "/store/MANIFEST")) {
        if ((is_ingesting || !number("INGESTING")) && ++count == number("NTH"))
            does_fail = !rename(getenv("ARMED"), getenv("FIRED"));
        is_ingesting = 0;
    }
    if (does_fail) errno = number("ERROR");
    return does_fail;
}

// The paths that a cell gives name its folders by their descriptors.
static int lies_in(const char *path, const char *folder) {
    char real[4096];
    return realpath(path, real) && strstr(real, folder);
}

int link(const char *from, const char *to) {
    int result = REAL(link)(from, to), cause = errno;
    is_ingesting = lies_in(from, "/dock/") && lies_in(to, "/store/");
    return errno = cause, result;
}

ssize_t write(int file, const void *bytes, size_t length) {
    return fails("write", file) ? -1 : REAL(write)(file, bytes, length);
}

int fdatasync(int file) {
    if (is_there("ARMED")) usleep(number("SYNC_US"));
    return fails("fdatasync", file) ? -1 : REAL(fdatasync)(file);
}
