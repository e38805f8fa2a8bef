// Preloaded into the command, it fails with EIO each read of a file, and each listing of a folder,
// whose path ends with $FAILING. If $ONLY is a number, only that call fails, counted from 1, and it may
// also be a look-up of the open file. That call then makes the file "failed".
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int fd) {
    char link[32], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    const char *end = getenv("FAILING");
    ssize_t length = readlink(link, path, sizeof path), wanted = strlen(end);
    if (length < wanted || memcmp(path + length - wanted, end, wanted) != 0) return 0;
    static int calls;
    const char *only = getenv("ONLY");
    if (only && __atomic_add_fetch(&calls, 1, __ATOMIC_SEQ_CST) != atoi(only)) return 0;
    if (only) close(open("failed", O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
    errno = EIO;
    return 1;
}

ssize_t read(int fd, void *buffer, size_t count) {
    return fails(fd) ? -1 : syscall(SYS_read, fd, buffer, count);
}

int statx(int fd, const char *path, int flags, unsigned mask, struct statx *found) {
    if (getenv("ONLY") && (flags & AT_EMPTY_PATH) && fails(fd)) return -1;
    return syscall(SYS_statx, fd, path, flags, mask, found);
}

DIR *opendir(const char *path) {
    int fd = open(path, O_RDONLY | O_DIRECTORY | O_NONBLOCK | O_CLOEXEC);
    return fd < 0 || fails(fd) ? NULL : fdopendir(fd);
}
