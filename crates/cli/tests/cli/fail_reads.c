// Preloaded into the command, it fails with EIO each read of a file, and each listing of a folder,
// whose path ends with $FAILING.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int fd) {
    char link[32], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    const char *end = getenv("FAILING");
    ssize_t length = readlink(link, path, sizeof path), wanted = strlen(end);
    if (length < wanted || memcmp(path + length - wanted, end, wanted) != 0) return 0;
    errno = EIO;
    return 1;
}

ssize_t read(int fd, void *buffer, size_t count) {
    return fails(fd) ? -1 : syscall(SYS_read, fd, buffer, count);
}

DIR *opendir(const char *path) {
    int fd = open(path, O_RDONLY | O_DIRECTORY | O_NONBLOCK | O_CLOEXEC);
    return fd < 0 || fails(fd) ? NULL : fdopendir(fd);
}
