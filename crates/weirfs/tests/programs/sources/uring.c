// Usage: uring PATH BYTES DEPTH [nonblock|direct]. Copies a file to standard output through io_uring, with
// DEPTH reads of BYTES in flight, and then does so again on the same descriptor.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <stdlib.h>

int main(int count, char **words) {
  long bytes = atol(words[2]), depth = atol(words[3]), got[depth];
  int fd = open(words[1], O_RDONLY | (count <= 4 ? 0 : words[4][0] == 'd' ? O_DIRECT : O_NONBLOCK));
  char *buffer = malloc(bytes * depth);
  struct io_uring ring;
  if (fd < 0 || !buffer || io_uring_queue_init(depth, &ring, 0)) err(1, "start");
  for (long offset = 0, ends = 0; ends < 2;) {
    for (long i = 0; i < depth; i++) {
      struct io_uring_sqe *read = io_uring_get_sqe(&ring);
      io_uring_prep_read(read, fd, buffer + i * bytes, bytes, offset + i * bytes);
      io_uring_sqe_set_data64(read, i);
    }
    io_uring_submit(&ring);
    for (long i = 0; i < depth; i++) {
      struct io_uring_cqe *done;
      if (io_uring_wait_cqe(&ring, &done) || done->res < 0) errx(1, "a read failed");
      got[done->user_data] = done->res;
      io_uring_cqe_seen(&ring, done);
    }
    for (long i = 0; i < depth; i++) offset += fwrite(buffer + i * bytes, 1, got[i], stdout);
    if (got[0] == 0) offset = 0, ends++;
  }
}
