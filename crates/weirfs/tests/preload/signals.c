// What only C can do to a call that is inside the library. It needs a growing file of 4 MiB.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

enum { RECORD = 64, RECORDS = 200000, SIZE = 4 << 20, BLOCKS = 12000 };
static int fd, cleaned;
static volatile int alarms;

static void every_us(long us, void (*handler)(int)) {
    struct sigaction action = {.sa_handler = handler, .sa_flags = SA_RESTART};
    struct itimerval timer = {{0, us}, {0, us}};
    assert(sigaction(SIGALRM, &action, NULL) == 0 && setitimer(ITIMER_REAL, &timer, NULL) == 0);
}

static void put(char letter) {
    char record[RECORD];
    memset(record, letter, RECORD);
    assert(write(fd, record, RECORD) == RECORD);
}

static void put_in_handler(int signal) { put('h'), alarms++; }
static void ignore(int signal) {}
static void clean(void *unused) { cleaned = 1; }

static void *follow(void *path) {
    char page[4096];
    long total = 0, got;
    int from = open(path, O_RDONLY);
    pthread_cleanup_push(clean, NULL);
    while ((got = read(from, page, sizeof page)) > 0)
        if ((total += got) == SIZE) puts("at the end"), fflush(stdout);
    assert(got == 0 && total == SIZE);
    pthread_cleanup_pop(0);
    return NULL;
}

static void a_handler_writes_to_the_same_file(void) {
    fd = open("records", O_WRONLY | O_CREAT, 0644);
    every_us(20000, put_in_handler);
    for (int i = 0; i < RECORDS; i++) put('m');
    every_us(0, ignore);
    assert(close(fd) == 0);
    FILE *file = fopen("records", "r");
    char record[RECORD];
    int own = 0, handlers = 0;
    while (fread(record, RECORD, 1, file)) {
        assert(memcmp(record, record + 1, RECORD - 1) == 0 && record[0]);
        record[0] == 'm' ? own++ : handlers++;
    }
    assert(own == RECORDS && handlers == alarms);
}

// Without SA_RESTART, as on a disk. stdio would drop a buffer for each EINTR.
static void a_timer_costs_stdio_no_bytes(void) {
    static char block[4000];
    struct sigaction action = {.sa_handler = ignore};
    FILE *file = fopen("timed.once", "w");
    every_us(200, ignore);
    assert(sigaction(SIGALRM, &action, NULL) == 0);
    for (int i = 0; i < BLOCKS; i++) assert(fwrite(block, sizeof block, 1, file) == 1);
    assert(fclose(file) == 0);
    every_us(0, ignore);
}

static void a_timer_fails_no_read_of_a_committed_file(void) {
    static char block[4000];
    struct sigaction action = {.sa_handler = ignore};
    FILE *file = fopen("timed.once", "r");
    long blocks = 0;
    every_us(200, ignore);
    assert(sigaction(SIGALRM, &action, NULL) == 0);
    while (fread(block, sizeof block, 1, file)) blocks++;
    assert(!ferror(file) && blocks == BLOCKS);
}

int main(int count, char **arguments) {
    if (strcmp(arguments[1], "write") == 0) return a_timer_costs_stdio_no_bytes(), 0;
    if (strcmp(arguments[1], "read") == 0) return a_timer_fails_no_read_of_a_committed_file(), 0;
    a_handler_writes_to_the_same_file();

    pthread_t thread;
    void *result;
    pthread_create(&thread, NULL, follow, arguments[1]);
    usleep(300000);
    assert(pthread_cancel(thread) == 0 && pthread_join(thread, &result) == 0);
    assert(result == PTHREAD_CANCELED && cleaned);
    puts("cancelled");

    // With SA_RESTART, no read may fail.
    every_us(3000, ignore);
    follow(arguments[1]);
}
