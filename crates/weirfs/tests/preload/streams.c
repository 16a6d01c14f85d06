// Seeded uses of C's streams beside other threads. What they print and leave must be the same on any file system.
//   streams write|read SEED FOLDER, or streams follow PATH BYTES
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdio_ext.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#define MUST(x) do { if (!(x)) { perror(#x); _exit(1); } } while (0)
enum { THREADS = 3, ROUNDS = 24, KIB = 1024, MIB = KIB * KIB };
static unsigned char noise[3 * MIB];
static const char *folder;

struct job {
    unsigned dice;
    uint64_t sum;
    char path[4096], own_buffer[5000];
    unsigned char got[2 * MIB];
};

static unsigned below(struct job *job, unsigned limit) { return rand_r(&job->dice) % limit; }
static void note(struct job *job, uint64_t value) { job->sum = (job->sum ^ value) * 0x100000001b3; }
static void note_bytes(struct job *job, long count) {
    note(job, count);
    for (long at = 0; at < count; at += 61) note(job, job->got[at]);
}
static unsigned call_size(struct job *job) {
    static const unsigned sizes[] = {100, 1032, 4096, 4096, 10000, 70001};
    return sizes[below(job, 6)];
}
static void reap(pid_t child) { MUST(child > 0 && waitpid(child, 0, 0) == child); }

// Long enough to be lent a ring.
static void put_run(struct job *job, FILE *stream) {
    unsigned size = call_size(job), kind = below(job, 8);
    for (long left = below(job, 1500 * KIB); left > 0; left -= size) {
        const unsigned char *from = noise + below(job, MIB);
        if (kind == 0) for (unsigned at = 0; at < size; at++) MUST(putc_unlocked(from[at], stream) != EOF);
        else if (kind == 1) MUST(fprintf(stream, "%*u\n", size, *from) > 0);
        else MUST(fwrite(from, size, 1, stream));
    }
}

static void *write_file(void *argument) {
    struct job *job = argument;
    FILE *stream = fopen(job->path, "w");
    MUST(stream);
    for (int round = 0; round < ROUNDS; round++) {
        put_run(job, stream);
        int fd = fileno(stream), copy;
        pid_t child;
        struct stat status;
        note(job, ftell(stream));
        switch (below(job, 9)) {
        case 0:
            MUST(!fseek(stream, -(long)below(job, ftell(stream) + 1), SEEK_CUR));
            put_run(job, stream);
            MUST(!fseek(stream, 0, SEEK_END));
            break;
        case 1:
            MUST(!fflush(stream) && !fstat(fd, &status));
            note(job, status.st_size);
            break;
        case 2:
            MUST(fwrite(noise, 1 + below(job, 2 * MIB), 1, stream));
            break;
        case 3:  // The child takes over what the stream holds.
            if (!(child = fork())) _exit(fwrite(noise, 5000, 1, stream) != 1 || fflush(stream));
            reap(child);
            __fpurge(stream);
            MUST(!fseek(stream, 0, SEEK_END));
            break;
        case 4:
            MUST((copy = dup(fd)) >= 0 && dup2(copy, fd) == fd && !close(copy));
            break;
        case 5:
            MUST(!fflush(stream) && write(fd, noise, 777) == 777 && !fseek(stream, 0, SEEK_END));
            break;
        case 6:
            MUST(!setvbuf(stream, job->own_buffer, _IOFBF, sizeof job->own_buffer) && fputs("own", stream) >= 0);
            // fall through
        case 7:
            MUST(freopen(job->path, "a", stream) && (fd = open(job->path, O_WRONLY)) >= 0 && !fclose(stream));
            MUST((stream = fdopen(fd, "w")) && !fseek(stream, 0, SEEK_END));
            break;
        case 8:
            MUST(!setvbuf(stream, 0, _IOLBF, 0) && fputs("a line\nand a half", stream) >= 0);
            MUST(!setvbuf(stream, 0, _IOFBF, 0));
        }
    }
    MUST(!fclose(stream));
    return 0;
}

static void get_run(struct job *job, FILE *stream) {
    unsigned size = call_size(job), kind = below(job, 8);
    for (long left = below(job, 2500 * KIB), count = 1; left > 0 && count; left -= count) {
        int byte;
        if (kind == 0) for (count = 0; count < size && (byte = getc_unlocked(stream)) != EOF;) job->got[count++] = byte;
        else if (kind == 1) count = fgets((char *)job->got, size, stream) ? 1 + strlen((char *)job->got) : 0;
        else count = fread(job->got, 1, size, stream);
        note_bytes(job, count);
    }
}

