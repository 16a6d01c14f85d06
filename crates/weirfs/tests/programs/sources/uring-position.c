// Usage: uring-position read|write. Three calls of two bytes through io_uring, at the position of
// standard input or output.
#include <err.h>
#include <liburing.h>
#include <stdio.h>

int main(int count, char **words) {
  struct io_uring ring;
  if (io_uring_queue_init(1, &ring, 0)) errx(1, "start");
  for (char letter = 'a'; letter <= 'c'; letter++) {
    char bytes[3] = {letter, letter};
    int reads = words[1][0] == 'r';
    struct io_uring_cqe *done;
    if (reads) io_uring_prep_read(io_uring_get_sqe(&ring), 0, bytes, 2, -1);
    else io_uring_prep_write(io_uring_get_sqe(&ring), 1, bytes, 2, -1);
    io_uring_submit(&ring);
    if (io_uring_wait_cqe(&ring, &done) || done->res != 2) errx(1, "a call failed");
    io_uring_cqe_seen(&ring, done);
    if (reads) fputs(bytes, stdout);
  }
}
