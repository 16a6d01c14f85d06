/* Runs a script of ordinary file calls, and records each on standard output.
 *
 * Each argument is one operation, "name,key=value,...". Paths are relative to $WEIR_MOUNT, and end in any $SUFFIX.
 * An operation prints a JSON line when it starts and another when it ends. An error ends the
 * program with status 1 and its files open, unless the operation has soft=1. With quit=ERRNO, that
 * error ends it with status 0.
 *
 * Every 16 bytes of data hold their generation's id, their offset, and a hash of both.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

#define MAX_FILE (64L << 20)
#define IS(name) (!strncmp(op, name ",", sizeof name))

static const char *op;
static int fds[4];
static pid_t runner;
static FILE *streams[4];
static unsigned char *incoming, *outgoing;
static long last_read, interruptions;
static double slowest, slowest_at, latest_at;
static char line[1 << 20];
static size_t used;
static sigjmp_buf bus_error;

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

/* Makes a call, again after EINTR, and remembers the operation's slowest and latest. */
#define CALL(call) ({ \
    double began = latest_at = now(); long result; \
    do result = (long)(call); while (result == -1 && errno == EINTR && ++interruptions); \
    double took = now() - began; \
    if (took > slowest) slowest = took, slowest_at = began; \
    result; })

static void say(const char *format, ...) {
    va_list args;
    va_start(args, format);
    if (used < sizeof line - 4096) used += vsnprintf(line + used, 4096, format, args);
    va_end(args);
}

static void end_line(void) {
    line[used++] = '\n';
    for (size_t sent = 0; sent < used;) {
        ssize_t n = write(1, line + sent, used - sent);
        if (n < 0 && errno != EINTR) _exit(99);
        if (n > 0) sent += n;
    }
    used = 0;
}

static const char *text(const char *key) {
    char wanted[32];
    snprintf(wanted, sizeof wanted, ",%s=", key);
    const char *at = strstr(op, wanted);
    return at ? strndup(at + strlen(wanted), strcspn(at + strlen(wanted), ",")) : "";
}

static long number(const char *key) { return atol(text(key)); }

static char *joined(const char *dir, const char *name) {
    char *both;
    if (asprintf(&both, "%s/%s", dir, name) < 0) _exit(99);
    return both;
}

static char *path(const char *key) {
    char *name;
    if (asprintf(&name, "%s/%s%s", getenv("WEIR_MOUNT"), text(key), getenv("SUFFIX") ?: "") < 0) _exit(99);
    return name;
}

static void rest(long microseconds) {
    struct timespec left = {microseconds / 1000000, microseconds % 1000000 * 1000};
    while (microseconds && nanosleep(&left, &left)) {}
}

static void on_timer(int signal) { (void)signal; }
static void on_term(int signal) { (void)signal; _exit(0); }
static void on_bus(int signal) { (void)signal; siglongjmp(bus_error, 1); }

static void cell(unsigned char *to, uint32_t id, uint32_t index) {
    uint64_t head = (uint64_t)index << 32 | id, hash = (head ^ head >> 29) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 31;
    memcpy(to, &head, 8);
    memcpy(to + 8, &hash, 8);
}

static unsigned char *pattern(uint32_t id, long offset, long length) {
    for (long at = offset / 16 * 16; at < offset + length; at += 16) cell(outgoing + at - offset / 16 * 16, id, at / 16);
    return outgoing + offset % 16;
}

/* Says which generations `length` bytes came from, as [id, from, to] runs, and where the first bad byte is.
 * With loose=1 each run counts its offsets from its own start, as a blind append does.
 * With holes=1, zeros count as generation 0. */
static void decode(long length) {
    long from = 0, at, bad = -1, loose = number("loose"), holes = number("holes");
    uint32_t current = 0, id;
    unsigned char wanted[16];
    say(",\"runs\":[");
    for (at = 0; at < length; at += 16) {
        long size = length - at < 16 ? length - at : 16;
        if (size >= 4) memcpy(&id, incoming + at, 4); else if (at) id = current; else break;
        cell(wanted, id, (!loose ? at : id == current ? at - from : 0) / 16);
        if (!id) memset(wanted, 0, sizeof wanted);
        if ((!id && !holes) || memcmp(wanted, incoming + at, size)) { bad = at; break; }
        if (at && id != current) say("[%u,%ld,%ld],", current, from, at), from = at;
        current = id;
    }
    if (at) say("[%u,%ld,%ld]", current, from, at < length ? at : length);
    say("]");
    if (bad < 0) return;
    say(",\"bad\":%ld,\"bad_bytes\":\"", bad);
    for (at = bad; at < bad + 32 && at < length; at++) say("%02x", incoming[at]);
    say("\"");
}

