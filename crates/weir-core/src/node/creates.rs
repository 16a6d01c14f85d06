//! Creates that this node may answer itself, since the log has granted it their directory.

use std::sync::Arc;

use super::Core;
use crate::client::Pending;
use crate::{Author, Create, DirGrant, Entry, Now, Over, Request, RequestId, ShardOp};

impl Core {
    /// As [`Self::submit`]. With an entry, the file has been made under a grant, and this node's view shows it.
    /// The answer that follows is then a refusal only if this node is retired, or its shard has lost its log.
    pub fn submit_create(&mut self, now: Now, create: Create) -> (RequestId, Option<Entry>) {
        self.set_time(now);
        match self.create_under_grant(now, &create) {
            Some((id, entry)) => (id, Some(entry)),
            None => (
                self.submit(now, Request::Shard(create.dir.shard(), ShardOp::Create(create))),
                None,
            ),
        }
    }

    fn create_under_grant(&mut self, now: Now, create: &Create) -> Option<(RequestId, Entry)> {
        let Create { dir, over: Over::Nothing, moved_from: None, .. } = *create else {
            return None;
        };
        let Some(Author::Task(task)) = create.author else { return None };
        if !self.views.suits_grant(dir) {
            return None;
        }
        let number = self.grants.count(dir, task, &mut self.client, &self.out)?;
        let is_home = |me: &_| *me == create.generation.home && self.is_serving(now);
        let grant = DirGrant { holder: self.incarnation().filter(is_home)?, number };
        // A view that shows the grant has every name from before it, and all later ones are this node's.
        let view = self.views.directory(dir, &self.out)?;
        let is_free = view.get(&create.name).is_none() && create.name.is_file_name();
        if view.info().grant != Some(grant) || !is_free {
            return None;
        }
        let create = Create { inode: Some(create.generation.inode()), ..create.clone() };
        let id = self.client.ask_unlogged(&create)?;
        let entry = Entry { version: self.views.version(dir), ..create.entry() };
        self.views.show_unlogged(dir, create.name, Some(Arc::new(entry.clone())), &mut self.out);
        self.granted_creates += 1;
        Some((id, entry))
    }

    /// How many files this process has made under grants.
    pub fn granted_creates(&self) -> u64 {
        self.granted_creates
    }

    /// Comes when any request has been answered or abandoned, before the views are told.
    pub(super) fn end_unlogged(&mut self, id: RequestId, pending: &Pending) {
        if self.client.unlogged.remove(id)
            && let Request::Shard(_, ShardOp::Create(create)) = &pending.request
        {
            self.views.show_unlogged(create.dir, create.name.clone(), None, &mut self.out);
            self.sizes.forget_one(create.generation);
        }
    }
}
