//! Commands whose node is lost after they have chosen it.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::{fs, io, thread};

use weir_testkit::{Cluster, Finished};

use crate::night;

/// A command chooses its node with two calls.
const FIRST_QUESTION: usize = 3;

#[derive(Clone, Copy)]
enum Loss {
    Killed,
    Paused,
}

/// Runs `weir` through relays. The first node that gets its call number `fatal` answers no more.
/// Also says whether one did.
fn weir_losing(cluster: &Cluster, loss: Loss, fatal: usize, line: &str) -> (Finished, bool) {
    let folder = tempfile::tempdir_in(cluster.scratch()).unwrap();
    let mut relayed = weir_net::Cluster::load(&cluster.folder()).unwrap();
    let lost = Arc::new(OnceLock::new());
    for node in &mut relayed.nodes {
        let relay = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = std::mem::replace(&mut node.address, relay.local_addr().unwrap().to_string());
        let (lost, id, mut unanswered) = (lost.clone(), node.id, Vec::new());
        thread::spawn(move || {
            for (caller, call) in relay.incoming().flatten().zip(1..) {
                if call < fatal || *lost.get_or_init(|| id) != id {
                    join(caller, TcpStream::connect(&server).unwrap());
                } else if let Loss::Paused = loss {
                    unanswered.push(caller);
                }
            }
        });
    }
    fs::copy(relayed.dir.join("secret"), folder.path().join("secret")).unwrap();
    relayed.dir = PathBuf::from(folder.path());
    relayed.save().unwrap();
    let mut command = cluster.weir_command(None);
    command.env("WEIR_CLUSTER", folder.path()).args(line.split(' '));
    (cluster.spawn(command).wait(), lost.get().is_some())
}

fn join(one: TcpStream, other: TcpStream) {
    let back = (other.try_clone().unwrap(), one.try_clone().unwrap());
    for (mut from, mut to) in [(one, other), back] {
        thread::spawn(move || {
            let _ = io::copy(&mut from, &mut to);
            to.shutdown(Shutdown::Write)
        });
    }
}

fn night_with_files() -> Cluster {
    let cluster = night();
    cluster.shell(0, "mkdir kept && echo one >kept/a && echo two >kept/b").succeeds();
    cluster.wait_healthy();
    cluster
}

#[test]
fn a_question_goes_on_through_another_node() {
    let cluster = night_with_files();
    for line in ["ls kept", "why kept", "retries", "salvage kept/a -"] {
        let expected = cluster.weir(&Vec::from_iter(line.split(' '))).succeeds();
        for fatal in FIRST_QUESTION.. {
            let (finished, has_lost) = weir_losing(&cluster, Loss::Killed, fatal, line);
            let said = finished.succeeds();
            assert_eq!(said.lines().next(), expected.lines().next(), "{line}, call {fatal}");
            assert_eq!(said.lines().count(), expected.lines().count(), "{line}, call {fatal}");
            if !has_lost {
                assert!(fatal > FIRST_QUESTION);
                break;
            }
        }
    }
}

#[test]
fn a_wait_is_held_up_by_a_paused_node_for_less_than_five_seconds() {
    let cluster = night_with_files();
    // Load only ever adds time, so the quickest shows what the pause costs.
    let is_prompt = |_| {
        let began = std::time::Instant::now();
        let (finished, has_lost) =
            weir_losing(&cluster, Loss::Paused, FIRST_QUESTION, "wait kept/a");
        finished.succeeds();
        assert!(has_lost);
        began.elapsed().as_secs() < 5
    };
    assert!((0..3).any(is_prompt));
}

#[test]
fn a_salvage_goes_on_through_another_node() {
    let cluster = night_with_files();
    let kills = (FIRST_QUESTION..FIRST_QUESTION + 4).map(|fatal| (Loss::Killed, fatal));
    for (run, (loss, fatal)) in kills.chain([(Loss::Paused, FIRST_QUESTION + 3)]).enumerate() {
        let dest = cluster.scratch().join(format!("copy{run}"));
        let line = format!("salvage kept {}", dest.display());
        let (finished, has_lost) = weir_losing(&cluster, loss, fatal, &line);
        finished.succeeds();
        let read = |name| fs::read_to_string(dest.join(name)).unwrap();
        assert_eq!((read("a") + &read("b"), has_lost), ("one\ntwo\n".into(), true));
        assert_eq!(fs::read_dir(dest).unwrap().count(), 2);
    }
}
