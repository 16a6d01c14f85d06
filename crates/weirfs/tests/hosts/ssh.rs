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

#[test]
fn a_discard_asks_stopped_hosts_whether_results_may_be_unsaved() {
    // Only the hosts know of this night, as when they were started by a service manager.
    discard_is_refused(r#"rm "$WEIR_CLUSTER/may-lack-results"; weir down --discard"#);
}

#[test]
fn a_discard_that_reaches_no_host_is_refused_while_results_may_be_unsaved() {
    let routes =
        |verb| format!("for n in 1 2 3; do ip route {verb} unreachable 198.18.0.10$n; done");
    discard_is_refused(&format!(
        "{}; trap '{}' EXIT; weir down --discard",
        routes("add"),
        routes("delete")
    ));
}

fn discard_is_refused(discard: &str) {
    let site = site(3, "h1\nh2\nh3\n");
    let archive = site.path("archive");
    site.write("night.toml", &format!("[[files]]\npath = '*'\nsave_to = {archive:?}\n"));
    on(&site, LOGIN, &format!("{UP} --pipeline night.toml")).succeeds();
    task(&site, "h1", "w", "echo > monday").succeeds();
    on(&site, LOGIN, "weir down; weir down --discard; weir up").succeeds();
    on(&site, LOGIN, "mv archive away; touch archive").succeeds();
    task(&site, "h1", "w", "echo > tuesday").succeeds();
    let stop = "kill $(grep -sxl weir /proc/[0-9]*/comm | cut -d/ -f3)";
    site.hosts().for_each(|host| drop(site.on(host, stop).succeeds()));
    site.wait_until_nothing_remains(&["h1", "h2", "h3"]);
    assert_says(&on(&site, LOGIN, discard).fails(), &["save_to may lack some files"]);
    on(&site, LOGIN, "rm archive; mv away archive; weir up; weir wait --saved").succeeds();
    assert_eq!(site.read("archive/tuesday"), "\n");
}

/// Three hosts that have each started their own node, from their own copies of the folder.
fn by_hand(hosts: usize) -> Site {
    let site = Site::new(hosts);
    on(&site, "h1", "weir init --host h1,h2,h3 --mount /var/tmp/weir --memory 64MiB --timeout 3s")
        .succeeds();
    ["h2", "h3"].iter().for_each(|host| copy_folder(&site, "h1", host));
    up_by_hand(&site);
    site
}

fn up_by_hand(site: &Site) {
    for starting in ["h1", "h2", "h3"].map(|host| on(site, host, "weir up")) {
        starting.succeeds();
    }
    wait_until("a healthy cluster", || {
        on(site, "h1", "weir status --json").wait().stdout.contains(r#""healthy": true"#)
    });
}

/// Its files, but not its folders, which hold the disk and the logs.
fn copy_folder(site: &Site, from: &str, to: &str) {
    let copy = format!(
        r#"mkdir -pm 700 "disks/{to}/${{WEIR_CLUSTER##*/}}"
        find "$WEIR_CLUSTER" -maxdepth 1 -type f -exec cp -pt "disks/{to}/${{WEIR_CLUSTER##*/}}" {{}} +"#
    );
    on(site, from, &copy).succeeds();
}

#[test]
fn a_copy_of_the_folder_brings_no_old_discard() {
    let site = by_hand(3);
    on(&site, "h1", "weir down").succeeds();
    site.hosts().for_each(|host| drop(on(&site, host, "weir down --discard").succeeds()));
    on(&site, "h1", r#"cp "$WEIR_CLUSTER/discarded-1" ."#).succeeds();
    up_by_hand(&site);
    task(&site, "h2", "w", "for i in $(seq 20); do echo > $i; done").succeeds();
    on(&site, "h1", "weir down").succeeds();
    ["h2", "h3"].iter().for_each(|host| copy_folder(&site, "h1", host));

    // A copy that no server has run from still has the word.
    let refusal = on(&site, "h2", r#"cp discarded-1 "$WEIR_CLUSTER"; weir up"#).fails();
    assert_says(&refusal, &["seem newer", "discarded-1"]);
    on(&site, "h2", r#"rm "$WEIR_CLUSTER/discarded-1""#).succeeds();
    up_by_hand(&site);
    assert_eq!(task(&site, "h3", "r", "cat * | wc -l").succeeds(), "20\n");
}

#[test]
fn a_second_node_with_one_number_is_refused_and_does_not_hinder_the_first() {
    let site = by_hand(5);
    on(&site, "h1", "weir add --host h4").succeeds();
    on(&site, "h2", "weir add --host h5").succeeds();
    copy_folder(&site, "h1", "h4");
    on(&site, "h4", "weir up").succeeds();
    assert_says(&on(&site, "h3", "weir add --host h5").fails(), &["folder lacks h4"]);

    copy_folder(&site, "h2", "h5");
    let mut twin = on(&site, "h5", "weir node 2>&1");
    twin.wait_for_output("same number as h4");
    task(&site, "h4", "w", "for i in $(seq 20); do mkdir $i; echo > $i/f; done").succeeds();
}

#[test]
fn the_shards_change_once_every_host_has_discarded_its_files() {
    let site = site(3, "h1\nh2\nh3\n");
    on(&site, LOGIN, &format!("{UP} --shards 3; weir down")).succeeds();
    assert_says(&on(&site, LOGIN, "weir up --shards 2").fails(), &["keeps its 3 shards"]);
    let status = on(&site, LOGIN, "weir down --discard; weir up --shards 2; weir status --json");
    assert_says(&status.succeeds(), &[r#""shards": 2"#]);
}

const OTHER_RULES: &str = "printf '[steps.new]\\ntasks = 1\\n' > new.toml; weir apply new.toml";

fn wait_until_hosts_have_the_rules(site: &Site) {
    let has_them = |host| on(site, host, r#"cmp new.toml "$WEIR_CLUSTER/pipeline.toml""#).wait();
    wait_until("the rules on each host", || site.hosts().all(|it| has_them(it).status.success()));
}

#[test]
fn rules_that_one_host_applied_outlive_a_discard() {
    let site = by_hand(3);
    on(&site, "h3", OTHER_RULES).succeeds();
    wait_until_hosts_have_the_rules(&site);
    on(&site, "h3", "weir down --discard").succeeds();
    up_by_hand(&site);
    assert_says(&on(&site, "h1", "weir apply new.toml").succeeds(), &["already"]);
}

#[test]
fn rules_that_a_host_applied_outlive_a_discard_of_the_stopped_cluster_over_ssh() {
    let site = site(3, "h1\nh2\nh3\n");
    on(&site, LOGIN, UP).succeeds();
    on(&site, "h3", OTHER_RULES).succeeds();
    wait_until_hosts_have_the_rules(&site);
    on(&site, "h3", "weir down").succeeds();
    let again = on(&site, LOGIN, "weir down --discard; weir up; weir apply new.toml");
    assert_says(&again.succeeds(), &["already"]);
}

/// The first host is the one that founds the next catalog.
#[test]
fn a_host_that_was_away_from_new_rules_until_a_discard_does_not_bring_the_old_ones_back() {
    assert!(do_new_rules_outlast_an_absence(by_hand(3)));
}

#[test]
fn nor_does_it_if_its_clock_is_ahead() {
    let site = by_hand(3);
    on(&site, "h1", "weir down --discard").succeeds();
    // What such a clock leaves if that host is given rules while the cluster is down.
    let date = r#"umask 077; date -d tomorrow +%s%N > "$WEIR_CLUSTER/pipeline.date""#;
    on(&site, "h1", date).succeeds();
    up_by_hand(&site);
    assert!(do_new_rules_outlast_an_absence(site));
}

fn do_new_rules_outlast_an_absence(site: Site) -> bool {
    on(&site, "h1", "kill -KILL $(grep -sxl weir /proc/[0-9]*/comm | cut -d/ -f3)").succeeds();
    on(&site, "h3", &format!("{OTHER_RULES}; weir down --discard")).succeeds();
    on(&site, "h1", "weir down --discard").succeeds();
    up_by_hand(&site);
    on(&site, "h1", "weir apply new.toml").succeeds().contains("already")
}

#[test]
fn rules_that_one_host_is_started_with_after_a_discard_are_the_new_catalogs() {
    let site = by_hand(3);
    site.write("new.toml", "[steps.new]\ntasks = 1\n");
    on(&site, "h1", "weir down --discard").succeeds();
    on(&site, "h3", "weir up --pipeline new.toml").succeeds();
    up_by_hand(&site);
    assert_says(&on(&site, "h1", "weir apply new.toml").succeeds(), &["already"]);
}

#[test]
fn rules_that_a_host_applied_and_discarded_with_outlive_a_start_over_ssh() {
    let site = site(3, "h1\nh2\nh3\n");
    on(&site, LOGIN, UP).succeeds();
    on(&site, "h3", &format!("{OTHER_RULES}; weir down --discard")).succeeds();
    assert_says(&on(&site, LOGIN, "weir up; weir apply new.toml").succeeds(), &["already"]);
}

#[test]
fn a_first_host_that_has_died_since_the_discard_can_be_drained() {
    let site = site(4, "h1\nh2\nh3\nh4\n");
    on(&site, LOGIN, &format!("{UP}; weir down --discard")).succeeds();
    on(&site, LOGIN, "ip route add unreachable 198.18.0.101; weir up").fails();
    on(&site, LOGIN, "weir drain --force h1; weir up").succeeds();
    task(&site, "h2", "w", "echo > f").succeeds();
}

#[test]
fn a_node_that_another_host_has_drained_is_no_founder_after_a_discard() {
    let site = by_hand(4);
    on(&site, "h1", "weir add --host h4").succeeds();
    ["h2", "h3", "h4"].iter().for_each(|host| copy_folder(&site, "h1", host));
    on(&site, "h4", "weir up").succeeds();
    on(&site, "h3", "weir drain h1; weir down --discard").succeeds();
    for starting in ["h2", "h3", "h4"].map(|host| on(&site, host, "weir up")) {
        starting.succeeds();
    }
    task(&site, "h2", "w", "echo > f").succeeds();
}

#[test]
fn a_discard_that_a_running_node_has_missed_does_not_take_the_files_that_it_saves_later() {
    let site = site(3, "h1\nh2\nh3\n");
    on(&site, LOGIN, UP).succeeds();
    // The word that a discard leaves for nodes that it cannot reach.
    let condemn = r#"umask 077; for id in 0 1 2; do echo 7 > "$WEIR_CLUSTER/discarded-$id"; done"#;
    on(&site, LOGIN, &format!("{condemn}; weir up")).succeeds();
    task(&site, "h1", "w", "echo kept > f").succeeds();
    on(&site, LOGIN, "weir down; weir up").succeeds();
    assert_eq!(task(&site, "h2", "r", "cat f").succeeds(), "kept\n");
}

#[test]
fn a_hold_that_is_refused_from_a_login_host_is_not_remembered() {
    let site = site(3, "h1\nh2\nh3\n");
    on(&site, LOGIN, &format!("{UP}; weir down")).succeeds();
    on(&site, LOGIN, "weir up --max-level 11").fails();
    on(&site, LOGIN, "weir up").succeeds();
}

#[test]
fn what_a_task_starts_with_ssh_is_no_reader_and_lists_what_is_there() {
    let site = site(3, "h1\nh2\nh3\n");
    site.write(
        "night.toml",
        "directories = [{ path = 'scan', writer = 'w', readers = ['r'], commit = { files = 2, matching = '*' } }]",
    );
    on(&site, LOGIN, &format!("{UP} --pipeline night.toml")).succeeds();
    task(&site, "h1", "w", "mkdir scan; echo > scan/1").succeeds();
    let list = r#"ssh -F $OLDPWD/ssh_config h2 "ls ${WEIR_MOUNT@Q}/scan > $OLDPWD/listed""#;
    task(&site, "h1", "r", list).wait();
    let listed = site.read("listed");
    on(
        &site,
        "h1",
        r#"mkdir plain; echo > plain/1; ssh -F ssh_config h2 "ls $PWD/plain > $PWD/listed""#,
    )
    .succeeds();
    let plain = site.read("listed");
    weir_testkit::shared_limit("mpirun-in-a-script-leaves-its-step", [&*listed, &plain], "1\n");
}
