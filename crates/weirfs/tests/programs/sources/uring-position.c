// Usage: uring-position read|write CALLS. Moves two bytes for each letter of CALLS at the position
// of standard input or output:
//   -  by an ordinary call
//   u  through io_uring
//   o  the same, and then the entry is overwritten, and 20 calls are made elsewhere in the file
//   x  the same as u, and then the ring is taken down
//   w  the same as u, but the entry is overwritten before the call is made
//   e  the same as w, with an offset
#include <err.h>
#include <liburing.h>
#include <poll.h>
#include <stdio.h>
#include <unistd.h>

static struct io_uring ring;

static int reap(void) {
  struct io_uring_cqe *done;
  if (io_uring_wait_cqe(&ring, &done)) errx(1, "wait");
  int count = done->res;
  io_uring_cqe_seen(&ring, done);
  return count;
}

static void overwrite_entries(void) {
  for (int i = 0; i < 2; i++) io_uring_prep_nop(io_uring_get_sqe(&ring));
  io_uring_submit(&ring);
  reap(), reap();
}

static int through_ring(int reads, char way, char *bytes, long offset) {
  int gate[2], waits = way == 'w' || way == 'e';
  if (!ring.ring_fd && io_uring_queue_init(2, &ring, 0)) errx(1, "start");
  if (waits) {
    if (pipe(gate)) err(1, "pipe");
    struct io_uring_sqe *first = io_uring_get_sqe(&ring);
    io_uring_prep_poll_add(first, gate[0], POLLIN);
    first->flags |= IOSQE_IO_LINK;
  }
  struct io_uring_sqe *call = io_uring_get_sqe(&ring);
  if (reads) io_uring_prep_read(call, 0, bytes, 2, way == 'e' ? offset : -1);
  else io_uring_prep_write(call, 1, bytes, 2, way == 'e' ? offset : -1);
  if (waits) call->flags |= IOSQE_ASYNC;
  io_uring_submit(&ring);
  if (waits) {
    overwrite_entries();
    close(gate[1]);
    reap();
  }
  int count = reap();
  if (way == 'o') {
    overwrite_entries();
    for (char byte, at = 10; reads && at < 30; at++) pread(0, &byte, 1, at);
  }
  if (way == 'x') io_uring_queue_exit(&ring);
  return count;
}

int main(int count, char **words) {
  int reads = words[1][0] == 'r';
  for (int i = 0; words[2][i]; i++) {
    char bytes[3] = {'a' + i, 'a' + i};
    if (words[2][i] != '-') count = through_ring(reads, words[2][i], bytes, 2 * i);
    else count = reads ? read(0, bytes, 2) : write(1, bytes, 2);
    if (count != 2) errx(1, "a call failed");
    if (reads) fputs(bytes, stdout);
  }
}
