//! The catalog has a share of memory, and stops at it.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::symlink;

use weir_testkit::wait_until;

use super::*;

/// Long targets that have nothing in common fill a catalog with few names.
fn target(number: usize) -> String {
    let mut rng = fastrand::Rng::with_seed(number as u64);
    (0..4000).map(|_| rng.alphanumeric()).collect()
}

#[test]
fn a_full_catalog_refuses_new_names_through_a_crash_until_some_are_deleted() {
    let cluster = start(small("", "1GiB"));
    shell(&cluster, 0, "mkdir links; bytes 1 100M > large; echo old > small").succeeds();
    let link = |node, number: usize| cluster.path(node, format!("links/{number}"));
    let fill = |node, from| {
        let (links, refusal) = (from..5000)
            .find_map(|number| Some((number, symlink(target(number), link(node, number)).err()?)))
            .expect("20 MB of links, and their snapshots, do not fit in 48 MiB");
        let file = fs::write(cluster.path(1, "links/new"), "new").unwrap_err();
        let dir = fs::create_dir(cluster.path(1, "links/dir")).unwrap_err();
        assert_eq!([refusal, file, dir].map(|error| error.kind()), [ErrorKind::StorageFull; 3]);
        assert!(cluster.weir(&["status"]).stdout.contains("the catalog has filled its 48 MiB"));
        links
    };
    let links = fill(0, 0);
    assert!(links > 2500, "only {links} links fitted");
    assert!(cluster.logs().contains("new names are refused"));
    shell(&cluster, 2, "check large 1 100M; echo new > small; mv small moved").succeeds();

    // It comes back by way of a snapshot of the full catalog.
    assert_within_cap(&cluster, [2]);
    cluster.kill(2);
    cluster.restart();
    cluster.wait_healthy();
    let links = fill(2, links);
    for number in 0..links {
        assert_eq!(fs::read_link(link(2, number)).unwrap(), PathBuf::from(target(number)));
    }

    (0..links / 2).for_each(|number| fs::remove_file(link(1, number)).unwrap());
    wait_until("room", || fs::write(cluster.path(0, "links/new"), "new").is_ok());
    wait_until("status to agree", || !cluster.weir(&["status"]).stdout.contains("has filled"));
    assert_within_cap(&cluster, 0..3);
}

#[test]
fn a_freed_name_costs_tens_of_bytes() {
    const FILES: u64 = 2000;
    let pipeline = r#"
        [[files]]
        path = "raw/*"
        writer = "ingest"
        readers = ["calibrate"]
        commit= "close"
        keep = { until = "done", any_version = true }
    
[[files]]
path = "done"
writer = "cal""#;
    let cluster = small(pipeline, "0").start();
    let write = format!("for n in $(seq -w {FILES}); do echo $RANDOM > raw/chunk-$n.vis; done");
    cluster.task(0, "ingest", &format!("mkdir raw; {write}; touch done")).succeeds();
    // The charge is the name and three copies of it in snapshots.
    cluster.wait_status("small names", |status| {
        status.files.more["freed"] == FILES && total(status, "catalog_bytes") < 3 * FILES * 4 * 60
    });
    let freed = fs::read(cluster.path(1, "raw/chunk-1234.vis")).unwrap_err();
    assert_eq!(freed.raw_os_error(), Some(libc::ENODATA));
}

#[test]
fn old_freed_names_cost_nothing_and_still_fail_count_and_go() {
    let pipeline = r#"
        files = [{ path = "raw/*", writer = "w", readers = ["r"], keep = { until = "done", any_version = true } }, { path = "done", writer = "cal" }]
        directories = [{ path = "raw", writer = "w", readers = ["r"], commit = { files = 4001, matching = "*" } }]
    "#;
    let cluster = small(pipeline, "0").start();
    shell(&cluster, 0, "mkdir raw; touch done").succeeds();
    let write = |first: u64, last: u64| {
        let each = format!("for n in $(seq -f %05g {first} {last}); do echo x > raw/c$n.vis; done");
        cluster.task(0, "w", &format!("{each}; echo > done")).succeeds();
    };
    let charge_with = |freed: u64| {
        cluster.wait_status("freeing", |status| status.files.more["freed"] == freed);
        std::thread::sleep(std::time::Duration::from_secs(2));
        total(&cluster.status(), "catalog_bytes")
    };
    write(1, 2000);
    let first = charge_with(2000);
    write(2001, 4000);
    charge_with(4000);
    cluster.wait_status("no more charge", |it| total(it, "catalog_bytes") < first + 3 * 2000 * 10);

    // One that is written again counts once, also after a restart.
    cluster.weir(&["down"]).succeeds();
    cluster.restart();
    write(7, 7);
    charge_with(4000);
    assert!(!cluster.weir(&["wait", "--timeout", "1s", "raw"]).status.success());
    write(4001, 4001);
    let look = "test $(ls raw | wc -l) = 4001; test $(stat -c %s raw/c00009.vis) = 2";
    cluster.task(1, "r", look).succeeds();
    cluster.task(1, "r", "cat raw/c00009.vis").fails_with("No data available");
    shell(&cluster, 2, "mv raw/c00010.vis moved; touch moved; rm -r raw moved").succeeds();
    cluster.wait_status("no names", |status| status.files.more["freed"] == 0);
}

