// Seeded calls on one descriptor by threads, a forked child and a signal's handler, while dup2 switches it between two
// files. Every record must be moved exactly once, and in its mover's order.
//   turns write|read SEED FOLDER: prints how many were, and then whether many calls went past the kernel.
//   turns die SEED FOLDER: is killed as its threads write.
// With RAW set, the descriptor is switched past the C library.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#define MUST(x) do { if (!(x)) { perror(#x); _exit(1); } } while (0)
enum { THREADS = 3, CHILD = THREADS, HANDLER, MOVERS, CALLS = 12000, MOST = 8, FD = 9 };
struct record { uint32_t mover, number, place, check; };
static struct {
    atomic_long calls, spared, moved, running;
    atomic_char seen[MOVERS][CALLS * MOST];
} *shared;
static int files[2], writes, dies, by_handler, is_raw;
static unsigned seed;
static atomic_flag is_handling;

static long kernel_calls(void) {
    char text[400] = "";
    int fd = open("/proc/thread-self/io", O_RDONLY);
    MUST(read(fd, text, sizeof text - 1) > 0 && !close(fd));
    return atol(strstr(text, writes ? "syscw" : "syscr") + 6);
}

static void note(struct record *it) {
    MUST(it->mover < MOVERS && it->number < CALLS * MOST && it->check == ~(it->mover + it->number));
    MUST(!shared->seen[it->mover][it->number]++);
    shared->moved++;
}

// Gives 0 at a file's end.
static int move(unsigned mover, unsigned *number, unsigned *dice) {
    struct record records[MOST];
    unsigned count = 1 + rand_r(dice) % MOST, cut = rand_r(dice) % 16, size = count * sizeof *records;
    struct iovec parts[] = {{records, cut}, {(char *)records + cut, size - cut}};
    shared->calls++;
    if (writes) {
        for (unsigned at = 0; at < count; at++, ++*number) records[at] = (struct record){mover, *number, at, ~(mover + *number)};
        MUST((cut % 2 ? writev(FD, parts, 2) : write(FD, records, size)) == size);
        return 1;
    }
    ssize_t got = cut % 2 ? readv(FD, parts, 2) : read(FD, records, size);
    MUST(got >= 0 && got % sizeof *records == 0);
    for (unsigned at = 0; at < got / sizeof *records; at++) note(&records[at]);
    return got > 0;
}

static void switch_files(unsigned *dice) {
    int to = files[rand_r(dice) % 2];
    if (is_raw) MUST(syscall(SYS_dup3, to, FD, 0) == FD);
    else MUST((rand_r(dice) % 2 ? dup2(to, FD) : dup3(to, FD, 0)) == FD);
}

static void handle(int signal) {
    static unsigned number, dice, calls;
    (void)signal;
    if (atomic_flag_test_and_set(&is_handling)) return;
    if (++calls < CALLS) move(HANDLER, &number, &dice);
    if (by_handler) by_handler = 0, switch_files(&dice);
    atomic_flag_clear(&is_handling);
}

static void *work(void *argument) {
    unsigned mover = (uintptr_t)argument, dice = seed * MOVERS + mover, number = 0;
    long before = kernel_calls();
    for (int call = 0; dies || call < CALLS; call++) {
        move(mover, &number, &dice);
        if (rand_r(&dice) % 3000 == 0) MUST(lseek(FD, 0, SEEK_CUR) % sizeof(struct record) == 0);
    }
    shared->spared += CALLS - (kernel_calls() - before);
    shared->running--;
    return 0;
}

static void await_calls(long count) {
    for (count += shared->calls; shared->calls < count && shared->running;) usleep(100);
}

static void meddle(void) {
    unsigned dice = seed, number = 0;
    for (int round = 0; await_calls(500 + rand_r(&dice) % 3000), shared->running; round++) {
        if (dies && round == 2) raise(SIGKILL);
        pid_t child;
        switch (rand_r(&dice) % 4) {
        case 0:
            by_handler = 1;
            break;
        case 1:  // It is killed once it has moved its records.
            number = round * MOST * 20;
            if (!(child = fork())) {
                for (int call = 0; call < 20; call++) move(CHILD, &number, &dice);
                if (!writes) raise(SIGKILL);
                _exit(0);
            }
            MUST(waitpid(child, 0, 0) == child);
            break;
        default:
            for (int times = 1 + rand_r(&dice) % 3; times--;) switch_files(&dice);
        }
    }
}

// Each writer's records rise in each file, and those of one call lie together.
static void check(const char *path) {
    FILE *stream = fopen(path, "r");
    struct record it, last = {0};
    long next[MOVERS] = {0};
    MUST(stream);
    for (; fread(&it, sizeof it, 1, stream); last = it) {
        note(&it);
        MUST(it.number >= next[it.mover] && (!it.place || (last.mover == it.mover && last.number + 1 == it.number)));
        next[it.mover] = it.number + 1;
    }
    MUST(!ferror(stream) && ftell(stream) % sizeof it == 0);
}

int main(int count, char **words) {
    MUST(count == 4 && !chdir(words[3]));
    writes = strcmp(words[1], "read"), dies = !strcmp(words[1], "die"), seed = atoi(words[2]), is_raw = !!getenv("RAW");
    shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    const char *paths[] = {"0.once", "1.once"};
    for (int n = 0; n < 2; n++) MUST((files[n] = open(paths[n], writes ? O_WRONLY | O_CREAT | O_TRUNC : O_RDONLY, 0644)) >= 0);
    MUST(dup2(files[0], FD) == FD);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle, .sa_flags = SA_RESTART}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, 0);
    pthread_t threads[THREADS];
    shared->running = THREADS;
    for (uintptr_t n = 0; n < THREADS; n++) MUST(!pthread_create(&threads[n], 0, work, (void *)n));
    sigset_t alarm = {0};
    MUST(!sigaddset(&alarm, SIGALRM) && !pthread_sigmask(SIG_BLOCK, &alarm, 0));
    meddle();
    for (int n = 0; n < THREADS; n++) MUST(!pthread_join(threads[n], 0));
    long size = 0;
    for (int n = 0; n < 2; n++) {
        unsigned number = 0, dice = seed;
        struct stat status;
        long before = kernel_calls();
        if (!writes) for (dup2(files[n], FD); move(0, &number, &dice);) shared->spared++;
        shared->spared -= kernel_calls() - before;
        MUST(!fstat(files[n], &status) && lseek(files[n], 0, SEEK_CUR) == status.st_size);
        size += status.st_size;
        if (writes) check(paths[n]);
    }
    MUST(shared->moved * (long)sizeof(struct record) == size);
    long threads_records = 0;
    for (int n = 0; n < THREADS; n++) for (int at = 0; at < CALLS * MOST; at++) threads_records += shared->seen[n][at];
    printf("%ld\n%s\n", threads_records, shared->spared > CALLS / 10 ? "past the kernel" : "by the kernel");
    return 0;
}
