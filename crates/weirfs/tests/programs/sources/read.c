// read-c WAY FILE: copies FILE to standard output. It checks every call, as a careful program does.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static const char *way, *path;
static _Alignas(4096) char buffer[1 << 17];

static int is(const char *name) { return strcmp(way, name) == 0; }

static long ok(long result) {
  if (result < 0) err(1, "%s", way);
  return result;
}

static long put(const void *bytes, long count) {
  if (fwrite(bytes, 1, ok(count), stdout) != (size_t)count) err(1, "fwrite");
  return count;
}

static char *allocate(off_t size) {
  char *bytes = malloc(size + 1);
  if (!bytes) err(1, "malloc");
  return bytes;
}

static off_t size_of(int fd) {
  struct stat status;
  ok(fd < 0 ? stat(path, &status) : fstat(fd, &status));
  return status.st_size;
}

static void read_exactly(int fd, off_t size) {
  char *bytes = allocate(size);
  if (put(bytes, pread(fd, bytes, size, 0)) != size) errx(1, "short read");
}

static void map(int fd, off_t size, int flags) {
  if (size == 0) return;
  char *bytes = mmap(NULL, size, PROT_READ, flags, fd, 0);
  if (bytes == MAP_FAILED) err(1, "mmap");
  put(memcpy(allocate(size), bytes, size), size);
}

static long uring_read(int fd, off_t offset) {
  static struct io_uring ring;
  struct io_uring_cqe *done;
  if (offset == 0 && (errno = -io_uring_queue_init(4, &ring, 0))) err(1, "io_uring");
  io_uring_prep_read(io_uring_get_sqe(&ring), fd, buffer, sizeof buffer, offset);
  io_uring_submit(&ring);
  if ((errno = -io_uring_wait_cqe(&ring, &done))) err(1, "io_uring");
  long count = done->res;
  io_uring_cqe_seen(&ring, done);
  errno = -count;
  return count;
}

// Moves one piece, and returns its length.
static long step(int fd, off_t offset) {
  static int ends[2];
  struct iovec halves[] = {{buffer, 1000}, {buffer + 1000, 50000}};
  if (is("read") || is("direct") || is("nonblock")) return put(buffer, read(fd, buffer, 65536));
  if (is("pread")) return put(buffer, pread(fd, buffer, 10000, offset));
  if (is("readv")) return put(buffer, readv(fd, halves, 2));
  if (is("io_uring")) return put(buffer, uring_read(fd, offset));
  if (is("sendfile")) return ok(sendfile(1, fd, NULL, 1 << 30));
  if (is("copy_file_range")) return ok(copy_file_range(fd, NULL, 1, NULL, 1 << 30, 0));
  if (!is("splice")) errx(2, "no such way");
  if (offset == 0) ok(pipe(ends));
  long count = ok(splice(fd, NULL, ends[1], NULL, 65536, 0));
  return count ? put(buffer, read(ends[0], buffer, count)) : 0;
}

static void with_descriptor(void) {
  off_t named_size = is("stat") || is("stat-mmap") ? size_of(-1) : 0;
  int flags = is("direct") ? O_DIRECT : is("nonblock") ? O_NONBLOCK : 0;
  int fd = ok(open(path, O_RDONLY | flags));
  if (is("print-end")) {
    dprintf(1, "/proc/%d/fd/%d\n", getpid(), fd);
    printf("%ld\n", ok(lseek(fd, 0, SEEK_END)));
    return;
  }
  if (is("print-size")) {
    printf("%ld\n", size_of(fd));
    return;
  }
  if (is("stat")) read_exactly(fd, named_size);
  else if (is("stat-mmap")) map(fd, named_size, MAP_PRIVATE);
  else if (is("fstat")) read_exactly(fd, size_of(fd));
  else if (is("fstat-int")) read_exactly(fd, (int)size_of(fd));
  else if (is("lseek")) read_exactly(fd, ok(lseek(fd, 0, SEEK_END)));
  else if (is("seek-hole")) read_exactly(fd, ok(lseek(fd, 0, SEEK_HOLE)));
  else if (is("mmap-private")) map(fd, size_of(fd), MAP_PRIVATE);
  else if (is("mmap-shared")) map(fd, size_of(fd), MAP_SHARED);
  else if (is("mmap-lseek")) map(fd, ok(lseek(fd, 0, SEEK_END)), MAP_SHARED);
  else for (long offset = 0, count; (count = step(fd, offset)); offset += count) {}
}

static void with_stdio(void) {
  off_t size = is("stdio-stat") ? size_of(-1) : 0;
  FILE *file = fopen(path, is("stdio-mmap") ? "rm" : "r");
  if (!file) err(1, "fopen");
  if (is("stdio-setvbuf")) setvbuf(file, buffer, _IOFBF, sizeof buffer);
  if (is("stdio-unbuffered")) setbuf(file, NULL);
  if (is("stdio-fseek") || is("stdio-setvbuf") || is("stdio-unbuffered")) {
    ok(fseek(file, 0, SEEK_END));
    size = ok(ftell(file));
    rewind(file);
  }
  if (is("stdio-fstat")) size = size_of(fileno(file));
  if (is("stdio-fread") || is("stdio-mmap")) {
    while (put(buffer, fread(buffer, 1, 3000, file))) {}
  } else if (is("stdio-getc")) {
    for (int byte; (byte = getc(file)) != EOF;) putchar(byte);
  } else {
    char *bytes = allocate(size);
    if (put(bytes, fread(bytes, 1, size, file)) != size) err(1, "fread");
  }
  if (ferror(file)) err(1, "%s", way);
}

int main(int count, char **arguments) {
  if (count != 3) errx(2, "usage: read-c WAY FILE");
  way = arguments[1], path = arguments[2];
  strncmp(way, "stdio", 5) ? with_descriptor() : with_stdio();
}
