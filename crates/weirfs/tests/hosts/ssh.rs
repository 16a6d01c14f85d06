//! `weir up --hostfile`. The cluster's folder is in `/var/tmp`, which the hosts do not share.

use weir_testkit::{Running, wait_until};

use crate::site::{LOGIN, Site};
use crate::*;

const UP: &str = "weir up --hostfile hosts --memory 64MiB --timeout 3s";

fn site(hosts: usize, hostfile: &str) -> Site {
    let site = Site::new(hosts).with_ssh();
    site.write("hosts", hostfile);
    site
}

/// The folder's name would break any command line that it was pasted into.
fn on(site: &Site, host: &str, line: &str) -> Running {
    site.on(host, &format!("export WEIR_CLUSTER='/var/tmp/a night; $(false)'\n{line}"))
}

fn task(site: &Site, host: &str, step: &str, line: &str) -> Running {
    on(site, host, &format!("weir run --step {step} -- bash -ec 'cd $WEIR_MOUNT; {line}'"))
}

#[test]
fn down_lets_servers_that_refuse_it_save_their_files() {
    let site = site(3, "h1\nh2\nh3\n");
    on(&site, LOGIN, UP).succeeds();
    task(&site, "h1", "w", "seq 100000 > f").succeeds();
    let refuse = "nft 'add table ip f; add chain ip f in { type filter hook input priority 0; }
        add rule ip f in ip saddr 198.18.0.100 tcp dport 7744 reject'";
    site.hosts().for_each(|host| drop(site.on(host, refuse).succeeds()));
    assert_says(&on(&site, LOGIN, "weir down").fails(), &["confirmed no save"]);
    site.wait_until_nothing_remains(&["h1", "h2", "h3"]);
    site.hosts().for_each(|host| drop(site.on(host, "nft flush ruleset").succeeds()));
    on(&site, LOGIN, "weir up").succeeds();
    task(&site, "h2", "r", "cmp f <(seq 100000)").succeeds();
}

#[test]
fn a_night_goes_on_through_a_crash_and_the_loss_of_a_host() {
    let site = site(4, "# tonight\nh1 slots=4\nh2\nh2\n\nlast=h4:7000\nh3 # spare\n");
    site.write(
        "night.toml",
        "[[files]]\npath = '*.vis'\nwriter = 'ingest'\nreaders = ['image']\nstream = true\n",
    );
    let up = format!("{UP} --pipeline night.toml --interface ib0 --mount /var/tmp/weir");
    assert_says(
        &on(&site, LOGIN, &up).succeeds(),
        &["4 nodes up", "/var/tmp/weir on h1, h2, last, h3"],
    );
    let status = on(&site, LOGIN, "weir status --json").succeeds();
    assert_says(&status, &["198.19.0.101:7744", "198.19.0.104:7000"]);
    assert!(!status.contains("198.18."));

    let reader = task(&site, "h2", "image", "cmp a.vis <(seq 1000000)");
    task(&site, "h1", "ingest", "seq 1000000 > a.vis").succeeds();
    reader.succeeds();

    on(&site, "h1", "kill -KILL $(grep -sxl weir /proc/[0-9]*/comm | cut -d/ -f3)").succeeds();
    on(&site, LOGIN, "weir up").succeeds();
    wait_until("health", || on(&site, LOGIN, "weir status").succeeds().starts_with("healthy"));

    let reader = task(&site, "h1", "image", "cat b.vis");
    task(&site, "h4", "ingest", "{ echo half; echo begun >&3; sleep 300; } 3>&1 > b.vis")
        .wait_for_output("begun");
    site.power_off("h4");
    reader.fails_with("Input/output error");
    assert_says(&on(&site, LOGIN, "weir why b.vis").succeeds(), &["last was lost"]);
    assert_says(
        &on(&site, LOGIN, "weir up").fails(),
        &["h4 did not start: ssh: connect to host h4"],
    );
    task(&site, "h3", "ingest", "echo whole > b.vis").succeeds();
    assert_eq!(task(&site, "h1", "image", "tail -qn1 a.vis b.vis").succeeds(), "1000000\nwhole\n");

    on(&site, LOGIN, "weir drain last; weir down").succeeds();
    site.wait_until_nothing_remains(&["h1", "h2", "h3"]);
    on(&site, LOGIN, "weir up").succeeds();
    assert_eq!(task(&site, "h2", "image", "cat b.vis").succeeds(), "whole\n");
}

