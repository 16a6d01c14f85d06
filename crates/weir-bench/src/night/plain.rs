//! The night's limit: the same programs and bytes over plain TCP.
//!
//! Each file has a connection, straight to the host that will read it, where a calibrated one waits
//! in memory. One barrier stands for a directory's firing. There is no encryption, log or second
//! copy, a plane is kept only if it is to be added, and a host's tasks are threads.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::{Arc, Condvar, Mutex, OnceLock, mpsc};
use std::thread;

use anyhow::{Context, Result, ensure};
use weir_telescope::drills::tcp::connect;
use weir_telescope::files::read_full;
use weir_telescope::observatory::{Duty, Medium, Observer, Product, Record, Stage};

use super::meeting::{listen, receive, send};
use super::plan::Plan;
use super::timing::Clock;
use crate::rig::Lab;

const PORT: u16 = 7746;
const BLOCK_BYTES: usize = 256 << 10;
/// The first number on a connection is a file's stage, or one of these.
const BARRIER: u64 = 10;
const BARRIER_WITH_RANKS: u64 = 11;

/// Memory for files that wait. Like weir's, it is used again.
type Pool = Arc<Mutex<Vec<Vec<u8>>>>;

pub struct Wires {
    plan: Plan,
    host: u32,
    inputs: Mutex<HashMap<Product, Box<dyn Read + Send>>>,
    input_came: Condvar,
    fired: Mutex<HashSet<u64>>,
    scan_fired: Condvar,
    pool: Pool,
    to_barrier: OnceLock<TcpStream>,
    /// On the last host.
    barrier: Mutex<Barrier>,
}

#[derive(Default)]
struct Barrier {
    closed_in_scan: HashMap<u64, u32>,
    listeners: Vec<TcpStream>,
}

impl Wires {
    pub fn listen(plan: &Plan, host: u32) -> Result<Arc<Self>> {
        let listener = listen(PORT)?;
        let (inputs, input_came, fired, scan_fired, pool, to_barrier, barrier) = Default::default();
        let plan = plan.clone();
        let wires = Arc::new(Self {
            plan,
            host,
            inputs,
            input_came,
            fired,
            scan_fired,
            pool,
            to_barrier,
            barrier,
        });
        let shared = wires.clone();
        // A connection that fails shows as a short file, or as a task that does not end.
        thread::spawn(move || {
            for (link, wires) in listener.incoming().flatten().zip(std::iter::repeat(shared)) {
                thread::spawn(move || wires.take(link));
            }
        });
        Ok(wires)
    }

    pub fn join_barrier(self: &Arc<Self>) -> Result<()> {
        let has_ranks = !self.plan.ranks_on(self.host).is_empty();
        let kind = if has_ranks { BARRIER_WITH_RANKS } else { BARRIER };
        let link = self.dial(self.plan.hosts - 1, &[kind])?;
        let (wires, hearing) = (self.clone(), link.try_clone()?);
        self.to_barrier.get_or_init(|| link);
        thread::spawn(move || {
            while let Ok(scan) = receive(&hearing) {
                wires.fired.lock().unwrap().insert(scan);
                wires.scan_fired.notify_all();
            }
        });
        Ok(())
    }

    /// Runs this host's tasks to their end.
    pub fn run(self: &Arc<Self>, clock: Clock, lab: &Lab, records: &mut Vec<Record>) -> Result<()> {
        let (plan, (log, logged), mut tasks) = (&self.plan, mpsc::channel(), Vec::new());
        let start = |duty| {
            let (wires, log) = (self.clone(), log.clone());
            thread::spawn(move || {
                let observer = Observer::new(&wires.plan.sky, &*wires, clock.start_ns);
                observer.run(duty, &mut |record| Ok(log.send(record)?))
            })
        };
        tasks.extend(plan.tasks_on(self.host).map(|task| match plan.ingests(self.host) {
            true => start(Duty::Ingest { band: task }),
            false => start(Duty::Calibrate { task }),
        }));
        let (ranks, mut scans) = (plan.ranks_on(self.host), (0..plan.sky.scans).peekable());
        while scans.peek().is_some() || !tasks.is_empty() {
            lab.pause()?;
            while let Some(scan) = scans.next_if(|scan| plan.launch_us(*scan) <= clock.now_us()) {
                tasks.extend(ranks.iter().map(|&rank| start(Duty::Rank { scan, rank })));
                let sums = plan.summing_host() == Some(self.host);
                tasks.extend(sums.then(|| start(Duty::Sum { scan })));
            }
            for task in tasks.extract_if(.., |task| task.is_finished()) {
                task.join().ok().context("a task panicked")??;
            }
            records.extend(logged.try_iter());
            ensure!(clock.now_us() < plan.deadline_us(), "tasks did not end; see --patience");
        }
        Ok(())
    }

