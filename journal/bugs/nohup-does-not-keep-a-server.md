# `nohup` did not keep a server

**How it showed.** `nohup weir node` stopped at SIGHUP, and its task's file failed. An audit of the tests found it by reading, and the reproducer `nohup-does-not-keep-a-server` showed it.

**Cause.** The server installed its handler whatever it had inherited, unlike `weir run` and `weir work`.

**Fix.** A SIGHUP that was ignored at the start stays ignored.

**Test.** `commands stop_causes::a_server_under_nohup_outlasts_a_hangup`.
