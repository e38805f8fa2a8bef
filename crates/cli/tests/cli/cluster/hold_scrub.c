// Preloaded into a server. Once the file "hold" exists, the next comparison of its store with the catalog waits
// between reading the catalog and listing the store, until that file has gone. It makes the file "held".
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int mkdir(const char *path, mode_t mode) {
    if (strstr(path, "store/incoming") && access("hold", F_OK) == 0) {
        close(open("held", O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
        while (access("hold", F_OK) == 0) usleep(10000);
    }
    return mkdirat(AT_FDCWD, path, mode);
}
