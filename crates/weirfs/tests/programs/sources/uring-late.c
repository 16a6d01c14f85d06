// Usage: uring-late PATH. Gets a short count from an ordinary direct read, and goes on from there through
// io_uring. That call waits behind a poll, while its entry's place is used for a larger read of another file.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <liburing.h>
#include <poll.h>
#include <unistd.h>

int main(int count, char **words) {
  static char bytes[8192];
  struct io_uring ring;
  int fd = open(words[1], O_RDONLY | O_DIRECT), zeros = open("/dev/zero", O_RDONLY), gate[2];
  if (fd < 0 || zeros < 0 || pipe(gate) || io_uring_queue_init(2, &ring, 0)) err(1, "start");
  long got = pread(fd, bytes, 4096, 0);
  if (got <= 0) err(1, "read");
  struct io_uring_sqe *first = io_uring_get_sqe(&ring);
  io_uring_prep_poll_add(first, gate[0], POLLIN);
  first->flags |= IOSQE_IO_LINK;
  io_uring_prep_read(io_uring_get_sqe(&ring), fd, bytes, 4096, got);
  io_uring_submit(&ring);
  io_uring_prep_read(io_uring_get_sqe(&ring), zeros, bytes, sizeof bytes, 0);
  io_uring_prep_write(io_uring_get_sqe(&ring), gate[1], bytes, 1, 0);
  io_uring_submit(&ring);
  for (int i = 0; i < 4; i++) {
    struct io_uring_cqe *done;
    if (io_uring_wait_cqe(&ring, &done) || done->res < 0) errx(1, "a call failed");
    io_uring_cqe_seen(&ring, done);
  }
}
