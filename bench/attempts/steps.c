// The programs of attempts.py. They make ordinary file calls and do no work, so what is measured is weir.
//
//   steps ingest    MOUNT CHUNK SCANS LOG START SECONDS PERIOD   writes one chunk of each scan, on time
//   steps calibrate MOUNT CHUNK SCANS LOG [SCAN]                 copies it as it grows
//   steps image     MOUNT CHUNKS SCANS LOG [SCAN]                reads and checks all of a scan's copies
//   steps make      FILE                                         writes two bytes
//
// With SCAN they do only that one. Each adds the step, the scan and a time to LOG.
#define _GNU_SOURCE
#include <dirent.h>
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { CHUNK_BYTES = 100000, CALL_BYTES = 16384, CALLS = CHUNK_BYTES / CALL_BYTES + 1 };
static char bytes[CALL_BYTES], path[PATH_MAX], *mount, *log_path;

static long check(long result) {
  if (result < 0) err(1, "%s", path);
  return result;
}

static void note(const char *what, int scan) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  int log = check(open(log_path, O_WRONLY | O_CREAT | O_APPEND, 0666));
  dprintf(log, "%s %d %ld.%09ld\n", what, scan, now.tv_sec, now.tv_nsec);
  close(log);
}

static void sleep_until(double at) {
  struct timespec until = {at, (at - (long)at) * 1e9};
  while (clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &until, NULL)) {}
}

static void make_parent(const char *of) {
  char *parent = dirname(strdupa(of));
  if (mkdir(parent, 0777) && errno == ENOENT) make_parent(parent), mkdir(parent, 0777);
}

static int create(void) {
  make_parent(path);
  return check(open(path, O_WRONLY | O_CREAT | O_TRUNC, 0666));
}

static void ingest(int scan, int chunk, double start, double seconds) {
  sleep_until(start);
  sprintf(path, "%s/raw/%d/%d.vis", mount, scan, chunk);
  int out = create();
  memset(bytes, scan + chunk, CALL_BYTES);
  for (int call = 1; call <= CALLS; call++) {
    sleep_until(start + seconds * call / CALLS);
    check(write(out, bytes, call < CALLS ? CALL_BYTES : CHUNK_BYTES % CALL_BYTES));
  }
  check(close(out));
  note("closed", scan);
}

static void calibrate(int scan, int chunk) {
  sprintf(path, "%s/raw/%d/%d.vis", mount, scan, chunk);
  int in = check(open(path, O_RDONLY));
  sprintf(path, "%s/cal/%d/%d.vis", mount, scan, chunk);
  int out = create();
  for (long count; (count = check(read(in, bytes, CALL_BYTES)));) check(write(out, bytes, count));
  check(close(out));
  close(in);
}

static void image(int scan, int chunks) {
  sprintf(path, "%s/cal/%d", mount, scan);
  DIR *dir = opendir(path);
  if (!dir) err(1, "%s", path);
  int *listed = calloc(chunks, sizeof *listed), count = 0;
  for (struct dirent *entry; (entry = readdir(dir));)
    if (entry->d_name[0] != '.' && count < chunks) listed[count++] = atoi(entry->d_name);
  closedir(dir);
  note("fired", scan);
  if (count != chunks) errx(1, "%s has %d chunks", path, count);
  while (count--) {
    sprintf(path, "%s/cal/%d/%d.vis", mount, scan, listed[count]);
    long in = check(open(path, O_RDONLY)), total = 0;
    for (long got; (got = check(read(in, bytes, CALL_BYTES))); total += got)
      if (bytes[0] != (char)(scan + listed[count]) || memcmp(bytes, bytes + 1, got - 1)) errx(1, "%s is wrong", path);
    if (total != CHUNK_BYTES) errx(1, "%s has %ld bytes", path, total);
    close(in);
  }
  free(listed);
  sprintf(path, "%s/images/%d.fits", mount, scan);
  int out = create();
  check(write(out, bytes, CALL_BYTES));
  check(close(out));
  note("imaged", scan);
}

int main(int count, char **words) {
  if (!strcmp(words[1], "make")) {
    strcpy(path, words[2]);
    int out = create();
    check(write(out, "ok", 2));
    return check(close(out));
  }
  mount = words[2], log_path = words[5];
  int number = atoi(words[3]), first = count == 7 ? atoi(words[6]) : 0, end = count == 7 ? first + 1 : atoi(words[4]);
  for (int scan = first; scan < end; scan++) {
    if (!strcmp(words[1], "ingest")) ingest(scan, number, atof(words[6]) + scan * atof(words[8]), atof(words[7]));
    else if (!strcmp(words[1], "calibrate")) calibrate(scan, number);
    else image(scan, number);
  }
}
