// Preloaded into a server. Every third time that the stored file named by LOST_FILE is opened, it seems to have gone.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>

int open64(const char *path, int flags, ...) {
    static _Atomic int count;
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (strstr(path, getenv("LOST_FILE")) && (flags & O_ACCMODE) == O_RDONLY && ++count % 3 == 0) {
        errno = ENOENT;
        return -1;
    }
    return openat(AT_FDCWD, path, flags, mode);
}