static int put(int slot, char how, uint32_t id, long offset, long length) {
    unsigned char *data = pattern(id, offset, length);
    int fd = fds[slot];
    if (how == 's') {
        if (!streams[slot]) streams[slot] = fdopen(fd, "w");
        return CALL(fwrite(data, 1, length, streams[slot])) == length ? 0 : errno;
    }
    for (long done = 0, n; done < length; done += n) {
        long left = length - done;
        struct iovec halves[2] = {{data + done, left / 2}, {data + done + left / 2, left - left / 2}};
        n = CALL(how == 'p' ? pwrite(fd, data + done, left, offset + done)
                 : how == 'v' ? writev(fd, halves, 2) : write(fd, data + done, left));
        if (n < 0) return errno;
    }
    return 0;
}

static int do_write(void) {
    long slot = number("slot"), id = number("id"), length = number("len"), chunk = number("chunk");
    long offset = number("off") < 0 ? last_read : number("off");
    char how = *text("how");
    say(",\"at\":%ld", offset);
    if (how == 'm' || how == 'M') { /* M maps a part of a file that has its size already. */
        if (how == 'm' && CALL(ftruncate(fds[slot], length))) return errno;
        void *map = mmap(0, length, PROT_READ | PROT_WRITE, MAP_SHARED, fds[slot], offset);
        if (map == MAP_FAILED) return errno;
        if (sigsetjmp(bus_error, 1)) return EIO;
        memcpy(map, pattern(id, offset, length), length);
        return CALL(msync(map, length, MS_SYNC)) || munmap(map, length) ? errno : 0;
    }
    for (long done = 0; done < length; done += chunk) {
        int error = put(slot, how, id, offset + done, length - done < chunk ? length - done : chunk);
        if (error) return error;
    }
    return 0;
}

static int read_mapped(int fd, long *total) {
    struct stat status;
    if (CALL(fstat(fd, &status))) return errno;
    if (status.st_size > MAX_FILE) return EFBIG;
    if (!status.st_size) return 0;
    void *map = mmap(0, status.st_size, PROT_READ, MAP_SHARED, fd, 0);
    if (map == MAP_FAILED) return errno;
    if (sigsetjmp(bus_error, 1)) return munmap(map, status.st_size), EIO;
    memcpy(incoming, map, status.st_size);
    __asm__ volatile("" ::: "memory"); /* A SIGBUS in the copy must leave the total at 0. */
    *total = status.st_size;
    return munmap(map, status.st_size);
}

/* Reads through the kernel's page cache, as cp does. */
static long read_sent(int fd, unsigned char *into, long most) {
    int copy = memfd_create("copy", 0);
    long n = sendfile(copy, fd, 0, most), error = errno;
    if (n > 0 && pread(copy, into, n, 0) != n) _exit(99);
    close(copy);
    errno = error;
    return n;
}

/* Reads to the end. With id=, writes as many bytes to slot `to` as they come. */
static int drain(int fd, FILE *stream) {
    long chunk = number("chunk"), id = number("id"), to = number("to"), total = 0, marks = 0, cut = 0, n;
    char how = *text("how"), out = *text("out");
    int error = 0, was_short = 0, write_failed = 0;
    double marked = 0;
    say(",\"marks\":[");
    if (how == 'm') error = read_mapped(fd, &total);
    else for (;; total += n) {
        unsigned char *into = incoming + total;
        struct iovec halves[2] = {{into, chunk / 2}, {into + chunk / 2, chunk - chunk / 2}};
        if (total + chunk > MAX_FILE) { error = EFBIG; break; }
        n = CALL(how == 's' ? (long)fread(into, 1, chunk, stream) : how == 'p' ? pread(fd, into, chunk, total)
                 : how == 'v' ? readv(fd, halves, 2) : how == 'f' ? read_sent(fd, into, chunk) : read(fd, into, chunk));
        if (stream && ferror(stream)) total += n, n = -1;
        if (n < 0) error = errno;
        if (n <= 0) break;
        cut += was_short;
        was_short = n < chunk && how != 'f';
        if (marks < 40 && now() - marked > 0.03) marked = now(), say("%s[%.6f,%ld]", marks++ ? "," : "", marked, total + n);
        if (id && (error = put(to, out, id, total, n))) { write_failed = 1; total += n; break; }
    }
    say("],\"n\":%ld,\"cut\":%ld,\"write_failed\":%d,\"t_end\":%.6f", total, cut, write_failed, now());
    decode(last_read = total);
    return error;
}