#[test]
fn a_host_that_fails_is_named_and_nothing_is_left() {
    let site = site(4, "h1\nh2\nh3\nnowhere\n");
    assert_says(
        &on(&site, LOGIN, UP).fails(),
        &["nowhere cannot run a node: ssh: Could not resolve", "1 of 4 hosts"],
    );
    site.write("hosts", "h1\nh2\n-oProxyCommand=x\n");
    assert_says(&on(&site, LOGIN, &UP.replace("--memory", "--spill")).fails(), &["hosts:3"]);
    site.write("hosts", "h1\nh2\nh3\n");
    assert_says(
        &on(&site, LOGIN, &format!("{UP} --interface ib9")).fails(),
        &["h2 cannot", "no address on ib9", "ib0 198.19.0.102"],
    );
    assert_says(
        &on(&site, LOGIN, &format!("{UP} --remote-weir '/no such/weir'")).fails(),
        &["/no such/weir", "--remote-weir"],
    );

    site.on("h3", "mkdir /var/tmp/weir; touch /var/tmp/weir/stray").succeeds();
    let up = format!("{UP} --mount /var/tmp/weir");
    assert_says(&on(&site, LOGIN, &up).fails(), &["h3 did not start: /var/tmp/weir holds files"]);
    site.wait_until_nothing_remains(&["h1", "h2", "h3"]);

    site.write("hosts", "h1\nh2\nh4\n");
    assert_says(&on(&site, LOGIN, &up).succeeds(), &["h1, h2, h4"]);
}

#[test]
fn a_longer_host_file_adds_nodes_and_down_clears_up_after_a_dead_one() {
    let site = site(4, "h1\nh2\nh3\n");
    on(&site, LOGIN, UP).succeeds();
    task(&site, "h1", "any", "echo kept > file").succeeds();
    site.write("hosts", "h1\nh2\nh4\n");
    assert_says(&on(&site, LOGIN, UP).fails(), &["leaves out h3"]);
    site.write("hosts", "h1\nh2\nh3\nh4\n");
    assert_says(&on(&site, LOGIN, UP).succeeds(), &["4 nodes up"]);
    assert_eq!(task(&site, "h4", "any", "cat file").succeeds(), "kept\n");
    assert_says(&on(&site, LOGIN, "weir up --no-encryption").fails(), &["all nodes must agree"]);

    on(&site, "h2", "kill -KILL $(grep -sxl weir /proc/[0-9]*/comm | cut -d/ -f3)").succeeds();
    on(&site, LOGIN, "weir down --discard").succeeds();
    site.wait_until_nothing_remains(&["h1", "h2", "h3", "h4"]);
    assert_eq!(site.on(LOGIN, "find disks -path '*/data/*'").succeeds(), "");
}

#[test]
fn a_host_with_another_release_is_refused_by_name() {
    let site = site(3, "h1\nh2\nh3\n");
    site.write(
        "other",
        "#!/bin/sh\nsed 's/\"release\":\"[^\"]*\"/\"release\":\"9.9.9\"/' | weir \"$@\"\n",
    );
    let up = format!("chmod +x other; {UP} --remote-weir $PWD/other");
    assert_says(
        &on(&site, LOGIN, &up).fails(),
        &["h1 cannot run a node", "9.9.9", env!("CARGO_PKG_VERSION")],
    );
}

#[test]
fn a_host_that_missed_a_discard_empties_its_disk_when_it_is_next_started() {
    let site = site(3, "h1\nh2\nh3\n");
    on(&site, LOGIN, UP).succeeds();
    task(&site, "h3", "any", "echo stale | tee file").succeeds();
    on(&site, LOGIN, "weir down").succeeds();
    let saved = "find disks/h3 -path '*/spill/*' -type f | xargs -r grep -l stale || true";
    assert_ne!(site.on(LOGIN, saved).succeeds(), "");
    on(&site, LOGIN, "ip route add unreachable 198.18.0.103; weir down --discard").fails();
    on(&site, LOGIN, "ip route delete unreachable 198.18.0.103; weir up").succeeds();
    assert_eq!(site.on(LOGIN, saved).succeeds(), "");
    assert_eq!(task(&site, "h3", "any", "ls").succeeds(), "");
}
