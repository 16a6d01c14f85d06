//! Hosts wait for each other between the stages of a night, and set their clocks by the first one's.
//!
//! Every message is one number. A host that leaves ends the meetings of all.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use weir_telescope::clock::now_ns;

use super::plan::Plan;
use crate::rig::Lab;

const PORT: u16 = 7745;
const PINGS: usize = 12;
const PING_PAUSE: Duration = Duration::from_millis(15);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Asks for the first host's time.
const PING: u64 = 0;
/// Asks for the time at which the last host said this.
const ARRIVE: u64 = 1;

/// All hosts may connect at once.
pub fn listen(port: u16) -> Result<TcpListener> {
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port));
    let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
    rustix::net::listen(&listener, 4096)?;
    Ok(listener)
}

pub fn send(mut link: &TcpStream, number: u64) -> io::Result<()> {
    link.write_all(&number.to_le_bytes())
}

pub fn receive(mut link: &TcpStream) -> io::Result<u64> {
    let mut bytes = [0; 8];
    link.read_exact(&mut bytes).map(|()| u64::from_le_bytes(bytes))
}

pub struct Meeting<'a> {
    lab: &'a Lab,
    link: TcpStream,
    chair: Option<JoinHandle<io::Result<()>>>,
}

/// A reading of the first host's clock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Offset {
    /// The reading is wrong by half of this at most.
    pub round_trip_ns: u64,
    /// This host's clock, less the first one's.
    pub ahead_ns: i64,
}

impl<'a> Meeting<'a> {
    pub fn join(plan: &Plan, host: u32, lab: &'a Lab) -> Result<Self> {
        let (hosts, seed) = (plan.hosts, plan.sky.seed);
        let listener = (host == 0).then(|| listen(PORT)).transpose()?;
        let chair = listener.map(|listener| thread::spawn(move || chair(listener, hosts, seed)));
        let mut link = None;
        lab.wait_until("the first host", || {
            link = greet(&plan.address(0), seed).inspect_err(|_| thread::sleep(RETRY_PAUSE)).ok();
            Ok(link.is_some())
        })?;
        Ok(Self { lab, link: link.context("the first host did not answer")?, chair })
    }

    /// Waits for all hosts. Gives the time at which the last came, on the first host's clock.
    pub fn gather(&self) -> Result<u64> {
        send(&self.link, ARRIVE).context("another host has left")?;
        self.link.set_read_timeout(Some(RETRY_PAUSE))?;
        self.lab.wait_until("the other hosts", || {
            Ok(!self.link.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock))
        })?;
        self.link.set_read_timeout(None)?;
        receive(&self.link).context("another host has left")
    }

    /// The best of several readings.
    pub fn offset(&self) -> Result<Offset> {
        let mut best = Offset { round_trip_ns: u64::MAX, ahead_ns: 0 };
        for _ in 0..PINGS {
            let sent_ns = now_ns();
            let theirs_ns = send(&self.link, PING).and_then(|()| receive(&self.link));
            let (theirs_ns, back_ns) = (theirs_ns.context("the first host has left")?, now_ns());
            let ahead_ns = sent_ns.midpoint(back_ns) as i64 - theirs_ns as i64;
            best = best.min(Offset { round_trip_ns: back_ns.saturating_sub(sent_ns), ahead_ns });
            thread::sleep(PING_PAUSE);
        }
        Ok(best)
    }

    /// Waits for all hosts, and on the first until each has been told so.
    pub fn adjourn(self) -> Result<()> {
        self.gather()?;
        drop(self.link);
        let Some(chair) = self.chair else { return Ok(()) };
        self.lab.wait_until("the other hosts to leave", || Ok(chair.is_finished()))
    }
}

/// The first host may still be in another night, which has another seed.
fn greet(address: &str, seed: u64) -> Result<TcpStream> {
    let link = TcpStream::connect((address, PORT))?;
    link.set_nodelay(true)?;
    send(&link, seed)?;
    ensure!(receive(&link)? == seed, "it is in another night");
    Ok(link)
}

#[derive(Default)]
struct Roll {
    waiting: u32,
    rounds: u32,
    completed_ns: u64,
    someone_left: bool,
}

fn chair(listener: TcpListener, hosts: u32, seed: u64) -> io::Result<()> {
    let roll = Arc::new((Mutex::new(Roll::default()), Condvar::new()));
    let mut attendants = Vec::new();
    while attendants.len() < hosts as usize {
        let (link, roll) = (listener.accept()?.0, roll.clone());
        if receive(&link).is_ok_and(|theirs| theirs == seed) {
            attendants.push(thread::spawn(move || {
                let _ = send(&link, seed).and_then(|()| attend(&link, hosts, &roll));
                roll.0.lock().unwrap().someone_left = true;
                roll.1.notify_all();
            }));
        }
    }
    drop(listener);
    attendants.into_iter().for_each(|attendant| _ = attendant.join());
    Ok(())
}

fn attend(
    link: &TcpStream,
    hosts: u32,
    (roll, changed): &(Mutex<Roll>, Condvar),
) -> io::Result<()> {
    link.set_nodelay(true)?;
    loop {
        if receive(link)? == PING {
            send(link, now_ns())?;
            continue;
        }
        let mut roll = roll.lock().unwrap();
        let round = roll.rounds;
        roll.waiting += 1;
        if roll.waiting == hosts {
            *roll = Roll { waiting: 0, rounds: round + 1, completed_ns: now_ns(), ..*roll };
            changed.notify_all();
        }
        let roll = changed.wait_while(roll, |it| it.rounds == round && !it.someone_left).unwrap();
        let completed_ns = (roll.rounds != round).then_some(roll.completed_ns);
        drop(roll);
        send(link, completed_ns.ok_or(ErrorKind::ConnectionAborted)?)?;
    }
}