/* With fopen=1, the program never learns its stream's descriptor. */
static int do_get(void) {
    FILE *stream = 0;
    int fd = number("fopen") ? CALL((stream = fopen(path("path"), "r")) ? 0 : -1) : CALL(open(path("path"), O_RDONLY));
    if (fd < 0) return errno;
    rest(number("hold"));
    if (!stream && *text("how") == 's') stream = fdopen(fd, "r");
    int error = drain(fd, stream);
    say(",\"close_err\":%d", (stream ? fclose(stream) : close(fd)) ? errno : 0);
    return error;
}

static int do_open(void) {
    const char *how = text("flags");
    int flags = (strchr(how, '+') ? O_RDWR : strchr(how, 'w') ? O_WRONLY : O_RDONLY) | (strchr(how, 'c') ? O_CREAT : 0)
        | (strchr(how, 't') ? O_TRUNC : 0) | (strchr(how, 'a') ? O_APPEND : 0) | (strchr(how, 'y') ? O_SYNC : 0)
        | (strchr(how, 'x') ? O_EXCL : 0);
    return (fds[number("slot")] = CALL(open(path("path"), flags, 0644))) < 0 ? errno : 0;
}

static int do_close(int slot) {
    FILE *stream = streams[slot];
    streams[slot] = 0;
    return CALL(stream ? fclose(stream) : close(fds[slot])) ? errno : 0;
}

/* Records each change of a file's size (or minus errno) and state, as [from, to, size, state]. */
static int do_poll(void) {
    char *name = path("path"), state[32], last_state[32] = "";
    long last_size = -9999, count = 0, settled = 0;
    say(",\"seen\":[");
    for (double end = now() + number("ms") / 1e3; now() < end && settled < 20; rest(8000)) {
        struct stat status;
        double began = now();
        long n = CALL(getxattr(name, "user.weir.state", state, sizeof state - 1));
        state[n < 0 ? 0 : n] = 0;
        long size = CALL(stat(name, &status)) ? -errno : status.st_size;
        if (size != last_size || strcmp(state, last_state))
            say("%s[%.6f,%.6f,%ld,\"%s\"]", count++ ? "," : "", began, now(), size, state);
        last_size = size;
        strcpy(last_state, state);
        settled += !strcmp(state, "committed");
    }
    say("]");
    return 0;
}

/* With inside=MS, it first enters the folder and stays there that long. */
static int do_list(void) {
    DIR *dir = 0;
    long inside = number("inside");
    if (inside && CALL(chdir(path("path")))) return errno;
    rest(inside * 1000);
    if (CALL((dir = opendir(inside ? "." : path("path"))) ? 0 : -1)) return errno;
    int count = 0, error;
    say(",\"names\":[");
    for (;;) {
        errno = 0;
        struct dirent *entry = readdir(dir);
        if (!entry && errno == EINTR && ++interruptions) continue;
        if (!entry) break;
        if (entry->d_name[0] != '.') say("%s[\"%s\",%.6f]", count++ ? "," : "", entry->d_name, now());
    }
    error = errno;
    say("]");
    closedir(dir);
    return error;
}