static void *read_file(void *argument) {
    struct job *job = argument;
    FILE *stream = fopen(job->path, "r");
    MUST(stream);
    for (int round = 0; round < 2 * ROUNDS; round++) {
        get_run(job, stream);
        int fd = fileno(stream), copy;
        pid_t child;
        note(job, ftell(stream)), note(job, feof(stream));
        switch (feof(stream) ? 0 : below(job, 9)) {
        case 0:
            MUST(!fseek(stream, below(job, 12 * MIB), SEEK_SET));
            break;
        case 1:
            MUST(!fseek(stream, (long)below(job, 2 * MIB) - (ftell(stream) < MIB ? 0 : MIB), SEEK_CUR));
            break;
        case 2:
            note_bytes(job, fread(job->got, 1, below(job, 2 * MIB), stream));
            break;
        case 3:  // The child reads on from where the stream is.
            MUST(!fflush(stream));
            if (!(child = fork())) _exit(fread(job->got, 1, 300 * KIB, stream) && fflush(stream));
            reap(child);
            note(job, lseek(fd, 0, SEEK_CUR));
            MUST(!fseek(stream, below(job, 12 * MIB), SEEK_SET));
            break;
        case 4:
            MUST((copy = dup(fd)) >= 0 && dup2(copy, fd) == fd && !close(copy));
            if (!(child = fork())) raise(SIGKILL);
            reap(child);
            break;
        case 5:
            MUST(!fflush(stream));
            note(job, lseek(fd, 0, SEEK_CUR));
            break;
        case 6:
            if (ftell(stream) > 2) MUST(ungetc('x', stream) == 'x' && ungetc('y', stream) == 'y');
            note_bytes(job, fread(job->got, 1, 9, stream));
            break;
        case 7:
            MUST(!setvbuf(stream, job->own_buffer, _IOFBF, sizeof job->own_buffer));
            note_bytes(job, fread(job->got, 1, 9, stream));
            // fall through
        case 8:
            MUST(freopen(job->path, "r", stream));
        }
    }
    MUST(!ferror(stream) && !fclose(stream));
    return 0;
}

static void ring(int signal) { (void)signal; }

static void run_jobs(void *(*work)(void *), unsigned seed) {
    static struct job jobs[THREADS];
    pthread_t threads[THREADS];
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ring, .sa_flags = SA_RESTART}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 5000}, {0, 5000}}, 0);
    for (unsigned n = 0; n < THREADS; n++) {
        jobs[n].dice = seed * THREADS + n;
        snprintf(jobs[n].path, sizeof jobs[n].path, "%s/%u.exit", folder, n);
        MUST(!pthread_create(&threads[n], 0, work, &jobs[n]));
    }
    for (unsigned n = 0; n < THREADS; n++) MUST(!pthread_join(threads[n], 0));
    for (unsigned n = 0; n < THREADS; n++) printf("%llx\n", (unsigned long long)jobs[n].sum);
}

static void *idle(void *unused) {
    for (;;) pause();
    return unused;
}

int main(int count, char **words) {
    MUST(count >= 3);
    unsigned dice = 1;
    for (size_t at = 0; at < sizeof noise; at++) noise[at] = 1 + rand_r(&dice) % 255;
    folder = words[3];
    if (!strcmp(words[1], "write")) return run_jobs(write_file, atoi(words[2])), 0;
    if (!strcmp(words[1], "read")) return run_jobs(read_file, atoi(words[2])), 0;
    pthread_t other;
    MUST(!pthread_create(&other, 0, idle, 0));
    setvbuf(stdout, 0, _IOLBF, 0);
    // Once it has read so many bytes, it says whether it has been lent a ring, and stops at the next line of input.
    FILE *stream = fopen(words[2], "r");
    MUST(stream);
    for (long left = atol(words[3]); left > 0; left -= 4096) MUST(fread(noise, 4096, 1, stream));
    int has_ring = 0;
    MUST(stream = fopen("/proc/self/maps", "r"));
    for (char line[4096]; fgets(line, sizeof line, stream);) has_ring |= !!strstr(line, "memfd:weir-ring");
    printf("ring %d\n", has_ring);
    getchar();
    _exit(0);
}
