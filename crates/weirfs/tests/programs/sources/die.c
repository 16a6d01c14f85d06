// die HOW END PATH: writes to PATH, keeps it open in some way, and ends with `kill`, `1` or `0`.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <liburing.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { SIZE = 1 << 20 };

static void *spin(void *unused) {
    for (volatile int turn = 0; turn < 1000000; turn++) {}
    return NULL;
}

// On one processor the joined thread is still on its way out, so it is the one to close the files.
static void join_a_thread(void) {
    cpu_set_t here;
    pthread_t thread;
    CPU_ZERO(&here);
    CPU_SET(sched_getcpu(), &here);
    assert(sched_setaffinity(0, sizeof here, &here) == 0);
    assert(pthread_create(&thread, NULL, spin, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

static void write_through_a_fixed_file(int fd) {
    static struct io_uring ring;
    struct io_uring_cqe *done;
    assert(io_uring_queue_init(2, &ring, 0) == 0 && io_uring_register_files(&ring, &fd, 1) == 0);
    assert(close(fd) == 0);
    struct io_uring_sqe *request = io_uring_get_sqe(&ring);
    io_uring_prep_write(request, 0, "more", 4, 4);
    request->flags |= IOSQE_FIXED_FILE;
    assert(io_uring_submit(&ring) == 1 && io_uring_wait_cqe(&ring, &done) == 0 && done->res == 4);
}

static void map_and_close(int fd, const char *how) {
    assert(ftruncate(fd, SIZE) == 0);
    char *bytes = mmap(NULL, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    assert(bytes != MAP_FAILED && close(fd) == 0);
    if (strcmp(how, "untouched") != 0) memset(bytes, 'x', SIZE / 2);
    if (strcmp(how, "synced") == 0) assert(msync(bytes, SIZE, MS_SYNC) == 0);
}

int main(int count, char **arguments) {
    const char *how = arguments[1], *end = arguments[2];
    int fd = open(arguments[3], O_RDWR | O_CREAT, 0644);
    assert(write(fd, "half", 4) == 4);
    if (strcmp(how, "joined") == 0) join_a_thread();
    else if (strcmp(how, "hidden") == 0) assert(prctl(PR_SET_DUMPABLE, 0) == 0);
    else if (strcmp(how, "refused") == 0) assert(mmap(NULL, SIZE, PROT_WRITE, MAP_SHARED, fd, 0) == MAP_FAILED);
    else if (strcmp(how, "fixed") == 0) write_through_a_fixed_file(fd);
    else map_and_close(fd, how);
    if (strcmp(end, "kill") == 0) kill(getpid(), SIGKILL);
    exit(atoi(end));
}
