// Preloaded into a command. While the file "hold" exists, its sync of a page does not return, so it has
// judged its runs but has not put its report in place. It then makes the file "held".
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_page(int fd) {
    char link[32], text[16] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int file = open(link, O_RDONLY | O_CLOEXEC);
    if (file < 0) return 0;
    ssize_t got = read(file, text, sizeof text - 1);
    close(file);
    return got > 0 && strcmp(text, "<!DOCTYPE html>") == 0;
}

int fsync(int fd) {
    if (is_page(fd)) {
        close(open("held", O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
        while (access("hold", F_OK) == 0) usleep(10000);
    }
    return syscall(SYS_fsync, fd);
}
