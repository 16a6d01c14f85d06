//! Hosts that are known by names, while a name server is down or a name moves.

use weir_testkit::{Running, Sandbox};

use crate::{WEIR, assert_says};

/// Two name servers. A name leads to the address in the file of that name, or to 127.0.0.1. The first is silent while the file
/// `down` exists, and each question that the second gets for an IPv4 address adds a line to `asked`.
const NAME_SERVERS: &str = r#"
import os, select, socket
ports = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
for nth, port in enumerate(ports):
    port.bind((f"127.0.0.{53 + nth}", 53))
asked = open("asked", "ab", 0)
while True:
    for port in select.select(ports, [], [])[0]:
        ask, caller = port.recvfrom(512)
        if port is ports[0] and os.path.exists("down"):
            continue
        end = ask.index(0, 12) + 5
        is_v4 = ask[end - 4 : end - 2] == b"\0\1"
        name = ask[13 : 13 + ask[12]].decode()
        if is_v4 and port is ports[1]:
            asked.write(name.encode() + b"\n")
        ip = socket.inet_aton(open(name).read() if os.path.exists(name) else "127.0.0.1")
        head = ask[:2] + b"\x81\x80\0\1\0" + bytes([is_v4]) + b"\0\0\0\0" + ask[12:end]
        port.sendto(head + (b"\xc0\x0c\0\1\0\1\0\0\x0e\x10\0\4" + ip) * is_v4, caller)
"#;

/// A lookup takes 3 s while the first name server is down.
const PRELUDE: &str = r#"
    ip link set lo up; export WEIR_CLUSTER=$PWD/cluster
    python3 -c "$NAME_SERVERS" &
    printf 'nameserver 127.0.0.53\nnameserver 127.0.0.54\noptions timeout:3\n' > resolv.conf
    echo 'hosts: dns' > nsswitch.conf
    mount --bind resolv.conf /etc/resolv.conf; mount --bind nsswitch.conf /etc/nsswitch.conf
    until [ -e asked ]; do sleep 0.02; done
    weir() { "$WEIR" "$@"; }
    on() { weir run --node "$1" --step any -- sh -ec "cd \$WEIR_MOUNT; $2"; }
    echo 'files = [{ path = "a", save_to = "saved" }]' > rules.toml
    weir init --pipeline rules.toml --memory 64MiB --spill 64MiB --host n1=h1.test:7001,n2=h2.test:7002,n3=h3.test:7003 >&2
    weir up >&2
"#;

fn run(line: &str) -> String {
    let sandbox = Sandbox::new(Sandbox::TEST_LIFETIME);
    let mut command = sandbox.command("unshare");
    command.args(["--net", "--pid", "--mount-proc", "--kill-child", "bash", "-eo", "pipefail"]);
    command.args(["-c", &format!("{PRELUDE}{line}")]);
    command.env("WEIR", std::env::var_os("WEIR_TEST_PROGRAM").unwrap_or(WEIR.into()));
    command.env("NAME_SERVERS", NAME_SERVERS);
    Running::spawn(&sandbox, command).succeeds()
}

#[test]
fn files_commit_and_commands_answer_while_the_first_name_server_is_down() {
    let line = "touch down; on n1 'echo sky > a'; on n3 'cat a'; weir status; : > asked
        weir wait --saved; sort asked | uniq -d | wc -l";
    let said = run(line);
    assert_says(&said, &["sky\n", "3 of 3 nodes up"]);
    assert!(said.ends_with("\n0\n"), "a name was looked up twice: {said}");
}

#[test]
fn a_node_is_found_again_when_its_name_leads_elsewhere() {
    let line = r#"on n1 'echo sky > a'
        pid=$(weir status | awk '$1 == "n3" { print $3 }')
        printf 127.0.0.9 > h3; kill $pid; while grep -qs 'State:.[RSD]' /proc/$pid/status; do sleep 0.02; done
        nft 'add table ip moved; add chain ip moved in { type filter hook input priority 0; }'
        nft 'add rule ip moved in ip daddr 127.0.0.1 tcp dport 7003 reject with tcp reset'
        weir up >&2; on n3 'echo more > b'; on n1 'cat a b'; on n2 'cat b'
        until weir status --json | grep '"healthy": true'; do sleep 0.1; done"#;
    assert_says(&run(line), &["sky\nmore\nmore\n"]);
}
