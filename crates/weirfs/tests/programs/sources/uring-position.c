// Usage: uring-position read|write CALLS. Moves two bytes for each letter of CALLS at the position
// of standard input or output: through io_uring for a `u`, and by an ordinary call for any other.
#include <err.h>
#include <liburing.h>
#include <stdio.h>
#include <unistd.h>

static int through_ring(int reads, char *bytes) {
  static struct io_uring ring;
  struct io_uring_cqe *done;
  if (!ring.ring_fd && io_uring_queue_init(1, &ring, 0)) errx(1, "start");
  if (reads) io_uring_prep_read(io_uring_get_sqe(&ring), 0, bytes, 2, -1);
  else io_uring_prep_write(io_uring_get_sqe(&ring), 1, bytes, 2, -1);
  io_uring_submit(&ring);
  if (io_uring_wait_cqe(&ring, &done)) errx(1, "wait");
  int count = done->res;
  io_uring_cqe_seen(&ring, done);
  return count;
}

int main(int count, char **words) {
  int reads = words[1][0] == 'r';
  for (int i = 0; words[2][i]; i++) {
    char bytes[3] = {'a' + i, 'a' + i};
    if (words[2][i] == 'u') count = through_ring(reads, bytes);
    else count = reads ? read(0, bytes, 2) : write(1, bytes, 2);
    if (count != 2) errx(1, "a call failed");
    if (reads) fputs(bytes, stdout);
  }
}
