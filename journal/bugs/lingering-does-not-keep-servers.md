# Lingering did not keep servers past their login

**How it showed.** With `KillUserProcesses=yes`, servers ended with the ssh login that started them, though the manual's advice was followed.

**Cause.** They stayed in the login's scope, which lingering does not spare.

**Fix.** In a login of a user who lingers, they are started through `systemd-run --user --scope`.

**Test.** `commands`: `the_servers_of_a_user_who_lingers_leave_the_login`, with stand-ins for systemd's two programs.
