// rotate thread|handler: writes numbered records while dup2 switches files, and prints their count.
// share thread|process: writes beside another writer, and prints how many reads below the offset had zeros.
// reopen process [cached]: the same, and each read opens the file anew. It may go through the page cache.
// reuse thread|raw: threads write their own files through short-lived duplicates, and it prints how many files are wrong.
//   With `raw` they close those past the C library.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

// The library asks for a ring within the first few hundred calls of a round.
enum { ROUNDS = 40, CALLS = 400, RECORD = 16 };
static int out, is_raw;
static struct { atomic_long written, rounds; } *shared;

static void put(long number) {
  char line[32];
  snprintf(line, sizeof line, "%015ld\n", number);
  if (write(out, line, RECORD) != RECORD) abort();
}

static void *fill(void *unused) {
  while (shared->rounds < ROUNDS) put(shared->written), shared->written++;
  return unused;
}

static void await_calls(void) {
  for (long from = shared->written; shared->written < from + CALLS && shared->rounds < ROUNDS;) usleep(50);
}

static int make(long number) {
  char name[] = {'0' + number / 10, '0' + number % 10, 0};
  return open(name, O_RDWR | O_CREAT | O_TRUNC, 0644);
}

static void rotate(int unused) {
  int next = make(shared->rounds + 1);
  if (dup2(next, out) < 0 || close(next)) abort();
  shared->rounds++;
}

static ssize_t pread_cached(int in, void *bytes, size_t count, off_t start) {
  int copy = memfd_create("copy", 0);
  ssize_t got = sendfile(copy, in, &start, count);
  return got < 0 ? got : pread(copy, bytes, got, 0);
}

static int has_gap(int reopens, int is_cached) {
  static char tail[1 << 16];
  put(0);
  off_t end = lseek(out, 0, SEEK_CUR), start = end > (off_t)sizeof tail ? end - sizeof tail : 0;
  int in = reopens ? open("00", O_RDONLY) : out;
  ssize_t got = (is_cached ? pread_cached : pread)(in, tail, end - start, start);
  if (got < 0 || (reopens && close(in))) abort();
  shared->rounds++;
  return memchr(tail, 0, got) != 0;
}

// Stops the other writer wherever it is, for longer than a look at the file takes.
static void hold_up(pid_t writer) {
  kill(writer, SIGSTOP);
  waitpid(writer, 0, WUNTRACED);
  if (!fork()) usleep(50000), kill(writer, SIGCONT), _exit(0);
}

// A duplicate often gets a number that another thread is still closing.
static void *write_through_duplicates(void *number) {
  int file = make((long)number);
  char letter = 'a' + (long)number, seen[ROUNDS * CALLS * 4];
  off_t size = 0;
  for (int round = 0; size < (off_t)sizeof seen - CALLS; round++) {
    int copy = dup(file);
    for (int calls = round % 3 ? 1 : CALLS / 4; calls--;) if (pwrite(copy, &letter, 1, size++) != 1) abort();
    if (is_raw ? syscall(SYS_close, copy) : close(copy)) abort();
  }
  long is_wrong = pread(file, seen, sizeof seen, 0) != size;
  while (!is_wrong && size--) is_wrong = seen[size] != letter;
  return (void *)is_wrong;
}

static int reuse_numbers(void) {
  pthread_t threads[3];
  long wrong = 0;
  for (long n = 0; n < 3; n++) pthread_create(&threads[n], 0, write_through_duplicates, (void *)n);
  for (long n = 0, is_wrong; n < 3; n++) pthread_join(threads[n], (void **)&is_wrong), wrong += is_wrong;
  return printf("%ld\n", wrong) < 0;
}

int main(int count, char **words) {
  if (!strcmp(words[1], "reuse")) return is_raw = !strcmp(words[2], "raw"), reuse_numbers();
  int rotates = !strcmp(words[1], "rotate"), by_thread = !strcmp(words[2], "thread");
  shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  out = make(0);
  signal(SIGUSR1, rotate);
  pthread_t thread;
  pid_t child = 0;
  if (by_thread) pthread_create(&thread, 0, fill, 0);
  else if (!(child = fork())) return fill(0) != 0;
  long gaps = 0;
  for (long round = 0; round < ROUNDS; round++) {
    await_calls();
    if (!strcmp(words[1], "reopen")) hold_up(child), gaps += has_gap(1, count > 3);
    else if (!rotates) gaps += has_gap(0, 0);
    else if (by_thread) rotate(0);
    else for (kill(child, SIGUSR1); shared->rounds == round;) usleep(50);
  }
  int status = 0;
  if (by_thread) pthread_join(thread, 0);
  else waitpid(child, &status, 0);
  printf("%ld\n", rotates ? shared->written : gaps);
  return status != 0;
}
