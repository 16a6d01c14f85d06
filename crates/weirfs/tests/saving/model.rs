//! Random nights against a model of the archive. `WEIR_SAVING_SEED` runs another.

use std::collections::{BTreeMap, BTreeSet};

use super::*;

const STEPS: usize = 60;
/// One for each commit rule. Every file has eight bytes.
const AREAS: [(&str, &str); 5] = [
    ("exit", "'exit'"),
    ("close", "'close'"),
    ("bytes", "{ bytes = 8 }"),
    ("after", "{ after = ['other/go'] }"),
    ("closes", "{ closes = 2 }"),
];
/// Closes a file twice where its rule asks for that.
const PUT: &str =
    r#"put() { case $1 in closes/*) : > $1; echo $2 >> $1;; *) echo $2 > $1;; esac; }"#;

struct Night {
    cluster: Cluster,
    random: fastrand::Rng,
    /// The mount's files with their texts, other than those in products, and its products.
    files: BTreeMap<String, String>,
    products: BTreeSet<String>,
    /// By each path in the archive, the rest of its line of [`contents`].
    archive: BTreeMap<String, String>,
    is_out: bool,
    /// The node that is dead or paused.
    absent: Option<usize>,
    texts: u32,
}

#[test]
fn the_archive_equals_its_model_on_one_night() {
    run(std::env::var("WEIR_SAVING_SEED").map_or(1, |seed| seed.parse().unwrap()));
}

#[test]
fn the_archive_equals_its_model_on_another() {
    run(2);
}

fn run(seed: u64) {
    let rule = |(area, commit)| {
        let rest = format!("commit = {commit}\nsave_to = 'results'");
        format!("[[files]]\npath = '{area}/**'\n{rest}\nseparate = true\n")
    };
    let rules = AREAS.map(rule).concat()
        + "[[files]]\npath = 'other/go'\nwriter = 'image'\n"
        + &stores("*/p");
    let cluster = start(Cluster::builder(WEIR, &rules).nodes(4).arg("--shards=4"));
    let areas = AREAS.map(|(area, _)| area).join(" ");
    cluster.task(0, "image", &format!("mkdir {areas}; echo > other/go")).succeeds();
    let (files, products, archive, is_out, absent, texts) = Default::default();
    let random = fastrand::Rng::with_seed(seed);
    let mut night = Night { cluster, random, files, products, archive, is_out, absent, texts };
    for step in 0..STEPS {
        match step % 20 {
            0 if night.random.u8(..4) > 0 => night.set_outage(true),
            10 => night.strike(),
            15 => night.heal(),
            _ => {}
        }
        night.act();
        if step % 20 == 19 {
            let wanted =
                Vec::from_iter(night.archive.iter().map(|(path, it)| format!("{path}{it}")));
            let mut found = saved(&night.cluster, "");
            // An area's own folder is made for its first name, and may outlast it.
            found.retain(|it| {
                !it.starts_with(".weir-replaced/") && !it.split_once('/').unwrap().1.is_empty()
            });
            assert_eq!(BTreeSet::from_iter(found), BTreeSet::from_iter(wanted), "seed {seed}");
        }
    }
}

impl Night {
    fn set_outage(&mut self, is_out: bool) {
        match (std::mem::replace(&mut self.is_out, is_out), is_out) {
            (false, true) => begin_outage(&self.cluster),
            (true, false) => end_outage(&self.cluster),
            _ => {}
        }
    }

    /// Stops a node, mostly the saver, about when that sets to work on what has piled up.
    fn strike(&mut self) {
        let node =
            if self.random.u8(..4) > 0 { saver(&self.cluster) } else { self.random.usize(..4) };
        self.set_outage(false);
        std::thread::sleep(std::time::Duration::from_millis(self.random.u64(..300)));
        let kills = self.random.bool();
        println!("node {node} is {}", if kills { "killed" } else { "paused" });
        if kills {
            self.cluster.kill(node)
        } else {
            self.cluster.pause(node)
        }
        self.absent = Some(node);
    }

