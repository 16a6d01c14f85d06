//! Clusters whose nodes each have their own copy of the folder, as hosts without a shared disk do.

use std::fs;

use weir_testkit::{Sandbox, Signal, wait_until};

use crate::*;

/// Makes folders `a`, `b` and `c`, on an address of loopback's that no other test has.
fn init(sandbox: &Sandbox) {
    let ip = format!("127.{}.{}.{}", fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
    weir(
        sandbox,
        &format!("init --cluster made --memory 32MiB --host a={ip}:7001,b={ip}:7002 --host c={ip}"),
    )
    .succeeds();
    for host in ["a", "b", "c"] {
        fs::create_dir(sandbox.root().join(host)).unwrap();
        for file in sandbox.files_under(&sandbox.root().join("made")) {
            fs::copy(&file, sandbox.root().join(host).join(file.file_name().unwrap())).unwrap();
        }
    }
}

#[test]
fn foreground_servers_form_a_cluster_that_any_copy_can_stop() {
    let sandbox = sandbox();
    init(&sandbox);
    let mut servers: Vec<_> = ["a", "b", "c"]
        .map(|host| spawn(&sandbox, &format!("node --cluster {host} --name {host}")))
        .into();
    wait_until("health", || weir(&sandbox, "status --cluster made").stdout.starts_with("healthy"));
    weir(&sandbox, "run --cluster a --step s -- cp made/cluster.toml a/mnt/a/copy").succeeds();
    weir(&sandbox, "run --cluster c --step s -- cmp made/cluster.toml c/mnt/c/copy").succeeds();
    assert_says(&weir(&sandbox, "node --cluster a --name a").fails(), &["already runs"]);

    let last = servers.pop().unwrap();
    last.signal(Signal::TERM);
    last.succeeds();
    weir(&sandbox, "down --cluster made").succeeds();
    servers.into_iter().for_each(|server| drop(server.succeeds()));
    assert!(sandbox.mounts().is_empty());
}

#[test]
fn hosts_can_be_started_one_after_another() {
    let sandbox = sandbox();
    init(&sandbox);
    assert_says(
        &weir(&sandbox, "up --cluster a --node a").succeeds(),
        &["until the other nodes are started"],
    );
    weir(&sandbox, "up --cluster b --node b").succeeds();
    assert_says(&weir(&sandbox, "up --cluster c --node c").succeeds(), &["1 node up"]);
    wait_until("health", || weir(&sandbox, "status --cluster b").stdout.starts_with("healthy"));
}

#[test]
fn init_refuses_what_cannot_work() {
    let sandbox = sandbox();
    for (hosts, cause) in [
        ("a,b", "at least 3"),
        ("../x=a,b,c", "name"),
        ("x=a,x=b,c", "earlier node"),
        ("a:b,b,c", "host:port"),
    ] {
        assert_says(&weir(&sandbox, &format!("init --host {hosts}")).fails(), &[cause]);
    }
    weir(&sandbox, "init --host a,b,c").succeeds();
    assert_says(&weir(&sandbox, "init --host a,b,c").fails(), &["already"]);
}

/// These addresses look like three hosts to `weir init`, and turn out to be one.
#[test]
fn a_node_made_by_init_sizes_its_memory_by_the_host_that_it_runs_on() {
    let (sandbox, net) = (sandbox(), fastrand::u16(256..).to_be_bytes());
    let hosts = [1, 2, 3].map(|host| format!("127.{}.{}.{host}", net[0], net[1])).join(",");
    weir(&sandbox, &format!("init --host {hosts}")).succeeds();
    weir(&sandbox, "up").succeeds();
    let status: serde_json::Value =
        serde_json::from_str(&weir(&sandbox, "status --json").succeeds()).unwrap();
    let caps = [0, 1, 2].map(|node| status["nodes"][node]["memory_limit_bytes"].as_u64().unwrap());
    let half = weir_store::host_memory_bytes() / 2;
    assert!((half / 2..=half).contains(&caps.iter().sum()), "{caps:?} of {half}");
    weir(&sandbox, "down --discard").succeeds();
}
