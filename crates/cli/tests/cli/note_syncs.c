// Preloaded into the command, it appends to the file $SYNC_NOTES what each fsync made durable:
// "inode size" for a file, and "inode name inode" for each entry of a folder.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    int notes = open(getenv("SYNC_NOTES"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    struct stat synced, child;
    fstat(fd, &synced);
    if (S_ISDIR(synced.st_mode)) {
        DIR *folder = fdopendir(openat(fd, ".", O_RDONLY | O_CLOEXEC));
        for (struct dirent *entry; folder && (entry = readdir(folder));) {
            if (fstatat(fd, entry->d_name, &child, AT_SYMLINK_NOFOLLOW) == 0) {
                dprintf(notes, "%llu %s %llu\n", (unsigned long long)synced.st_ino, entry->d_name,
                        (unsigned long long)child.st_ino);
            }
        }
        if (folder) closedir(folder);
    } else {
        dprintf(notes, "%llu %lld\n", (unsigned long long)synced.st_ino, (long long)synced.st_size);
    }
    close(notes);
    return syscall(SYS_fsync, fd);
}