    fn heal(&mut self) {
        match self.absent.take() {
            Some(node) if self.cluster.pid(node) != 0 => self.cluster.resume(node),
            _ => self.cluster.restart(),
        }
        self.cluster.wait_healthy();
    }

    fn act(&mut self) {
        self.texts += 1;
        let (text, (area, _)) =
            (format!("{:07}", self.texts), AREAS[self.random.usize(..AREAS.len())]);
        let path = format!("{area}/f{}", self.random.u8(..2));
        let existing = self.random.choice(self.files.keys()).cloned();
        match (self.random.u8(..12), existing) {
            (0, _) => self.task(&format!("put {area}/t{text} {text}; rm {area}/t{text}")),
            (1, _) if area != "closes" => {
                self.task(&format!("put {area}/t{text} {text}; mv {area}/t{text} {path}"));
                self.wrote(path, text);
            }
            (2, Some(path)) => {
                self.task(&format!("rm {path}"));
                self.files.remove(&path);
            }
            (3, Some(from)) => {
                self.task(&format!("mv {from} other/{text}"));
                self.files.remove(&from);
            }
            // Whether a copy stays under the old name depends on whether there was one.
            (4, Some(from)) if !self.is_out && from != path && area != "closes" => {
                self.cluster.weir(&["wait", "--saved", &from]).succeeds();
                self.task(&format!("mv {from} {path}"));
                let text = self.files.remove(&from).unwrap();
                self.wrote(path, text);
            }
            (5, _) if let Some(product) = self.random.choice(&self.products).cloned() => {
                self.task(&format!("rm -r {product}"));
                self.products.remove(&product);
            }
            (6..=9, _) => self.make_product(area, &text),
            _ => {
                self.task(&format!("put {path} {text}"));
                self.wrote(path, text);
            }
        }
    }

    fn wrote(&mut self, path: String, text: String) {
        self.archive.insert(path.clone(), format!(": {text}"));
        self.files.insert(path, text);
    }

    fn make_product(&mut self, area: &str, text: &str) {
        let top = format!("{area}/p");
        let mut parts = BTreeSet::from(["meta".to_owned()]);
        parts.extend((0..self.random.u8(1..5)).map(|_| format!("c/{}", self.random.u8(..8))));
        let fill = |at: &str| {
            let puts = parts.iter().map(|part| format!("put {at}/{part} {text}; "));
            format!(
                "mkdir -p {at}/{{c,e{text}}}; {} ln -s meta {at}/l{text}",
                String::from_iter(puts)
            )
        };
        match self.random.u8(..3) {
            0 => self.task(&format!("rm -rf {top}; {}", fill(&top))),
            1 => {
                let draft = format!("{area}/t{text}");
                self.task(&format!("{}; rm -rf {top}; mv {draft} {top}", fill(&draft)));
            }
            _ => {
                let first =
                    format!("{PUT}; rm -rf {top}; mkdir {top}; put {top}/meta 0000000; false");
                println!("{first}");
                let node = self.node();
                named_task(&self.cluster, node, text, &first).fails();
                self.task(&fill(&top));
            }
        }
        self.archive.retain(|path, _| !path.starts_with(&format!("{top}/")));
        self.archive
            .extend(parts.iter().map(|part| (format!("{top}/{part}"), format!(": {text}"))));
        self.archive.insert(format!("{top}/e{text}"), "/".into());
        self.archive.insert(format!("{top}/l{text}"), " -> meta".into());
        self.products.insert(top);
    }

    fn node(&mut self) -> usize {
        let nodes = Vec::from_iter((0..4).filter(|&node| Some(node) != self.absent));
        nodes[self.random.usize(..nodes.len())]
    }

    fn task(&mut self, line: &str) {
        let node = self.node();
        println!("on node {node}: {line}");
        let id = format!("{:07}", self.texts);
        named_task(&self.cluster, node, &id, &format!("{PUT}; {line}")).succeeds();
    }
}