/* Of the path, if `fd` is -1. */
static int do_stat(int fd) {
    struct stat status;
    if (CALL(fd < 0 ? stat(path("path"), &status) : fstat(fd, &status))) return errno;
    say(",\"size\":%ld,\"mtime\":[%ld,%ld]", (long)status.st_size, (long)status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
    return 0;
}

/* Reads 80 bytes of every `stride`. */
static int do_peek(int fd) {
    long n;
    for (long at = 0; (n = CALL(pread(fd, incoming, 80, at))) > 0; at += number("stride")) {}
    return n < 0 ? errno : 0;
}

static int runner_has_ended(void) {
    char name[64], status[256] = "";
    snprintf(name, sizeof name, "/proc/%d/stat", runner);
    int fd = open(name, O_RDONLY);
    int ended = fd < 0 || read(fd, status, sizeof status - 1) < 0 || strstr(status, ") Z ");
    if (fd >= 0) close(fd);
    return ended;
}

/* Says whether `weir run` has ended, or does within `ms`, and then what state the file is in. */
static int do_outlive(void) {
    char state[32];
    int ended;
    for (double end = now() + number("ms") / 1e3; !(ended = runner_has_ended()) && now() < end;) rest(20000);
    long n = CALL(getxattr(path("path"), "user.weir.state", state, sizeof state));
    say(",\"ended\":%d,\"state\":\"%.*s\"", ended, n < 0 ? 0 : (int)n, state);
    return 0;
}

/* Blocks SIGTERM for good, and says whether it has come, or does within `ms`. */
static int do_linger(void) {
    sigset_t term;
    struct timespec most = {number("ms") / 1000, number("ms") % 1000 * 1000000};
    sigemptyset(&term);
    sigaddset(&term, SIGTERM);
    if (sigprocmask(SIG_BLOCK, &term, 0)) return errno;
    if (number("ms")) say(",\"termed\":%d", sigtimedwait(&term, 0, &most) == SIGTERM);
    return 0;
}

static char *numbered(long index) {
    char name[32];
    snprintf(name, sizeof name, "%ld", index);
    return joined(path("path"), name);
}

/* Makes `count` files in a folder, writes to each, and leaves them open. */
static int do_hoard(void) {
    for (long index = 0, fd; index < number("count"); index++)
        if ((fd = CALL(open(numbered(index), O_WRONLY | O_CREAT, 0644))) < 0 || CALL(write(fd, pattern(1, 0, 16), 16)) < 0) return errno;
    return 0;
}

/* Tries to read each of those files, and counts the ones that give EIO. */
static int do_survey(void) {
    long failed = 0;
    for (long index = 0; index < number("count"); index++) {
        int fd = CALL(open(numbered(index), O_RDONLY));
        failed += (fd < 0 || CALL(read(fd, incoming, 16)) < 0) && errno == EIO;
        if (fd >= 0) close(fd);
    }
    say(",\"failed\":%ld", failed);
    return 0;
}

/* Writes what was last read, from offset 0. */
static int do_echo(int fd) {
    for (long done = 0, n; done < last_read; done += n)
        if ((n = CALL(write(fd, incoming + done, last_read - done))) < 0) return errno;
    return 0;
}

static int do_lock(int fd) {
    char kind = *text("kind");
    if (*text("how") == 'f') return CALL(flock(fd, kind == 'x' ? LOCK_EX : kind == 's' ? LOCK_SH : LOCK_UN)) ? errno : 0;
    struct flock whole = {.l_type = kind == 'x' ? F_WRLCK : kind == 's' ? F_RDLCK : F_UNLCK};
    return CALL(fcntl(fd, F_SETLKW, &whole)) ? errno : 0;
}

static int remove_tree(const char *name) {
    if (!unlink(name) || errno == ENOENT) return 0;
    DIR *dir = opendir(name);
    if (!dir) return errno;
    for (struct dirent *entry; (entry = readdir(dir));)
        if (strcmp(entry->d_name, ".") && strcmp(entry->d_name, "..")) remove_tree(joined(name, entry->d_name));
    closedir(dir);
    return rmdir(name) ? errno : 0;
}

/* Leaves the task's name in `file`, outside the mount, for the launcher of its ranks. It then waits until that is removed. */
static int do_launch(void) {
    if (symlink(getenv("WEIR_TASK") ?: "", text("file"))) return errno;
    for (struct stat status; !lstat(text("file"), &status);) rest(10000);
    return 0;
}

static void *idle(void *nothing) { return pause(), nothing; }

/* Starts a thread that does nothing, and takes no signal. */
static int do_thread(void) {
    pthread_t thread;
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before);
    int error = pthread_create(&thread, 0, idle, 0);
    pthread_sigmask(SIG_SETMASK, &before, 0);
    return error;
}

