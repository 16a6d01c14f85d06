# `weir down` killed servers that held every file

Also: `down-kills-servers-it-cannot-reach`.

**How it showed.** Servers that were saving after SIGTERM, or behind a firewall, were killed through ssh, with status 0.

**Cause.** A refused port was taken for death.

**Fix.** Without `--discard`, a server that holds its lock gets SIGTERM and 45 s, and is never killed. Its save is not confirmed, so the command gives 1.

**Tests.** `hosts ssh::down_lets_servers_that_refuse_it_save_their_files`.

**Cost.** A server that is wedged must be killed by hand.
