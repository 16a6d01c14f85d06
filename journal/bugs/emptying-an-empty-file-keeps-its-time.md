# Emptying an empty file did not renew its time

**How it showed.** A task renewed its stamp with `: > stamp`, and the stamp committed with the time of its creation. Found by independent testing of the client.

**Cause.** An `open` with `O_TRUNC` noted a write only if the growing file had bytes.

**Fix.** It always does.

**Tests.** `calls small::emptying_an_empty_file_renews_its_time`.

**Reproducers.** `client/emptying-an-empty-file-keeps-its-time.sh`.
