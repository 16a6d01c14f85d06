//! The names of things: nodes, incarnations, groups, directories, generations and tasks.

use std::borrow::{Borrow, Cow};
use std::fmt::{self, Write as _};
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

macro_rules! id {
    ($($item:item)*) => {$(
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        $item
    )*};
}

id! {
    /// A node's position in the cluster's list. It outlives restarts and wiped disks.
    pub struct NodeId(pub u16);

    /// One unbroken membership of a node. A later incarnation of a node compares greater.
    pub struct Incarnation(pub u64);

    /// One part of the catalog.
    pub struct ShardId(pub u16);

    /// One Raft group.
    pub enum GroupId {
        /// Members, rules, steps and the shard map.
        Root,
        /// Directories and their files.
        Shard(ShardId),
    }

    /// A directory. Renaming it changes neither its id nor its shard.
    pub struct DirId {
        /// Who made it.
        pub maker: Incarnation,
        /// The maker's counter above the shard's 16 bits.
        pub serial: u64,
    }

    /// One attempt at a file's contents.
    pub struct GenId {
        /// The writer's node.
        pub home: Incarnation,
        /// The home's counter above the shard's 16 bits.
        pub serial: u64,
    }

    /// One `weir run`.
    pub struct TaskId {
        /// Where it runs.
        pub node: Incarnation,
        /// That node's counter.
        pub serial: u64,
    }

    /// Pairs a request to the core with its answer.
    pub struct RequestId(pub u64);

    /// What a node can hold a view of.
    pub enum Topic {
        /// The root group's [`Roster`](crate::Roster).
        Roster,
        /// One directory.
        Dir(DirId),
        /// As much of a directory's entries as a listed reader's listing shows.
        Members(DirId),
        /// A directory's committed files and stores, for a leader that keeps others until those. It trails a burst of commits.
        Outputs(DirId),
    }
}

impl Incarnation {
    /// The `ordinal`th membership that the cluster has granted, here to `node`.
    pub const fn new(node: NodeId, ordinal: u64) -> Self {
        Self(ordinal << 16 | node.0 as u64)
    }

    /// Whose incarnation this is.
    pub const fn node(self) -> NodeId {
        NodeId(self.0 as u16)
    }

    /// Its place among all memberships granted.
    pub const fn ordinal(self) -> u64 {
        self.0 >> 16
    }
}

impl DirId {
    /// The top of the mount.
    pub const ROOT: Self = Self { maker: Incarnation(0), serial: 0 };

    /// The shard that holds its entries.
    pub const fn shard(self) -> ShardId {
        ShardId(self.serial as u16)
    }
}

impl GenId {
    /// The shard that made it, and decides its fate unless a rename has taken it to another.
    pub const fn shard(self) -> ShardId {
        ShardId(self.serial as u16)
    }
}

impl Topic {
    /// The group whose log orders this topic's changes.
    pub const fn group(self) -> GroupId {
        match self {
            Self::Roster => GroupId::Root,
            Self::Dir(dir) | Self::Members(dir) | Self::Outputs(dir) => GroupId::Shard(dir.shard()),
        }
    }
}

impl fmt::Display for Incarnation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.node().0, self.ordinal())
    }
}

impl fmt::Display for GenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:x}", self.home, self.serial)
    }
}

/// A file name, a link's target, or a path from the top of the mount without a leading slash.
/// It may hold any bytes, and prints with the unsafe ones escaped.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(Arc<[u8]>);

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        serde_bytes::deserialize::<Cow<[u8]>, _>(from).map(|bytes| Self::from(&*bytes))
    }
}

impl Name {
    /// The path of `child` inside the directory at this path.
    pub fn join(&self, child: &[u8]) -> Self {
        if self.is_empty() { child.into() } else { Self([self, &b"/"[..], child].concat().into()) }
    }

    /// Whether this path is `top`, or lies below it.
    pub fn is_within(&self, top: &[u8]) -> bool {
        let below = self.strip_prefix(top);
        top.is_empty() || below.is_some_and(|below| matches!(below, [] | [b'/', ..]))
    }

    /// From the top down to the path itself.
    pub fn ancestors(&self) -> impl Iterator<Item = &[u8]> {
        let ends = (0..self.len()).filter(|&end| self[end] == b'/');
        ends.chain([self.len()]).map(|end| &self[..end])
    }

    /// This path's directory and last name.
    pub fn split(&self) -> (&[u8], &[u8]) {
        match self.iter().rposition(|&byte| byte == b'/') {
            Some(slash) => (&self[..slash], &self[slash + 1..]),
            None => (&[], self),
        }
    }
}

impl From<&[u8]> for Name {
    fn from(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }
}

impl From<&str> for Name {
    fn from(text: &str) -> Self {
        text.as_bytes().into()
    }
}

impl Deref for Name {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Borrow<[u8]> for Name {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for chunk in self.utf8_chunks() {
            for letter in chunk.valid().chars() {
                match letter {
                    '\'' | '"' => f.write_char(letter)?,
                    _ => write!(f, "{}", letter.escape_debug())?,
                }
            }
            write!(f, "{}", chunk.invalid().escape_ascii())?;
        }
        Ok(())
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{self}\"")
    }
}
