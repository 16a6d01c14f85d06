// Writes a stream, and closes its descriptor by a raw system call, as a sweep of all descriptors would. Another thread
// takes the number as soon as it is free, for a second file, and writes a word there. Prints how both files then start.
//   swept write|pwrite|dprintf FIRST SECOND
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#define MUST(x) do { if (!(x)) { perror(#x); _exit(1); } } while (0)
enum { ROUNDS = 8, CALLS = 600 };
static int second, next;
static const char *call;
static pthread_barrier_t start;

static void *take_number(void *unused) {
    pthread_barrier_wait(&start);
    while (fcntl(next, F_GETFD) >= 0) {}
    MUST(dup(second) == next);
    if (!strcmp(call, "pwrite")) MUST(pwrite(next, "second", 6, 0) == 6);
    else if (!strcmp(call, "write")) MUST(write(next, "second", 6) == 6);
    else MUST(dprintf(next, "second") == 6);
    return unused;
}

int main(int count, char **words) {
    MUST(count == 4 && !pthread_barrier_init(&start, 0, 2));
    call = words[1];
    for (int round = 0; round < ROUNDS; round++) {
        MUST((second = open(words[3], O_RDWR | O_CREAT | O_TRUNC, 0644)) >= 0);
        MUST((next = dup(second)) >= 0 && !close(next));
        FILE *stream = fopen(words[2], "w");
        pthread_t other;
        MUST(stream && !setvbuf(stream, 0, _IONBF, 0) && !pthread_create(&other, 0, take_number, 0));
        for (int left = CALLS; left--;) MUST(fwrite("first ", 6, 1, stream));
        pthread_barrier_wait(&start);
        MUST(!syscall(SYS_close, next) && !pthread_join(other, 0) && !close(next));
        char seen[2][7] = {0};
        int first = open(words[2], O_RDONLY);
        MUST(pread(first, seen[0], 6, 0) >= 0 && pread(second, seen[1], 6, 0) >= 0);
        printf("%s%s\n", seen[0], seen[1]);
        MUST(!close(first) && !close(second));
    }
}
