// Preloaded into a live fabric's nodes. While the file $HOLD_SYNCS exists, a file's sync does not
// return if its path ends in that file's first word, such as "backup-1". If a number
// follows the word, the sync fails after so many milliseconds.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_held(int fd, int *fails_after_ms) {
    char link[32], path[4096] = "", text[32] = "", name[32];
    int file = open(getenv("HOLD_SYNCS"), O_RDONLY | O_CLOEXEC);
    if (file < 0) return 0;
    ssize_t got = read(file, text, sizeof text - 1);
    close(file);
    if (got <= 0 || sscanf(text, "%s %d", name, fails_after_ms) < 1) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = strlen(name), end = readlink(link, path, sizeof path - 1);
    return end >= length && strcmp(path + end - length, name) == 0;
}

int fdatasync(int fd) {
    for (int ms = 0, fails_after_ms = -1; is_held(fd, &fails_after_ms); ms += 10) {
        if (fails_after_ms >= 0 && ms >= fails_after_ms) {
            errno = EIO;
            return -1;
        }
        usleep(10000);
    }
    return syscall(SYS_fdatasync, fd);
}
