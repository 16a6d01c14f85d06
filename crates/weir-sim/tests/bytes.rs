//! The data plane under pressure. Its targets hold in virtual time, whatever this machine's speed.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rayon::prelude::*;
use weir_core::{DirId, GenId, Generation, NodeId, Over, Query, Request, Shape, ShardOp};
use weir_data_logic::{File, Gather, Host, Link, Supply};
use weir_sim::ms;
use weir_sim::night::{self, Night};
use weir_sim::plane::{Hardware, STREAMED};
use weir_sim::world::{Server, Setup, Sim, Stop, Weather};

const MIB: u64 = 1 << 20;
const ROOMY: Hardware = Hardware { memory_bytes: 4 << 30, spill_bytes: 0, bytes_per_s: 3 << 30 };

/// A healthy cluster with nothing to do, and a directory that no rule names.
#[derive(Clone)]
struct Stage {
    night: Night,
    sim: Sim,
    dir: DirId,
    /// Each program that has been started has a clone until it ends.
    running: Rc<()>,
}

fn on_stage<const NODES: usize>(
    hardware: [Hardware; NODES],
    script: impl AsyncFn(&Stage) + Copy + Sync + 'static,
) {
    run_stage(true, hardware, script);
}

/// A checked run also misses some frames, and holds up some commits for seconds. So `script` runs
/// unchecked too, where it can count bytes and time commits.
fn checked_and_not<const NODES: usize>(
    hardware: [Hardware; NODES],
    script: impl AsyncFn(&Stage) + Copy + Sync + 'static,
) {
    [true, false].into_iter().for_each(|is_checked| run_stage(is_checked, hardware, script));
}