#[test]
fn a_catalog_that_is_nearly_full_forgets_old_freed_names_and_refuses_no_new_one() {
    const NIGHTS: u64 = 20;
    const FILES: u64 = 1000;
    let pipeline = r#"
        files = [{ path = "*/*.vis", writer = "w", readers = ["r"], keep = { until = "done", any_version = true } }, { path = "done", writer = "cal" }]
        directories = [{ path = "night*", writer = "w", readers = ["r"], commit = { files = 1000, matching = "*" } }]
    "#;
    let cluster = small(pipeline, "1GiB").start();
    shell(&cluster, 0, "mkdir links flat; touch done").succeeds();
    cluster.task(0, "w", "echo > flat/a.vis; echo > done").succeeds();
    let charge = || total(&cluster.status(), "catalog_bytes") / 3;
    for batch in 0.. {
        if charge() > 32 * MIB {
            break;
        }
        let link = |number| symlink(target(number), cluster.path(0, format!("links/{number}")));
        (batch * 50..batch * 50 + 50).try_for_each(link).unwrap();
    }
    // Each name is charged 1 kB, so all of them would not fit.
    let write = |night| {
        let each = format!(
            "open F, '>', join('', 'night{night}/', (map {{ chr 97 + rand 26 }} 1..240), '.vis') or die $!; \
             print F 'x' x rand 500; close F or die $!"
        );
        std::fs::write(
            cluster.scratch().join("w.pl"),
            format!("srand {night} + 1; for (1..{FILES}) {{ {each} }}"),
        )
        .unwrap();
        cluster.task(0, "w", &format!("mkdir night{night}; perl $SCRATCH/w.pl")).succeeds();
        shell(&cluster, 0, "echo > done").succeeds();
    };
    for night in 0..NIGHTS {
        write(night);
        cluster.wait_status("freeing, and room for a night", |status| {
            status.files.committed == 1 && total(status, "catalog_bytes") / 3 < 42 * MIB
        });
    }
    let is_whole = |night: &u64| {
        let listed = cluster.task(1, "r", &format!("ls night{night} | wc -l")).wait();
        match listed.status.success() {
            true => assert_eq!(listed.stdout, format!("{FILES}\n")),
            false => assert!(listed.stderr.contains("No data available"), "{}", listed.stderr),
        }
        listed.status.success()
    };
    let forgetful = Vec::from_iter((0..NIGHTS).filter(|night| !is_whole(night)));
    // Any name there may be one that was freed, and must not pass for one that never came.
    let look = format!("test -e night{}/any.vis || true", forgetful[0]);
    cluster.task(1, "r", &look).fails_with("may have been freed");
    // A folder with no rule tells a freed name from one that is still to come.
    let reader = cluster.task(1, "r", "cat flat/a.vis");
    let said = reader.wait_within(std::time::Duration::from_secs(3)).fails();
    assert!(said.contains("No data available"), "{said}");
    let mut reader = cluster.task(1, "r", "test -e flat/b.vis");
    reader.assert_blocked();
    cluster.task(0, "w", "echo > flat/b.vis").succeeds();
    reader.succeeds();
    cluster.task(1, "r", "ls flat").fails_with("No data available");
    shell(&cluster, 2, "rm -r night* flat").succeeds();
    cluster.wait_status("no names", |status| status.files.more["freed"] == 0);
}

#[test]
fn open_listings_share_their_names() {
    const NAMES: usize = 4000;
    let rule = "[[directories]]\npath = 'flow'\nwriter = 'w'\nreaders = ['r']\n\
                commit = { files = 1, matching = 'last' }\nstream = true";
    let cluster = small(rule, "1GiB").start();
    let make = format!(
        r#"perl -e 'mkdir "flow"; symlink "x", sprintf "flow/%0250d", $_ or die for 1..{NAMES}'"#
    );
    task(&cluster, 0, "w", &make).succeeds();
    // Each listing sees one more name than the last, so no two are of one version.
    let list = r#"perl -e '$| = 1; for (1..200) { opendir $all[$_], "flow" or die;
        readdir $all[$_]; symlink "x", "flow/$ARGV[0]$_" or die } print "open\n"; <STDIN>;
        print scalar(grep /^0/, readdir $_), "\n" for @all[1..200]'"#;
    let listers = ["r", "other"].map(|step| {
        let mut lister = task(&cluster, 1, step, &format!("{list} {step}"));
        lister.wait_for_output("open");
        lister
    });
    task(&cluster, 0, "w", "touch flow/last").succeeds();
    for mut lister in listers {
        lister.send_line("");
        assert_eq!(lister.succeeds(), format!("open\n{}", format!("{NAMES}\n").repeat(200)));
    }
    assert_within_cap(&cluster, [1]);
}

#[test]
fn a_queue_of_matches_keeps_no_output_out_of_a_catalog_that_is_nearly_full() {
    const LIMIT: u64 = 48 * MIB;
    let cluster = small("", "1GiB").start();
    let make = r#"mkdir in links; perl -e 'symlink "x", "in/$_" or die for 1..500'"#;
    cluster.task(0, "w", make).succeeds();
    let charge = || total(&cluster.status(), "catalog_bytes") / 3;
    let mut numbers = 0..;
    // Each is charged 16 kB, and eight steps' matches will be charged 1.3 MB.
    while let room @ 700_000.. = LIMIT - charge() {
        for number in numbers.by_ref().take(room as usize / 64_000) {
            symlink(target(number), cluster.path(0, format!("links/{number}"))).unwrap();
        }
    }
    let work = format!("$WEIR work --node {} --each 'in/*'", cluster.name(1));
    let worker = |nth| cluster.shell(1, &format!("exec {work} --step r{nth} -- sleep 600"));
    let _workers = Vec::from_iter((0..8).map(worker));
    wait_until("the matches to be charged", || charge() > LIMIT);
    assert!(!cluster.weir(&["status"]).stdout.contains("has filled"));
    cluster.task(2, "r0", "echo sky > out").succeeds();
    assert_within_cap(&cluster, 0..3);
}
