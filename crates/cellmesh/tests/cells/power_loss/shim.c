// Keeps what each sync under $POWER_ROOT saves: a file's content or a folder's names, as $POWER_KEPT/<inode>.
// The process dies just before the sync that is the $POWER_CUT_AT-th of a path with $POWER_CUT_IN in it. There `$` marks the end.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int count;

static char *kept(char *path, const char *prefix, ino_t inode) {
    sprintf(path, "%s/%s%lu", getenv("POWER_KEPT"), prefix, inode);
    return path;
}

static void keep(const char *path, struct stat *about) {
    char part[4096], other[4096], bytes[65536];
    FILE *copy = fopen(kept(part, "part-", 0), "w");
    if (S_ISDIR(about->st_mode)) {
        DIR *folder = opendir(path);
        for (struct dirent *entry; (entry = readdir(folder));) {
            struct stat child;
            if (!strcmp(entry->d_name, ".") || !strcmp(entry->d_name, "..")) continue;
            if (fstatat(dirfd(folder), entry->d_name, &child, 0) || S_ISSOCK(child.st_mode)) continue;
            // A link brings a file back once it is deleted, and keeps its inode from being used again.
            linkat(dirfd(folder), entry->d_name, AT_FDCWD, kept(other, "file-", child.st_ino), 0);
            if (!S_ISDIR(child.st_mode) && access(other, F_OK)) continue;
            fprintf(copy, "%lu %d %s\n", child.st_ino, S_ISDIR(child.st_mode), entry->d_name);
        }
        closedir(folder);
    } else {
        linkat(AT_FDCWD, path, AT_FDCWD, kept(other, "file-", about->st_ino), AT_SYMLINK_FOLLOW);
        int file = open(path, O_RDONLY);
        for (ssize_t length; (length = read(file, bytes, sizeof bytes)) > 0;) fwrite(bytes, 1, length, copy);
        close(file);
    }
    fclose(copy);
    rename(part, kept(other, S_ISDIR(about->st_mode) ? "names-" : "bytes-", about->st_ino));
}

int fsync(int file) {
    char link[64], path[4096] = {0};
    struct stat about;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 2) < 0 || fstat(file, &about)) abort();
    if (strstr(path, getenv("POWER_ROOT")) != path) return 0;
    pthread_mutex_lock(&mutex);
    if (strstr(strcat(path, "$"), getenv("POWER_CUT_IN")) && ++count == atoi(getenv("POWER_CUT_AT")))
        for (kill(getpid(), SIGKILL);;) pause();
    keep(link, &about);
    return pthread_mutex_unlock(&mutex);
}

int fdatasync(int file) { return fsync(file); }

// A new folder may get the inode of an old one.
int mkdir(const char *path, mode_t mode) {
    char names[4096];
    struct stat about;
    int result = syscall(SYS_mkdirat, AT_FDCWD, path, mode);
    if (!result && !stat(path, &about)) unlink(kept(names, "names-", about.st_ino));
    return result;
}