fn run_stage<const NODES: usize>(
    is_checked: bool,
    hardware: [Hardware; NODES],
    script: impl AsyncFn(&Stage) + Copy + Sync + 'static,
) {
    (0..12).into_par_iter().for_each(|seed| {
        let weather = Weather { latency: Duration::from_micros(100), ..Weather::default() };
        let (nodes, timeout) = (NODES as u16, ms(10_000));
        let setup = Setup { nodes, weather, timeout, is_checked, ..night::plan(seed).0 };
        let ended = Sim::run(setup, async move |sim| {
            sim.world().machines.iter_mut().zip(hardware).for_each(|(it, own)| it.hardware = own);
            let night = Night::new(sim.clone(), 0);
            night.start_all().await;
            night.recover().await;
            let dir = night.operator().make_dirs("any/stage").await.unwrap();
            script(&Stage { night: night.clone(), sim, dir, running: Rc::default() }).await;
            if is_checked {
                night.finish().await;
            }
        });
        ended.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

impl Stage {
    fn is_checked(&self) -> bool {
        self.sim.with(|world| world.setup.is_checked)
    }

    fn on(&self, node: u16) -> Server {
        self.sim.server(self.sim.with(|world| world.pid(NodeId(node))).unwrap())
    }

    fn start(&self, node: u16, program: impl AsyncFnOnce(&Self, Server) + 'static) {
        let (stage, Some(pid)) = (self.clone(), self.sim.with(|world| world.pid(NodeId(node))))
        else {
            return;
        };
        self.sim.world().spawn(pid, async move |server| program(&stage, server).await);
    }

    /// Waits for the programs that have been started.
    async fn join(&self) {
        let is_done = async || {
            (Rc::strong_count(&self.running) == 1).then_some(()).ok_or("programs run".into())
        };
        self.night.demand("end", is_done).await;
    }

    async fn create(&self, server: &Server, shape: Shape) -> Generation {
        let name = weir_core::Name::from(&format!("{:x}", self.sim.world().rng.u64(..))[..]);
        let id = server.create_as(shape, self.dir, name, Over::Nothing, None).await.unwrap();
        locate(server, id).await.generation
    }

    async fn put(&self, node: u16, bytes: u64) -> Generation {
        let server = self.on(node);
        let id = self.create(&server, STREAMED).await.id;
        for offset in (0..bytes).step_by(MIB as usize) {
            server.write_at(id, offset..offset + MIB).await.unwrap();
        }
        server.commit(id).await.unwrap();
        locate(&server, id).await.generation
    }

    /// Starts a program that reads all of a file.
    fn read(&self, node: u16, file: &Generation) {
        let file = file.clone();
        self.start(node, async move |stage, server| {
            let mut reading = server.open(&file, None);
            let is_tracked = file.state.sum().is_none() && server.track(stage.dir, file.id);
            reading.read_on(0, MIB, false).await.unwrap();
            reading.close();
            if is_tracked {
                server.fate(file.id).await;
            }
        });
    }

    fn received_bytes(&self, node: u16) -> u64 {
        self.sim.with(|world| world.plane(world.pid(NodeId(node))?)).unwrap().received_bytes.get()
    }

    fn received_mib(&self, node: u16) -> u64 {
        self.received_bytes(node) / MIB
    }

    /// Four writers on node 0 write `files` each at 150 MiB/s, and node 2 follows them. Returns the
    /// longest that one waited for its second copy.
    async fn record(&self, files: usize, file_mib: u64) -> Duration {
        let (longest, writing) = (Rc::new(Cell::new(Duration::ZERO)), Rc::new(()));
        for _ in 0..4 {
            let (longest, writing) = (longest.clone(), writing.clone());
            self.start(0, async move |stage, server| {
                stage.sim.sleep_up_to(ms(1000)).await;
                for _ in 0..files {
                    let file = stage.create(&server, STREAMED).await;
                    stage.read(2, &file);
                    for offset in (0..file_mib).map(|mib| mib * MIB) {
                        server.write_at(file.id, offset..offset + MIB).await.unwrap();
                        stage.sim.sleep(ms(1000) / 150).await;
                    }
                    let closed_at = stage.sim.now();
                    server.sync(file.id).await.unwrap();
                    longest.set(longest.get().max(stage.sim.now() - closed_at));
                    server.commit(file.id).await.unwrap();
                }
                drop(writing);
            });
        }
        self.night
            .demand("end", async || {
                (Rc::strong_count(&writing) == 1).then_some(()).ok_or("writers run".into())
            })
            .await;
        longest.get()
    }
}

async fn locate(server: &Server, id: GenId) -> weir_core::Located {
    match server.call(Request::Query(Query::Locate(id))).await {
        Ok(weir_core::Outcome::Located(Some(located))) => located,
        other => panic!("{id} is {other:?}"),
    }
}

/// `trouble` befalls node 2, which is reading and so holds the second copies.
fn no_writer_waits_for(trouble: impl AsyncFn(&Sim, Rc<()>) + Copy + Sync + 'static) {
    on_stage([ROOMY; 5], async move |stage| {
        let (sim, lasts) = (stage.sim.clone(), Rc::new(()));
        let shared = lasts.clone();
        stage.sim.spawn(async move {
            sim.sleep(ms(1000)).await;
            sim.sleep_up_to(ms(1000)).await;
            trouble(&sim, shared).await;
        });
        let longest = stage.record(5, 143).await;
        assert!(longest < ms(250), "a writer waited for {longest:?}");
        drop(lasts);
        stage.sim.sleep(ms(500)).await;
        let mut world = stage.sim.world();
        world.heal_cuts();
        world.resume(NodeId(2));
        world.machine_mut(NodeId(2)).is_full = false;
        world.machine_mut(NodeId(2)).hardware = ROOMY;
        drop(world);
        stage.night.start(NodeId(2));
    });
}

#[test]
fn no_writer_waits_for_a_second_that_limps() {
    no_writer_waits_for(async |sim, lasts| {
        while Rc::strong_count(&lasts) > 1 {
            sim.world().pause(NodeId(2));
            sim.sleep(ms(360)).await;
            sim.world().resume(NodeId(2));
            sim.sleep(ms(40)).await;
        }
    });
}

#[test]
fn no_writer_waits_for_a_second_that_has_lost_its_power() {
    no_writer_waits_for(async |sim, _| sim.world().stop(NodeId(2), Stop::PowerCut));
}

#[test]
fn no_writer_waits_for_a_second_that_is_cut_off_from_it() {
    no_writer_waits_for(async |sim, _| sim.world().network.cut(NodeId(2), NodeId(0)));
}

#[test]
fn no_writer_waits_for_a_second_that_is_full() {
    no_writer_waits_for(async |sim, _| sim.world().machine_mut(NodeId(2)).is_full = true);
}

#[test]
fn no_writer_waits_for_a_second_whose_network_is_slow() {
    no_writer_waits_for(async |sim, _| {
        sim.world().machine_mut(NodeId(2)).hardware.bytes_per_s = 30 * MIB
    });
}

#[test]
fn a_writer_that_outruns_its_own_network_sends_little_twice() {
    let mut hardware = [ROOMY; 5];
    hardware[0].bytes_per_s = 100 * MIB;
    on_stage(hardware, async |stage| {
        stage.record(10, 32).await;
        stage.join().await;
        let sent_mib: u64 = (1..5).map(|node| stage.received_mib(node)).sum();
        assert!(sent_mib < 40 * 32 * 11 / 10, "{sent_mib} MiB were sent");
    });
}

#[test]
fn a_reader_that_is_busy_at_a_scans_end_keeps_the_second_copies() {
    on_stage([ROOMY; 5], async |stage| {
        let (writer, mut files) = (stage.on(0), Vec::new());
        for _ in 0..8 {
            files.push(stage.create(&writer, STREAMED).await);
        }
        files.iter().for_each(|file| stage.read(2, file));
        stage.sim.sleep(ms(100)).await;
        stage.sim.world().pause(NodeId(2));
        for id in files.iter().map(|file| file.id) {
            writer.write_at(id, 0..100_000).await.unwrap();
            stage.start(0, async move |_, server| server.commit(id).await.unwrap());
        }
        stage.sim.sleep(ms(500)).await;
        stage.sim.world().resume(NodeId(2));
        stage.join().await;
        assert_eq!((1..5).map(|node| stage.received_bytes(node)).sum::<u64>(), 800_000);
    });
}

#[test]
fn a_home_whose_links_get_no_core_does_not_blame_its_second() {
    on_stage([ROOMY; 5], async |stage| {
        let writer = stage.on(0);
        let file = stage.create(&writer, STREAMED).await;
        stage.read(2, &file);
        stage.sim.sleep(ms(100)).await;
        let is_starved = stage.sim.world().plane(writer.pid).unwrap().links.is_starved.clone();
        is_starved.set(true);
        writer.write_at(file.id, 0..100_000).await.unwrap();
        stage.start(0, async move |_, server| {
            assert_eq!(server.sync(file.id).await.unwrap().node(), NodeId(2));
            server.commit(file.id).await.unwrap();
        });
        stage.sim.sleep(ms(700)).await;
        is_starved.set(false);
        stage.join().await;
        assert_eq!([1, 3, 4].map(|node| stage.received_bytes(node)), [0; 3]);
    });
}

#[test]
fn a_writers_later_files_do_not_take_the_room_that_an_earlier_one_waits_for() {
    // The others have room for any of its files but the first.
    let mut hardware = [Hardware { memory_bytes: 16 * MIB, ..ROOMY }; 5];
    hardware[0] = ROOMY;
    on_stage(hardware, async |stage| {
        let writer = stage.on(0);
        for mib in [20, 1, 1] {
            let id = stage.create(&writer, STREAMED).await.id;
            writer.write_at(id, 0..mib * MIB).await.unwrap();
            writer.close(id, 7).await.unwrap();
            stage.start(0, async move |_, server| server.commit(id).await.unwrap());
            stage.sim.sleep(ms(1000)).await;
        }
        assert_eq!(Rc::strong_count(&stage.running), 4, "a later file has committed");
        stage.sim.world().machines.iter_mut().for_each(|it| it.hardware = ROOMY);
        stage.join().await;
    });
}

#[test]
fn followers_of_far_more_than_fits_fetch_each_byte_about_once() {
    let mut hardware = [ROOMY; 5];
    hardware[2].memory_bytes = 32 * MIB;
    on_stage(hardware, async |stage| {
        let (writer, mut files) = (stage.on(0), Vec::new());
        stage.sim.world().machine_mut(NodeId(2)).is_full = true;
        for _ in 0..100 {
            files.push(stage.create(&writer, STREAMED).await);
        }
        files.iter().for_each(|file| stage.read(2, file));
        for offset in (0..8).map(|nth| nth * MIB / 4) {
            stage.sim.sleep(ms(300)).await;
            for file in &files {
                writer.write_at(file.id, offset..offset + MIB / 4).await.unwrap();
            }
        }
        stage.sim.sleep(ms(3000)).await;
        assert!(stage.received_mib(2) >= 200, "they waited for the commits");
        for file in &files {
            writer.commit(file.id).await.unwrap();
        }
        stage.join().await;
        assert!(stage.received_mib(2) < 280, "{} MiB came, for 200", stage.received_mib(2));
        stage.sim.world().machine_mut(NodeId(2)).is_full = false;
    });
}

#[test]
fn what_has_been_gathered_stays_while_there_is_anything_to_spill() {
    let mut hardware = [ROOMY; 5];
    hardware[2] = Hardware { memory_bytes: 32 * MIB, ..Hardware::default() };
    on_stage(hardware, async |stage| {
        stage.sim.world().machine_mut(NodeId(2)).is_full = true;
        let file = stage.put(0, 12 * MIB).await;
        stage.sim.world().machine_mut(NodeId(2)).is_full = false;
        let gathering = stage.on(2).open(&file, Some(Gather::first(u64::MAX)));
        stage.sim.sleep(ms(500)).await;
        stage.put(2, 64 * MIB).await;
        let before = stage.received_mib(2);
        stage.read(2, &file);
        stage.join().await;
        gathering.close();
        assert!(stage.received_mib(2) <= before + 1, "it was fetched again");
    });
}

#[test]
fn a_gatherer_keeps_the_second_copy_only_of_a_file_that_stays_within_its_offer() {
    on_stage([ROOMY; 5], async |stage| {
        for (mib, is_kept) in [(4, true), (40, false)] {
            let (writer, before) = (stage.on(0), stage.received_mib(2));
            let file = stage.create(&writer, Shape::default()).await;
            let gathering = stage.on(2).open(
                &file,
                Some(Gather { offered_bytes: Some(4 * MIB), ..Gather::first(4 * MIB) }),
            );
            for offset in (0..mib).map(|mib| mib * MIB) {
                stage.sim.sleep(ms(50)).await;
                writer.write_at(file.id, offset..offset + MIB).await.unwrap();
            }
            writer.commit(file.id).await.unwrap();
            let holders = locate(&writer, file.id).await.generation.holders;
            assert_eq!(holders.iter().any(|holder| holder.node() == NodeId(2)), is_kept);
            // The start of the larger one comes again, as a cache.
            let expected_mib = if is_kept { 4..=4 } else { 5..=9 };
            assert!(expected_mib.contains(&(stage.received_mib(2) - before)));
            gathering.close();
        }
    });
}

#[test]
fn a_read_that_has_half_its_bytes_keeps_them_while_memory_overflows() {
    let mut hardware = [ROOMY; 5];
    hardware[2].memory_bytes = 32 * MIB;
    on_stage(hardware, async |stage| {
        let (writer, reader) = (stage.on(0), stage.on(2));
        stage.sim.world().machine_mut(NodeId(2)).is_full = true;
        let (large, file) = (stage.put(0, 64 * MIB).await, stage.create(&writer, STREAMED).await);
        stage.read(2, &file);
        stage.sim.sleep(ms(100)).await;
        writer.write_at(file.id, 0..MIB / 2).await.unwrap();
        let gathering = reader.open(&large, Some(Gather::first(u64::MAX)));
        stage.sim.sleep(ms(3000)).await;
        let before = stage.received_bytes(2);
        writer.write_at(file.id, MIB / 2..MIB).await.unwrap();
        writer.commit(file.id).await.unwrap();
        stage.join().await;
        assert_eq!(stage.received_bytes(2) - before, MIB / 2);
        gathering.close();
        stage.sim.world().machine_mut(NodeId(2)).is_full = false;
    });
}

#[test]
fn a_deleted_file_that_is_open_outlives_either_holder() {
    on_stage([ROOMY; 5], async |stage| {
        let file = stage.put(0, 20 * MIB).await;
        let holds = |node| file.holders.iter().any(|holder| holder.node() == NodeId(node));
        let reader = stage.on((1..5).find(|&node| !holds(node)).unwrap());
        let mut reading = reader.open(&file, None);
        reading.held().await;
        reader.alter(stage.dir.shard(), ShardOp::Clear { dir: stage.dir }).await.unwrap();
        stage.sim.sleep(ms(3000)).await;
        let lost = file.holders[stage.sim.world().rng.usize(..2)].node();
        stage.sim.world().stop(lost, Stop::Crash);
        stage.start(reader.pid.node.0, async move |_, _| {
            reading.read_on(0, MIB, false).await.unwrap();
            reading.close();
        });
        stage.join().await;
        stage.night.start(lost);
    });
}

#[test]
fn a_follower_that_is_cut_off_from_the_home_is_a_second_or_two_behind() {
    on_stage([ROOMY; 5], async |stage| {
        let writer = stage.on(0);
        let file = stage.create(&writer, STREAMED).await;
        stage.sim.world().network.cut(NodeId(2), NodeId(0));
        stage.read(2, &file);
        writer.write_at(file.id, 0..MIB).await.unwrap();
        stage.sim.sleep(ms(2000)).await;
        assert_eq!(stage.received_mib(2), 1);
        stage.sim.world().heal_cuts();
        writer.commit(file.id).await.unwrap();
    });
}

#[test]
fn a_relay_does_not_promise_a_file_that_its_holder_has_dropped() {
    on_stage([ROOMY; 5], async |stage| {
        let (writer, reader) = (stage.on(0), stage.on(2));
        let file = stage.create(&writer, STREAMED).await;
        stage.sim.world().network.cut(NodeId(2), NodeId(0));
        writer.alter(stage.dir.shard(), ShardOp::Clear { dir: stage.dir }).await.unwrap();
        writer.fail(file.id).await.ok();
        stage.sim.sleep(ms(500)).await;
        let reading = reader.open(&file, None);
        for _ in 0..20_000 {
            assert!(reader.look_at(file.id, File::supply) != Some(Supply::Held));
            stage.sim.sleep(Duration::from_micros(100)).await;
        }
        reading.close();
        stage.sim.world().heal_cuts();
    });
}

#[test]
fn repair_yields_to_the_night() {
    // The writers need 600 of its 700 MiB/s, and it has the only copies of 2 GiB.
    let mut hardware = [Hardware { memory_bytes: 16 << 30, ..ROOMY }; 5];
    hardware[0].bytes_per_s = 700 * MIB;
    on_stage(hardware, async |stage| {
        let fill = |is_full| {
            (2..5).for_each(|it| stage.sim.world().machine_mut(NodeId(it)).is_full = is_full)
        };
        fill(true);
        for _ in 0..32 {
            stage.put(0, 64 * MIB).await;
        }
        fill(false);
        stage.sim.world().stop(NodeId(1), Stop::PowerCut);
        stage.sim.sleep(ms(8000)).await;
        let longest = stage.record(6, 143).await;
        assert!(longest < ms(250), "a writer waited for {longest:?}");
        stage.night.start(NodeId(1));
    });
}

#[test]
fn the_whole_cluster_repairs_a_lost_node() {
    const BYTES_PER_S: u64 = 120 * MIB;
    on_stage([Hardware { memory_bytes: 16 << 30, ..ROOMY }; 50], async |stage| {
        for _ in 0..80 {
            stage.put(7, 64 * MIB).await;
        }
        stage.sim.world().machines.iter_mut().for_each(|it| it.hardware.bytes_per_s = BYTES_PER_S);
        let lost_at = stage.sim.now();
        stage.night.destroy(NodeId(7), Stop::Crash);
        while stage.sim.with(|world| world.ledger.needed().any(|(_, copies)| copies.len() < 2)) {
            stage.sim.sleep(ms(20)).await;
        }
        let (took, one_link) = (stage.sim.now() - lost_at, ms(1000 * 80 * 64 * MIB / BYTES_PER_S));
        assert!(took * 10 < one_link, "it took {took:?}, and one link would take {one_link:?}");
    });
}

#[test]
fn a_read_waits_out_an_outage_of_the_whole_network() {
    on_stage([ROOMY; 5], async |stage| {
        let file = stage.put(0, 8 * MIB).await;
        let is_holder = |node: &u16| file.holders.iter().any(|it| it.node() == NodeId(*node));
        let reader = (0..5).find(|node| !is_holder(node)).unwrap();
        for pair in 0..25 {
            stage.sim.world().network.cut(NodeId(pair / 5), NodeId(pair % 5));
        }
        stage.read(reader, &file);
        stage.sim.sleep(ms(100_000)).await;
        stage.sim.world().heal_cuts();
        stage.join().await;
    });
}

/// Node 0 can send 100 MiB a second, and writes `mib` at four fifths of that. Node 2 gathers them, and keeps no
/// copy. `midway` is given the file and its second. Returns how long after the last write node 2 had read all.
async fn gather_from_a_slow_home(
    stage: &Stage,
    mib: u64,
    midway: impl AsyncFn(GenId, NodeId),
) -> Duration {
    stage.sim.world().machine_mut(NodeId(0)).hardware.bytes_per_s = 100 * MIB;
    let (writer, reader) = (stage.on(0), stage.on(2));
    let file = stage.create(&writer, Shape::default()).await;
    stage.sim.world().machine_mut(NodeId(2)).is_full = true;
    writer.write_at(file.id, 0..MIB).await.unwrap();
    writer.sync(file.id).await.unwrap();
    stage.sim.world().machine_mut(NodeId(2)).is_full = false;
    let gathering = reader.open(&file, Some(Gather::first(u64::MAX)));
    for at in 1..mib {
        stage.sim.sleep(ms(1000) / 80).await;
        writer.write_at(file.id, at * MIB..(at + 1) * MIB).await.unwrap();
        let second = writer.look_at(file.id, |it| it.seconds()[0]).flatten();
        if let Some(second) = second.filter(|_| at == mib / 2) {
            midway(file.id, second.node()).await;
        }
    }
    let written_at = stage.sim.now();
    writer.commit(file.id).await.unwrap();
    let mut reading = reader.open(&locate(&writer, file.id).await.generation, None);
    match stage.is_checked() {
        true => reading.read_on(0, MIB, false).await.unwrap(),
        // Only a checked run knows which reads of a file that is not streamed are right.
        false => {
            while reader.look_at(file.id, |it| it.local_bytes()) != Some(mib * MIB) {
                stage.sim.sleep(ms(1)).await;
            }
        }
    }
    [reading, gathering].into_iter().for_each(|handle| handle.close());
    stage.sim.world().machine_mut(NodeId(0)).hardware.bytes_per_s = ROOMY.bytes_per_s;
    stage.sim.now() - written_at
}

#[test]
fn a_home_that_cannot_send_twice_has_its_second_fill_the_cache() {
    run_stage(false, [ROOMY; 5], async |stage| {
        let took = gather_from_a_slow_home(stage, 400, async |_, _| {}).await;
        assert!(took < ms(100) && stage.received_mib(2) <= 402, "{took:?}");
    });
}

#[test]
fn a_cache_that_a_second_fills_is_right_whatever_befalls_the_file_or_the_second() {
    on_stage([ROOMY; 5], async |stage| {
        for trouble in 0..5 {
            let midway = async |id, second| match trouble {
                0 => stage.on(0).write_at(id, 3 * MIB..70 * MIB).await.unwrap(),
                1 => stage.on(0).truncate(id, 5 * MIB).unwrap(),
                2 => stage.sim.world().break_links(NodeId(2), second),
                3 => stage.sim.world().break_links(NodeId(0), second),
                _ => stage.sim.world().stop(second, Stop::Crash),
            };
            gather_from_a_slow_home(stage, 160, midway).await;
        }
        let nodes = stage.sim.with(|world| Vec::from_iter(world.nodes()));
        let stopped = nodes.into_iter().find(|&it| stage.sim.with(|world| world.pid(it)).is_none());
        stage.night.start(stopped.unwrap());
    });
}

/// Of 18 nodes, these are in different racks.
const HOLDERS: [u16; 2] = [0, 9];

fn others() -> impl Iterator<Item = u16> {
    (0..18).filter(|node| !HOLDERS.contains(node))
}

async fn put_on_holders(stage: &Stage, mibs: &[u64]) -> Vec<Generation> {
    let set_full = |is_full| {
        others().for_each(|node| stage.sim.world().machine_mut(NodeId(node)).is_full = is_full);
    };
    set_full(true);
    let mut files = Vec::new();
    for mib in mibs {
        files.push(stage.put(0, mib * MIB).await);
    }
    set_full(false);
    files
}

/// Each of the others reads the `range` of its rank in one file after another. Returns how many MiB came to them,
/// and the most that a holder sent.
async fn read_on_many(
    stage: &Stage,
    files: &[Generation],
    range: fn(u64) -> std::ops::Range<u64>,
) -> (u64, u64) {
    let sent_mib = |node| {
        let plane = stage.sim.with(|world| world.plane(world.pid(NodeId(node))?)).unwrap();
        plane.links.all().iter().map(|link| link.moved().sent_bytes).sum::<u64>() / MIB
    };
    let received_mib = || others().map(|node| stage.received_bytes(node)).sum::<u64>() / MIB;
    let before = (received_mib(), HOLDERS.map(sent_mib));
    for (rank, node) in (0..).zip(others()) {
        let files = files.to_vec();
        stage.start(node, async move |_, server| {
            for file in &files {
                let mut reading = server.open(file, None);
                for at in range(rank).step_by(128 << 10) {
                    reading.read(at..at + (128 << 10), false).await.unwrap();
                }
                reading.close();
            }
        });
    }
    stage.join().await;
    let sent = [0, 1].map(|nth| sent_mib(HOLDERS[nth]).saturating_sub(before.1[nth]));
    (received_mib() - before.0, sent[0].max(sent[1]))
}

#[test]
fn slices_cross_the_network_once_and_a_file_that_all_then_read_still_goes_through_relays() {
    checked_and_not([ROOMY; 18], async |stage| {
        let files = put_on_holders(stage, &[8, 8, 8, 8, 8, 8, 32]).await;
        let slice = |rank| rank * MIB / 2..(rank + 1) * MIB / 2;
        read_on_many(stage, &files[..2], slice).await;
        let (received_mib, _) = read_on_many(stage, &files[2..6], slice).await;
        let (_, sent_mib) = read_on_many(stage, &files[6..], |_| 0..32 * MIB).await;
        assert!(stage.is_checked() || received_mib <= 34, "{received_mib} MiB for 32");
        assert!(stage.is_checked() || sent_mib <= 6 * 32, "a holder sent {sent_mib} MiB");
    });
}

#[test]
fn a_holder_with_its_three_fetchers_sends_no_share_to_the_other_holders() {
    run_stage(false, [ROOMY; 18], async |stage| {
        let file = put_on_holders(stage, &[32]).await;
        stage.sim.world().machine_mut(NodeId(9)).hardware.bytes_per_s = 100 * MIB;
        let (_, sent_mib) = read_on_many(stage, &file, |_| 0..32 * MIB).await;
        assert!(sent_mib < 4 * 32, "a holder sent {sent_mib} MiB");
    });
}

#[test]
fn a_gathered_range_is_all_that_is_sent() {
    checked_and_not([ROOMY; 5], async |stage| {
        let file = stage.put(0, 40 * MIB).await;
        let node =
            (1..5).find(|&node| file.holders.iter().all(|it| it.node() != NodeId(node))).unwrap();
        let range = |mib| Some(Gather { from: mib * MIB, ..Gather::first(4 * MIB) });
        let later = stage.on(node).open(&file, range(20));
        stage.sim.sleep(ms(1000)).await;
        // A frame that is missed is left for the reader to ask for.
        let missed = if stage.is_checked() { 2 * MIB } else { 0 };
        assert!((4 * MIB - missed..=4 * MIB).contains(&stage.received_bytes(node)));
        let earlier = stage.on(node).open(&file, range(16));
        stage.sim.sleep(ms(1000)).await;
        assert!((8 * MIB - missed..=8 * MIB).contains(&stage.received_bytes(node)));
        [later, earlier].into_iter().for_each(|handle| handle.close());
    });
}

#[test]
fn a_writer_that_outruns_its_second_is_slowed_evenly_and_leaves_little_unsent() {
    let mut hardware = [Hardware { memory_bytes: 512 * MIB, spill_bytes: 4 << 30, ..ROOMY }; 5];
    hardware[0].bytes_per_s = 200 * MIB;
    on_stage(hardware, async |stage| {
        let writer = stage.on(0);
        let plane = stage.sim.with(|world| world.plane(world.pid(NodeId(0))?)).unwrap();
        let file = stage.create(&writer, STREAMED).await;
        for offset in (0..800).map(|mib| mib * MIB) {
            let began = stage.sim.now();
            writer.write_at(file.id, offset..offset + MIB).await.unwrap();
            assert!(stage.sim.now() - began < ms(250));
            stage.sim.sleep(ms(1)).await;
            let unsent_mib = plane.node().unsent.bytes() / MIB;
            assert!(unsent_mib <= 70, "{unsent_mib} MiB are unsent");
        }
        writer.commit(file.id).await.unwrap();
        assert_eq!(plane.node().unsent.bytes(), 0);
        let sent_mib: u64 = (1..5).map(|node| stage.received_mib(node)).sum();
        assert!(sent_mib < 880, "{sent_mib} MiB were sent");
    });
}

#[test]
fn a_writer_is_not_kept_to_the_pace_of_a_second_that_is_slower_than_its_peers() {
    checked_and_not(
        [Hardware { memory_bytes: 256 * MIB, spill_bytes: 4 << 30, ..ROOMY }; 5],
        async |stage| {
            let (writer, began) = (stage.on(0), stage.sim.now());
            stage.sim.world().machine_mut(NodeId(2)).hardware.bytes_per_s = 30 * MIB;
            let file = stage.create(&writer, STREAMED).await;
            let offer = Gather { offered_bytes: Some(u64::MAX), ..Gather::default() };
            let offer = stage.on(2).open(&file, Some(offer));
            stage.sim.sleep(ms(50)).await;
            for offset in (0..800).map(|mib| mib * MIB) {
                writer.write_at(file.id, offset..offset + MIB).await.unwrap();
                stage.sim.sleep(ms(1)).await;
            }
            let mut synced_at = None;
            if stage.is_checked() {
                writer.sync(file.id).await.unwrap();
                synced_at = Some(stage.sim.now());
            }
            writer.commit(file.id).await.unwrap();
            let took = synced_at.unwrap_or(stage.sim.now()) - began;
            assert!(took < ms(1500), "{took:?}");
            offer.close();
        },
    );
}

#[test]
fn writers_that_outrun_their_network_until_their_node_is_nearly_full_meet_no_long_close() {
    let mut hardware = [Hardware { memory_bytes: 16 << 30, ..ROOMY }; 5];
    hardware[0] = Hardware { bytes_per_s: 900 * MIB, ..ROOMY };
    run_stage(false, hardware, async |stage| {
        let room = stage.sim.with(|world| world.plane(world.pid(NodeId(0))?)).unwrap().room();
        let files = room.writers_share(0) / (4 * 143 * MIB);
        let longest = Rc::new(Cell::new(Duration::ZERO));
        for series in 0..4 {
            let longest = longest.clone();
            stage.start(0, async move |stage, server| {
                for _ in 0..files {
                    let id = stage.create(&server, STREAMED).await.id;
                    server.set_series(id, series);
                    for offset in (0..143).map(|mib| mib * MIB) {
                        server.write_at(id, offset..offset + MIB).await.unwrap();
                        stage.sim.sleep(ms(1)).await;
                    }
                    let closed_at = stage.sim.now();
                    server.close(id, series).await.unwrap();
                    longest.set(longest.get().max(stage.sim.now() - closed_at));
                    stage.start(0, async move |_, server| server.commit(id).await.unwrap());
                }
            });
        }
        stage.join().await;
        assert!(longest.get() < ms(250), "a close took {:?}", longest.get());
    });
}

/// Has a node that holds no copy read or gather `files` of `mib` each, one after another, from holders
/// that send so many MiB a second. Returns how long that took, and how many MiB came.
async fn fetch_at(
    stage: &Stage,
    mut speeds: [u64; 2],
    (files, mib): (usize, u64),
    gathers: bool,
) -> (Duration, u64) {
    let set_full = |is_full| {
        (2..5).for_each(|node| stage.sim.world().machine_mut(NodeId(node)).is_full = is_full);
    };
    set_full(true);
    let mut all = Vec::new();
    for _ in 0..files {
        all.push(stage.put(0, mib * MIB).await);
    }
    set_full(false);
    let set_speed = |node, speed| stage.sim.world().machine_mut(node).hardware.bytes_per_s = speed;
    stage.sim.world().rng.shuffle(&mut speeds);
    (0..).zip(speeds).for_each(|(node, mib)| set_speed(NodeId(node), mib * MIB));
    let (reader, before, began) = (stage.on(3), stage.received_mib(3), stage.sim.now());
    for file in &all {
        let mut reading = reader.open(file, gathers.then(|| Gather::first(u64::MAX)));
        while gathers && reader.look_at(file.id, |it| it.local_bytes()) != Some(mib * MIB) {
            stage.sim.sleep(ms(10)).await;
        }
        for at in (0..mib).filter(|_| !gathers) {
            reading.read(at * MIB..(at + 1) * MIB, false).await.unwrap();
        }
        reading.close();
    }
    let outcome = (stage.sim.now() - began, stage.received_mib(3) - before);
    (0..2).for_each(|node| set_speed(NodeId(node), ROOMY.bytes_per_s));
    outcome
}

#[test]
fn a_large_file_comes_at_the_pace_of_both_its_holders() {
    run_stage(false, [ROOMY; 5], async |stage| {
        for speeds in [[100, 100], [100, 30], [100, 2]] {
            for gathers in [false, true] {
                let (took, mib) = fetch_at(stage, speeds, (1, 400), gathers).await;
                let least = ms(400_000 / (speeds[0] + speeds[1]));
                assert!(took < least.mul_f64(1.15), "{took:?} at {speeds:?}, for {least:?}");
                assert!(mib < 420, "{mib} MiB came at {speeds:?}");
            }
        }
    });
}

#[test]
fn a_read_from_both_holders_is_right_when_either_is_lost_midway() {
    on_stage([ROOMY; 5], async |stage| {
        let file = stage.put(0, 200 * MIB).await;
        let holders = [0, 1].map(|nth| file.holders[nth].node());
        for node in holders {
            stage.sim.world().machine_mut(node).hardware.bytes_per_s = 100 * MIB;
        }
        stage.read((1..5).find(|&node| !holders.contains(&NodeId(node))).unwrap(), &file);
        stage.sim.sleep_up_to(ms(900)).await;
        let lost = holders[stage.sim.world().rng.usize(..2)];
        let is_silent = stage.sim.world().rng.bool();
        stage.sim.world().stop(lost, if is_silent { Stop::PowerCut } else { Stop::Crash });
        stage.join().await;
        stage.night.start(lost);
    });
}

#[test]
fn small_files_do_not_wait_for_a_holder_that_trickles() {
    run_stage(false, [ROOMY; 5], async |stage| {
        let (took, mib) = fetch_at(stage, [100, 2], (100, 1), false).await;
        assert!(took < ms(2000) && mib < 110, "{mib} MiB came in {took:?}");
    });
}

#[test]
fn a_quick_writers_small_calls_travel_together_and_its_last_follows_within_moments() {
    run_stage(false, [ROOMY; 5], async |stage| {
        let writer = stage.on(0);
        let file = stage.create(&writer, STREAMED).await;
        let offer = Gather { offered_bytes: Some(u64::MAX), ..Gather::default() };
        let offer = stage.on(2).open(&file, Some(offer));
        stage.sim.sleep(ms(100)).await;
        let mut offset = 0;
        for (gap_us, arrivals) in [(50, 70..150), (600, 1000..1001)] {
            let mut seen = std::collections::BTreeSet::new();
            for _ in 0..1000 {
                writer.write_at(file.id, offset..offset + 4096).await.unwrap();
                offset += 4096;
                stage.sim.sleep(Duration::from_micros(gap_us)).await;
                seen.insert(stage.received_bytes(2));
            }
            assert!(arrivals.contains(&seen.len()), "{} arrivals", seen.len());
            stage.sim.sleep(ms(2)).await;
            assert_eq!(stage.received_bytes(2), offset);
        }
        writer.commit(file.id).await.unwrap();
        offer.close();
    });
}