static int perform(void) {
    int slot = number("slot");
    if (IS("open")) return do_open();
    if (IS("write")) return do_write();
    if (IS("close")) return do_close(slot);
    if (IS("get")) return do_get();
    if (IS("read")) return drain(fds[slot], 0);
    if (IS("poll")) return do_poll();
    if (IS("list")) return do_list();
    if (IS("stat")) return do_stat(-1);
    if (IS("fstat")) return do_stat(fds[slot]);
    if (IS("mark")) return CALL(getxattr(path("path"), "user.weir.incomplete", incoming, 65536)) < 0 ? errno : 0;
    if (IS("peek")) return do_peek(fds[slot]);
    if (IS("outlive")) return do_outlive();
    if (IS("mask") || IS("linger")) return do_linger();
    if (IS("thread")) return do_thread();
    if (IS("launch")) return do_launch();
    if (IS("hoard")) return do_hoard();
    if (IS("survey")) return do_survey();
    if (IS("fallocate")) return CALL(fallocate(fds[slot], 0, number("off"), number("len"))) ? errno : 0;
    if (IS("echo")) return do_echo(fds[slot]);
    if (IS("lock")) return do_lock(fds[slot]);
    if (IS("rmtree")) return remove_tree(path("path"));
    if (IS("fsync")) return (streams[slot] && CALL(fflush(streams[slot]))) || CALL(fsync(fds[slot])) ? errno : 0;
    if (IS("rename")) return CALL(rename(path("path"), path("to"))) ? errno : 0;
    if (IS("link")) return CALL(link(path("path"), path("to"))) ? errno : 0;
    if (IS("unlink")) return CALL(unlink(path("path"))) ? errno : 0;
    if (IS("mkdir")) return CALL(mkdir(path("path"), 0755)) && errno != EEXIST ? errno : 0;
    if (IS("claim")) return CALL(mkdir(path("path"), 0755)) ? errno : 0;
    if (IS("rmdir")) return CALL(rmdir(path("path"))) ? errno : 0;
    if (IS("until")) {
        long left = number("us") - now() * 1e6;
        return rest(left > 0 ? left : 0), 0;
    }
    if (IS("sleep")) return rest(number("ms") * 1000), 0;
    if (IS("die")) return raise(number("signal"));
    if (IS("doom")) { /* It is killed after a while, in whatever call it then is. */
        timer_t timer;
        struct sigevent killing = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGKILL};
        struct itimerspec when = {.it_value.tv_nsec = number("us") * 1000};
        return timer_create(CLOCK_MONOTONIC, &killing, &timer) || timer_settime(timer, 0, &when, NULL) ? errno : 0;
    }
    if (IS("exit")) _exit(number("status"));
    if (IS("detach")) { /* The command exits 0 after a while, and its child goes on with the script. */
        pid_t child = fork();
        if (child > 0) rest(number("ms") * 1000), _exit(0);
        return child < 0 ? errno : 0;
    }
    if (IS("cancel")) /* As a scheduler does to `weir run`. The command is one that then stops with 0. */
        return signal(SIGTERM, on_term) == SIG_ERR || kill(runner, SIGTERM) ? errno : 0;
    if (IS("timer")) {
        struct sigaction action = {.sa_handler = on_timer, .sa_flags = number("restart") ? SA_RESTART : 0};
        struct itimerval every = {{0, number("us")}, {0, number("us")}};
        return sigaction(SIGALRM, &action, 0) || setitimer(ITIMER_REAL, &every, 0) ? errno : 0;
    }
    _exit(98);
}

int main(int count, char **operations) {
    incoming = malloc(MAX_FILE);
    outgoing = malloc(MAX_FILE + 32);
    runner = getppid();
    signal(SIGBUS, on_bus);
    for (int i = 1; i < count; i++) {
        op = operations[i];
        slowest = slowest_at = latest_at = interruptions = 0;
        say("{\"i\":%d,\"t0\":%.6f}", i - 1, now());
        end_line();
        say("{\"i\":%d", i - 1);
        int error = perform();
        if (interruptions) say(",\"eintr\":%ld", interruptions);
        if (error) say(",\"t_last\":%.6f", latest_at);
        say(",\"err\":%d,\"t1\":%.6f,\"slow\":[%.6f,%.6f]}", error, now(), slowest_at, slowest_at + slowest);
        end_line();
        if (error && error == number("quit")) _exit(0);
        if (error && !number("soft")) _exit(1);
    }
    _exit(0);
}