    fn dial(&self, host: u32, greeting: &[u64]) -> Result<TcpStream> {
        let mut addresses = (self.plan.address(host), PORT).to_socket_addrs()?;
        let link = connect(addresses.next().context("a host has no address")?);
        let mut link = link.with_context(|| format!("cannot reach host {host}"))?;
        link.set_nodelay(true)?;
        link.write_all(&Vec::from_iter(greeting.iter().flat_map(|word| word.to_le_bytes())))?;
        Ok(link)
    }

    fn take(&self, mut link: TcpStream) -> Result<()> {
        let kind = receive(&link)?;
        if kind >= BARRIER {
            return self.count_closes(link, kind == BARRIER_WITH_RANKS);
        }
        let (scan, band) = (receive(&link)? as u32, receive(&link)? as u32);
        let offer = |stage: Stage, input: Box<dyn Read + Send>| {
            self.inputs.lock().unwrap().insert(stage.of(scan, band), input);
            self.input_came.notify_all();
        };
        if kind == Stage::Raw as u64 {
            offer(Stage::Raw, Box::new(link));
            return Ok(());
        }
        let (filled, blocks) = mpsc::channel();
        let held = Held { blocks, block: Vec::new(), offset: 0, pool: self.pool.clone() };
        offer(
            if kind == Stage::Plane as u64 { Stage::Plane } else { Stage::Calibrated },
            Box::new(held),
        );
        loop {
            let mut block = self.pool.lock().unwrap().pop().unwrap_or_default();
            block.resize(BLOCK_BYTES, 0);
            let count = read_full(&mut link, &mut block)?;
            block.truncate(count);
            filled.send(block)?;
            if count < BLOCK_BYTES {
                return Ok(());
            }
        }
    }

    fn count_closes(&self, link: TcpStream, has_ranks: bool) -> Result<()> {
        link.set_nodelay(true)?;
        self.barrier.lock().unwrap().listeners.extend(has_ranks.then_some(link.try_clone()?));
        loop {
            let (scan, mut barrier) = (receive(&link)?, self.barrier.lock().unwrap());
            let closed = barrier.closed_in_scan.entry(scan).or_default();
            *closed += 1;
            if *closed == self.plan.sky.bands {
                barrier.listeners.iter().try_for_each(|listener| send(listener, scan))?;
            }
        }
    }
}

impl Medium for Wires {
    type Input = Box<dyn Read + Send>;
    type Output = Box<dyn Write>;

    fn create(&self, Product { stage, scan, index }: Product) -> Result<Self::Output> {
        let (plan, band) = (&self.plan, index as usize);
        let reader = match stage {
            Stage::Raw => plan.host_of_calibrator(plan.sky.calibrators_of(scan)[band]),
            Stage::Calibrated => plan.host_of_rank(plan.sky.ranks_of(scan)[band]),
            Stage::Plane if let Some(host) = plan.summing_host() => host,
            Stage::Plane | Stage::Image => return Ok(Box::new(io::sink())),
        };
        Ok(Box::new(self.dial(reader, &[stage as u64, scan.into(), index.into()])?))
    }

    fn close(&self, product: Product, output: Self::Output) -> Result<()> {
        drop(output);
        if product.stage == Stage::Calibrated {
            send(self.to_barrier.get().context("there is no barrier")?, product.scan.into())?;
        }
        Ok(())
    }

    fn open(&self, product: Product) -> Result<Self::Input> {
        let inputs = self.inputs.lock().unwrap();
        let inputs = self.input_came.wait_while(inputs, |inputs| !inputs.contains_key(&product));
        inputs.unwrap().remove(&product).context("it was opened twice")
    }

    /// Each plane is waited for as it is opened.
    fn await_scan(&self, stage: Stage, scan: u32, _: u32) -> Result<()> {
        let is_awaited =
            |fired: &mut HashSet<u64>| stage != Stage::Plane && !fired.contains(&scan.into());
        drop(self.scan_fired.wait_while(self.fired.lock().unwrap(), is_awaited));
        Ok(())
    }
}

/// A file in memory, whose end may still be on its way.
struct Held {
    blocks: mpsc::Receiver<Vec<u8>>,
    block: Vec<u8>,
    offset: usize,
    pool: Pool,
}

impl Read for Held {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.offset == self.block.len() {
            let next = self.blocks.recv().unwrap_or_default();
            let used = std::mem::replace(&mut self.block, next);
            self.pool.lock().unwrap().extend((used.capacity() > 0).then_some(used));
            self.offset = 0;
        }
        let count = (&self.block[self.offset..]).read(buffer)?;
        self.offset += count;
        Ok(count)
    }
}
