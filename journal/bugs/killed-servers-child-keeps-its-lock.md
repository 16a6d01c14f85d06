# A server that is killed as it starts can turn its successor away

**Found by** the fault test `crashes::a_server_crashes_again_and_again_while_it_starts`, once, on a host with a load above 100.

**How it showed.** A server was killed 0.9 s after its start. The next one, started at once, ended with "another server is using it".

**Cause**, from the log and the code. To put its mount in place, a server forks a child that runs no other program. That child shares the `flock` on the data folder, and the listening port. If the server is killed meanwhile, both are held until the child has ended.

**Open.** No fix has been tried. The child should hold no descriptor but the folder that it needs. Starting the server again works.

**Test.** None forces the order yet, so that fault test can still fail this way.
