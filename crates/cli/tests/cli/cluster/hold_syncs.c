// Holds up every fsync of a process for as long as its working directory has the file `hold`.
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    while (access("hold", F_OK) == 0) usleep(50000);
    return syscall(SYS_fsync, file);
}
